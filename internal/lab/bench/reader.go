package bench

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"

	"github.com/barge-chain/barge/internal/node/home"
)

// serveReaders lets the other hosts have their posts read back at this host's entry nodes, by a reader that sits beside each.
// Only the request and a hash then cross the world, and not the bytes. It reports whether any node has a reader.
func (r *run) serveReaders() (serves bool, stop func(), _ error) {
	var servers []*http.Server
	stop = func() {
		for _, server := range servers {
			server.Close()
		}
	}
	for _, node := range r.entries {
		if node.reader == "" || r.Host == "" || !r.plan.IsHarbor() {
			continue
		}
		listener, err := net.Listen("tcp", home.ListenAddress(node.reader))
		if err != nil {
			return false, stop, fmt.Errorf("starting the reader of %s: %w", node.log.Name, err)
		}
		server := &http.Server{Handler: readerAt(node), ReadHeaderTimeout: patience}
		servers = append(servers, server)
		go server.Serve(listener)
	}
	return len(servers) > 0, stop, nil
}

// readerAt passes reads of blobs, payloads and records to a node, and answers with the hash of all the bytes that it gets. A refusal stays as it is.
func readerAt(node *local) http.Handler {
	target, _ := url.Parse(node.URL) // The run's own requests fail if it is malformed.
	proxy := &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(target) },
		Transport: node.HTTP.Transport,
		ErrorLog:  log.New(io.Discard, "", 0), // Whoever has asked counts the failure.
		ModifyResponse: func(answer *http.Response) error {
			if answer.StatusCode != http.StatusOK {
				return nil
			}
			defer answer.Body.Close()
			hash := sha256.New()
			_, err := io.Copy(hash, answer.Body)
			answer.Header, answer.ContentLength, answer.Body = http.Header{}, sha256.Size, io.NopCloser(bytes.NewReader(hash.Sum(nil)))
			return err
		},
	}
	mux := http.NewServeMux()
	mux.Handle("GET /v1/blobs/{commitment}", proxy)
	mux.Handle("GET /v1/payloads/{commitment}", proxy)
	mux.Handle("GET /v1/namespaces/{namespace}/records/{number}", proxy)
	return mux
}
