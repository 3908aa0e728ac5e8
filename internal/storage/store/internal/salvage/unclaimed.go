package salvage

import (
	"archive/tar"
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Once the index is lost, nothing shows whether the blobs after the catalog's last entry were only staged, or were
// committed and have lost their entries too. They count as staged, and the next commit frees them. So a store that
// may have the only copies first saves them in a tar file, each under its commitment. So does any store that finds more
// than can have been staged. Only the operator removes what has been set aside, and an [Adoption] takes the committed blobs from it.
const (
	UnclaimedDir = "unclaimed"
	PackSuffix   = ".tar"
	tableSuffix  = ".table"  // of an entry that has a table's whole record
	unreadSuffix = ".unread" // of a segment that has bytes outside its intact records
)

// SetAside saves what lies after the catalog's last entry, which ends at a location and has a height.
func (s *Salvager) SetAside(described segfile.Location, height uint64, mostStaged int64) error {
	if bytes, err := s.Segments.ShelvedAbove(height); err != nil {
		return err
	} else if bytes > 0 && s.mayHaveOnlyCopies() { // Shelves stay where they are. The folder has an adoption look at them.
		if err := durable.MkdirAll(s.Fuse.FS, s.Fuse.FS.PathJoin(s.Fuse.Dir, UnclaimedDir)); err != nil {
			return s.Fuse.WriteFailed(err)
		}
	}
	committed, tooMany, err := s.BeforeNewest(described, max(MaxUndescribed, mostStaged))
	l, errLabel := s.Labels.Read() // Without it, nothing says that the store was no archive.
	if err = cmp.Or(err, errLabel); err != nil || !tooMany && !s.mayHaveOnlyCopies() && l != nil {
		return err
	}
	if err := s.MoveAside(committed); err != nil {
		return s.Fuse.WriteFailed(err)
	}
	unread := map[uint64]bool{}
	if err := s.saveUnclaimed(described, unread); err != nil || len(unread) == 0 {
		return err
	}
	if err := s.keepWhole(slices.Sorted(maps.Keys(unread))); err != nil {
		return s.Fuse.WriteFailed(err)
	}
	return s.saveDiscardedIndex()
}

// keepWhole sets aside segments in which damage may hide sound blobs from a scan. They also stay in use, for their described and staged blobs.
func (s *Salvager) keepWhole(numbers []uint64) error {
	fs, dir := s.Fuse.FS, s.Fuse.FS.PathJoin(s.Segments.Dir, UnclaimedDir)
	if err := durable.MkdirAll(fs, dir); err != nil {
		return err
	}
	earlier, err := folder.ListNumbered(fs, dir, unreadSuffix)
	above := slices.Max(append(earlier, 0)) // None is replaced.
	for i := 0; i < len(numbers) && err == nil; i++ {
		above++
		err = s.linkOrCopy(numbers[i], folder.NumberedPath(fs, dir, above, unreadSuffix))
	}
	s.Fuse.Logger.Warn("kept segments that no catalog file describes and that could not be read in full: they may have the only copies of some blobs", "folder", dir, "segments", len(numbers))
	return cmp.Or(err, durable.SyncDir(fs, dir))
}

// linkOrCopy prefers a link, which needs no room and keeps the sectors that cannot be read just now.
func (s *Salvager) linkOrCopy(segment uint64, to string) error {
	fs := s.Fuse.FS
	if !s.Segments.IsCold(segment) && fs.Link(s.Segments.Path(segment), to) == nil {
		return nil
	}
	source, err := s.Segments.Cold.Open(segment)
	if err != nil {
		return err
	}
	defer source.Close()
	file, err := durable.ReplaceWith(fs, to, func(file vfs.File) error {
		_, err := io.Copy(file, io.NewSectionReader(source, 0, math.MaxInt64))
		return err
	})
	if err != nil {
		return err
	}
	return file.Close()
}

// BeforeNewest reports whether more than some bytes follow a location, and returns the whole segments between it and those bytes.
func (s *Salvager) BeforeNewest(from segfile.Location, bytes int64) (older []uint64, more bool, err error) {
	numbers, err := s.Segments.List()
	for _, start := range slices.Backward(segfile.StartsFrom(from, numbers)) {
		info, err := s.Segments.Cold.Stat(start.Segment)
		if err != nil {
			return nil, false, s.Fuse.ReadFailed(err)
		}
		if bytes < 0 && start.Offset == 0 {
			older = append(older, start.Segment)
		}
		bytes -= max(0, info.Size()-int64(start.Offset))
	}
	return older, bytes < 0, err
}

// MoveAside takes segments out of use that are too old to have staged blobs, and may be too many to copy. They stay on their volume.
func (s *Salvager) MoveAside(numbers []uint64) error {
	if len(numbers) == 0 {
		return nil
	}
	fs, dir := s.Fuse.FS, s.Fuse.FS.PathJoin(s.Segments.Dir, UnclaimedDir)
	if err := durable.MkdirAll(fs, dir); err != nil {
		return err
	}
	earlier, err := folder.ListNumbered(fs, dir, segfile.SegmentSuffix)
	above := slices.Max(append(earlier, 0)) // None is replaced.
	for i := 0; i < len(numbers) && err == nil; i++ {
		if n := numbers[len(numbers)-1-i]; s.Segments.IsCold(n) {
			err = s.Segments.Cold.SetAside(n)
		} else {
			err = fs.Rename(s.Segments.Path(n), folder.NumberedPath(fs, dir, above+n, segfile.SegmentSuffix))
		}
	}
	s.Fuse.Logger.Warn("moved aside segments that no catalog file describes: keep them until this node has caught up and lacks no older block", "folder", dir, "segments", len(numbers))
	return cmp.Or(err, durable.SyncDir(fs, dir), durable.SyncDir(fs, s.Segments.Dir))
}

// saveUnclaimed durably copies the intact records from a location on. The file is named after them, so it replaces none that has others.
func (s *Salvager) saveUnclaimed(from segfile.Location, unread map[uint64]bool) error {
	count, sum := 0, sha256.New()
	err := s.recordsFrom(from, unread, func(r segfile.Record) error {
		if !r.IsTable() {
			count++
		}
		_, err := fmt.Fprint(sum, packedName(r))
		return err
	})
	if err != nil || count == 0 {
		return err
	}
	fs := s.Fuse.FS
	path := fs.PathJoin(s.Fuse.Dir, UnclaimedDir, fmt.Sprintf("%.8x%s", sum.Sum(nil), PackSuffix))
	if err := durable.MkdirAll(fs, fs.PathDir(path)); err != nil {
		return s.Fuse.WriteFailed(err)
	}
	file, err := durable.ReplaceWith(fs, path, func(file vfs.File) error { return s.pack(from, unread, file) })
	if err != nil {
		return s.Fuse.WriteFailed(err)
	}
	s.Fuse.Logger.Warn("saved the blobs that no catalog file describes: keep them until this node has caught up and lacks no older block", "file", path, "blobs", count)
	return cmp.Or(s.Fuse.WriteFailed(file.Close()), s.saveDiscardedIndex())
}

// saveDiscardedIndex is for a rebuild that lacks entries of the catalog. The index that was set aside may have the only copy of their certificates.
func (s *Salvager) saveDiscardedIndex() error {
	parents := besideAndInIndex(s.Fuse.FS, s.Fuse.Dir)
	return cmp.Or(s.saveDiscardedIn(parents[0]), s.saveDiscardedIn(parents[1]))
}

func (s *Salvager) saveDiscardedIn(parent string) error {
	fs := s.Fuse.FS
	discarded, dir := fs.PathJoin(parent, indexdb.DamagedIndex), fs.PathJoin(parent, UnclaimedDir)
	if _, err := fs.Stat(discarded); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := durable.MkdirAll(fs, dir); err != nil {
		return s.Fuse.WriteFailed(err)
	}
	taken, err := fs.List(dir)
	if err != nil {
		return s.Fuse.ReadFailed(err)
	}
	name := indexdb.DamagedIndex
	for n := 2; slices.Contains(taken, name); n++ {
		name = fmt.Sprint(indexdb.DamagedIndex, n)
	}
	return s.Fuse.WriteFailed(cmp.Or(fs.Rename(discarded, fs.PathJoin(dir, name)), durable.SyncDir(fs, dir), durable.SyncDir(fs, parent)))
}

func packedName(r segfile.Record) string {
	if r.IsTable() {
		return keyOfTable(r).String() + tableSuffix
	}
	return r.Blob.Commitment().String()
}

// pack writes the records from a location on as a tar file.
func (s *Salvager) pack(from segfile.Location, unread map[uint64]bool, file vfs.File) error {
	buffered := bufio.NewWriterSize(file, segfile.GatherBuffered)
	out := tar.NewWriter(buffered)
	err := s.recordsFrom(from, unread, func(r segfile.Record) error {
		var data []byte // A vfs.File may change what it is given.
		if r.IsTable() {
			data = r.Head[:]
		}
		data = append(data, r.Body...)
		err := out.WriteHeader(&tar.Header{Name: packedName(r), Mode: 0o644, Size: int64(len(data))})
		if err == nil {
			_, err = out.Write(data)
		}
		return err
	})
	return cmp.Or(err, out.Close(), buffered.Flush())
}

// recordsFrom visits the intact records of all segments, from a location on. It adds to unread the segments that have any other bytes there.
func (s *Salvager) recordsFrom(from segfile.Location, unread map[uint64]bool, visit func(segfile.Record) error) error {
	numbers, err := s.Segments.List()
	if err != nil {
		return err
	}
	for _, start := range segfile.StartsFrom(from, numbers) {
		info, err := s.Segments.Cold.Stat(start.Segment)
		if err != nil {
			return s.Fuse.ReadFailed(err)
		}
		left := info.Size() - int64(start.Offset)
		err = s.Segments.Scan(start, func(_ segfile.Location, r segfile.Record) error {
			left -= int64(r.Size())
			return visit(r)
		})
		if err != nil {
			return err
		} else if left > 0 {
			unread[start.Segment] = true
		}
	}
	return nil
}
