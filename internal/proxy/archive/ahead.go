package archive

import (
	"context"
	"sync"

	"github.com/barge-chain/barge/chain"
)

// ahead is the heights above the progress whose blocks the store has. A post saves its own block if the archive lags.
// They are no part of the progress, which would then report a gap whenever a node is slow.
type ahead struct {
	mu      sync.Mutex
	era     chain.Era
	heights heights
}

// add also forgets what the progress has reached, and what is of an earlier era.
func (h *ahead) add(era chain.Era, height, through uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if era > h.era {
		h.era, h.heights = era, nil
	} else if era < h.era {
		return
	}
	h.heights = h.heights.with(Range{height, height}).without(Range{0, through})
}

func (h *ahead) since(era chain.Era) heights {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.era < era {
		return nil
	}
	return h.heights
}

// Stored is where a reader may find blocks.
type Stored struct {
	Through uint64
	Gaps    []Range
}

// Has reports whether a height is among them.
func (s Stored) Has(height uint64) bool { return height <= s.Through && !heights(s.Gaps).has(height) }

// Stored is the [Report] together with the blocks that posts have saved above it. It makes no request.
func (a *Archive) Stored() Stored {
	p := a.standing()
	all := p.Held
	for _, r := range a.ahead.since(max(p.Era, a.client.Era())) {
		all = all.with(r)
	}
	through := max(p.Through, all.top())
	return Stored{through, all.gaps(through)}
}

// findAhead notes the blocks that an earlier run has saved above the progress. It ends once a block has come, since those are then a gap, which is checked.
func (a *Archive) findAhead(ctx context.Context) error {
	began := a.standing()
	through, after := began.Held.top(), "" // A post's block just above the progress is a gap if it has other blobs too.
	if from := segmentOf(through + 1).From; from > 0 {
		after = a.segmentKey(from - 1)
	}
	next := segmentOf(through + 1).From
	for key, err := range a.keysAfter(ctx, a.root+"/headers", after) {
		from, isSegment := heightOf(key)
		if err != nil || a.standing().Through > began.Through {
			return err
		} else if !isSegment || from < next {
			continue
		}
		s, err := a.partsOf(from).load(ctx)
		if err != nil {
			return err
		}
		for _, block := range s {
			if era := block.Certificate().Era; era >= a.client.Era() || a.Proves(ctx, block) {
				a.ahead.add(max(era, a.client.Era()), block.Header().Height, through)
			}
		}
		next = segmentOf(from).To + 1
	}
	return nil
}
