package archive

import (
	"context"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

// recentFor is how long a put is remembered, at least.
const recentFor = 5 * time.Second

// recent is the puts that are under way or have just succeeded, by the hash of their blob or block.
// By it a post and the worker that follows the chain do not both send the same bytes over a link that is already slow.
type recent struct {
	mu           sync.Mutex
	newer, older map[chain.Hash]*attempt
	turnedAt     time.Time
}

type attempt struct {
	done chan struct{}
	err  error
}

// once calls put, unless a call for the same hash succeeds first or has just done so.
func (r *recent) once(ctx context.Context, hash chain.Hash, put func() error) error {
	for {
		a, isNew := r.join(hash)
		if isNew {
			if a.err = put(); a.err != nil {
				r.forget(hash)
			}
			close(a.done)
			return a.err
		}
		select {
		case <-a.done:
			if a.err == nil {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *recent) join(hash chain.Hash) (_ *attempt, isNew bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if age := time.Since(r.turnedAt); age >= recentFor {
		if r.older, r.newer, r.turnedAt = r.newer, map[chain.Hash]*attempt{}, time.Now(); age >= 2*recentFor {
			r.older = nil
		}
	}
	for _, a := range []*attempt{r.newer[hash], r.older[hash]} {
		if a != nil {
			return a, false
		}
	}
	r.newer[hash] = &attempt{done: make(chan struct{})}
	return r.newer[hash], true
}

func (r *recent) forget(hash chain.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.newer, hash)
	delete(r.older, hash)
}
