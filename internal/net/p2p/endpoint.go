package p2p

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/net/proxy"
)

// endpoint makes TCP sockets, on which TLS runs directly. With only two lanes, a
// stream muxer would add nothing but goroutine hops: see journal/transport.md.
type endpoint struct {
	net.Listener
	proxy.ContextDialer
}

func newEndpoint(cfg Config) (e *endpoint, err error) {
	control := func(_, _ string, socket syscall.RawConn) error { return socket.Control(tune) }
	// Go sets TCP_NODELAY itself. Sessions have a keepalive of their own.
	direct := &net.Dialer{Control: control, KeepAlive: -1}
	e = &endpoint{ContextDialer: direct}
	if cfg.Proxy != "" {
		socks, err := proxy.SOCKS5("tcp", cfg.Proxy, nil, direct)
		if err != nil {
			return nil, err
		}
		e.ContextDialer = socks.(proxy.ContextDialer)
	}
	listen := net.ListenConfig{Control: control, KeepAlive: -1} // Accepted sockets inherit the options.
	listen.SetMultipathTCP(false)
	e.Listener, err = listen.Listen(context.Background(), "tcp", cfg.Listen)
	if errors.Is(err, syscall.EADDRINUSE) {
		err = fmt.Errorf("%w; stop the program that has the port, or choose another", syscall.EADDRINUSE)
	}
	return e, err
}
