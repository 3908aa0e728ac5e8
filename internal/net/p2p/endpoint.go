package p2p

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"golang.org/x/net/proxy"

	"github.com/barge-chain/barge/internal/net/dial"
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
	direct := &dial.Dialer{Socket: net.Dialer{Control: control, KeepAlive: -1}}
	e = &endpoint{ContextDialer: direct}
	if cfg.Proxy != "" {
		socks, err := proxy.SOCKS5("tcp", cfg.Proxy, nil, nil)
		if err != nil {
			return nil, err
		}
		e.ContextDialer = proxied{direct, cfg.Proxy, socks.(socksClient)}
	}
	listen := net.ListenConfig{Control: control, KeepAlive: -1} // Accepted sockets inherit the options.
	listen.SetMultipathTCP(false)
	e.Listener, err = listen.Listen(context.Background(), "tcp", cfg.Listen)
	if errors.Is(err, syscall.EADDRINUSE) {
		err = fmt.Errorf("%w; stop the program that has the port, or choose another", syscall.EADDRINUSE)
	}
	return e, err
}

// proxied dials through a SOCKS5 proxy. Unlike the library's dialer, it returns the socket itself, which is cheaper to use.
type proxied struct {
	direct *dial.Dialer
	proxy  string
	socks  socksClient
}

type socksClient interface {
	DialWithConn(ctx context.Context, toProxy net.Conn, network, address string) (net.Addr, error)
}

func (p proxied) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := p.direct.DialContext(ctx, network, p.proxy)
	if err != nil {
		return nil, err
	}
	if _, err := p.socks.DialWithConn(ctx, conn, network, address); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}
