package p2p

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
)

// budget shares out memory that a peer holds while it is sending, and so could hold for ever.
//
// It goes by each key's usage: the bytes that the key has lately held, multiplied by how long it held them.
// The waiting key with the least usage is served first. If there is no room for it, the sender with the most usage
// is evicted, provided that it is ahead by more than a tolerance. Usage belongs to the key, so neither finishing
// a frame nor reconnecting clears it. Nobody is evicted while there is room, however slow its link is.
type budget struct {
	tolerance float64 // byte-seconds

	mu               sync.Mutex
	free             int
	waiting, holding []*lease                    // oldest first
	usage            map[chain.PublicKey]float64 // byte-seconds
	updated          time.Time
}

// lease is a share of a budget. The nil lease holds nothing.
type lease struct {
	budget  *budget
	key     chain.PublicKey
	size    int
	granted chan struct{}
	evict   func() // nil once the peer has done its part
	evicted bool
}

func newBudget(size int) *budget {
	return &budget{tolerance: float64(size) * usageTolerance.Seconds(), free: size, usage: map[chain.PublicKey]float64{}}
}

// acquire waits for a share. evict must cause it to be released soon.
func (b *budget) acquire(ctx context.Context, key chain.PublicKey, size int, evict func()) (*lease, error) {
	l := &lease{budget: b, key: key, size: size, granted: make(chan struct{}), evict: evict}
	b.mu.Lock()
	b.waiting = append(b.waiting, l)
	b.mu.Unlock()
	for {
		for _, evict := range b.review() {
			evict()
		}
		select {
		case <-l.granted:
			return l, nil
		case <-time.After(usageReview):
		case <-ctx.Done():
			l.release()
			return nil, ctx.Err()
		}
	}
}

// review grants what there is room for, and returns the evictions that make room for the next in line.
func (b *budget) review() (evictions []func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.updateUsage()
	next := b.grant()
	if next == nil {
		return nil
	}
	room := b.free
	var senders []*lease
	for _, l := range b.holding {
		if l.evicted {
			room += l.size
		} else if l.evict != nil && b.usage[l.key] > b.usage[next.key]+b.tolerance {
			senders = append(senders, l)
		}
	}
	slices.SortFunc(senders, b.byUsage)
	for _, l := range slices.Backward(senders) {
		if room >= next.size {
			break
		}
		l.evicted, room, evictions = true, room+l.size, append(evictions, l.evict)
	}
	return evictions
}

// grant serves those who wait, least usage first. It returns the first for whom there is no room, if any.
func (b *budget) grant() *lease {
	for len(b.waiting) > 0 {
		l := slices.MinFunc(b.waiting, b.byUsage)
		if l.size > b.free {
			return l
		}
		b.free -= l.size
		b.waiting, b.holding = l.removeFrom(b.waiting), append(b.holding, l)
		close(l.granted)
	}
	return nil
}

func (b *budget) byUsage(x, y *lease) int { return cmp.Compare(b.usage[x.key], b.usage[y.key]) }

// updateUsage must be called before the holders change.
func (b *budget) updateUsage() {
	now := monotonic.Now()
	kept := math.Exp(-now.Sub(b.updated).Seconds() / usageMemory.Seconds())
	b.updated = now
	for key := range b.usage {
		if b.usage[key] *= kept; b.usage[key] < 1 {
			delete(b.usage, key)
		}
	}
	for _, l := range b.holding {
		b.usage[l.key] += float64(l.size) * usageMemory.Seconds() * (1 - kept)
	}
}

// settle says that the peer has done its part, so that evicting it would free nothing.
func (l *lease) settle() {
	if l == nil {
		return
	}
	l.budget.mu.Lock()
	defer l.budget.mu.Unlock()
	l.evict = nil
}

// release gives back the share, or the place in line.
func (l *lease) release() {
	if l == nil {
		return
	}
	b := l.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.updateUsage()
	if slices.Contains(b.holding, l) {
		b.free += l.size
	}
	b.waiting, b.holding = l.removeFrom(b.waiting), l.removeFrom(b.holding)
	b.grant()
}

func (l *lease) removeFrom(leases []*lease) []*lease {
	return slices.DeleteFunc(leases, func(other *lease) bool { return other == l })
}

// signal wakes whoever waits on c, now or next. c has a buffer of one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
