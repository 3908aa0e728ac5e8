package p2p

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"syscall"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"golang.org/x/net/proxy"

	"github.com/barge-chain/barge/chain"
)

// endpoint makes TCP sockets, and puts libp2p's TLS straight on them. With only two
// lanes, a stream muxer would add nothing but goroutine hops: see journal/transport.md.
type endpoint struct {
	net.Listener
	proxy.ContextDialer
	tls *libp2ptls.Transport
}

// link is an encrypted connection to the holder of a key.
type link struct {
	net.Conn
	socket net.Conn
	key    chain.PublicKey
}

// Close skips TLS's farewell, which could wait for the peer.
func (l link) Close() error { return l.socket.Close() }

func newEndpoint(cfg Config) (*endpoint, error) {
	seed := cfg.Key.Seed()
	identity, err := crypto.UnmarshalEd25519PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	if err != nil {
		return nil, err
	}
	tls, err := libp2ptls.New(libp2ptls.ID, identity, nil)
	if err != nil {
		return nil, err
	}
	control := func(_, _ string, socket syscall.RawConn) error { return socket.Control(tune) }
	// Go sets TCP_NODELAY itself. Sessions have a keepalive of their own.
	direct := &net.Dialer{Control: control, KeepAlive: -1}
	e := &endpoint{ContextDialer: direct, tls: tls}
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

// secure has each side prove its key. dialed is the key to expect, or nil if the peer called.
func (e *endpoint) secure(ctx context.Context, socket net.Conn, dialed *chain.PublicKey) (l link, err error) {
	handshake, expected := e.tls.SecureInbound, peer.ID("")
	if dialed != nil {
		handshake = e.tls.SecureOutbound
		if expected, err = peerID(*dialed); err != nil {
			return link{}, err
		}
	}
	secured, err := handshake(ctx, socket, expected)
	if err != nil {
		return link{}, err
	}
	public := secured.RemotePublicKey()
	raw, err := public.Raw()
	if err != nil || public.Type() != crypto.Ed25519 {
		return link{}, errors.New("the peer's key is not an Ed25519 key")
	}
	return link{secured, socket, chain.PublicKey(raw)}, nil
}

func peerID(key chain.PublicKey) (peer.ID, error) {
	public, err := crypto.UnmarshalEd25519PublicKey(key[:])
	if err != nil {
		return "", err
	}
	return peer.IDFromPublicKey(public)
}
