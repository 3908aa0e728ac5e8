package attest

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/net/p2p"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/attestdir"
)

const (
	// queueLength holds a message from each peer for each of a few blocks. What is dropped is asked for again.
	queueLength = 2048
	// maxClients wait for one height at most. The oldest has most likely left.
	maxClients = 1024
)

// Service runs an [Attester]. It is safe for concurrent use.
type Service struct {
	attester  *Attester
	queue     chan func()
	sessions  sessions
	attested  atomic.Uint64
	isThrough atomic.Bool
	debt      atomic.Value // a debt
	progress  atomic.Value // a string
}

// NewService returns one that has yet to be run.
func NewService(c Config) *Service {
	s := &Service{attester: New(c), queue: make(chan func(), queueLength)}
	s.progress.Store(s.attester.progress())
	s.debt.Store(s.attester.unswept())
	return s
}

// Run returns when ctx ends.
func (s *Service) Run(ctx context.Context) error {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		work := s.attester.Tick
		select {
		case <-ctx.Done():
			s.attester.warn("cannot store an attestation", s.attester.Slots.Flush())
			return nil
		case <-ticker.C:
			ticker.Reset(monotonic.UntilBeat(tick) + tick*time.Duration(max(0, s.attester.standing.Slowness-1)))
		case work = <-s.queue:
		}
		s.sessions.show(s.attester)
		work()
		s.attested.Store(s.attester.attested)
		s.debt.Store(s.attester.unswept())
		s.isThrough.Store(s.attester.sweeper.isThrough)
		s.progress.Store(s.attester.progress())
		runtime.Gosched() // On one core, the replica goes first.
	}
}

// Attested returns the highest height for which this node has had an attestation since its start.
func (s *Service) Attested() uint64 { return s.attested.Load() }

// IsCopying reports whether the node has yet to ask its peers for some of the window's attestations.
func (s *Service) IsCopying() bool { return !s.isThrough.Load() }

// Owes reports whether the node has been new, restored or far behind, and has not been through its window since.
func (s *Service) Owes() bool { return s.owedFrom() > 0 }

// OwesIrreplaceable is [Service.Owes] for the attestations that the validators in office could not sign again.
func (s *Service) OwesIrreplaceable() bool {
	from, bounds := s.owedFrom(), s.attester.Blocks.Bounds()
	return from > 0 && attestdir.HaveRetiredSigners(s.attester.Genesis, max(from, bounds.Oldest()), bounds.Tip.Height)
}

// owedFrom does not wait for the next tick to see a jump.
func (s *Service) owedFrom() uint64 {
	if tip := s.attester.Blocks.Bounds().Tip.Height; tip > recentBlocks {
		return s.debt.Load().(debt).at(tip)
	}
	return 0
}

// Progress says which attestations the node has yet to ask its peers or twins for, or nothing.
func (s *Service) Progress() string { return s.progress.Load().(string) }

// Observe sees each event of the network, and reports whether it is a message for this package alone. It never waits.
func (s *Service) Observe(e p2p.Event) (taken bool) {
	switch from, m := e.Peer.Key, e.Message; m.(type) {
	case *wire.AttestationQuery, *wire.Attestations:
		select {
		case s.queue <- func() { s.attester.Receive(from, m) }:
		default:
		}
		return true
	}
	if e.Kind == p2p.Connected || e.Kind == p2p.Disconnected {
		s.sessions.note(e.Peer, e.Kind == p2p.Connected)
	}
	return false
}

// Held returns the attestation of a committed block if a true one is stored. It verifies a peer's copy on the caller's goroutine, once.
func (s *Service) Held(height uint64) (_ chain.Attestation, found bool) {
	return s.attester.Config.verified(height)
}

func (c *Config) verified(height uint64) (_ chain.Attestation, found bool) {
	e, found := c.held(height)
	header, err := c.header(height)
	switch {
	case !found || err != nil:
		return chain.Attestation{}, false
	case e.Hash != header.Hash(): // It is of a branch that has lost.
		_ = c.Slots.Clear(height) // The attester reports a disk that cannot be written.
		return chain.Attestation{}, false
	case !e.Checked:
		if _, err := c.Genesis.VerifyAttestation(header, e.Attestation); err != nil {
			return chain.Attestation{}, false
		}
		e.Checked = true
		_ = c.Slots.Put(e)
	}
	if mayServe, _ := c.secure(height); !mayServe {
		return chain.Attestation{}, false
	}
	return e.Attestation, true
}

// ErrNotYet means that no attestation has come in time.
var ErrNotYet = errors.New("the block is not attested yet")

// Await has the attestation of a committed block sought, and waits for it until ctx ends.
func (s *Service) Await(ctx context.Context, height uint64) (chain.Attestation, error) {
	answer := make(chan chain.Attestation, 1)
	select {
	case s.queue <- func() { s.attester.Demand(height, answer) }:
	case <-ctx.Done():
	}
	select {
	case a := <-answer:
		if header, err := s.attester.header(height); err == nil && header.Hash() == a.Hash { // A lost branch's slot may not have been cleared.
			return a, nil
		}
	case <-ctx.Done():
	}
	return chain.Attestation{}, ErrNotYet
}

// Demand sends the verified attestation of a height to a channel that has room, if one comes in time.
func (a *Attester) Demand(height uint64, answer chan<- chain.Attestation) {
	if !a.mayWant(height) {
		return
	}
	w := a.want(height, forClient)
	w.isStrict, w.clients = true, append(w.clients[max(0, len(w.clients)+1-maxClients):], answer)
	w.cause = min(w.cause, forClient)
	if w.ticks == 0 && (w.cause != forChain || !a.isValidator()) {
		a.age(w)
	} else {
		a.advance(w)
	}
}
