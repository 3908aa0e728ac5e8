package p2p

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/barge-chain/barge/chain"
)

// identity is a node's key, in the two forms that prove it to a peer.
type identity struct {
	public chain.PublicKey
	// certificate only carries the key into TLS. Nobody reads its dates or its
	// issuer, so a session does not depend on either side's wall clock.
	certificate tls.Certificate
	exchange    []byte // the key for X25519

	forwards []chain.Forward // from the node's earlier keys to this one
	// expected has the proof to expect from each validator and each ticket's holder that has called.
	expected sync.Map // chain.PublicKey to [32]byte
}

// link is an encrypted connection to the holder of a key.
type link struct {
	net.Conn
	socket *socket
	key    chain.PublicKey
	own    *identity // by which this node has proved itself
	spare  *identity // takes its place, if not nil: see spares.go
}

// Close skips TLS's farewell, which could wait for the peer.
func (l link) Close() error { return l.socket.Close() }

var errNotProven = errors.New("the other side did not prove that it has the expected key")

func newIdentity(key chain.PrivateKey) (*identity, error) {
	seed := key.Seed()
	private := ed25519.NewKeyFromSeed(seed[:])
	blank := &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, blank, blank, private.Public(), private)
	if err != nil {
		return nil, err
	}
	return &identity{
		public:      key.Public(),
		certificate: tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: private},
		exchange:    x25519.EdPrivateKeyToX25519([]byte(private)),
	}, nil
}

// proofs returns the proof in this node's knock at a peer, and the one in that
// peer's knock here. Both come from the Diffie-Hellman secret of the two keys,
// so nobody else can compute them, and they are of no use at a third node.
func (id *identity) proofs(peer chain.PublicKey) (ours, theirs [32]byte, err error) {
	point, ok := x25519.EdPublicKeyToX25519(peer[:])
	if !ok {
		return ours, theirs, errors.New("the peer's key is not an Ed25519 key")
	}
	secret, err := x25519.X25519(id.exchange, point)
	if err != nil {
		return ours, theirs, err
	}
	proof := func(dialer, acceptor chain.PublicKey) [32]byte {
		mac := hmac.New(sha256.New, secret)
		mac.Write(slices.Concat([]byte("barge/1/knock\x00"), dialer[:], acceptor[:]))
		return [32]byte(mac.Sum(nil))
	}
	return proof(id.public, peer), proof(peer, id.public), nil
}

// secure runs TLS 1.3 on conn, and fails unless the other side has the peer's key.
func (id *identity) secure(ctx context.Context, conn net.Conn, peer chain.PublicKey, inbound bool) (net.Conn, error) {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{id.certificate}, SessionTicketsDisabled: true,
		// All that peers send is public, so a post-quantum key exchange would protect nothing, and it is a quarter of a handshake's work.
		CurvePreferences: []tls.CurveID{tls.X25519},
		// TLS would begin each session with small records, at a system call each.
		DynamicRecordSizingDisabled: true,
		// These two leave the certificate to VerifyConnection. TLS still checks the signature of its key.
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !ed25519.PublicKey(peer[:]).Equal(state.PeerCertificates[0].PublicKey) {
				return errNotProven
			}
			return nil
		},
	}
	side := tls.Client
	if inbound {
		side = tls.Server
	}
	secured := side(conn, config)
	err := secured.HandshakeContext(ctx)
	if _, ofSocket := errors.AsType[net.Error](err); err == nil || ofSocket || errors.Is(err, io.EOF) || errors.Is(err, errRefused) || errors.Is(err, errUnintroduced) || ctx.Err() != nil {
		return secured, err
	}
	return nil, errNotProven // TLS's own errors quote what the other side sent, which must not reach the log.
}
