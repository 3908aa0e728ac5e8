package audit

import (
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/barge-chain/barge/chain"
)

// claim is a node saying that a block is committed.
type claim struct {
	at     moment
	by     *node
	height uint64
	hash   chain.Hash
}

// ledger is the chain as far as the record shows it.
type ledger struct {
	genesis *chain.Genesis
	entries map[uint64]*entry
	ordered []*entry
	places  map[chain.Hash][]place // of each commitment, in chain order
	// complete is set if the record has every header from the first on.
	complete  bool
	ownClocks bool // see [Checker.OwnClocks]
}

type entry struct {
	height  uint64
	hash    chain.Hash
	witness string
	header  *chain.Header // nil if only the hash was seen
	// Before this real time no node can have committed the block. It is set with the header.
	sealed chain.Time
	// By this moment some node had committed the block, or a later one.
	committed moment
}

type place struct {
	*entry
	ref chain.BlobRef
}

var never = moment{nanos: math.MaxInt64}

// agreement builds the ledger from every claim and certificate, which must all fit one chain.
func (j *judge) agreement() {
	j.ledger = ledger{genesis: j.genesis, ownClocks: j.OwnClocks, entries: map[uint64]*entry{}}
	for _, c := range j.claims {
		if !c.by.byzantine {
			j.enter(c.height, c.hash, c.by.name)
		}
	}
	for _, p := range j.proofs {
		block, err := j.genesis.CertifyCommit(p)
		if !j.holds(Agreement, err == nil) {
			j.breach(Agreement, "a block was served as committed, but %v", err)
			continue
		}
		j.headers[block.Hash()] = p.Header
		j.enter(p.Header.Height, block.Hash(), "a certificate")
		for _, vote := range p.Certificate.Votes() {
			j.addSignature(vote, never)
		}
	}
	for _, c := range j.claims {
		if e := j.ledger.entries[c.height]; e != nil && e.hash == c.hash && c.at.before(e.committed) {
			e.committed = c.at
		}
	}
	j.links()
}

func (j *judge) enter(height uint64, hash chain.Hash, witness string) {
	first := j.ledger.entries[height]
	if first == nil {
		j.ledger.entries[height] = &entry{height: height, hash: hash, witness: witness, committed: never}
	} else if !j.holds(Agreement, first.hash == hash) {
		j.breach(Agreement, "block %d is %s for %s, and %s for %s", height, first.hash, first.witness, hash, witness)
	}
}

// links checks that each header follows from the one below it.
func (j *judge) links() {
	parent := j.genesis.Anchor()
	for _, height := range slices.Sorted(maps.Keys(j.ledger.entries)) {
		e := j.ledger.entries[height]
		j.ledger.ordered = append(j.ledger.ordered, e)
		if e.header = j.headers[e.hash]; e.header == nil {
			continue
		}
		if e.sealed = j.sealed[e.hash]; e.sealed == 0 {
			e.sealed = e.header.Time.Add(-j.genesis.ClockBound.Duration)
		}
		if parent.Height+1 == height {
			if err := j.genesis.ValidateHeader(parent, e.header); !j.holds(Agreement, err == nil) {
				j.breach(Agreement, "%s has block %d, but %v", e.witness, height, err)
			}
		}
		parent = e.header.Anchor()
	}
}

func (l *ledger) index() {
	l.places, l.complete = map[chain.Hash][]place{}, true
	for i, e := range l.ordered {
		l.complete = l.complete && e.header != nil && e.height == uint64(i+1)
		if e.header == nil {
			continue
		}
		for _, ref := range e.header.Blobs {
			l.places[ref.Commitment] = append(l.places[ref.Commitment], place{e, ref})
		}
	}
	for i := len(l.ordered) - 2; i >= 0; i-- {
		if next := l.ordered[i+1].committed; next.before(l.ordered[i].committed) {
			l.ordered[i].committed = next
		}
	}
}

func (l *ledger) header(height uint64) *chain.Header {
	if e := l.entries[height]; e != nil {
		return e.header
	}
	return nil
}

// seenBy returns how many entries had been reported by a moment.
func (l *ledger) seenBy(at moment) int {
	return sort.Search(len(l.ordered), func(i int) bool { return at.before(l.ordered[i].committed) })
}

// heightBy returns the highest height that had been reported by a moment.
func (l *ledger) heightBy(at moment) uint64 {
	if seen := l.seenBy(at); seen > 0 {
		return l.ordered[seen-1].height
	}
	return 0
}

// highestBy returns the highest height that any node can have committed by a
// moment. An observer who polls sees a commit late, but no block commits
// before it is sealed.
func (l *ledger) highestBy(at moment) uint64 {
	for _, e := range l.ordered[l.seenBy(at):] {
		if e.header != nil && e.sealed > at.clock() {
			return e.height - 1
		}
	}
	if len(l.ordered) == 0 {
		return 0
	}
	return l.ordered[len(l.ordered)-1].height
}

// window reports whether the block at height is expired for a node whose chain
// ends at tip, and whether the record has the headers to tell.
func (l *ledger) window(height, tip uint64) (expired, known bool) {
	if tip <= height {
		return false, true
	}
	next, last := l.header(height+1), l.header(tip)
	if next == nil || last == nil {
		return false, false
	}
	return l.genesis.Expired(standing(next), standing(last)), true
}

// live reports whether the block at height had certainly not expired anywhere by a moment.
func (l *ledger) live(height uint64, at moment) bool {
	tip := l.highestBy(at)
	expired, known := l.window(height, tip)
	return known && !expired && !(l.ownClocks && tip > height && l.isPastDate(l.header(height+1), l.header(tip), at))
}

// isPastDate reports whether a node may refuse the block before next by its own clock: the headers allow it, and a whole window has really passed.
func (l *ledger) isPastDate(next, tip *chain.Header, at moment) bool {
	find := func(height uint64) (chain.Anchor, bool) {
		if h := l.header(height); h != nil {
			return standing(h), true
		}
		return chain.Anchor{}, false
	}
	return l.genesis.IsPastDateAmong(standing(next), standing(tip), find) && at.clock().Sub(next.Time) > l.genesis.CharterAt(next.Height-1).Retention.Duration
}

// standing returns what expiry needs of a header. Computing two hashes for each read would take most of a run with large blocks.
func standing(h *chain.Header) chain.Anchor {
	return chain.Anchor{Height: h.Height, Time: h.Time, Elapsed: h.Elapsed, Uptime: h.Uptime, Pause: h.Pause, Doubt: h.Doubt}
}
