package store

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
)

// Once the index is lost, nothing shows whether the blobs after the catalog's last entry were only staged, or were
// committed and have lost their entries too. They count as staged, and the next commit frees them. So a store that
// may have the only copies first saves them in a tar file, each under its commitment. So does any store that finds more
// than can have been staged. Only the operator removes what has been set aside, and an [Adoption] takes the committed blobs from it.
const (
	unclaimedDir = "unclaimed"
	packSuffix   = ".tar"
	tableSuffix  = ".table"  // of an entry that has a table's whole record
	unreadSuffix = ".unread" // of a segment that has bytes outside its intact records
)

// setAside saves what lies after the catalog's last entry, which ends at a location and has a height.
func (s *Store) setAside(described location, height uint64) error {
	if bytes, err := s.segments.shelvedAbove(height); err != nil {
		return err
	} else if bytes > 0 && s.mayHaveOnlyCopies() { // Shelves stay where they are. The folder has an adoption look at them.
		if err := durable.MkdirAll(s.fuse.fs, s.fuse.fs.PathJoin(s.fuse.dir, unclaimedDir)); err != nil {
			return s.fuse.writeFailed(err)
		}
	}
	committed, tooMany, err := s.segments.beforeNewest(described, max(maxUndescribed, mostStaged(s.genesis.NewestCharter())))
	l, errLabel := s.readLabel() // Without it, nothing says that the store was no archive.
	if err = cmp.Or(err, errLabel); err != nil || !tooMany && !s.mayHaveOnlyCopies() && l != nil {
		return err
	}
	if err := s.moveAside(committed); err != nil {
		return s.fuse.writeFailed(err)
	}
	unread := map[uint64]bool{}
	if err := s.saveUnclaimed(described, unread); err != nil || len(unread) == 0 {
		return err
	}
	if err := s.keepWhole(slices.Sorted(maps.Keys(unread))); err != nil {
		return s.fuse.writeFailed(err)
	}
	return s.saveDiscardedIndex()
}

// keepWhole sets aside segments in which damage may hide sound blobs from a scan. They also stay in use, for their described and staged blobs.
func (s *Store) keepWhole(numbers []uint64) error {
	fs, folder := s.fuse.fs, s.fuse.fs.PathJoin(s.segments.dir, unclaimedDir)
	if err := durable.MkdirAll(fs, folder); err != nil {
		return err
	}
	earlier, err := listNumbered(fs, folder, unreadSuffix)
	above := slices.Max(append(earlier, 0)) // None is replaced.
	for i := 0; i < len(numbers) && err == nil; i++ {
		above++
		err = linkOrCopy(fs, s.segments.path(numbers[i]), numberedPath(fs, folder, above, unreadSuffix))
	}
	s.options.Logger.Warn("kept segments that no catalog file describes and that could not be read in full: they may have the only copies of some blobs", "folder", folder, "segments", len(numbers))
	return cmp.Or(err, durable.SyncDir(fs, folder))
}

// linkOrCopy prefers a link, which needs no room and keeps the sectors that cannot be read just now.
func linkOrCopy(fs vfs.FS, from, to string) error {
	if fs.Link(from, to) == nil {
		return nil
	}
	source, err := fs.Open(from)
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

// beforeNewest reports whether more than some bytes follow a location, and returns the whole segments between it and those bytes.
func (s *segments) beforeNewest(from location, bytes int64) (older []uint64, more bool, err error) {
	numbers, err := s.list()
	for _, start := range slices.Backward(startsFrom(from, numbers)) {
		info, err := s.fs.Stat(s.path(start.Segment))
		if err != nil {
			return nil, false, s.fuse.readFailed(err)
		}
		if bytes < 0 && start.Offset == 0 {
			older = append(older, start.Segment)
		}
		bytes -= max(0, info.Size()-int64(start.Offset))
	}
	return older, bytes < 0, err
}

// moveAside takes segments out of use that are too old to have staged blobs, and may be too many to copy. They stay on their volume.
func (s *Store) moveAside(numbers []uint64) error {
	if len(numbers) == 0 {
		return nil
	}
	fs, folder := s.fuse.fs, s.fuse.fs.PathJoin(s.segments.dir, unclaimedDir)
	if err := durable.MkdirAll(fs, folder); err != nil {
		return err
	}
	earlier, err := listNumbered(fs, folder, segmentSuffix)
	above := slices.Max(append(earlier, 0)) // None is replaced.
	for i := 0; i < len(numbers) && err == nil; i++ {
		n := numbers[len(numbers)-1-i]
		err = fs.Rename(s.segments.path(n), numberedPath(fs, folder, above+n, segmentSuffix))
	}
	s.options.Logger.Warn("moved aside segments that no catalog file describes: keep them until this node has caught up and lacks no older block", "folder", folder, "segments", len(numbers))
	return cmp.Or(err, durable.SyncDir(fs, folder), durable.SyncDir(fs, s.segments.dir))
}

// saveUnclaimed durably copies the intact records from a location on. The file is named after them, so it replaces none that has others.
func (s *Store) saveUnclaimed(from location, unread map[uint64]bool) error {
	count, sum := 0, sha256.New()
	err := s.segments.recordsFrom(from, unread, func(r record) error {
		if !r.isTable() {
			count++
		}
		_, err := fmt.Fprint(sum, r.packedName())
		return err
	})
	if err != nil || count == 0 {
		return err
	}
	fs := s.fuse.fs
	path := fs.PathJoin(s.fuse.dir, unclaimedDir, fmt.Sprintf("%.8x%s", sum.Sum(nil), packSuffix))
	if err := durable.MkdirAll(fs, fs.PathDir(path)); err != nil {
		return s.fuse.writeFailed(err)
	}
	file, err := durable.ReplaceWith(fs, path, func(file vfs.File) error { return s.segments.pack(from, unread, file) })
	if err != nil {
		return s.fuse.writeFailed(err)
	}
	s.options.Logger.Warn("saved the blobs that no catalog file describes: keep them until this node has caught up and lacks no older block", "file", path, "blobs", count)
	return cmp.Or(s.fuse.writeFailed(file.Close()), s.saveDiscardedIndex())
}

// mayHaveOnlyCopies is false if, under any charters, the store's peers keep all that it does.
func (s *Store) mayHaveOnlyCopies() bool { return s.ownLabel().Window > s.genesis.RetryWindow() }

// saveDiscardedIndex is for a rebuild that lacks entries of the catalog. The index that was set aside may have the only copy of their certificates.
func (s *Store) saveDiscardedIndex() error {
	parents := besideAndInIndex(s.fuse.fs, s.fuse.dir)
	return cmp.Or(s.saveDiscardedIn(parents[0]), s.saveDiscardedIn(parents[1]))
}

func (s *Store) saveDiscardedIn(parent string) error {
	fs := s.fuse.fs
	discarded, folder := fs.PathJoin(parent, damagedIndex), fs.PathJoin(parent, unclaimedDir)
	if _, err := fs.Stat(discarded); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := durable.MkdirAll(fs, folder); err != nil {
		return s.fuse.writeFailed(err)
	}
	taken, err := fs.List(folder)
	if err != nil {
		return s.fuse.readFailed(err)
	}
	name := damagedIndex
	for n := 2; slices.Contains(taken, name); n++ {
		name = fmt.Sprint(damagedIndex, n)
	}
	return s.fuse.writeFailed(cmp.Or(fs.Rename(discarded, fs.PathJoin(folder, name)), durable.SyncDir(fs, folder), durable.SyncDir(fs, parent)))
}

func (r record) packedName() string {
	if r.isTable() {
		return r.row.Root.String() + tableSuffix
	}
	return r.blob.Commitment().String()
}

// pack writes the records from a location on as a tar file.
func (s *segments) pack(from location, unread map[uint64]bool, file vfs.File) error {
	buffered := bufio.NewWriterSize(file, gatherBuffered)
	out := tar.NewWriter(buffered)
	err := s.recordsFrom(from, unread, func(r record) error {
		var data []byte // A vfs.File may change what it is given.
		if r.isTable() {
			data = r.head[:]
		}
		data = append(data, r.body...)
		err := out.WriteHeader(&tar.Header{Name: r.packedName(), Mode: 0o644, Size: int64(len(data))})
		if err == nil {
			_, err = out.Write(data)
		}
		return err
	})
	return cmp.Or(err, out.Close(), buffered.Flush())
}

// recordsFrom visits the intact records of all segments, from a location on. It adds to unread the segments that have any other bytes there.
func (s *segments) recordsFrom(from location, unread map[uint64]bool, visit func(record) error) error {
	numbers, err := s.list()
	if err != nil {
		return err
	}
	for _, start := range startsFrom(from, numbers) {
		info, err := s.fs.Stat(s.path(start.Segment))
		if err != nil {
			return s.fuse.readFailed(err)
		}
		left := info.Size() - int64(start.Offset)
		err = s.scan(start, func(_ location, r record) error {
			left -= int64(r.size())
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
