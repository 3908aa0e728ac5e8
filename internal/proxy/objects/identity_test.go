package objects_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/internal/proxy/objects"
)

func wantUnusable(t *testing.T, s objects.Store) {
	t.Helper()
	if err := s.Put(t.Context(), "c/d", []byte("x")); err == nil {
		t.Error("a put succeeds")
	}
	if _, err := s.Get(t.Context(), "a/b", 0, 10); err == nil || errors.Is(err, objects.ErrMissing) {
		t.Errorf("a get gives %v", err)
	}
	for _, err := range s.List(t.Context(), "a", "") {
		if err != nil {
			return
		}
	}
	t.Error("a list succeeds")
}

func TestAFolderFailsWhileAnotherIsInItsPlace(t *testing.T) {
	root, away := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "away")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for range 2 { // It is new, and then it is not.
		s := open(t, root)
		must(s.Put(t.Context(), "a/b", []byte("x")))
		must(os.Rename(root, away))
		wantUnusable(t, s)
		must(os.Mkdir(root, 0o700))
		wantUnusable(t, s)
		must(os.Remove(root)) // It must be empty.
		must(os.Rename(away, root))
		must(s.Put(t.Context(), "c/d", []byte("x")))
	}
}

// page opens a bucket whose server gives one answer to every request.
func page(t *testing.T, status int, etag, body string) objects.Store {
	clearEnvironment(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		w.Header().Set("ETag", etag)
		w.Header().Set("Content-Type", "text/html")
		w.WriteHeader(status)
		w.(http.Flusher).Flush() // so that it has no length
		fmt.Fprint(w, body)
	}))
	t.Cleanup(server.Close)
	return open(t, "s3://blobs?endpoint="+server.URL)
}

func TestAWebPageDoesNotPassForABucket(t *testing.T) {
	wantUnusable(t, page(t, http.StatusOK, "", "<title>Back soon</title>"))
	wantUnusable(t, page(t, http.StatusNotFound, "", "404 page not found"))
	if err := page(t, http.StatusOK, `"5f3-a"`, "<title>Back soon</title>").Put(t.Context(), "a/b", []byte("x")); err == nil {
		t.Error("a page with an ETag takes a put")
	}
}

func TestABucketNeedsNeitherMD5sNorLengths(t *testing.T) {
	s := page(t, http.StatusOK, `"opaque"`, "bytes")
	if err := s.Put(t.Context(), "a/b", []byte("bytes")); err != nil {
		t.Error(err)
	}
	if got, err := s.Get(t.Context(), "a/b", 0, 4); string(got) != "byte" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}
