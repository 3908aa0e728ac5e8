// Package ages answers which blocks have outlived their window by this machine's own monotonic clock.
//
// The chain deletes a block only once its headers prove that the window has passed. They cannot tell an outage from a jump of the
// validators' clocks, so that is late. A node that held a block a whole window ago needs no such proof, and refuses it on time.
// From version 3 on, so does a node that has missed that time, once the headers of a quorum of proposers say that they have seen it pass.
// It deletes nothing sooner, and peers can still sync those blocks from it. journal/on-time.md has the argument.
package ages

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

// How many times in a window a [Watch] notes the tip, and moves the start of the window, at most. Neither is done more than once for a block.
const (
	sightingsPerWindow = 256
	reviewsPerWindow   = 16 << 10
)

// expiredSightingsPerWindow outlast their blocks, since a rollback of any length can make them the only ones of the chain.
const expiredSightingsPerWindow = 4

// Headers returns the header of a block that the node has committed.
type Headers func(height uint64) (*chain.Header, error)

// block names one on any branch.
type block struct {
	Height uint64     `json:"height"`
	Hash   chain.Hash `json:"hash"`
}

// sighting says that a block had been committed at least so long ago.
type sighting struct {
	block
	Age time.Duration `json:"age_ns"`
	// Date is when it was noted, by the earliest reckoning of the paused tips since then. It is zero if there was none.
	// A pause shows that some receipts are from the future, and another jump of the clocks must not make those seem over.
	Date chain.Time `json:"date,omitzero"`
}

// dated returns the tip with the date that it would have if no clock had jumped since the pauses that s has been through.
func (s sighting) dated(tip chain.Anchor) chain.Anchor {
	if s.Date != 0 {
		tip.Time, tip.Doubt = s.Date.Add(s.Age), chain.Doubt{}
	}
	return tip
}

// edge is the start of the window. It holds only on a chain that has the tip by which it was judged, since blocks can be given up.
type edge struct {
	Height uint64 `json:"height"`
	AsOf   block  `json:"as_of"`
}

// record is what outlasts the process. It states facts about the chain, which hold whatever becomes of the store.
type record struct {
	Written   Reading    `json:"written"`
	Earliest  edge       `json:"earliest"`
	Seen      edge       `json:"seen,omitzero"`
	Sightings []sighting `json:"sightings"`
}

// Watch follows a node's tip. Only [Watch.Earliest] and [Watch.Seen] are safe for concurrent use.
type Watch struct {
	// KeepsLonger leaves [Watch.Earliest] where it is, for a node that serves blocks past the chain's window.
	KeepsLonger bool

	genesis *chain.Genesis
	headers Headers
	keep    func([]byte) error

	sightings []sighting // as of reviewed
	reviewed  time.Time
	lastTip   chain.Hash

	words words

	earliest, seen mark
}

// mark holds an edge for readers on any goroutine.
type mark struct {
	atomic.Pointer[edge]
	checked atomic.Pointer[edge] // the last edge whose tip was found in the store
}

// New returns a Watch that goes on from what an earlier one has kept. It starts afresh if that is missing or damaged. keep must be durable.
func New(g *chain.Genesis, headers Headers, tip chain.Anchor, kept []byte, keep func([]byte) error, now Reading) *Watch {
	var r record
	if json.Unmarshal(kept, &r) != nil {
		r = record{}
	}
	w := &Watch{genesis: g, headers: headers, keep: keep, sightings: aged(r.Sightings, now.since(r.Written)), reviewed: now.Monotonic, lastTip: tip.Hash}
	w.seen.Store(&r.Seen)
	if w.earliest.Store(&r.Earliest); r.Earliest.Height > 0 && w.Earliest() == 0 && w.canJudgeBy(tip) {
		// The store is an older one, or has given blocks up. It starts with what its own tip allows, as it did then.
		w.earliest.Store(&edge{w.firstInWindow(1, tip, w.words.ofQuorum(g, headers, tip)), block{tip.Height, tip.Hash}})
	}
	return w
}

func aged(sightings []sighting, by time.Duration) []sighting {
	sightings = slices.Clone(sightings)
	for i := range sightings {
		sightings[i].Age += by
	}
	return sightings
}

// thinned drops each sighting up to a height that follows the last kept one by less than gap.
func thinned(sightings []sighting, through uint64, gap time.Duration) (kept []sighting) {
	for _, s := range sightings {
		if len(kept) == 0 || s.Height > through || kept[len(kept)-1].Age-s.Age >= gap {
			kept = append(kept, s)
		}
	}
	return kept
}

// Earliest returns the height below which every block has outlived its window, or zero.
func (w *Watch) Earliest() uint64 { return w.heightOf(&w.earliest) }

// Seen is [Watch.Earliest] by this machine's clock alone, for [chain.Header.Outlived]. If it had the word of others in it,
// fewer than a quorum of clocks could come to speak for a quorum.
func (w *Watch) Seen() uint64 { return w.heightOf(&w.seen) }

func (w *Watch) heightOf(m *mark) uint64 {
	e := m.Load()
	if e != m.checked.Load() {
		if !w.holds(*e) {
			return 0
		}
		m.checked.Store(e)
	}
	return e.Height
}

// holds reports whether the headers bear an edge out. The file that it came from may be damaged, or written under other charters.
func (w *Watch) holds(e edge) bool {
	asOf, ok := w.find(e.AsOf)
	if !ok || e.Height <= 1 {
		return ok
	}
	first, err := w.headers(e.Height)
	return err == nil && e.Height <= asOf.Height && w.isPastDate(first.Anchor(), asOf)
}

func (w *Watch) isPastDate(next, tip chain.Anchor) bool {
	return w.genesis.IsPastDateAmong(next, tip, func(height uint64) (chain.Anchor, bool) {
		h, err := w.headers(height)
		if err != nil {
			return chain.Anchor{}, false
		}
		return h.Anchor(), true
	})
}

func (w *Watch) canJudgeBy(tip chain.Anchor) bool {
	_, ok := w.find(block{tip.Height, tip.Hash})
	return ok
}

// find reports whether the store has a block. It may be behind, or have another at that height.
// A block whose charters are not known does not count, since they have the retentions.
func (w *Watch) find(b block) (chain.Anchor, bool) {
	if b.Height == 0 {
		return chain.Anchor{}, false
	}
	h, err := w.headers(b.Height)
	if err != nil {
		return chain.Anchor{}, false
	}
	anchor := h.Anchor()
	_, unknown := w.genesis.CharterNamed(h.Height, h.Charter)
	return anchor, anchor.Hash == b.Hash && unknown == nil
}

// Tend must be called at least once a second, with the store's tip and earliest height, which were read before now.
// It acts only on a new tip, so nothing expires in a stall.
func (w *Watch) Tend(tip chain.Anchor, earliest uint64, now Reading) error {
	window, passed := w.genesis.CharterAt(tip.Height).Retention.Duration, now.Monotonic.Sub(w.reviewed)
	moved := w.lastTip != tip.Hash && tip.Height > 0
	if w.lastTip = tip.Hash; !moved || passed < window/reviewsPerWindow || !w.canJudgeBy(tip) {
		return nil
	}
	w.sightings, w.reviewed = aged(w.sightings, passed), now.Monotonic
	w.note(tip, window)
	from := max(earliest, w.Seen())
	w.sightings = thinned(w.sightings, from, window/expiredSightingsPerWindow)

	seen, start, asOf := w.seen.Load(), w.earliest.Load(), block{tip.Height, tip.Hash}
	own := w.firstInWindow(from, tip, 0)
	if own > from {
		seen = &edge{own, asOf}
	}
	if shown := max(earliest, w.Earliest()); !w.KeepsLonger {
		first := max(own, shown)
		if vouched := w.words.ofQuorum(w.genesis, w.headers, tip); vouched > first {
			first = w.firstInWindow(first, tip, vouched)
		}
		if first > shown {
			start = &edge{first, asOf}
		}
	}
	data, err := json.Marshal(record{Written: now, Earliest: *start, Seen: *seen, Sightings: w.sightings})
	if err == nil {
		err = w.keep(data)
	}
	if err != nil {
		return fmt.Errorf("blobs are served until the chain deletes them: %w", err)
	}
	w.seen.Store(seen)
	w.earliest.Store(start) // Only now, so that a restart does not take it back.
	return nil
}

// note adds a sighting if one is due. A pause needs only one, since none of its blocks can expire until a window after its end.
func (w *Watch) note(tip chain.Anchor, window time.Duration) {
	last := len(w.sightings) - 1
	if last < 0 || w.sightings[last].Age >= window/sightingsPerWindow && (tip.Pause == 0 || w.sightings[last].Date == 0) {
		w.sightings = append(w.sightings, sighting{block: block{tip.Height, tip.Hash}})
	}
	for i, s := range w.sightings {
		if date := cmp.Or(tip.Doubt.Date, tip.Time).Add(-s.Age); tip.Pause > 0 && (s.Date == 0 || date < s.Date) {
			w.sightings[i].Date = date
		}
	}
}

// firstInWindow returns the first height from some on whose block is not known to have outlived its window.
// The blocks below vouched need no sighting.
func (w *Watch) firstInWindow(from uint64, tip chain.Anchor, vouched uint64) uint64 {
	type seen struct {
		chain.Anchor
		age time.Duration
		tip chain.Anchor
	}
	var held []seen
	for _, s := range w.sightings {
		if anchor, ok := w.find(s.block); ok {
			held = append(held, seen{anchor, s.Age, s.dated(tip)})
		}
	}
	return from + uint64(sort.Search(int(tip.Height-from), func(i int) bool {
		h, err := w.headers(from + uint64(i) + 1)
		if err != nil {
			return true
		}
		next := h.Anchor()
		return !w.isPastDate(next, tip) || next.Height > vouched && !slices.ContainsFunc(held, func(s seen) bool {
			return w.genesis.HasLasted(next, s.Anchor, s.age) && w.isPastDate(next, s.tip)
		})
	}))
}
