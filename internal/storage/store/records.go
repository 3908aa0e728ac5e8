package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// FindRecord returns where the record with a number was committed in an ordered namespace. It fails with [ErrNotFound] beyond the
// tip's position, and with [ErrPruned] once the record has left this node's window. Any other error leaves the question open.
// A [SkippedError] names a block of the last run that may have the record. All such blocks are then skipped.
//
// Numbers rise with heights, so it needs no index of its own. It searches the namespace's blocks, in steps that double from the tip down.
func (s *Store) FindRecord(ns chain.Namespace, number uint64) (Placement, error) {
	return read(s, func() (Placement, error) {
		bounds := s.Bounds()
		p, err := s.positionsAt(bounds.Tip.Height)
		if err != nil {
			return Placement{}, err
		} else if number == 0 || number > p.Of(ns).Last {
			return Placement{}, fmt.Errorf("record %d of %s: %w", number, ns, ErrNotFound)
		}
		search := recordSearch{store: s, ns: ns}
		low, high := bounds.Oldest(), bounds.Tip.Height // If it is in the window, it lies between these.
		later := high + 1                               // the first block that is known to have a later record
		for step := uint64(1); low <= high; step = min(2*step, high) {
			from := high - min(step-1, (high-low)/2)
			h, err := search.firstBlock(from, high)
			if err != nil {
				return Placement{}, err
			}
			if h == nil {
				high = from - 1
				continue
			}
			if index, found := h.FindRecord(ns, number); found {
				return PlacementIn(h, index), nil
			}
			if slices.ContainsFunc(h.Blobs, func(ref chain.BlobRef) bool { return ref.Namespace == ns && ref.Number > number }) {
				high, later = from-1, h.Height
			} else {
				low = h.Height + 1
			}
		}
		if bounds.HidesAny(low, later-1) || s.Bounds().HidesAny(low, later-1) { // Headers may have come during the search, and a new base may have hidden some.
			err = ErrUnlinked
		}
		return Placement{}, fmt.Errorf("record %d of %s: %w", number, ns, cmp.Or(err, search.unread(Span{Low: low, High: later - 1}), ErrPruned))
	})
}

// recordSearch reads the blocks of one namespace.
type recordSearch struct {
	store  *Store
	ns     chain.Namespace
	passed []unreadBlock
}

// unreadBlock stands for the run that it begins.
type unreadBlock struct {
	height uint64
	err    error
}

// firstBlock returns the first in a run of heights that has a record of the namespace, or a blob from before it was ordered. It is nil if none has.
// It passes over those that cannot be read, so that they hide no record but their own.
func (r *recordSearch) firstBlock(from, to uint64) (first *chain.Header, err error) {
	topic := indexdb.NamespaceTopic(chain.TraceOf(chain.BlobRef{Namespace: r.ns}))
	for from > 0 && from <= to && err == nil {
		start := from
		from = 0
		err = r.store.index.Hints(topic, start, func(height uint64, _ int) (bool, error) {
			if height > to {
				return false, nil
			}
			h, err := r.store.ledger.Header(height)
			if errors.Is(err, ErrDamaged) || IsAbsent(err) {
				r.passed = append(r.passed, unreadBlock{height, err})
				from, err = r.afterRun(height)
				return false, err
			} else if err != nil {
				return false, err
			}
			if slices.ContainsFunc(h.Blobs, func(ref chain.BlobRef) bool { return ref.Namespace == r.ns && (ref.IsRecord() || !ref.IsMarked()) }) {
				first = h
			}
			return first == nil, nil
		})
	}
	return first, err
}

// afterRun returns the next height that may stand otherwise than one which could not be read. An archive may have skipped years of blocks.
func (r *recordSearch) afterRun(height uint64) (uint64, error) {
	bounds := r.store.Bounds()
	if bounds.Unlinked.Has(height) {
		return bounds.Linked(height), nil
	}
	next, err := r.store.ledger.FirstHeld(height)
	for _, edge := range []uint64{bounds.Oldest(), bounds.Earliest} {
		if height < edge {
			next = min(next, edge)
		}
	}
	return max(next, height+1), err
}

// unread returns why some blocks that it has passed over could not be read, or nil if none may yet be. Of several that are skipped, it names the last.
func (r *recordSearch) unread(within Span) (why error) {
	var last uint64
	for _, b := range r.passed {
		switch {
		case !within.Has(b.height), errors.Is(b.err, ErrPruned):
		case !errors.Is(b.err, ErrSkipped):
			return b.err
		case b.height > last:
			last, why = b.height, b.err
		}
	}
	return why
}
