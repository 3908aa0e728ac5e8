package signerlink

import (
	"context"
	"sync"

	"github.com/barge-chain/barge/internal/node/attest"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// serveAttestations needs no place at the signer, since it touches no record. Before an order is endorsed, votes of earlier eras must have ended.
func (s *service) serveAttestations(node *stream) {
	for {
		var request attest.Request
		if node.allow(silence); node.read(&request) != nil {
			return
		}
		if request.Order != nil {
			if _, err := s.serve(&signer.Request{Order: request.Order}); err != nil { // If it refuses the order, so does the attester.
				return
			}
		}
		if node.allow(patience); node.encoder.Encode(s.attester.Serve(&request)) != nil {
			return
		}
	}
}

// sideline is a client's connection for attestations.
type sideline struct {
	mu      sync.Mutex
	session *stream // nil if there is none
}

// Attest asks for an attestation. It fails at once while the client has no session for votes.
func (c *Client) Attest(ctx context.Context, request *attest.Request) (*attest.Reply, error) {
	if !c.isConnected() {
		return nil, absence{c}
	}
	l := &c.sideline
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.session != nil {
		if reply, err := l.call(request); err == nil { // Or else the signer may have closed it for its silence.
			return reply, nil
		}
	}
	config := c.config.Clone()
	config.NextProtos = []string{attestProtocol}
	var err error
	if l.session, err = c.dialStream(ctx, config); err != nil {
		return nil, err
	}
	return l.call(request)
}

func (l *sideline) call(request *attest.Request) (*attest.Reply, error) {
	reply := new(attest.Reply)
	l.session.allow(patience)
	err := l.session.encoder.Encode(request)
	if err == nil {
		err = l.session.read(reply)
	}
	if err != nil {
		l.session.socket.Close()
		l.session = nil
	}
	return reply, err
}

func (l *sideline) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.session != nil {
		l.session.socket.Close()
	}
}
