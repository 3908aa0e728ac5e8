package segfile

import (
	"errors"
	"os"

	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// A shelf is a segment for a fixed run of heights. It holds the blocks that were fetched out of order.
const (
	ShelfSuffix     = folder.ShelfSuffix
	HeightsPerShelf = 256
	FirstShelf      = folder.FirstShelf // as the number of a segment
)

// Shelves is [Segments.List] for them. Their numbers begin at zero.
func (s *Segments) Shelves() ([]uint64, error) { return s.list(ShelfSuffix, FirstShelf) }

// RemoveShelves unlinks those on the fast disk that have blobs only below a height, and reports whether there were any.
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
	numbers, err := s.Shelves()
	if err != nil {
		return 0, err
	}
	for _, n := range numbers {
		if n < firstShelfAbove(height) {
			continue
		}
		info, err := s.Cold.Stat(FirstShelf + n)
		if err != nil {
			return 0, s.fuse.ReadFailed(err)
		}
		bytes += info.Size()
	}
	return bytes, nil
}
