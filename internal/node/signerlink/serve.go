package signerlink

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/attest"
	"github.com/barge-chain/barge/internal/node/version"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// maxCallers bounds the open connections. A new one takes the place of the oldest that is not being served, so a crowd of silent ones keeps no node out.
const maxCallers = 64

var errFailed = errors.New("the signer's disk has failed")

// service lets one node at a time use a server.
type service struct {
	server   *signer.Server
	attester *attest.Server
	config   *tls.Config
	log      *slog.Logger
	fail     context.CancelCauseFunc
	refused  atomic.Pointer[string] // the protocol of the last node of another release

	using     sync.Mutex // the server
	hasFailed bool

	mu      sync.Mutex
	callers []net.Conn // the oldest first, and perhaps closed
	served  net.Conn   // nil if none is
}

// Serve answers nodes until ctx ends or the server's disk fails. It closes the listener.
func Serve(ctx context.Context, listener net.Listener, key chain.PrivateKey, server *signer.Server, attester *attest.Server, log *slog.Logger) error {
	defer listener.Close()
	config, err := tlsConfig(key)
	if err != nil {
		return err
	}
	serving, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	// TLS agrees to any protocol, so that a node of another release can prove its key and be told what is wrong.
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		agreeing := config.Clone()
		agreeing.NextProtos = hello.SupportedProtos
		return agreeing, nil
	}
	s := &service{server: server, attester: attester, config: config, log: log, fail: fail}
	context.AfterFunc(serving, func() { listener.Close() })
	var callers sync.WaitGroup
	for serving.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			monotonic.Sleep(serving, pingEvery) // Most likely the process is out of files.
			continue
		}
		s.makeRoomFor(socket)
		callers.Go(func() {
			defer socket.Close()
			defer context.AfterFunc(serving, func() { socket.Close() })()
			s.answer(socket)
		})
	}
	if callers.Wait(); ctx.Err() != nil {
		return nil
	}
	return context.Cause(serving)
}

func (s *service) makeRoomFor(socket net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.callers = append(s.callers, socket); len(s.callers) > maxCallers {
		if s.callers[0] != s.served {
			s.callers[0].Close()
		}
		s.callers = s.callers[1:]
	}
}

func (s *service) answer(socket net.Conn) {
	secured := tls.Server(socket, s.config)
	node := newStream(secured)
	if node.allow(patience); secured.Handshake() != nil {
		return
	}
	if spoken := secured.ConnectionState().NegotiatedProtocol; spoken == attestProtocol {
		s.serveAttestations(node)
		return
	} else if spoken != protocol {
		s.refuseRelease(node, spoken)
		return
	}
	if other := s.admit(socket); other != nil {
		_ = node.encoder.Encode(&signer.Reply{Refusal: fmt.Sprint("it is serving another node, at ", other.RemoteAddr())}) // The node calls again anyway.
		return
	}
	s.log.Info("serving a node", "address", socket.RemoteAddr())
	err := s.converse(node)
	s.log.Info("the node has gone", "address", socket.RemoteAddr(), "reason", err.Error())
	if err == errFailed {
		return // It keeps the place, so that nobody else is served.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.using.Lock()
	defer s.using.Unlock()
	s.server.EndSession()
	s.served = nil
}

// refuseRelease answers a node that speaks another protocol. It calls again and again, so that is logged once.
func (s *service) refuseRelease(node *stream, spoken string) {
	refusal := fmt.Sprintf("the signer runs release %s, which speaks %s, and the node speaks %q: run the same release on both", version.String(), protocol, spoken)
	if last := s.refused.Swap(&spoken); last == nil || *last != spoken {
		s.log.Warn("refused a node", "address", node.socket.RemoteAddr(), "reason", refusal)
	}
	_ = node.encoder.Encode(&signer.Reply{Refusal: refusal})
}

// admit begins to serve a connection, or returns the one that is being served.
func (s *service) admit(socket net.Conn) (other net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if other = s.served; other == nil {
		s.served = socket
	}
	return other
}

// converse returns why the session has ended.
func (s *service) converse(node *stream) (err error) {
	for reply := new(signer.Reply); ; {
		var request signer.Request
		node.allow(silence)
		if err := node.encoder.Encode(reply); err != nil {
			return err
		}
		if err := node.read(&request); err != nil {
			return err
		}
		if reply, err = s.serve(&request); err != nil {
			return err
		}
		if reply.Refusal != "" {
			s.log.Warn("refused the node", "reason", reply.Refusal)
		}
	}
}

// serve returns errFailed once the server's disk has failed.
func (s *service) serve(request *signer.Request) (*signer.Reply, error) {
	s.using.Lock()
	defer s.using.Unlock()
	if !s.hasFailed {
		reply, err := s.server.Serve(request)
		if err == nil {
			return reply, nil
		}
		s.hasFailed = true
		s.fail(err)
	}
	return nil, errFailed
}
