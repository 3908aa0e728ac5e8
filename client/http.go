package client

import (
	"net/http"
	"sync"
	"time"
)

// pingAfter is how long an HTTP/2 connection may be silent before it is pinged, and how long the ping may then take.
const pingAfter = 5 * time.Second

// defaultHTTP returns [http.DefaultClient], with health checks unless the program has given it a transport of its own.
func defaultHTTP() *http.Client {
	if _, isUsual := http.DefaultTransport.(*http.Transport); !isUsual || http.DefaultClient.Transport != nil {
		return http.DefaultClient
	}
	checked := *http.DefaultClient
	checked.Transport = checkedTransport()
	return &checked
}

// checkedTransport is made at the first request, so that it has what a program has set in [http.DefaultTransport] at its start.
var checkedTransport = sync.OnceValue(func() *http.Transport { return withHealthChecks(http.DefaultTransport.(*http.Transport)) })

// withHealthChecks returns a transport that closes dead HTTP/2 connections. With HTTP/1 a cancelled request closes
// its connection. With HTTP/2, as behind a CDN, every retry would use the same dead one.
func withHealthChecks(base *http.Transport) *http.Transport {
	transport := base.Clone()
	if transport.HTTP2 == nil {
		transport.HTTP2 = &http.HTTP2Config{}
	}
	if transport.MaxIdleConnsPerHost == 0 { // With the default of two, most of a payload's requests would each make a connection.
		transport.MaxIdleConnsPerHost = 2 * mostAhead
	}
	transport.HTTP2.SendPingTimeout, transport.HTTP2.PingTimeout = pingAfter, pingAfter
	return transport
}
