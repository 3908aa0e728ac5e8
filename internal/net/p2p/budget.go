package p2p

import (
	"context"
	"slices"
	"sync"
	"time"
)

// budget shares out something that a peer holds while it is sending, and so
// could hold for ever. Callers wait in turn, and while one waits, any holder
// that has had its grace is evicted.
type budget struct {
	grace    time.Duration
	turn     chan struct{} // held by the first in line
	released chan struct{}

	mu        sync.Mutex
	free      int
	evictable []*lease // oldest first
}

// lease is a share of a budget. The nil lease holds nothing.
type lease struct {
	budget *budget
	size   int
	since  time.Time
	evict  func()
}

func newBudget(size int, grace time.Duration) *budget {
	return &budget{grace: grace, free: size, turn: make(chan struct{}, 1), released: make(chan struct{}, 1)}
}

// acquire waits for a share. evict must cause it to be released soon.
func (b *budget) acquire(ctx context.Context, size int, evict func()) (*lease, error) {
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	l := &lease{budget: b, size: size, evict: evict}
	for !b.grant(l) {
		if overdue := b.takeOverdue(); overdue != nil {
			overdue.evict()
		}
		select {
		case <-b.released:
		case <-time.After(b.grace / 10):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return l, nil
}

func (b *budget) grant(l *lease) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if l.size > b.free {
		return false
	}
	b.free -= l.size
	l.since = time.Now()
	b.evictable = append(b.evictable, l)
	return true
}

func (b *budget) takeOverdue() *lease {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.evictable) == 0 || time.Since(b.evictable[0].since) < b.grace {
		return nil
	}
	oldest := b.evictable[0]
	b.evictable = slices.Delete(b.evictable, 0, 1)
	return oldest
}

// settle says that the peer has done its part, so that evicting it would free nothing.
func (l *lease) settle() {
	if l == nil {
		return
	}
	b := l.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.evictable = slices.DeleteFunc(b.evictable, func(other *lease) bool { return other == l })
}

func (l *lease) release() {
	if l == nil {
		return
	}
	l.settle()
	l.budget.mu.Lock()
	l.budget.free += l.size
	l.budget.mu.Unlock()
	signal(l.budget.released)
}

// signal wakes whoever waits on c, now or next. c has a buffer of one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
