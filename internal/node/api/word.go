package api

import (
	"context"
	"sync"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// A node that is cut off cannot tell an outage from an order that has given its blocks up. But validators sign nothing for
// [timing.OrderWait] after an order. So for that long after a quorum was asked, and has shown the node to be current, no height has another block.
//
// Only reads have that word renewed, so a node that nobody reads by height costs the validators nothing. A restart forgets it.

const (
	wordLasts = timing.OrderWait
	// renewWordAfter leaves a renewal time to arrive, so that a busy reader waits for none.
	renewWordAfter = wordLasts / 2
)

// moment is a time by both clocks. The monotonic one stands still while the machine is suspended, and the other can be set back.
type moment struct{ steady, wall time.Time }

func thisMoment() moment { return moment{monotonic.Now(), time.Now().UTC()} }

func (m moment) age() time.Duration { return max(time.Since(m.steady), time.Since(m.wall)) }

// word is when a quorum has last shown that the node was current.
type word struct {
	mu      sync.Mutex
	asked   moment        // That was no earlier than this. It is zero until the first time.
	renewal chan struct{} // is closed when the one that is under way ends; nil if there is none
}

// note takes the moment before a [Backend.Confirm] or [Backend.Testify] that has succeeded.
func (w *word) note(asked moment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !asked.steady.Before(w.asked.steady) {
		w.asked = asked
	}
}

func (w *word) wasEverGiven() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.asked != moment{}
}

// left returns for how much longer it holds.
func (w *word) left() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(0, wordLasts-w.asked.age())
}

// lacksWord returns nil if the word holds, or the caller needs none. Otherwise it returns a channel that is closed when it is worth asking again.
// It has the word renewed if that is due.
func (s *server) lacksWord(ctx context.Context) <-chan struct{} {
	if connector.TakesStale(ctx) {
		return nil
	}
	w := &s.word
	w.mu.Lock()
	defer w.mu.Unlock()
	age := w.asked.age()
	if age >= renewWordAfter && w.renewal == nil {
		w.renewal = make(chan struct{})
		go s.renewWord()
	}
	if age < wordLasts {
		return nil
	}
	return w.renewal
}

// renewWord also asks while the node cannot commit, since a quorum may answer although it makes no block.
func (s *server) renewWord() {
	ctx, cancel := context.WithTimeout(s.stopping, timing.ReadPatience(s.Genesis.BlockInterval.Duration))
	defer cancel()
	if s.askQuorum(ctx) != nil && s.stopping.Err() != nil {
		return // Readers would only begin another.
	}
	s.word.mu.Lock()
	defer s.word.mu.Unlock()
	close(s.word.renewal)
	s.word.renewal = nil
}

// awaitWord is for a request that holds a turn. It also waits at a node that is not live, which may be just about to catch up.
func (s *server) awaitWord(ctx context.Context) error {
	c := connectionOf(ctx)
	c.rest()
	ctx, cancel := s.withPatience(ctx)
	defer cancel()
	for renewal := s.lacksWord(ctx); renewal != nil; renewal = s.lacksWord(ctx) {
		select {
		case <-renewal:
		case <-ctx.Done():
			return refuse(client.ErrUnavailable, "No quorum has confirmed this node's blocks in the last %s, and it is %s. "+connector.StaleAdvice, wordLasts, stateOf(s.Backend.Status()))
		}
	}
	return c.work()
}

// confirm returns once the node has all that had been committed when it was called. The request must hold no turn.
func (s *server) confirm(ctx context.Context) error {
	ctx, cancel := s.withPatience(ctx)
	defer cancel()
	if err := s.askQuorum(ctx); err != nil {
		return err
	}
	return s.awaitBlocks(ctx)
}

// confirmHeaders is confirm for the certified headers alone.
func (s *server) confirmHeaders(ctx context.Context) error {
	ctx, cancel := s.withPatience(ctx)
	defer cancel()
	return s.askQuorum(ctx)
}

func (s *server) askQuorum(ctx context.Context) error {
	asked := thisMoment()
	select {
	case <-s.Backend.Confirm():
		s.word.note(asked)
		return nil
	case <-ctx.Done():
		return s.cannotKnow()
	}
}
