package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// A block whose certificate is lost everywhere is proved by the hash chain from a later one. Its header
// comes first, by [Store.Backfill], and then says where on a shelf its blobs belong. So a run of any length
// takes no memory. Such a block is on record as damaged until [Store.Repair] brings its certificate.

// shelvedRun is the blocks above the tip whose blobs are durable on their shelves. A restart forgets it.
type shelvedRun struct {
	first uint64
	last  chain.Hash
}

// Shelve durably stores a block that comes without its certificate, and reports whether it took it. It does not if
// the header is not its own, if the blobs are not that header's, or if the block is held or has been pruned.
//
// An older block is held from then on, even if only some of its blobs have come: the others read as damaged.
// One above the tip must be whole and linked down to the tip, and is held only after [Store.Bridge].
func (s *Store) Shelve(h *chain.Header, blobs []chain.Blob) (taken bool, err error) {
	err = s.write(&s.writing, func() error {
		own, err := s.lacking(h.Height)
		isOlder := h.Height <= s.Bounds().Tip.Height
		if own == nil || own.Hash() != h.Hash() || !isOlder && !slices.EqualFunc(h.Blobs, blobs, chain.BlobRef.Matches) {
			return err
		}
		var shelf shelver
		places, err := shelf.places(s.index, h)
		if err != nil {
			return err
		}
		filled, matching := matchBlobs(h, places, blobs)
		if len(matching) == 0 && len(h.Blobs)+len(blobs) > 0 {
			return nil
		}
		if err := s.putRecords(shelf.withRefs(h, filled, recordsOf(matching...))); err != nil {
			return err
		}
		changes := s.index.newBatch()
		changes.setRefs(h)
		if taken = true; isOlder {
			return s.holdOlder(changes, h, places)
		}
		if h.Parent != s.shelved.last {
			s.shelved.first = h.Height
		}
		s.shelved.last = h.Hash()
		return cmp.Or(s.apply(changes, *s.current.Load()), s.keepDocumentsOf(h, blobs))
	})
	return taken && err == nil, err
}

// lacking returns the brief of a block that was skipped or is above the tip, and nil for any other.
func (s *Store) lacking(height uint64) (*chain.Brief, error) {
	st := s.current.Load()
	if height <= st.Tip.Height {
		if _, err := s.layout(height); errors.Is(err, ErrSkipped) {
			return s.brief(height)
		} else if !errors.Is(err, ErrPruned) {
			return nil, err
		}
		return nil, nil
	}
	if !slices.ContainsFunc(st.Backfilled[:], func(sp Span) bool { return sp.Low <= height && height <= sp.High }) {
		return nil, fmt.Errorf("cannot shelve block %d: its header has not been backfilled", height)
	}
	h, err := s.index.brief(height)
	if err == nil {
		err = s.requireLinked(h)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot shelve block %d: %w", height, err)
	}
	return h, nil
}

func (s *Store) holdOlder(changes *batch, h *chain.Header, places []location) error {
	if err := s.noteFetched(h.Height); err != nil {
		return err
	}
	l, err := s.firstLayout(h.Height) // As in [Store.Fill].
	if err != nil {
		return err
	}
	l.Runs = runsOf(h, places)
	changes.setUncertified(h.Height, l)
	return s.apply(changes, *s.current.Load())
}

// recordShelved adds the layouts of a run of blocks that have been shelved.
func (s *Store) recordShelved(changes *batch, run Span, l layout) error {
	var shelf shelver
	for height := max(1, run.Low); height <= run.High; height++ {
		h, err := s.index.header(height)
		if err != nil {
			return err
		}
		places, err := shelf.places(s.index, h)
		if err != nil {
			return err
		}
		l.Runs = runsOf(h, places)
		changes.setUncertified(height, l)
	}
	return nil
}
