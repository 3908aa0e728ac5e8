package store

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/ledger"
)

const (
	// filterBits for each trace let about one new blob in 400 through each filter.
	filterBits = 24
	// A filter takes a quarter of the retry window, or half as many traces as the others hold. So there are seldom more than a dozen.
	filtersPerWindow, minFilterTraces = 4, 1024
	// One call of [Store.RecallRecent] reads no more than these.
	recalledHeights, recalledTraces = 16 << 10, 1 << 20
)

// recent is Bloom filters of the traces in the blocks from some height to the tip. Nearly every blob
// that is judged is new, and they say so without the index.
type recent struct {
	mu      sync.RWMutex
	below   chain.Anchor // the last block that they do not cover; only its height and elapsed time are set
	filters []*filter    // oldest first
}

// filter keeps all the bits of a trace in one word, so that a lookup misses the cache once.
type filter struct {
	words []uint64
	room  int
	began time.Duration
	last  chain.Anchor
}

var filterSeed = maphash.MakeSeed()

func newFilter(room int, began time.Duration) *filter {
	return &filter{words: make([]uint64, room*filterBits/64+1), room: room, began: began}
}

func filterHash(t chain.Trace) (hash, mask uint64) {
	hash = maphash.Comparable(filterSeed, t)
	for shift := 0; shift < 36; shift += 6 {
		mask |= 1 << (hash >> shift & 63)
	}
	return hash, mask
}

func (f *filter) word(hash uint64) *uint64 {
	i, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[i]
}

func (f *filter) add(traces []chain.Trace) {
	for _, t := range traces {
		hash, mask := filterHash(t)
		*f.word(hash) |= mask
	}
	f.room -= len(traces)
}

// reset forgets everything, since the tip has moved other than by its children.
func (r *recent) reset(tip chain.Anchor) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.below, r.filters = tip, nil
}

// add takes the tip's child. It must come before any reader sees that block.
func (r *recent) add(g *chain.Genesis, h *chain.Header) {
	traces := h.BlobTraces()
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.filters) > 0 && h.Elapsed-r.filters[0].last.Elapsed > ledger.Reach(g) {
		r.below = r.filters[0].last
		r.filters = slices.Delete(r.filters, 0, 1)
	}
	if len(traces) == 0 {
		return
	}
	if n := len(r.filters); n == 0 || r.filters[n-1].room < len(traces) || h.Elapsed-r.filters[n-1].began > ledger.Reach(g)/filtersPerWindow {
		held := 0
		for _, f := range r.filters {
			held += len(f.words)*64/filterBits - f.room
		}
		r.filters = append(r.filters, newFilter(max(held/2, minFilterTraces, len(traces)), h.Elapsed))
	}
	f := r.filters[len(r.filters)-1]
	f.add(traces)
	f.last = chain.Anchor{Height: h.Height, Elapsed: h.Elapsed}
}

// excludes reports whether a trace is certainly in no block that it would repeat as of a time.
func (r *recent) excludes(g *chain.Genesis, t chain.Trace, asOf time.Duration) bool {
	hash, mask := filterHash(t)
	r.mu.RLock()
	defer r.mu.RUnlock()
	return (r.below.Height == 0 || asOf-r.below.Elapsed >= g.CharterAt(r.below.Height).LongestRetryWindow()) &&
		!slices.ContainsFunc(r.filters, func(f *filter) bool { return *f.word(hash)&mask == mask })
}

// Repeat finds the commit that a blob repeats as of a time on the scale of [chain.Header.Elapsed]: see [chain.Charter.IsRepeat].
// For a new blob it seldom needs the index.
func (s *Store) Repeat(ref chain.BlobRef, asOf time.Duration) (Placement, bool, error) {
	q := byPost(ref, true)
	if s.recent.excludes(s.genesis, q.trace, asOf) {
		return Placement{}, false, nil
	}
	place, found, err := s.newestLinked(q, anyHeight) // The headers of the retry window are never missing.
	if !found || !s.genesis.CharterAt(place.Height).IsRepeat(asOf, place.Elapsed) {
		return Placement{}, false, err
	}
	return place, true, nil
}

// RecallRecent reads some of the retry window's traces, after a start or a jump. Until it has read them all, [Store.Repeat] asks the index.
func (s *Store) RecallRecent() error {
	return s.write(&s.pruning, func() error {
		r := &s.recent
		r.mu.RLock()
		top := r.below
		r.mu.RUnlock()
		bounds := s.Bounds()
		if top.Height > bounds.Tip.Height { // A jump has yet to show which headers the store has.
			return nil
		}
		var traces []chain.Trace
		below, tip, unlinked := top, bounds.Tip, bounds.Unlinked
		for below.Height > 0 && !unlinked.Overlaps(below.Height-1, below.Height) && tip.Elapsed-below.Elapsed <= ledger.Reach(s.genesis) && top.Height-below.Height < recalledHeights && len(traces) < recalledTraces {
			b, err := s.index.Brief(below.Height)
			if err != nil {
				return err
			}
			more, _, err := s.index.Traces(b, 0, b.Count())
			if err != nil {
				return err
			}
			traces = append(traces, more...)
			below = chain.Anchor{Height: b.Height - 1, Elapsed: b.Elapsed} // Its own is no later.
			if b.Height > 1 {
				if b, err = s.index.Brief(below.Height); err != nil {
					return err
				}
				below.Elapsed = b.Elapsed
			}
		}
		if below == top {
			return nil
		}
		f := newFilter(len(traces), below.Elapsed)
		f.add(traces)
		f.last = top
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.below == top {
			r.below, r.filters = below, slices.Insert(r.filters, 0, f)
		}
		return nil
	})
}
