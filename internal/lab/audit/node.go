package audit

import (
	"slices"
	"sort"

	"github.com/barge-chain/barge/chain"
)

// node is all that was seen of one node.
type node struct {
	name      string
	byzantine bool
	archive   bool
	starts    []start
	marks     []mark
	arrivals  []arrival
	recalls   []recall
}

type start struct {
	at   moment
	disk Disk
}

// mark is a sign of how far a node's chain went.
type mark struct {
	span
	kind             markKind
	earliest, height uint64
	wholeFrom        uint64 // see [Range]
	// The highest of each that this disk had shown when the mark ended.
	reached extent
}

type markKind int

const (
	stated  markKind = iota // the node named both ends of its range
	stepped                 // it was seen to commit the height
	implied                 // it gave a receipt, so it had at least the height if it was a validator there
)

type extent struct{ earliest, height uint64 }

// prepare puts what was seen in order of time, and works out how far each disk had come.
func (n *node) prepare(g *chain.Genesis) {
	slices.SortFunc(n.starts, func(a, b start) int { return a.at.compare(b.at) })
	slices.SortFunc(n.recalls, func(a, b recall) int { return a.at.compare(b.at) })
	slices.SortFunc(n.marks, func(a, b mark) int { return a.ended.compare(b.ended) })
	var reached extent
	for i := range n.marks {
		m := &n.marks[i]
		if i > 0 && !n.sameDisk(n.marks[i-1].ended, m.ended) {
			reached = extent{}
		}
		if n.sameDisk(m.began, m.ended) && (m.kind != implied || g.CharterAt(m.height).IndexOfName(n.name) >= 0) {
			reached = extent{max(reached.earliest, m.earliest), max(reached.height, m.height)}
		}
		m.reached = reached
	}
}

// startsIn returns the starts between two moments.
func (n *node) startsIn(from, to moment) []start {
	rest := n.starts[sort.Search(len(n.starts), func(i int) bool { return from.before(n.starts[i].at) }):]
	return rest[:sort.Search(len(rest), func(i int) bool { return !rest[i].at.before(to) })]
}

func (n *node) sameDisk(from, to moment) bool {
	return !slices.ContainsFunc(n.startsIn(from, to), func(s start) bool { return s.disk != OwnDisk })
}

// shown returns how far the disk that answered during s had been seen to come before s.
func (n *node) shown(s span) extent {
	i := sort.Search(len(n.marks), func(i int) bool { return !n.marks[i].ended.before(s.began) })
	if i == 0 || !n.sameDisk(n.marks[i-1].ended, s.ended) {
		return extent{}
	}
	return n.marks[i-1].reached
}

// damaged reports whether the node may have had damaged files at some moment.
// Damage lies hidden until it is read, and a backup can bring it back.
func (n *node) damaged(at moment) bool {
	ever, now := false, false
	for _, s := range n.startsIn(moment{}, at) {
		ever = ever || s.disk == DamagedDisk
		if s.disk != OwnDisk {
			now = ever && s.disk != EmptyDisk
		}
	}
	return now
}

// mayLack reports whether the node said that it was filling above a height, in the last range that it stated before s or in the first after it began.
func (n *node) mayLack(height uint64, s span) bool {
	i := sort.Search(len(n.marks), func(i int) bool { return !n.marks[i].ended.before(s.began) })
	for _, m := range slices.Backward(n.marks[:i]) {
		if m.kind == stated {
			if m.wholeFrom > height && n.sameDisk(m.ended, s.ended) {
				return true
			}
			break
		}
	}
	next := n.nextStated(s.began)
	return next.wholeFrom > height && n.sameDisk(s.began, next.ended)
}

// nextStated returns the first range that the node had not stated before a moment, or the zero mark.
func (n *node) nextStated(at moment) mark {
	for _, m := range n.marks[sort.Search(len(n.marks), func(i int) bool { return !n.marks[i].ended.before(at) }):] {
		if m.kind == stated {
			return m
		}
	}
	return mark{}
}
