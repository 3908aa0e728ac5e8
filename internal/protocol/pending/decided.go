package pending

import (
	"iter"

	"github.com/barge-chain/barge/chain"
)

// Decisions is the verified commits above the tip, whether their heights are open or not.
type Decisions struct{ heights *Heights }

// FromTip yields those that lead on from the tip without a gap. A validator takes part in each height, and gets only the current one's.
func (d Decisions) FromTip() iter.Seq[chain.Certified] {
	return func(yield func(chain.Certified) bool) {
		for c := d.At(d.heights.current.number); !c.IsZero() && yield(c) && !d.heights.env.IsValidator(); {
			parent := c.Hash()
			if c = d.At(c.Header().Height + 1); !c.IsZero() && c.Header().Parent != parent {
				return
			}
		}
	}
}

// At returns the zero value if none is known.
func (d Decisions) At(number uint64) chain.Certified {
	switch h := d.heights.at(number); {
	case h == nil:
		return d.heights.early[number]
	case h.decision == nil:
		return chain.Certified{}
	default:
		return h.decision.Certified
	}
}
