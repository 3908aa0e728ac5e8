package store

import (
	"errors"
	"maps"
	"slices"

	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/ledger"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// A block is lost if no peer can give the blobs that it lacks. Its other blobs can still go, and peers may have those.
// So the record counts them, and a block that has fewer than that is only damaged again.

// NoteLost records that every peer has said that it cannot give some blocks. It ignores those that are neither damaged nor owed.
// One that is owed is held from then on, with all its blobs damaged. [Store.Put] repairs them like any others.
//
// It reads the blocks, and so may wait for a cold disk. One that does not answer keeps its blocks from counting as lost.
func (s *Store) NoteLost(heights []uint64) error {
	sound := map[uint64]int{}
	for _, height := range heights {
		if count, isKnown := s.countSound(height); isKnown {
			sound[height] = count
		}
	}
	return s.write(&s.writing, func() error {
		changes := s.index.NewBatch()
		var owed []uint64
		for _, height := range slices.Sorted(maps.Keys(sound)) {
			if !s.Damage().Has(height) {
				l, isOwed, err := s.emptyLayout(height)
				if err != nil {
					return err
				} else if !isOwed {
					continue
				}
				changes.SetUncertified(height, l)
				owed = append(owed, height)
			}
			changes.SetLost(height, sound[height])
		}
		if len(owed) > 0 {
			if err := s.salvage.NoteFetched(slices.Min(owed), slices.Max(owed)); err != nil {
				return err
			}
		}
		return s.ledger.ApplyHeld(changes, owed...)
	})
}

// emptyLayout returns that of an owed block of which no blob has come. It has no places while the block lacks its references: see [Store.restoreRefs].
func (s *Store) emptyLayout(height uint64) (l segfile.Layout, isOwed bool, err error) {
	if !s.Bounds().Owes(height) {
		return l, false, nil
	} else if own, err := s.ledger.Lacking(height); own == nil {
		return l, false, err
	}
	if l, err = s.ledger.FirstLayout(height); err != nil { // As in [Store.fill].
		return l, false, err
	}
	l.Runs = nil
	h, err := s.index.Header(height)
	if errors.Is(err, indexdb.ErrNoRefs) {
		return l, true, nil
	} else if err != nil {
		return l, false, err
	}
	places, err := new(ledger.Shelver).Places(s.index, h)
	if err == nil {
		l.Runs = segfile.RunsOf(h, places)
	}
	return l, err == nil, err
}

// countSound returns how many blobs of a block can be read. That is not known while a read fails for any reason but damage.
func (s *Store) countSound(height uint64) (count int, isKnown bool) {
	h, err := s.Header(height)
	if err != nil {
		return 0, IsUnfetched(err) || Repairable(err)
	}
	for span := range h.Brief().RowSpans() {
		if _, err := s.Row(height, span.Row); err == nil {
			count += span.Count
			continue
		}
		for i := span.First; i < span.First+span.Count; i++ {
			if _, err := s.Blob(height, i); err == nil {
				count++
			} else if !Repairable(err) && !IsUnfetched(err) {
				return 0, false
			}
		}
	}
	return count, true
}

// reviewLost counts again the sound blobs of those of some blocks that are lost.
func (s *Store) reviewLost(heights []uint64) error {
	sound := map[uint64]int{}
	for _, height := range heights {
		if s.Damage().IsLost(height) {
			sound[height], _ = s.countSound(height) // What cannot be counted may be gone.
		}
	}
	if len(sound) == 0 {
		return nil
	}
	return s.write(&s.writing, func() error {
		changes := s.index.NewBatch()
		for _, height := range slices.Sorted(maps.Keys(sound)) {
			switch before, err := s.index.SoundWhenLost(height); {
			case err != nil:
				return err
			case !s.Damage().IsLost(height):
			case sound[height] < before:
				changes.SetDamaged(height)
			case sound[height] > before:
				changes.SetLost(height, sound[height])
			}
		}
		if changes.Changes.Empty() {
			return nil
		}
		return s.ledger.Apply(changes, *s.ledger.State())
	})
}
