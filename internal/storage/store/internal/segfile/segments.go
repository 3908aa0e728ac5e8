// Package segfile is the append-only files that hold a store's blobs: their records,
// and the layouts that say where a block's blobs are. It knows nothing of heights or commits.
package segfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/cold"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

const (
	SegmentSuffix = folder.SegmentSuffix
	// UsualSegmentBytes is the size past which a commit starts a new segment, unless it is set otherwise.
	UsualSegmentBytes = 128 << 20
)

// NoWait marks the opening of a segment for a reader who can be told to try
// again. A file system that would wait for a free descriptor must fail it instead.
var NoWait vfs.OpenOption = noWait{}

type noWait struct{}

func (noWait) Apply(vfs.File) {}

// Segments is the folder of segment files. One caller at a time may append or
// roll. A read opens the file by name and shares nothing with them.
type Segments struct {
	FS     vfs.FS
	Dir    string
	Cold   *cold.Folders // It knows where every file is.
	fuse   *folder.Fuse
	End    Location // of the next record
	Writer appender

	Syncing sync.Mutex // held across an fsync, which appends do not wait for

	mu      sync.Mutex
	file    vfs.File // the active segment, once it has a record
	number  uint64   // of file
	size    int64    // of file
	dirty   bool     // file has unsynced bytes
	unnamed bool     // its name is not yet durable
}

// Path returns where a segment is now. Only [Segments.Cold] may touch one that is cold.
func (s *Segments) Path(segment uint64) string { return s.Cold.Path(segment) }

// IsCold reports whether a segment's place is in a cold folder.
func (s *Segments) IsCold(segment uint64) bool {
	isCold, _ := s.Cold.Has(segment)
	return isCold
}

// List returns the numbers of the segments that are not shelves, in order. It touches no cold disk.
func (s *Segments) List() ([]uint64, error) { return s.list(SegmentSuffix, 0) }

// list looks at the fast disk first, so that it misses no file which is being moved.
func (s *Segments) list(suffix string, first uint64) ([]uint64, error) {
	numbers, err := folder.ListNumbered(s.FS, s.Dir, suffix)
	if err != nil {
		return nil, s.fuse.ReadFailed(err)
	}
	for _, n := range s.Cold.Numbers() {
		if first <= n && n < first+FirstShelf {
			numbers = append(numbers, n-first)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), nil
}

// Append adds records to the active segment, without an fsync.
func (s *Segments) Append(records []Record) error {
	if len(records) == 0 {
		return nil
	}
	created := s.file == nil
	if created {
		file, err := s.begin(s.Path(s.End.Segment))
		if err != nil {
			return s.fuse.WriteFailed(err)
		}
		s.Writer.file = file
	}
	err := s.Writer.write(int64(s.End.Offset), records)
	for _, r := range records {
		s.End.Offset += uint64(r.Size())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.file, s.size, s.dirty, s.unnamed = s.Writer.file, int64(s.End.Offset), true, s.unnamed || created
	s.number = s.End.Segment
	return s.fuse.WriteFailed(err)
}

// begin creates a segment. Its number is above all that the store has known, so a file that is there has the blobs of another.
func (s *Segments) begin(path string) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && info.Size() > 0 {
		err = fmt.Errorf("%s has blobs that were not there when the store was opened: %w", path, os.ErrExist)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Sync makes all that was appended durable. The caller holds s.syncing.
func (s *Segments) Sync() error {
	s.mu.Lock()
	file, number, size, dirty, unnamed := s.file, s.number, s.size, s.dirty, s.unnamed
	s.dirty, s.unnamed = false, false
	s.mu.Unlock()

	var err error
	if dirty {
		err = file.SyncData()
	}
	if dirty && err == nil {
		err = s.keepNamed(file, s.Path(number), size)
	}
	if unnamed && err == nil {
		err = durable.SyncDir(s.FS, s.Dir)
	}
	_ = s.fuse.WriteFailed(err)
	return s.fuse.Err() // An fsync that we waited for may have failed with our bytes.
}

// keepNamed durably copies to a path what the file there lacks of the open one.
// If that has lost its name, then what is appended to it reaches no reader and no later start.
func (s *Segments) keepNamed(open vfs.File, path string, size int64) error {
	var has int64
	if info, err := s.FS.Stat(path); err == nil {
		has = info.Size()
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if has >= size {
		return nil
	}
	return folder.ChangeFile(s.FS, path, func(file vfs.File) error {
		_, err := io.Copy(io.NewOffsetWriter(file, has), io.NewSectionReader(open, has, size-has))
		return errors.Join(err, file.SyncData(), durable.SyncDir(s.FS, s.Dir))
	})
}

// Settle is sync for a caller that does not hold s.syncing.
func (s *Segments) Settle() error {
	s.Syncing.Lock()
	defer s.Syncing.Unlock()
	return s.Sync()
}

// Roll ends the active segment, without an fsync.
func (s *Segments) Roll() error {
	s.Syncing.Lock()
	defer s.Syncing.Unlock()
	if s.file == nil {
		return nil
	}
	err := s.Writer.close()
	s.file, s.dirty, s.unnamed = nil, false, false
	s.End = Location{Segment: s.End.Segment + 1}
	return s.fuse.WriteFailed(err)
}

// Read returns the blob that ref describes, or ErrDamaged if it is not at its
// place. A read that the system refused is not ErrDamaged.
func (s *Segments) Read(at Location, ref chain.BlobRef, options ...vfs.OpenOption) (chain.Blob, error) {
	r, err := s.ReadRecord(Extent{at, ref.Size}, func(r Record) bool { return ref.Matches(r.Blob) }, options...)
	return r.Blob, err
}

func (s *Segments) ReadRecord(e Extent, matches func(Record) bool, options ...vfs.OpenOption) (Record, error) {
	data := make([]byte, RecordHeadSize+e.Size)
	err := s.ReadAt(data, e.At, options...)
	if err == nil {
		if r, intact := DecodeRecord(data); intact && matches(r) {
			return r, nil
		}
	}
	return Record{}, s.Unread(e.At, err)
}

// ReadRun is [Segments.Read] for records that follow each other. It adds their blobs to a list.
func (s *Segments) ReadRun(blobs []chain.Blob, at Location, refs []chain.BlobRef, options ...vfs.OpenOption) ([]chain.Blob, error) {
	data := make([]byte, RecordHeadSize*len(refs)+chain.SizeOf(refs))
	if err := s.ReadAt(data, at, options...); err != nil {
		return blobs, s.Unread(at, err)
	}
	for _, ref := range refs {
		r, intact := DecodeRecord(data[:RecordHeadSize+ref.Size])
		if !intact || !ref.Matches(r.Blob) {
			return blobs, s.Unread(at, nil)
		}
		blobs, data, at = append(blobs, r.Blob), data[r.Size():], at.After(ref)
	}
	return blobs, nil
}

// Unread explains a read that has failed, or has brought other bytes.
func (s *Segments) Unread(at Location, err error) error {
	if diskerr.Is(err) || errors.Is(err, folder.ErrOffline) {
		return s.fuse.ReadFailed(err)
	}
	return fmt.Errorf("%w, at byte %d of %s: %w", folder.ErrDamaged, at.Offset, s.Path(at.Segment), cmp.Or(err, errors.New("the bytes do not match their commitment")))
}

func (s *Segments) ReadAt(data []byte, at Location, options ...vfs.OpenOption) error {
	file, err := s.Cold.Open(at.Segment, options...)
	if err != nil {
		return err
	}
	_, err = file.ReadAt(data, int64(at.Offset))
	return errors.Join(err, file.Close())
}

// Scan visits the intact records of one segment, from a record's start on. A damaged length ends it: see [Segments.Comb].
func (s *Segments) Scan(from Location, visit func(Location, Record) error) error {
	file, err := s.Cold.Open(from.Segment)
	if err != nil {
		return s.fuse.ReadFailed(err)
	}
	defer file.Close()
	r := bufio.NewReaderSize(io.NewSectionReader(file, int64(from.Offset), math.MaxInt64), GatherBuffered)
	for at := from; ; {
		data, err := NextRecord(r)
		if err != nil {
			return s.fuse.ReadFailed(err)
		} else if data == nil {
			return nil
		}
		if record, intact := DecodeRecord(data); intact {
			if err := visit(at, record); err != nil {
				return err
			}
		}
		at.Offset += uint64(len(data))
	}
}

// rewriter puts records back in their places on the fast disk, and makes a file again if it is gone.
type rewriter struct {
	segments *Segments
	File     vfs.File
	number   uint64
	buffer   []byte
}

func (s *Segments) Rewriter() *rewriter { return &rewriter{segments: s} }

func (w *rewriter) Put(at Location, r Record) error {
	s := w.segments
	if w.File == nil || w.number != at.Segment {
		if err := cmp.Or(w.Finish(true), s.restoreIfActive(at.Segment)); err != nil {
			return err
		}
		s.Cold.Touch(at.Segment)
		file, err := s.FS.OpenReadWrite(s.Path(at.Segment), vfs.WriteCategoryUnspecified)
		if err != nil {
			return s.fuse.WriteFailed(err)
		}
		w.File, w.number = file, at.Segment
	}
	w.buffer = append(append(w.buffer[:0], r.Head[:]...), r.Body...)
	_, err := w.File.WriteAt(w.buffer, int64(at.Offset))
	return s.fuse.WriteFailed(err)
}

// Finish closes the open file. Unless something has failed, it first makes that durable.
func (w *rewriter) Finish(sound bool) (err error) {
	file, s := w.File, w.segments
	if w.File = nil; file == nil {
		return nil
	} else if sound {
		err = errors.Join(file.SyncData(), durable.SyncDir(s.FS, s.Dir))
	}
	return s.fuse.WriteFailed(errors.Join(err, file.Close()))
}

// restoreIfActive is [Segments.keepNamed] before a write by name. In a new file
// that write would leave a hole, which its length could not tell from the records before it.
func (s *Segments) restoreIfActive(segment uint64) error {
	s.Syncing.Lock()
	defer s.Syncing.Unlock()
	s.mu.Lock()
	file, number, size := s.file, s.number, s.size
	s.mu.Unlock()
	if file == nil || number != segment {
		return nil
	}
	return s.fuse.WriteFailed(s.keepNamed(file, s.Path(number), size))
}

// Remove unlinks the segments in [from, to). If a crash brings one back, the
// next start finds it and it is removed again. It leaves the cold ones to [cold.Folders.Tend].
func (s *Segments) Remove(from, to uint64) error {
	for n := from; n < to; n++ {
		if err := folder.RemoveIfExists(s.FS, s.FS.PathJoin(s.Dir, folder.SegmentName(n))); err != nil {
			return s.fuse.WriteFailed(err)
		}
	}
	return nil
}

// StartsFrom returns where to begin in each of some segments, to read all that lies from a location on.
func StartsFrom(from Location, segments []uint64) (starts []Location) {
	for _, n := range segments {
		if n == from.Segment {
			starts = append(starts, from)
		} else if n > from.Segment {
			starts = append(starts, Location{Segment: n})
		}
	}
	return starts
}

// New returns those of the store that a fuse guards.
func New(f *folder.Fuse) *Segments {
	dir := f.FS.PathJoin(f.Dir, "blobs")
	return &Segments{FS: f.FS, Dir: dir, Cold: cold.New(f, dir), fuse: f}
}
