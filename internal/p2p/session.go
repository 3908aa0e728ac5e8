package p2p

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/wire"
)

// session is an admitted peer's link, from Connected to Disconnected.
type session struct {
	network  *Network
	link     link
	peer     wire.Contact
	epoch    uint64 // the peer's
	inbound  bool
	outboxes []*outbox // one for each pipe

	ctx    context.Context
	cancel context.CancelFunc
}

func (n *Network) newSession(l link, hello wire.Greeting, inbound bool) *session {
	s := &session{network: n, link: l, peer: hello.Contact, epoch: hello.Epoch, inbound: inbound}
	s.ctx, s.cancel = context.WithCancel(n.ctx)
	for range l.pipes {
		s.outboxes = append(s.outboxes, newOutbox(n.limits))
	}
	return s
}

func (s *session) outboxFor(l lane) *outbox { return s.outboxes[int(l)%len(s.outboxes)] }

func (s *session) queued() (bytes int) {
	for _, o := range s.outboxes {
		bytes += o.queued()
	}
	return bytes
}

// start gives each pipe a reader and a writer. The first to fail ends the session.
func (s *session) start() {
	context.AfterFunc(s.ctx, s.link.close)
	for i, p := range s.link.pipes {
		watched := i == 0 // One pipe is enough to tell whether the peer is there.
		r := &reader{session: s, pipe: p, watched: watched}
		s.network.wg.Go(func() { s.fail(r.run()) })
		s.network.wg.Go(func() { s.fail(s.write(p, s.outboxes[i], watched)) })
	}
}

func (s *session) fail(cause error) {
	n := s.network
	if errors.Is(cause, chain.ErrMalformed) {
		n.Ban(s.peer.Key, cause)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.end(s, cause)
}

func (s *session) close() {
	s.cancel()
	for _, o := range s.outboxes {
		o.discard()
	}
}

// batches are shared, so that an idle session holds no buffer.
var batches = sync.Pool{New: func() any { return new([batchBytes]byte) }}

var keepalive = make([]byte, chunkHeader)

func (s *session) write(p pipe, o *outbox, watched bool) error {
	idle := time.NewTimer(keepaliveInterval)
	defer idle.Stop()
	for {
		var err error
		select {
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-o.wake:
			err = s.flush(p, o)
		case <-idle.C:
			err = s.put(p, keepalive)
		}
		if err != nil {
			return err
		}
		if watched {
			idle.Reset(keepaliveInterval)
		}
	}
}

// flush writes until the outbox is empty.
func (s *session) flush(p pipe, o *outbox) error {
	buffer := batches.Get().(*[batchBytes]byte)
	defer batches.Put(buffer)
	for {
		batch, frames, open := o.fill(buffer[:0])
		switch {
		case len(batch) == 0 && open:
			return nil
		case len(batch) == 0:
			return errHangup
		}
		s.network.messagesSent.Add(uint64(frames))
		if err := s.put(p, batch); err != nil {
			return err
		}
	}
}

func (s *session) put(p pipe, chunks []byte) error {
	s.network.bytesSent.Add(uint64(len(chunks)))
	p.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := p.Write(chunks)
	return err
}
