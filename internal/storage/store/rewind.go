package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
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
		top, err := s.proof(height)
		if err != nil {
			return fmt.Errorf("cannot rewind to block %d: %w", height, err)
		}
		places, err := s.layout(height)
		if err != nil {
			return err
		}
		// The file that the new tip leaves unfinished is about to go, and may have the only copy of skipped headers.
		if err := s.writeHeadersBelow(s.Bounds().Tip.Height+1, (height+1)/entriesPerFile, draftSuffix); err != nil {
			return err
		}
		// The copies go first, or a rebuild could bring the abandoned blocks back.
		if err := s.dropCopiesAbove(height); err != nil {
			return s.fuse.writeFailed(err)
		}

		next, changes := *s.current.Load(), s.index.newBatch()
		for _, tag := range []byte{tagCertificate, tagDamaged, tagLayout} {
			changes.deleteHeights(tag, height+1, next.Tip.Height+1)
		}
		places.End = next.Staging // The abandoned blobs stay where they are, and a rebuild must know of them.
		changes.set(key(tagLayout, height), places.encode())
		next.Bounds = next.upTo(top.Header.Anchor())
		next.Cataloged, next.Backfilled = min(next.Cataloged, height-1), [maxSpans]Span{}
		s.lastHeaders.clear()
		s.recent.reset(next.Tip)
		next.Filed = min(next.Filed, (height+1)/entriesPerFile)
		if err := s.apply(changes, next); err != nil {
			return err
		}
		s.catalog.resume(next.Cataloged)
		s.headerFiles = headerFiles{}
		if err := s.copyEntry(height); err != nil {
			return err
		}
		return s.catalog.sync()
	})
}

// dropCopiesAbove durably removes the later entries of the catalog, and the files of headers that have a later height.
func (s *Store) dropCopiesAbove(height uint64) error {
	c, fs, last := s.catalog, s.fuse.fs, s.Bounds().Tip.Height/entriesPerFile
	if err := errors.Join(c.sync(), c.closeFile(), durable.MkdirAll(fs, s.headersPath())); err != nil {
		return err
	}
	first := (height + 1) / entriesPerFile
	for n := last + 1; n > first; n-- {
		if err := errors.Join(removeIfExists(fs, c.path(n)), removeIfExists(fs, s.headerFilePath(n-1, refsSuffix)), removeIfExists(fs, s.headerFilePath(n-1, headersSuffix))); err != nil {
			return err
		}
	}
	err := changeFile(fs, c.path(first), func(file vfs.File) error {
		for later := height + 1; later/entriesPerFile == first && later <= s.Bounds().Tip.Height; later++ {
			if _, err := file.WriteAt(make([]byte, c.slotOf(first)), c.offset(later)); err != nil {
				return err
			}
		}
		return file.SyncData()
	})
	return errors.Join(err, durable.SyncDir(fs, c.dir), durable.SyncDir(fs, s.headersPath()))
}
