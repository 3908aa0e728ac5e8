package p2p

import (
	"cmp"
	"context"
	"net"
	"syscall"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"golang.org/x/net/proxy"

	"github.com/barge-chain/barge/internal/wire"
)

// tcpTransport puts libp2p's TLS straight on a socket. With only two lanes, a
// stream muxer would add nothing but goroutine hops: see journal/transport.md.
type tcpTransport struct {
	tls      *libp2ptls.Transport
	listener net.Listener
	dialer   proxy.ContextDialer
}

func listenTCP(cfg Config, identity crypto.PrivKey) (transport, error) {
	tls, err := libp2ptls.New(libp2ptls.ID, identity, nil)
	if err != nil {
		return nil, err
	}
	control := func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { tune(fd, cmp.Or(cfg.Congestion, "cubic")) })
	}
	// Go sets TCP_NODELAY itself. Sessions have a keepalive of their own.
	direct := &net.Dialer{Control: control, KeepAlive: -1}
	t := &tcpTransport{tls: tls, dialer: direct}
	if cfg.Proxy != "" {
		socks, err := proxy.SOCKS5("tcp", cfg.Proxy, nil, direct)
		if err != nil {
			return nil, err
		}
		t.dialer = socks.(proxy.ContextDialer)
	}
	listen := net.ListenConfig{Control: control, KeepAlive: -1} // Accepted sockets inherit the options.
	listen.SetMultipathTCP(false)
	t.listener, err = listen.Listen(context.Background(), "tcp", cfg.Listen)
	return t, err
}

func (t *tcpTransport) address() string { return t.listener.Addr().String() }
func (t *tcpTransport) close() error    { return t.listener.Close() }

func (t *tcpTransport) accept() (connection, error) {
	socket, err := t.listener.Accept()
	if err != nil {
		return nil, err
	}
	return &tcpConnection{tls: t.tls, socket: socket}, nil
}

func (t *tcpTransport) dial(ctx context.Context, to wire.Contact) (connection, error) {
	id, err := peerID(to.Key)
	if err != nil {
		return nil, err
	}
	socket, err := t.dialer.DialContext(ctx, "tcp", to.Address)
	if err != nil {
		return nil, err
	}
	return &tcpConnection{t.tls, socket, id}, nil
}

type tcpConnection struct {
	tls    *libp2ptls.Transport
	socket net.Conn
	dialed peer.ID // empty if the peer called
}

func (c *tcpConnection) remote() string { return c.socket.RemoteAddr().String() }
func (c *tcpConnection) close()         { c.socket.Close() }

func (c *tcpConnection) secure(ctx context.Context) (link, error) {
	handshake := c.tls.SecureOutbound
	if c.dialed == "" {
		handshake = c.tls.SecureInbound
	}
	secured, err := handshake(ctx, c.socket, c.dialed)
	if err != nil {
		return link{}, err
	}
	return newLink(c, secured.RemotePublicKey(), secured)
}
