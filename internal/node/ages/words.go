package ages

import (
	"cmp"
	"maps"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// wordLaps is how many headers are read back for each validator. Where turns go by lot, one in 3,000 has none among so many.
const wordLaps = 8

// words is the highest [chain.Header.Outlived] of each validator, in the headers of one charter that have been read.
type words struct {
	charter chain.Hash
	through block
	heights map[int]uint64 // by proposer
}

// ofQuorum reads the headers that are new, and returns the highest height that a quorum of the tip's charter has stated or passed.
//
// A third would not do. One machine whose monotonic clock is wrong would then, beside liars, have every node refuse blocks early.
func (w *words) ofQuorum(g *chain.Genesis, headers Headers, tip chain.Anchor) uint64 {
	ch := g.CharterAt(tip.Height)
	if tip.Version < chain.Version3 {
		return 0
	}
	if w.charter != ch.ID || !w.isOnChain(headers, tip) {
		*w = words{charter: ch.ID, heights: map[int]uint64{}}
	}
	depth := uint64(wordLaps * len(ch.Validators))
	for height := max(w.through.Height+1, ch.From, max(tip.Height, depth)-depth+1); height <= tip.Height; height++ {
		if h, err := headers(height); err == nil && h.Proposer < len(ch.Validators) {
			w.heights[h.Proposer] = max(w.heights[h.Proposer], h.Outlived)
		}
	}
	w.through = block{tip.Height, tip.Hash}

	var power uint64
	for _, v := range slices.SortedFunc(maps.Keys(w.heights), func(a, b int) int { return cmp.Compare(w.heights[b], w.heights[a]) }) {
		if power += ch.Validators[v].Power; ch.IsQuorum(power) {
			return w.heights[v]
		}
	}
	return 0
}

// isOnChain reports whether the headers that were read still lead to the tip. What was said on another branch is about other blocks.
func (w *words) isOnChain(headers Headers, tip chain.Anchor) bool {
	if w.through.Height > tip.Height {
		return false
	}
	h, err := headers(w.through.Height)
	return err == nil && h.Hash() == w.through.Hash
}
