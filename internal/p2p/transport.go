package p2p

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/wire"
)

// The values of [Config.Transport]. All nodes of a network must use the same.
const (
	TCP  = "tcp"
	QUIC = "quic"
)

// transport makes connections on which libp2p proves each side's key.
type transport interface {
	dial(ctx context.Context, to wire.Contact) (connection, error)
	accept() (connection, error)
	address() string
	close() error
}

// connection has reached the other side, but may not yet know who that is.
type connection interface {
	secure(ctx context.Context) (link, error)
	remote() string
	// close never waits for the peer, and may be called any number of times.
	close()
}

// link is an encrypted connection to the holder of a key.
type link struct {
	connection
	key chain.PublicKey
	// pipes is one pipe that the lanes share, or one for each.
	pipes []pipe
}

type pipe interface {
	io.ReadWriter
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

func newTransport(cfg Config) (t transport, err error) {
	seed := cfg.Key.Seed()
	identity, err := crypto.UnmarshalEd25519PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	if err != nil {
		return nil, err
	}
	switch cfg.Transport {
	case TCP, "":
		t, err = listenTCP(cfg, identity)
	case QUIC:
		t, err = listenQUIC(cfg, identity)
	default:
		return nil, fmt.Errorf("the transport must be %q or %q, not %q", TCP, QUIC, cfg.Transport)
	}
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("cannot listen for peers on %s: %w; stop the program that has the port, or choose another", cfg.Listen, syscall.EADDRINUSE)
	} else if err != nil {
		return nil, fmt.Errorf("cannot listen for peers on %s: %w", cfg.Listen, err)
	}
	return t, nil
}

func peerID(key chain.PublicKey) (peer.ID, error) {
	public, err := crypto.UnmarshalEd25519PublicKey(key[:])
	if err != nil {
		return "", err
	}
	return peer.IDFromPublicKey(public)
}

func newLink(c connection, public crypto.PubKey, pipes ...pipe) (link, error) {
	raw, err := public.Raw()
	if err != nil || public.Type() != crypto.Ed25519 {
		return link{}, errors.New("the peer's key is not an Ed25519 key")
	}
	return link{c, chain.PublicKey(raw), pipes}, nil
}
