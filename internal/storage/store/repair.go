package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Repair puts back whichever blobs of a committed block are damaged or missing,
// in their old places, durably, and its certificate if that is lost. It does nothing for a block that has been pruned.
func (s *Store) Repair(b chain.Block) error {
	return s.write(&s.writing, func() error {
		if b.IsZero() {
			return errNoBlock
		}
		h, err := s.header(b.Header().Height)
		if err != nil {
			return err
		}
		if h.Hash() != b.Hash() {
			return fmt.Errorf("cannot repair block %d with another block", h.Height)
		}
		places, err := s.places(h)
		if errors.Is(err, ErrPruned) {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.mend(places, b.Blobs()); err != nil {
			return err
		}
		if _, err = s.proof(h.Height); errors.Is(err, ErrDamaged) {
			changes := s.index.newBatch()
			changes.set(key(tagCertificate, h.Height), b.Certificate().Append(nil))
			err = s.apply(changes, *s.current.Load())
		}
		if err != nil {
			return err
		}
		return s.mendEntry(h.Height)
	})
}

func (s *Store) mend(places []location, blobs []chain.Blob) error {
	var mended []uint64
	for i, at := range places {
		if _, err := s.segments.read(at, blobs[i].Ref("")); err == nil {
			continue
		}
		if err := s.segments.overwrite(at, blobs[i]); err != nil {
			return err
		}
		mended = append(mended, at.Segment)
	}
	for _, segment := range slices.Compact(slices.Clone(mended)) {
		if err := s.segments.flush(segment); err != nil {
			return err
		}
	}
	if len(mended) > 0 && slices.Max(mended) >= s.current.Load().Staging.Segment {
		// Staged blobs may share the damage, and the file that we append to may
		// no longer be the one under its name.
		return s.restage(s.staged.all())
	}
	return nil
}
