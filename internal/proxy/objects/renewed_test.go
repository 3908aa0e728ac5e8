package objects_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
)

func TestABucketTakesKeysThatWereRenewedInTheirFile(t *testing.T) {
	clearEnvironment(t)
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	var valid atomic.Int64
	write := func(text string) {
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	renew := func() {
		write(fmt.Sprintf("[default]\naws_access_key_id = id\naws_secret_access_key = secret\naws_session_token = %d\n", valid.Add(1)))
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum([]byte("x"))))
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		switch {
		case r.Header.Get("X-Amz-Security-Token") != fmt.Sprint(valid.Load()):
			http.Error(w, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
		case r.URL.Query().Has("list-type"):
			fmt.Fprint(w, "<ListBucketResult><Contents><Key>a/b</Key></Contents></ListBucketResult>")
		case r.Method == http.MethodGet:
			fmt.Fprint(w, "x")
		}
	}))
	defer server.Close()
	renew()
	s := open(t, "s3://blobs?endpoint="+server.URL)
	renew()
	if err := s.Put(t.Context(), "a/b", []byte("x")); err != nil {
		t.Error("put:", err)
	}
	renew()
	if data, err := s.Get(t.Context(), "a/b", 0, 1); string(data) != "x" {
		t.Error("get:", err)
	}
	renew()
	var listed []string
	for key, err := range s.List(t.Context(), "a", "") {
		listed = append(listed, fmt.Sprint(key, err))
	}
	if fmt.Sprint(listed) != "[a/b<nil>]" {
		t.Error("list:", listed)
	}
	write("[defa")
	valid.Add(1)
	if _, err := s.Get(t.Context(), "a/b", 0, 1); err == nil {
		t.Error("expired keys are not refused")
	}
	valid.Add(-1)
	if _, err := s.Get(t.Context(), "a/b", 0, 1); err != nil {
		t.Error("a file that was half written has cost the keys:", err)
	}
}
