package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// absent is [Ledger.Pruned] for a record that the index does not have.
func (l *Ledger) absent(height uint64) error {
	if err := l.Pruned(height); err != nil || height > l.Bounds().Older.High {
		return err
	}
	return &folder.SkippedError{Height: height}
}

// FirstHeld returns the first height from one on that has not been skipped.
func (l *Ledger) FirstHeld(from uint64) (first uint64, err error) {
	last := l.Bounds().Older.High
	if from > last {
		return from, nil
	}
	err = l.Index.Heights(indexdb.TagLayout, from, func(height uint64) bool {
		first = height
		return false
	})
	return max(from, min(first, last+1)), err
}

// FirstLayout returns that of the first block from a height on that is held.
func (l *Ledger) FirstLayout(from uint64) (segfile.Layout, error) {
	for {
		first, err := l.FirstHeld(max(from, l.Bounds().Kept))
		if err != nil {
			return segfile.Layout{}, err
		}
		if found, err := l.Layout(first); errors.Is(err, folder.ErrSkipped) {
			from = first + 1
		} else if !errors.Is(err, folder.ErrPruned) { // Otherwise commits have overtaken us.
			return found, err
		}
	}
}

// Lacking returns the brief of a block that was skipped and has a place, or is above the tip. It returns nil for any other.
func (l *Ledger) Lacking(height uint64) (*chain.Brief, error) {
	st := l.State()
	if st.Unplaced().Has(height) {
		return nil, nil
	} else if height <= st.Tip.Height {
		if _, err := l.Layout(height); errors.Is(err, folder.ErrSkipped) {
			b, err := l.Brief(height)
			if errors.Is(err, folder.ErrUnlinked) { // The store has just taken another base.
				return nil, nil
			}
			return b, err
		} else if !errors.Is(err, folder.ErrPruned) {
			return nil, err
		}
		return nil, nil
	}
	if !slices.ContainsFunc(st.Backfilled[:], func(sp indexdb.Span) bool { return sp.Low <= height && height <= sp.High }) {
		return nil, fmt.Errorf("cannot shelve block %d: its header has not been backfilled", height)
	}
	h, err := l.Index.Brief(height)
	if err == nil {
		err = l.RequireLinked(h)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot shelve block %d: %w", height, err)
	}
	return h, nil
}

// ApplyHeld is [Ledger.Apply] for a batch after which some skipped blocks are held.
func (l *Ledger) ApplyHeld(changes *indexdb.Batch, added ...uint64) error {
	next := *l.State()
	if err := l.SettleLacks(&next.Bounds, added...); err != nil {
		return err
	}
	return l.Apply(changes, next)
}

// SettleLacks lowers that of some bounds to the highest block which the index does not hold. It counts those that are about to be added as held.
func (l *Ledger) SettleLacks(b *indexdb.Bounds, added ...uint64) (err error) {
	for b.Lacks > 0 && err == nil {
		if b.Lacks, err = l.Index.LastWithout(indexdb.TagLayout, indexdb.Span{Low: b.Earliest, High: b.Lacks}); !slices.Contains(added, b.Lacks) {
			break
		}
		b.Lacks--
	}
	return err
}
