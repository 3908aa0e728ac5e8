package objects_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/barge-chain/barge/internal/proxy/objects"
)

func open(t *testing.T, location string) objects.Store {
	t.Helper()
	s, err := objects.Open(location)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// testStore lists so many objects.
func testStore(t *testing.T, s objects.Store, count int) {
	ctx := t.Context()
	put := func(key string, data []byte) {
		if err := s.Put(ctx, key, data); err != nil {
			t.Error(err)
		}
	}
	if _, err := s.Get(ctx, "a/b", 0, 10); !errors.Is(err, objects.ErrMissing) {
		t.Errorf("before the put: %v", err)
	}
	put("a/b", []byte("first"))
	put("a/b", []byte("second"))
	for limit, want := range map[int]string{10: "second", 3: "sec"} {
		if got, err := s.Get(ctx, "a/b", 0, limit); string(got) != want || err != nil {
			t.Errorf("up to %d bytes: %q, %v", limit, got, err)
		}
	}

	for span, want := range map[[2]int]string{{1, 3}: "eco", {4, 10}: "nd", {6, 1}: "", {9, 1}: "", {2, 0}: ""} {
		if got, err := s.Get(ctx, "a/b", span[0], span[1]); string(got) != want || err != nil {
			t.Errorf("%d bytes from %d on: %q, %v", span[1], span[0], got, err)
		}
	}
	if _, err := s.Get(ctx, "a/c", 1, 1); !errors.Is(err, objects.ErrMissing) {
		t.Errorf("a part of a missing object: %v", err)
	}

	var keys []string
	var puts sync.WaitGroup
	for i := range count {
		keys = append(keys, fmt.Sprintf("list/%03d/%04d", i/10, i))
	}
	for some := range slices.Chunk(keys, count/8) {
		puts.Go(func() {
			put("a/raced", bytes.Repeat([]byte(some[0]), 10_000))
			for _, key := range some {
				put(key, []byte("x"))
			}
		})
	}
	puts.Wait()
	if got, err := s.Get(ctx, "a/raced", 0, 1<<20); err != nil || !bytes.Equal(got, bytes.Repeat(got[:len(keys[0])], 10_000)) {
		t.Errorf("puts of one key at once leave %d mixed bytes, %v", len(got), err)
	}
	put("listed/not", []byte("x"))
	for after, want := range map[string][]string{"": keys, keys[9]: keys[10:], keys[14]: keys[15:], "list/001/0009": keys[10:], "list/000x/0": keys[10:], keys[count-1]: nil} {
		var got []string
		for key, err := range s.List(ctx, "list", after) {
			if got = append(got, key); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("after %q it lists %d keys, not %d", after, len(got), len(want))
		}
	}
	for key, err := range s.List(ctx, "empty", "") {
		t.Errorf("a folder that does not exist has %q, %v", key, err)
	}
}

func TestAFolder(t *testing.T) { testStore(t, open(t, filepath.Join(t.TempDir(), "new")), 40) }

func clearEnvironment(t *testing.T) {
	for _, name := range strings.Fields("ACCESS_KEY_ID SECRET_ACCESS_KEY SESSION_TOKEN SHARED_CREDENTIALS_FILE PROFILE ENDPOINT_URL REGION") {
		t.Setenv("AWS_"+name, "")
	}
}

func TestABucketHasNoDefaultServerOrKeys(t *testing.T) {
	clearEnvironment(t)
	for location, want := range map[string]string{
		"s3://blobs":                                 "endpoint",
		"s3://blobs?endpoint=127.0.0.1:1":            "endpoint",
		"s3://blobs?endpoint=http://127.0.0.1:1":     "AWS_ACCESS_KEY_ID",
		"s3://blobs?endpont=http://127.0.0.1:1":      "endpont",
		"s3://a:b@blobs?endpoint=http://127.0.0.1:1": "s3://BUCKET",
		"s3://":      "s3://BUCKET",
		"gs://blobs": "s3://BUCKET",
		"":           "folder",
	} {
		if _, err := objects.Open(location); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", location, err)
		}
	}
}

func TestABucketsKeysComeFromAFileAndItsFirstRequestIsForTheObject(t *testing.T) {
	clearEnvironment(t)
	requests := make(chan *http.Request, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests <- r
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprint(w, "<Error><Code>NoSuchBucket</Code></Error>")
	}))
	defer server.Close()
	file := filepath.Join(t.TempDir(), "credentials")
	if err := os.WriteFile(file, []byte("[default]\naws_access_key_id = other\n[barge]\naws_access_key_id = mine\naws_secret_access_key = s\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	t.Setenv("AWS_PROFILE", "barge")
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	if _, err := open(t, "s3://blobs/some/prefix/?region=here").Get(t.Context(), "key", 0, 1); err == nil || errors.Is(err, objects.ErrMissing) {
		t.Errorf("without the bucket: %v", err)
	}
	r := <-requests
	if signed := r.Header.Get("Authorization"); r.URL.Path != "/blobs/some/prefix/key" || !strings.Contains(signed, "Credential=mine/") || !strings.Contains(signed, "/here/") {
		t.Errorf("it asks for %s as %s", r.URL, signed)
	}
}
