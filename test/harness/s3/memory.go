package s3

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// Memory is a bucket in this process that takes the same time for every request. It checks no signature.
type Memory struct {
	URL   string
	delay time.Duration

	mu      sync.Mutex
	objects map[string][]byte
	traffic Traffic
}

// Traffic is what a bucket has seen.
type Traffic struct{ Objects, Requests, BytesRead int }

// InMemory starts one, which ends with the test.
func InMemory(t testing.TB, delay time.Duration) *Memory {
	m := &Memory{delay: delay, objects: map[string][]byte{}}
	server := httptest.NewServer(http.HandlerFunc(m.serve))
	t.Cleanup(server.Close)
	m.URL = "s3://blobs/archive?endpoint=" + server.URL
	return m
}

// Traffic counts from the start.
func (m *Memory) Traffic() Traffic {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.traffic.Objects = len(m.objects)
	return m.traffic
}

func (m *Memory) serve(w http.ResponseWriter, r *http.Request) {
	key := strings.TrimPrefix(r.URL.Path, "/blobs/")
	body, err := bodyOf(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	time.Sleep(m.delay)
	m.mu.Lock()
	if m.traffic.Requests++; r.Method == http.MethodPut {
		m.objects[key] = body
	}
	data, found := m.objects[key]
	m.mu.Unlock()
	switch {
	case r.URL.Query().Has("list-type"):
		m.list(w, r)
	case r.Method == http.MethodPut:
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
	case !found:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	default:
		content := bytes.NewReader(data)
		http.ServeContent(w, r, "object.bin", time.Unix(1, 0), content)
		var sent int
		fmt.Sscan(w.Header().Get("Content-Length"), &sent)
		m.mu.Lock()
		m.traffic.BytesRead += sent
		m.mu.Unlock()
	}
}

// list gives one page of any length.
func (m *Memory) list(w io.Writer, r *http.Request) {
	m.mu.Lock()
	keys := slices.Collect(maps.Keys(m.objects))
	m.mu.Unlock()
	prefix, after := r.URL.Query().Get("prefix"), r.URL.Query().Get("start-after")
	keys = slices.DeleteFunc(keys, func(key string) bool { return !strings.HasPrefix(key, prefix) || key <= after })
	slices.Sort(keys)
	fmt.Fprint(w, "<ListBucketResult>")
	for _, key := range keys {
		fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

// bodyOf undoes the signed chunks in which a client sends over plain HTTP.
func bodyOf(r *http.Request) ([]byte, error) {
	if !strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
		return io.ReadAll(r.Body)
	}
	body := bytes.NewBuffer(make([]byte, 0, max(r.ContentLength, 0)+bytes.MinRead))
	for chunks := bufio.NewReader(r.Body); ; chunks.Discard(len("\r\n")) {
		var size int64
		line, err := chunks.ReadString('\n')
		if fmt.Sscanf(line, "%x", &size); err != nil || size == 0 {
			return body.Bytes(), err
		} else if _, err := io.CopyN(body, chunks, size); err != nil {
			return nil, err
		}
	}
}
