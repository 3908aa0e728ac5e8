package archive

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

// recentFor is how long a put is remembered, at least.
const recentFor = 5 * time.Second

// fading is a map that forgets a value after between one and two times recentFor.
type fading[V comparable] struct {
	mu           sync.Mutex
	newer, older map[chain.Hash]V
	turnedAt     time.Time
}

// lock also forgets what is old.
func (f *fading[V]) lock() (unlock func()) {
	f.mu.Lock()
	if age := time.Since(f.turnedAt); age >= recentFor {
		if f.older, f.newer, f.turnedAt = f.newer, map[chain.Hash]V{}, time.Now(); age >= 2*recentFor {
			f.older = nil
		}
	}
	return f.mu.Unlock
}

func (f *fading[V]) get(hash chain.Hash) V {
	defer f.lock()()
	return cmp.Or(f.newer[hash], f.older[hash])
}

func (f *fading[V]) set(hash chain.Hash, value V) {
	defer f.lock()()
	f.newer[hash] = value
}

// join returns the value that a hash has, which is the given one if it had none.
func (f *fading[V]) join(hash chain.Hash, value V) V {
	defer f.lock()()
	found := cmp.Or(f.newer[hash], f.older[hash], value)
	if found == value {
		f.newer[hash] = value
	}
	return found
}

func (f *fading[V]) forget(hash chain.Hash) {
	defer f.lock()()
	delete(f.newer, hash)
	delete(f.older, hash)
}

// recent is the posts' puts of blocks that are under way or have just succeeded, by the block's hash.
type recent struct{ fading[*attempt] }

type attempt struct {
	done chan struct{}
	err  error
}

// once calls put, unless a call for the same hash succeeds first or has just done so.
func (r *recent) once(ctx context.Context, hash chain.Hash, put func() error) error {
	for own := (&attempt{done: make(chan struct{})}); ; {
		a := r.join(hash, own)
		if a == own {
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

// takeTurn puts a value into a channel that has room for one. Unless it fails, the caller must take that out again.
func takeTurn(ctx context.Context, turn chan<- struct{}) error {
	select {
	case turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// shared is an answer of the store that many need. One of them asks, and the others wait for that.
type shared[T any] struct {
	turn    chan struct{}
	value   T
	askedAt time.Time
	failure atomic.Pointer[error] // the last, which all who have waited for it get too
}

func newShared[T any]() *shared[T] { return &shared[T]{turn: make(chan struct{}, 1)} }

// get returns an answer that was asked for after some time, and says whether this call has asked. Any will do for the zero time.
func (s *shared[T]) get(ctx context.Context, after time.Time, ask func(old T) (T, error)) (value T, hasAsked bool, err error) {
	before := s.failure.Load()
	if err := takeTurn(ctx, s.turn); err != nil {
		return value, false, err
	}
	defer func() { <-s.turn }()
	if s.askedAt.After(after) {
		return s.value, false, nil
	} else if failure := s.failure.Load(); failure != before {
		return value, false, *failure
	}
	began := time.Now()
	if value, err = ask(s.value); err == nil {
		s.value, s.askedAt = value, began
	} else if ctx.Err() == nil {
		s.failure.Store(&err)
	}
	return value, true, err
}
