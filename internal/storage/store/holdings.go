package store

import (
	"cmp"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Holdings says which blocks a store has the blobs of, as far as its index and the lengths of its files show.
type Holdings struct {
	Era  chain.Era `json:"era"` // of the tip's certificate
	Tip  uint64    `json:"tip"`
	Kept uint64    `json:"kept"` // as in [Bounds], or lower: see [Store.FirstKeptBy]
	Held []Span    `json:"held"` // in order
	// Damaged counts the blocks whose files are missing or cut short, or that await a repair. They lie between the other two.
	Damaged      uint64 `json:"damaged,omitempty"`
	FirstDamaged uint64 `json:"first_damaged,omitempty"`
	LastDamaged  uint64 `json:"last_damaged,omitempty"`
}

// Holdings reads the layout of every block that is held, and no blob.
func (s *Store) Holdings() (Holdings, error) {
	return s.holdings(func(_ uint64, _ segfile.Layout, isDamaged bool) (bool, error) { return isDamaged, nil })
}

// holdings has judge say whether each block is damaged, given whether it is known to be.
func (s *Store) holdings(judge func(height uint64, l segfile.Layout, isDamaged bool) (bool, error)) (Holdings, error) {
	bounds := s.Bounds()
	h := Holdings{Tip: bounds.Tip.Height, Kept: bounds.Kept}
	last, err := s.LastCommit()
	if last == nil {
		return h, err
	}
	h.Era = last.Certificate.Era
	v := &survey{store: s, sizes: map[uint64]int64{}}
	return read(s, func() (Holdings, error) {
		recorded := s.Damage()
		owed, err := s.index.Owed(h.Kept)
		if err != nil {
			return h, err
		}
		err = s.index.Layouts(Span{Low: h.Kept, High: h.Tip}, func(height uint64, l segfile.Layout) error {
			v.withoutBlob = nil
			if err := v.checkBlobs(height, l); err != nil {
				return err
			}
			isDamaged, err := judge(height, l, len(v.withoutBlob) > 0 || recorded.Has(height))
			if _, isOwed := slices.BinarySearch(owed, height); !isOwed || !isDamaged {
				h.add(height, isDamaged)
			}
			return err
		})
		return h, err
	})
}

func (h *Holdings) add(height uint64, isDamaged bool) {
	switch last := len(h.Held) - 1; {
	case isDamaged:
		h.Damaged, h.FirstDamaged, h.LastDamaged = h.Damaged+1, cmp.Or(h.FirstDamaged, height), height
	case last >= 0 && h.Held[last].High == height-1:
		h.Held[last].High = height
	default:
		h.Held = append(h.Held, Span{Low: height, High: height})
	}
}

// Has reports whether a block is held.
func (h Holdings) Has(height uint64) bool {
	return slices.ContainsFunc(h.Held, func(span Span) bool { return span.Has(height) })
}

// Count returns how many blocks are held.
func (h Holdings) Count() (count uint64) {
	for _, span := range h.Held {
		count += span.High + 1 - span.Low
	}
	return count
}

// Through returns what is left without the blocks above a height.
func (h Holdings) Through(height uint64) Holdings {
	kept := Holdings{Era: h.Era, Tip: min(h.Tip, height), Kept: h.Kept}
	for _, span := range h.Held {
		if span.Low <= height {
			kept.Held = append(kept.Held, Span{Low: span.Low, High: min(span.High, height)})
		}
	}
	return kept
}

// Lacks counts the blocks that another store holds, and that this one should and does not.
// Those above its tip count too, unless an order has come between.
func (h Holdings) Lacks(other Holdings) (count uint64) {
	wanted := Span{Low: h.Kept, High: other.Tip}
	if other.Era < h.Era {
		wanted.High = min(other.Tip, h.Tip)
	}
	own := h.Held
	for _, theirs := range other.Held {
		low, high := max(theirs.Low, wanted.Low), min(theirs.High, wanted.High)
		if low > high {
			continue
		}
		count += high - low + 1
		for len(own) > 0 && own[0].High < low {
			own = own[1:]
		}
		for i := 0; i < len(own) && own[i].Low <= high; i++ {
			count -= min(own[i].High, high) - max(own[i].Low, low) + 1
		}
	}
	return count
}
