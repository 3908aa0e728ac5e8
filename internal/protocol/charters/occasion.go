package charters

import (
	"github.com/barge-chain/barge/chain"
)

// Ledger is the blocks that a node has committed. A [store.Store] is one.
type Ledger interface {
	Brief(height uint64) (*chain.Brief, error)
}

// heardSpan is how many headers have a say in who has lately been heard.
const heardSpan = 3

// OccasionAbove returns the occasion of the block above a tip. It reports what it cannot read to failed, now or later.
func OccasionAbove(g *chain.Genesis, ledger Ledger, tip chain.Anchor, era chain.Era, registries []*chain.Registry, failed func(error)) chain.Occasion {
	at := chain.Occasion{Height: tip.Height + 1, Uptime: tip.Uptime, Era: era, Registries: registries}
	at.HashAt = func(height uint64) chain.Hash {
		if height == 0 {
			return g.Hash()
		}
		h, err := ledger.Brief(height)
		if err != nil {
			failed(err)
			return chain.Hash{}
		}
		return h.Hash()
	}
	// A charter's first header lists everybody, so it shows nothing.
	for height := tip.Height; height > max(1, g.CharterAt(at.Height).From) && height+heardSpan > tip.Height; height-- {
		if h, err := ledger.Brief(height); err != nil {
			failed(err)
		} else {
			at.Heard.Join(h.Heard)
		}
	}
	return at
}
