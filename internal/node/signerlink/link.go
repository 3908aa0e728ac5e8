// Package signerlink is the connection between a node and barge signer.
//
// Both hold one secret key, and prove that to each other in TLS 1.3. The signer first says whether it will serve
// this node, and names its release to one with another [Number]. Each request of package signer then gets one reply,
// both in the encoding of package gob.
package signerlink

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
)

const (
	// Number numbers all that the two sides send each other, the headers in a record included. Both must have the same.
	Number = 2

	// patience is how long a node waits for a connection or a reply. It does nothing else while it waits for a signature.
	patience = 2 * time.Second
	// pingEvery is how often a node shows an idle signer that it is there, and how often it dials one that is away.
	pingEvery = 250 * time.Millisecond
	// silence is how long a signer keeps its place for a node that says nothing.
	silence = 3 * time.Second
	// refusalLasts is how long a refusal counts as recent.
	refusalLasts = 20 * time.Second

	// maxMessage is far above a record with two of the largest headers.
	maxMessage = 64 << 20
)

// The names of a connection for votes, and of one for attestations. Each of those needs a certificate checked, for which no vote must wait.
var protocol, attestProtocol = fmt.Sprint("barge-signer/", Number), fmt.Sprint("barge-attester/", Number)

var errOtherKey = errors.New("the other side has another signer.key: copy the signer's to the node")

// tlsConfig returns the settings of either side.
func tlsConfig(key chain.PrivateKey) (*tls.Config, error) {
	seed := key.Seed()
	private, blank := ed25519.NewKeyFromSeed(seed[:]), &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, blank, blank, private.Public(), private)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{protocol}, SessionTicketsDisabled: true,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
		// These two leave the certificate to VerifyConnection. TLS still checks the signature of its key.
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !private.Public().(ed25519.PublicKey).Equal(state.PeerCertificates[0].PublicKey) {
				return errOtherKey
			}
			return nil
		},
	}, err
}

// stream is values in both directions on a connection.
type stream struct {
	socket  net.Conn
	limit   *io.LimitedReader
	decoder *gob.Decoder
	encoder *gob.Encoder
}

func newStream(secured *tls.Conn) *stream {
	limit := &io.LimitedReader{R: secured}
	return &stream{secured.NetConn(), limit, gob.NewDecoder(limit), gob.NewEncoder(secured)}
}

// allow gives what follows some time.
func (s *stream) allow(d time.Duration) { s.socket.SetDeadline(monotonic.Now().Add(d)) }

func (s *stream) read(value any) error {
	s.limit.N = maxMessage
	return s.decoder.Decode(value)
}
