package store

import (
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
)

// HeaderFiles returns how many files of headers the committed heights fill.
func (s *Store) HeaderFiles() uint64 { return s.headerFiles.Filled() }

// RepairHeaders checks one of those files, and writes it again from the index if it is damaged or cannot be read.
// The number after the last stands for the draft.
func (s *Store) RepairHeaders(number uint64) (repaired bool, err error) {
	if number == s.HeaderFiles() {
		return s.repairDraft()
	}
	err = s.write(&s.pruning, func() error {
		if s.rebuild.Load() != nil || number >= s.HeaderFiles() {
			return nil
		}
		if err := s.headerFiles.Check((number+1)*catfile.EntriesPerFile - 1); !Repairable(err) {
			return err
		}
		repaired = true
		return s.headerFiles.Write(number)
	})
	return repaired && err == nil, err
}

// repairDraft is [Store.RepairHeaders] for the file that is unfinished. Commits wait only if it is damaged.
func (s *Store) repairDraft() (repaired bool, err error) {
	if err := s.write(&s.pruning, s.headerFiles.CheckDraft); !Repairable(err) {
		return false, err
	}
	err = s.write(&s.writing, func() error {
		s.pruning.Lock()
		defer s.pruning.Unlock()
		return s.headerFiles.WriteBelow(s.Bounds().Tip.Height+1, s.HeaderFiles(), hdrfile.DraftSuffix)
	})
	return err == nil, err
}
