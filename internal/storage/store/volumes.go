package store

import (
	"errors"
	"fmt"
	"slices"
)

// checkVolume fails unless the index is that of the segments, which the catalog's last entry shows, since it lies beside them.
// A node that has run while their volume was not mounted has another. By that it would free and overwrite their blobs.
func (s *Store) checkVolume(st *state) error {
	if err := s.catalog.checkTip(st.Tip.Height); err != nil {
		return err
	}
	top, err := s.catalog.last(0)
	if top == nil || top.isSkipped() {
		return err
	}
	height, theirs := top.Header.Height, top.layout
	agrees := !st.Staging.before(theirs.End)
	if agrees && height >= st.Kept {
		own, err := get(s.index, key(tagLayout, height), decodeLayout, func() error { return ErrNotFound })
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		// A rewind and a rebuild move the tip's end in the index first.
		agrees = err == nil && own.Floor == theirs.Floor && slices.Equal(own.Runs, theirs.Runs) && (own.End == theirs.End || height == st.Tip.Height)
	}
	if !agrees {
		return s.fuse.corrupt(fmt.Errorf("it is not that of the blobs in %s, whose catalog has another place for block %d", s.segments.dir, height))
	}
	return nil
}
