package segfile

import (
	"errors"
	"os"

	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// A shelf is a segment for a fixed run of heights. It holds the blocks that were fetched out of order.
const (
	ShelfSuffix     = ".old"
	HeightsPerShelf = 256
	FirstShelf      = 1 << 48 // as the number of a segment
)

// RemoveShelves unlinks those that have blobs only below a height, and reports whether there were any.
func (s *Segments) RemoveShelves(kept uint64) (removed bool, err error) {
	numbers, err := folder.ListNumbered(s.FS, s.Dir, ShelfSuffix)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, s.fuse.ReadFailed(err)
	}
	for _, n := range numbers {
		if n >= kept/HeightsPerShelf {
			break
		}
		if err := s.Remove(FirstShelf+n, FirstShelf+n+1); err != nil {
			return false, err
		}
		removed = true
	}
	return removed, nil
}

// firstShelfAbove returns the number of the first shelf that has no block at or below a height.
func firstShelfAbove(height uint64) uint64 { return min(height, height/HeightsPerShelf+1) }

// ShelvedAbove returns how many bytes the shelves have that begin above a height.
func (s *Segments) ShelvedAbove(height uint64) (bytes int64, err error) {
	numbers, err := folder.ListNumbered(s.FS, s.Dir, ShelfSuffix)
	if err != nil {
		return 0, s.fuse.ReadFailed(err)
	}
	for _, n := range numbers {
		if n < firstShelfAbove(height) {
			continue
		}
		info, err := s.FS.Stat(s.Path(FirstShelf + n))
		if err != nil {
			return 0, s.fuse.ReadFailed(err)
		}
		bytes += info.Size()
	}
	return bytes, nil
}
