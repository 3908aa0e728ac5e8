package salvage

import (
	"cmp"
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// An older block that was skipped has no entry in the catalog, like one whose entry is lost. Only the segments and shelves can tell them apart.
// If those are on a cold disk that is away, the rebuild takes the block for skipped, and leaves the search to an [Adoption].
// That looks at all shelves once blobs/unclaimed/ exists, and at each segment which has an empty file there with this suffix.
const laterSuffix = ".later"

// leaveForLater durably notes that some segments, or else the shelves, could not be read for the blocks up to a height.
// It returns the failure unless that can wait.
func (s *Salvager) leaveForLater(failure error, goal indexdb.Bounds, height uint64, segments ...uint64) error {
	if !errors.Is(failure, folder.ErrOffline) || height > goal.Older.High {
		return failure
	}
	fs, dir := s.Fuse.FS, s.Fuse.FS.PathJoin(s.Segments.Dir, UnclaimedDir)
	if !s.hasLeftAny {
		if err := durable.MkdirAll(fs, dir); err != nil {
			return s.Fuse.WriteFailed(err)
		}
		s.Fuse.Logger.Warn("the rebuild goes on without a cold folder, which is searched for older blocks once it is back", "error", failure)
		s.hasLeftAny = true
	}
	for _, n := range segments {
		err := folder.ChangeFile(fs, folder.NumberedPath(fs, dir, n, laterSuffix), func(vfs.File) error { return nil })
		if err = cmp.Or(err, durable.SyncDir(fs, dir)); err != nil {
			return s.Fuse.WriteFailed(err)
		}
	}
	return nil
}

// leftForLater returns the paths of those segments, as far as the store still has them.
func (s *Salvager) leftForLater() (paths []string, err error) {
	left, err := folder.ListNumbered(s.Fuse.FS, s.Fuse.FS.PathJoin(s.Segments.Dir, UnclaimedDir), laterSuffix)
	if errors.Is(err, os.ErrNotExist) || err == nil && len(left) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, s.Fuse.ReadFailed(err)
	}
	all, err := s.Segments.List()
	for _, n := range left {
		if _, found := slices.BinarySearch(all, n); found {
			paths = append(paths, s.Segments.Path(n))
		}
	}
	return paths, err
}
