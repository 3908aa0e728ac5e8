package archive

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
)

// mostScans bounds the searches that are remembered.
const mostScans = 1 << 12

// scans are searches of the archive's blocks for blobs. One walk at a time serves all that wait, and none sees a height twice.
type scans struct {
	mu        sync.Mutex
	all       map[scanKey]*scan
	waiting   map[scanKey]*scan // for the next walk
	isWalking bool
}

type scanKey struct {
	era        chain.Era
	commitment chain.Hash
}

// scan belongs to the walk until done is closed.
type scan struct {
	done     chan struct{}
	searched heights
	height   uint64
}

// HeightOf returns a height at which the chain has a blob that was posted since the last order, or else since any. It returns zero if it finds none.
// The search goes on after ctx has ended, and serves a later call.
func (a *Archive) HeightOf(ctx context.Context, commitment chain.Hash) uint64 {
	s := a.joinScan(context.WithoutCancel(ctx), scanKey{a.client.Era(), commitment})
	select {
	case <-s.done:
		return s.height
	case <-ctx.Done():
		return 0
	}
}

func (a *Archive) joinScan(ctx context.Context, key scanKey) *scan {
	c := &a.scans
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &scan{done: make(chan struct{})}
	if old := c.all[key]; old != nil && (!isClosed(old.done) || old.height > 0) {
		return old
	} else if old != nil {
		s.searched = old.searched
	} else if len(c.all) >= mostScans {
		if maps.DeleteFunc(c.all, func(_ scanKey, s *scan) bool { return isClosed(s.done) }); len(c.all) >= mostScans {
			close(s.done) // A miss is never final.
			return s
		}
	}
	if c.all[key], c.waiting[key] = s, s; !c.isWalking {
		c.isWalking = true
		go func() {
			for some := c.next(); len(some) > 0; some = c.next() {
				a.scanFor(ctx, some)
			}
		}()
	}
	return s
}

func (c *scans) next() (some map[scanKey]*scan) {
	c.mu.Lock()
	defer c.mu.Unlock()
	some, c.waiting, c.isWalking = c.waiting, map[scanKey]*scan{}, len(c.waiting) > 0
	return some
}

func (a *Archive) scanFor(ctx context.Context, some map[scanKey]*scan) {
	var due, seen heights
	defer func() {
		for _, s := range some {
			for _, r := range seen {
				s.searched = s.searched.with(r)
			}
			close(s.done)
		}
	}()
	p := a.snapshot()
	for _, s := range some {
		for _, r := range p.Held.within(s.searched.gaps(everyHeight.To)) {
			due = due.with(r)
		}
	}
	order, _ := a.client.Genesis().Obeyed()
	since := Range{order.Height + 1, everyHeight.To}
	for blocks, err := range a.walk(ctx, slices.Concat(due.within(heights{since}), due.without(since))...) {
		if errors.Is(err, ErrLacks) {
			continue
		} else if err != nil {
			return
		}
		height, isSettled := blocks[0].Header().Height, p.Era == a.client.Era() // Otherwise the height may yet be filled anew.
		for key, s := range some {
			for _, b := range blocks {
				if !b.names(chain.BlobRef{Namespace: a.namespace, Commitment: key.commitment}) {
					continue
				} else if a.Proves(ctx, b) {
					s.height = height
					close(s.done)
					delete(some, key)
					break
				}
				isSettled = false
			}
		}
		if len(some) == 0 {
			return
		} else if isSettled {
			seen = seen.with(Range{height, height})
		}
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
