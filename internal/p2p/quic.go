package p2p

import (
	"context"
	"crypto/rand"
	"errors"
	"net"

	"github.com/libp2p/go-libp2p/core/crypto"
	libp2p "github.com/libp2p/go-libp2p/core/transport"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/multiformats/go-multiaddr"
	"github.com/quic-go/quic-go"

	"github.com/barge-chain/barge/internal/wire"
)

// quicTransport gives each lane a stream, so that a lost shard does not hold up a vote.
type quicTransport struct {
	sockets  *quicreuse.ConnManager
	quic     libp2p.Transport
	listener libp2p.Listener
}

func listenQUIC(cfg Config, identity crypto.PrivKey) (transport, error) {
	if cfg.Proxy != "" {
		return nil, errors.New("a SOCKS5 proxy needs the tcp transport")
	}
	address, err := quicAddress(cfg.Listen)
	if err != nil {
		return nil, err
	}
	// The same reset key after a restart lets this node tell peers that their session is gone.
	resetKey := cfg.Genesis.Sign(cfg.Key, "quic reset key", nil)
	var tokenKey quic.TokenGeneratorKey
	rand.Read(tokenKey[:])
	// By default each dial asks the kernel for a route, and blocks a thread while it does.
	noRoutes := quicreuse.OverrideSourceIPSelector(func() (quicreuse.SourceIPSelector, error) { return nil, nil })
	t := &quicTransport{}
	if t.sockets, err = quicreuse.NewConnManager(quic.StatelessResetKey(resetKey[:]), tokenKey, noRoutes); err != nil {
		return nil, err
	}
	if t.quic, err = libp2pquic.NewTransport(identity, t.sockets, nil, nil, nil); err == nil {
		t.listener, err = t.quic.Listen(address)
	}
	if err != nil {
		return nil, errors.Join(err, t.sockets.Close())
	}
	return t, nil
}

func quicAddress(hostPort string) (multiaddr.Multiaddr, error) {
	address, err := net.ResolveUDPAddr("udp", hostPort)
	if err != nil {
		return nil, err
	}
	if address.IP == nil {
		address.IP = net.IPv4zero
	}
	return quicreuse.ToQuicMultiaddr(address, quic.Version1)
}

func (t *quicTransport) address() string { return t.listener.Addr().String() }
func (t *quicTransport) close() error    { return errors.Join(t.listener.Close(), t.sockets.Close()) }

func (t *quicTransport) accept() (connection, error) {
	c, err := t.listener.Accept()
	if err != nil {
		return nil, err
	}
	return &quicConnection{quic: c}, nil
}

func (t *quicTransport) dial(ctx context.Context, to wire.Contact) (connection, error) {
	id, err := peerID(to.Key)
	if err != nil {
		return nil, err
	}
	address, err := quicAddress(to.Address)
	if err != nil {
		return nil, err
	}
	c, err := t.quic.Dial(ctx, address, id)
	if err != nil {
		return nil, err
	}
	return &quicConnection{quic: c, dialed: true}, nil
}

type quicConnection struct {
	quic   libp2p.CapableConn
	dialed bool
}

func (c *quicConnection) remote() string { return c.quic.RemoteMultiaddr().String() }
func (c *quicConnection) close()         { c.quic.Close() }

func (c *quicConnection) secure(ctx context.Context) (link, error) {
	pipes := make([]pipe, lanes)
	var err error
	for i := 0; i < len(pipes) && err == nil; i++ {
		if c.dialed {
			pipes[i], err = c.quic.OpenStream(ctx)
		} else {
			pipes[i], err = c.quic.AcceptStream()
		}
	}
	if err == nil && c.dialed {
		_, err = pipes[bulk].Write(keepalive) // The peer learns of a stream from its first byte.
	}
	if err != nil {
		return link{}, err
	}
	return newLink(c, c.quic.RemotePublicKey(), pipes...)
}
