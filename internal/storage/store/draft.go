package store

import (
	"cmp"
	"errors"
	"fmt"
)

// checkDraft checks that each header after the last whole file has a copy outside the index.
// That of a block with a certificate is its entry. [Store.Check] looks after those, and after the index's own headers.
func (s *Store) checkDraft() error {
	tip := s.Bounds().Tip
	number := (tip.Height + 1) / entriesPerFile
	copies, err := s.openHeaders(number, draftSuffix)
	if err != nil {
		return err
	}
	defer copies.close()
	for want := (Link{tip.Height, tip.Hash}); want.Height >= copies.first; {
		b, err := s.index.brief(want.Height)
		if errors.Is(err, ErrCorrupt) || err == nil && b.Hash() != want.Hash {
			return nil
		} else if err != nil {
			return err
		}
		if _, err := s.certificate(want.Height); errors.Is(err, ErrPruned) || errors.Is(err, ErrDamaged) {
			if _, found, err := s.ownHeader([]*headerFile{copies}, want); !found {
				return cmp.Or(err, fmt.Errorf("the copy of header %d in %s: %w", want.Height, s.headerFilePath(number, draftSuffix), ErrDamaged))
			}
		}
		want = Link{want.Height - 1, b.Parent}
	}
	return nil
}

// repairDraft is [Store.RepairHeaders] for the file that is unfinished. Commits wait only if it is damaged.
func (s *Store) repairDraft() (repaired bool, err error) {
	if err := s.write(&s.pruning, s.checkDraft); !Repairable(err) {
		return false, err
	}
	err = s.write(&s.writing, func() error {
		s.pruning.Lock()
		defer s.pruning.Unlock()
		return s.writeHeadersBelow(s.Bounds().Tip.Height+1, s.HeaderFiles(), draftSuffix)
	})
	return err == nil, err
}
