package p2p

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/monotonic"
)

// memory shares out the bytes that a peer holds while it is sending, and so could hold for ever.
//
// It goes by each key's usage: the bytes that the key has lately held, multiplied by how long it held them.
// The waiting key with the least usage is served first. If there is no room for it, the frame of the sender with the most usage
// is evicted, provided that it is ahead by more than a tolerance. Usage belongs to the key, so neither finishing
// a frame nor reconnecting clears it. Nobody is evicted while there is room, however slow its link is.
type memory struct {
	tolerance float64 // byte-seconds

	mu               sync.Mutex
	free             int
	waiting, holding []*lease                     // oldest first
	usage            limit.Turns[chain.PublicKey] // byte-seconds
	updated          time.Time
}

// lease is a share of a [memory]. The nil lease holds nothing.
type lease struct {
	memory  *memory
	key     chain.PublicKey
	size    int
	granted chan struct{}
	evict   func() // nil once the peer has done its part
	evicted bool
}

func newMemory(size int) *memory {
	return &memory{tolerance: float64(size) * usageTolerance.Seconds(), free: size}
}

// grow adds to the size. Those that wait get their share when the next is released.
func (m *memory) grow(by int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.free, m.tolerance = m.free+by, m.tolerance+float64(by)*usageTolerance.Seconds()
}

// acquire waits for a share. evict must cause it to be released soon.
func (m *memory) acquire(ctx context.Context, key chain.PublicKey, size int, evict func()) (*lease, error) {
	l := &lease{memory: m, key: key, size: size, granted: make(chan struct{}), evict: evict}
	m.mu.Lock()
	m.waiting = append(m.waiting, l)
	m.mu.Unlock()
	for {
		for _, evict := range m.review() {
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
func (m *memory) review() (evictions []func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.updateUsage()
	next := m.grant()
	if next == nil {
		return nil
	}
	room := m.free
	var senders []*lease
	for _, l := range m.holding {
		if l.evicted {
			room += l.size
		} else if l.evict != nil && m.usageOf(l) > m.usageOf(next)+m.tolerance {
			senders = append(senders, l)
		}
	}
	slices.SortFunc(senders, m.byUsage)
	for _, l := range slices.Backward(senders) {
		if room >= next.size {
			break
		}
		l.evicted, room, evictions = true, room+l.size, append(evictions, l.evict)
	}
	return evictions
}

// grant serves those who wait, least usage first. It returns the first for whom there is no room, if any.
func (m *memory) grant() *lease {
	for len(m.waiting) > 0 {
		l := slices.MinFunc(m.waiting, m.byUsage)
		if l.size > m.free {
			return l
		}
		m.free -= l.size
		m.waiting, m.holding = l.removeFrom(m.waiting), append(m.holding, l)
		close(l.granted)
	}
	return nil
}

func (m *memory) byUsage(x, y *lease) int { return m.usage.Compare(x.key, y.key) }

// updateUsage must be called before the holders change.
func (m *memory) updateUsage() {
	now := monotonic.Now()
	for _, l := range m.holding {
		m.usage.Charge(now, l.key, float64(l.size)*now.Sub(m.updated).Seconds(), usageHalfLife)
	}
	m.updated = now
}

func (m *memory) usageOf(l *lease) float64 { return m.usage.Usage(l.key).At(m.updated, usageHalfLife) }

// settle says that the peer has done its part, so that evicting it would free nothing.
func (l *lease) settle() {
	if l == nil {
		return
	}
	l.memory.mu.Lock()
	defer l.memory.mu.Unlock()
	l.evict = nil
}

// release gives back the share, or the place in line.
func (l *lease) release() {
	if l == nil {
		return
	}
	m := l.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	m.updateUsage()
	if slices.Contains(m.holding, l) {
		m.free += l.size
	}
	m.waiting, m.holding = l.removeFrom(m.waiting), l.removeFrom(m.holding)
	m.grant()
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
