package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// Rewind gives up the blocks above a height, which must be one that is held. It is for the
// operator of a stopped node on the abandoned branch of a fork, and is the one exception to
// [Bounds] only moving forward. It changes no segment. If it is interrupted, it can be run again.
func (s *Store) Rewind(height uint64) error {
	return s.write(&s.writing, func() error {
		s.pruning.Lock()
		defer s.pruning.Unlock()
		if s.rebuild.Load() != nil {
			return ErrRebuilding
		}
		top, err := s.ledger.Proof(height)
		if err != nil {
			return fmt.Errorf("cannot rewind to block %d: %w", height, err)
		}
		places, err := s.ledger.Layout(height)
		if err != nil {
			return err
		}
		if err := s.requireReach(s.Bounds().Unlinked, top.Header.Anchor()); err != nil {
			return fmt.Errorf("cannot rewind to block %d, so move the store away: %w", height, err)
		}
		if err := s.keepPositionsBelow(height); err != nil {
			return err
		}
		// The file that the new tip leaves unfinished is about to go, and may have the only copy of skipped headers.
		if err := s.headerFiles.WriteBelow(s.Bounds().Tip.Height+1, (height+1)/catfile.EntriesPerFile, hdrfile.DraftSuffix); err != nil {
			return err
		}
		// The copies go first, or a rebuild could bring the abandoned blocks back.
		if err := s.dropCopiesAbove(height); err != nil {
			return s.fuse.WriteFailed(err)
		}

		next, changes := *s.ledger.State(), s.index.NewBatch()
		for _, tag := range []byte{indexdb.TagCertificate, indexdb.TagDamaged, indexdb.TagLayout} {
			changes.DeleteHeights(tag, height+1, next.Tip.Height+1)
		}
		places.End = next.Staging // The abandoned blobs stay where they are, and a rebuild must know of them.
		changes.Set(indexdb.Key(indexdb.TagLayout, height), places.Encode())
		next.Bounds = next.UpTo(top.Header.Anchor())
		if err := s.ledger.SettleLacks(&next.Bounds); err != nil {
			return err
		}
		next.Cataloged, next.Backfilled = min(next.Cataloged, height-1), [indexdb.MaxSpans]Span{}
		s.ledger.LastHeaders.Clear()
		s.recent.reset(next.Tip)
		next.Filed = min(next.Filed, (height+1)/catfile.EntriesPerFile)
		if err := s.ledger.Apply(changes, next); err != nil {
			return err
		}
		s.catalog.Resume(next.Cataloged)
		s.headerFiles.Forget()
		if err := s.catalog.CopyEntry(height); err != nil {
			return err
		}
		return s.catalog.Sync()
	})
}

// dropCopiesAbove durably removes the later entries of the catalog, and the files of headers that have a later height.
func (s *Store) dropCopiesAbove(height uint64) error {
	c, fs, last := s.catalog, s.fuse.FS, s.Bounds().Tip.Height/catfile.EntriesPerFile
	if err := errors.Join(c.Sync(), c.CloseFile(), durable.MkdirAll(fs, s.headerFiles.Dir())); err != nil {
		return err
	}
	first := (height + 1) / catfile.EntriesPerFile
	for n := last + 1; n > first; n-- {
		if err := errors.Join(folder.RemoveIfExists(fs, c.Path(n)), folder.RemoveIfExists(fs, s.headerFiles.Path(n-1, hdrfile.RefsSuffix)), folder.RemoveIfExists(fs, s.headerFiles.Path(n-1, hdrfile.HeadersSuffix))); err != nil {
			return err
		}
	}
	err := folder.ChangeFile(fs, c.Path(first), func(file vfs.File) error {
		for later := height + 1; later/catfile.EntriesPerFile == first && later <= s.Bounds().Tip.Height; later++ {
			if _, err := file.WriteAt(make([]byte, c.SlotOf(first)), c.Offset(later)); err != nil {
				return err
			}
		}
		return file.SyncData()
	})
	return errors.Join(err, durable.SyncDir(fs, c.Dir), durable.SyncDir(fs, s.headerFiles.Dir()))
}
