package store

import (
	"errors"
	"fmt"
)

// checkDraft checks that each header after the last whole file has a copy outside the index.
// That of a block with a certificate is its entry, which [Store.Check] looks after.
func (s *Store) checkDraft() error {
	tip := s.Bounds().Tip.Height
	number := (tip + 1) / entriesPerFile
	copies, err := s.openHeaders(number, draftSuffix)
	if err != nil {
		return err
	}
	defer copies.close()
	for height := copies.first; height <= tip; height++ {
		if _, err := s.certificate(height); err == nil {
			continue
		} else if !errors.Is(err, ErrPruned) && !errors.Is(err, ErrDamaged) {
			return err
		}
		b, err := s.index.brief(height)
		if err != nil {
			return err
		}
		if _, found, err := s.ownHeader([]*headerFile{copies}, Link{height, b.Hash()}); err != nil {
			return err
		} else if !found {
			return fmt.Errorf("the copy of header %d in %s: %w", height, s.headerFilePath(number, draftSuffix), ErrDamaged)
		}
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
