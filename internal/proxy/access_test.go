package proxy

import (
	"net/http"
	"testing"
)

func TestAProxyWithoutATokenSignsNoPostThatWasForwarded(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		for _, forward := range []func(*http.Request){
			func(r *http.Request) { r.Header.Set("X-Forwarded-For", "198.51.100.1") },
			func(r *http.Request) { r.Proto, r.ProtoMinor = "HTTP/1.0", 0 },
		} {
			p.want(http.StatusForbidden, "--post-token-file", p.do("POST", "/altda/a/put", []byte("forged"), forward))
		}
		p.put(100)
	})
}
