package api

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// IsLocal reports whether a request that came over loopback was made on this machine, and not by a web page or for somebody else.
// A page can point any other name at 127.0.0.1 (DNS rebinding), and the browser then sees no foreign origin.
func IsLocal(r *http.Request) bool {
	name := (&url.URL{Host: r.Host}).Hostname()
	addr, err := netip.ParseAddr(name)
	return (err == nil && addr.IsLoopback() || strings.EqualFold(name, "localhost")) && !isForwarded(r)
}

// isForwarded reports whether a request has any mark of a reverse proxy. An nginx that is not told to add a header leaves only one: it speaks HTTP/1.0.
func isForwarded(r *http.Request) bool {
	for name := range r.Header {
		// The suffix is that of X-Real-IP, True-Client-IP, CF-Connecting-IP and their like.
		if name == "Via" || strings.Contains(name, "Forwarded") || strings.HasSuffix(name, "-Ip") {
			return true
		}
	}
	return !r.ProtoAtLeast(1, 1)
}
