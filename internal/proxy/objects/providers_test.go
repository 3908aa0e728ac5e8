package objects_test

import (
	"crypto/md5"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/proxy/objects"
)

// Cloudflare R2 and Google Cloud Storage document this limit.
func TestAPutWaitsForABucketThatTakesOneWriteASecondToAKey(t *testing.T) {
	clearEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	var written atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if now := time.Now().UnixMilli(); now-written.Load() >= 1000 {
			written.Store(now)
			w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum([]byte("x"))))
			return
		}
		http.Error(w, "<Error><Code>SlowDown</Code><Message>too many writes</Message></Error>", http.StatusTooManyRequests)
	}))
	defer server.Close()
	s := open(t, "s3://blobs?endpoint="+server.URL)
	for range 2 {
		if err := s.Put(t.Context(), "a/progress.json", []byte("x")); err != nil {
			t.Error(err)
		}
	}
}

// The archive would take any other failure for damage of that object.
func TestAThrottledGetSaysNothingOfItsObject(t *testing.T) {
	clearEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for status, want := range map[int]error{http.StatusServiceUnavailable: objects.ErrBusy, http.StatusInternalServerError: objects.ErrInternal} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "<Error><Code>ServiceUnavailable</Code></Error>", status)
		}))
		defer server.Close()
		if _, err := open(t, "s3://blobs?endpoint="+server.URL).Get(t.Context(), "a/b", 0, 1); !errors.Is(err, want) {
			t.Error(status, err)
		}
	}
}

func TestACutAnswerAndARefusedSizeAreToldFromDamage(t *testing.T) {
	clearEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			http.Error(w, "<html>413 Request Entity Too Large</html>", http.StatusRequestEntityTooLarge)
			return
		}
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", "100")
		fmt.Fprint(w, "half")
	}))
	defer server.Close()
	s := open(t, "s3://blobs?endpoint="+server.URL)
	if _, err := s.Get(t.Context(), "a/b", 0, 100); !errors.Is(err, objects.ErrInternal) { // That is damage only if it lasts.
		t.Error("a cut answer:", err)
	}
	if err := s.Put(t.Context(), "a/b", []byte("x")); !errors.Is(err, objects.ErrTooLarge) {
		t.Error("a refused put:", err)
	}
}
