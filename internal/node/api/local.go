package api

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// IsLocal reports whether a request that came over loopback is addressed to this machine, and does not say that it was forwarded.
// A relay that adds no header passes, so this must never decide who may use a real network's key or token.
// A page can point any other name at 127.0.0.1 (DNS rebinding), and the browser then sees no foreign origin.
func IsLocal(r *http.Request) bool {
	name := (&url.URL{Host: r.Host}).Hostname()
	addr, err := netip.ParseAddr(name)
	return (err == nil && addr.IsLoopback() || strings.EqualFold(name, "localhost")) && !isForwarded(r)
}

// isForwarded reports whether a request has a header by which a reverse proxy announces itself.
func isForwarded(r *http.Request) bool {
	for name := range r.Header {
		// The suffix is that of X-Real-IP, True-Client-IP, CF-Connecting-IP and their like.
		if name == "Via" || strings.Contains(name, "Forwarded") || strings.HasSuffix(name, "-Ip") {
			return true
		}
	}
	return false
}

func isLoopback(listener net.Addr) bool {
	tcp, ok := listener.(*net.TCPAddr)
	return ok && tcp.IP.IsLoopback()
}
