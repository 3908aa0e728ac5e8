package store

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
)

const segmentSuffix = ".seg"

// NoWait marks the opening of a segment for a reader who can be told to try
// again. A file system that would wait for a free descriptor must fail it instead.
var NoWait vfs.OpenOption = noWait{}

type noWait struct{}

func (noWait) Apply(vfs.File) {}

// segments is the folder of segment files. One caller at a time may append or
// roll. A read opens the file by name and shares nothing with them.
type segments struct {
	fs     vfs.FS
	dir    string
	fuse   *fuse
	end    location // of the next record
	writer appender

	syncing sync.Mutex // held across an fsync, which appends do not wait for

	mu      sync.Mutex
	file    vfs.File // the active segment, once it has a record
	number  uint64   // of file
	size    int64    // of file
	dirty   bool     // file has unsynced bytes
	unnamed bool     // its name is not yet durable
}

func (s *segments) path(segment uint64) string {
	if segment >= firstShelf {
		return numberedPath(s.fs, s.dir, segment-firstShelf, shelfSuffix)
	}
	return numberedPath(s.fs, s.dir, segment, segmentSuffix)
}

func numberedPath(fs vfs.FS, dir string, number uint64, suffix string) string {
	return fs.PathJoin(dir, fmt.Sprintf("%010d%s", number, suffix))
}

// list returns the numbers of the segments that are not shelves, in order.
func (s *segments) list() ([]uint64, error) {
	numbers, err := listNumbered(s.fs, s.dir, segmentSuffix)
	if err != nil {
		return nil, s.fuse.readFailed(err)
	}
	return numbers, nil
}

// isNumbered reports whether a name is that of a store's file, of any format. A volume may hold others, such as lost+found.
func isNumbered(name string) bool {
	digits, _, _ := strings.Cut(name, ".")
	_, err := strconv.ParseUint(digits, 10, 63)
	return err == nil
}

// listNumbered is the inverse of [numberedPath] for all the files of a folder, in order.
func listNumbered(fs vfs.FS, dir, suffix string) ([]uint64, error) {
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, name := range names {
		digits, ok := strings.CutSuffix(name, suffix)
		if n, err := strconv.ParseUint(digits, 10, 63); ok && err == nil {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

// append adds records to the active segment, without an fsync.
func (s *segments) append(records []record) error {
	if len(records) == 0 {
		return nil
	}
	created := s.file == nil
	if created {
		file, err := s.begin(s.path(s.end.Segment))
		if err != nil {
			return s.fuse.writeFailed(err)
		}
		s.writer.file = file
	}
	err := s.writer.write(int64(s.end.Offset), records)
	for _, r := range records {
		s.end.Offset += uint64(r.size())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.file, s.size, s.dirty, s.unnamed = s.writer.file, int64(s.end.Offset), true, s.unnamed || created
	s.number = s.end.Segment
	return s.fuse.writeFailed(err)
}

// begin creates a segment. Its number is above all that the store has known, so a file that is there has the blobs of another.
func (s *segments) begin(path string) (vfs.File, error) {
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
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

// sync makes all that was appended durable. The caller holds s.syncing.
func (s *segments) sync() error {
	s.mu.Lock()
	file, number, size, dirty, unnamed := s.file, s.number, s.size, s.dirty, s.unnamed
	s.dirty, s.unnamed = false, false
	s.mu.Unlock()

	var err error
	if dirty {
		err = file.SyncData()
	}
	if dirty && err == nil {
		err = s.keepNamed(file, s.path(number), size)
	}
	if unnamed && err == nil {
		err = durable.SyncDir(s.fs, s.dir)
	}
	_ = s.fuse.writeFailed(err)
	return s.fuse.err() // An fsync that we waited for may have failed with our bytes.
}

// keepNamed durably copies to a path what the file there lacks of the open one.
// If that has lost its name, then what is appended to it reaches no reader and no later start.
func (s *segments) keepNamed(open vfs.File, path string, size int64) error {
	var has int64
	if info, err := s.fs.Stat(path); err == nil {
		has = info.Size()
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if has >= size {
		return nil
	}
	return changeFile(s.fs, path, func(file vfs.File) error {
		_, err := io.Copy(io.NewOffsetWriter(file, has), io.NewSectionReader(open, has, size-has))
		return errors.Join(err, file.SyncData(), durable.SyncDir(s.fs, s.dir))
	})
}

// settle is sync for a caller that does not hold s.syncing.
func (s *segments) settle() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	return s.sync()
}

// roll ends the active segment, without an fsync.
func (s *segments) roll() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	if s.file == nil {
		return nil
	}
	err := s.writer.close()
	s.file, s.dirty, s.unnamed = nil, false, false
	s.end = location{Segment: s.end.Segment + 1}
	return s.fuse.writeFailed(err)
}

// read returns the blob that ref describes, or ErrDamaged if it is not at its
// place. A read that the system refused is not ErrDamaged.
func (s *segments) read(at location, ref chain.BlobRef, options ...vfs.OpenOption) (chain.Blob, error) {
	r, err := s.readRecord(extent{at, ref.Size}, func(r record) bool { return ref.Matches(r.blob) }, options...)
	return r.blob, err
}

func (s *segments) readRecord(e extent, matches func(record) bool, options ...vfs.OpenOption) (record, error) {
	data := make([]byte, recordHeadSize+e.size)
	err := s.readAt(data, e.at, options...)
	if err == nil {
		if r, intact := decodeRecord(data); intact && matches(r) {
			return r, nil
		}
	}
	return record{}, s.unread(e.at, err)
}

// readRun is [segments.read] for records that follow each other. It adds their blobs to a list.
func (s *segments) readRun(blobs []chain.Blob, at location, refs []chain.BlobRef, options ...vfs.OpenOption) ([]chain.Blob, error) {
	data := make([]byte, recordHeadSize*len(refs)+chain.SizeOf(refs))
	if err := s.readAt(data, at, options...); err != nil {
		return blobs, s.unread(at, err)
	}
	for _, ref := range refs {
		r, intact := decodeRecord(data[:recordHeadSize+ref.Size])
		if !intact || !ref.Matches(r.blob) {
			return blobs, s.unread(at, nil)
		}
		blobs, data, at = append(blobs, r.blob), data[r.size():], at.after(ref)
	}
	return blobs, nil
}

// unread explains a read that has failed, or has brought other bytes.
func (s *segments) unread(at location, err error) error {
	if diskerr.Is(err) {
		return s.fuse.readFailed(err)
	}
	return fmt.Errorf("%w, at byte %d of %s: %w", ErrDamaged, at.Offset, s.path(at.Segment), cmp.Or(err, errors.New("the bytes do not match their commitment")))
}

func (s *segments) readAt(data []byte, at location, options ...vfs.OpenOption) error {
	file, err := s.fs.Open(s.path(at.Segment), options...)
	if err != nil {
		return err
	}
	_, err = file.ReadAt(data, int64(at.Offset))
	return errors.Join(err, file.Close())
}

// scan visits the intact records of one segment, from a record's start on. A damaged length ends it: see [segments.comb].
func (s *segments) scan(from location, visit func(location, record) error) error {
	file, err := s.fs.Open(s.path(from.Segment))
	if err != nil {
		return s.fuse.readFailed(err)
	}
	defer file.Close()
	r := bufio.NewReaderSize(io.NewSectionReader(file, int64(from.Offset), math.MaxInt64), gatherBuffered)
	for at := from; ; {
		data, err := nextRecord(r)
		if err != nil {
			return s.fuse.readFailed(err)
		} else if data == nil {
			return nil
		}
		if record, intact := decodeRecord(data); intact {
			if err := visit(at, record); err != nil {
				return err
			}
		}
		at.Offset += uint64(len(data))
	}
}

// rewriter puts records back in their places, and makes a file again if it is gone.
type rewriter struct {
	segments *segments
	file     vfs.File
	number   uint64
	buffer   []byte
}

func (s *segments) rewriter() *rewriter { return &rewriter{segments: s} }

func (w *rewriter) put(at location, r record) error {
	s := w.segments
	if w.file == nil || w.number != at.Segment {
		if err := cmp.Or(w.finish(true), s.restoreIfActive(at.Segment)); err != nil {
			return err
		}
		file, err := s.fs.OpenReadWrite(s.path(at.Segment), vfs.WriteCategoryUnspecified)
		if err != nil {
			return s.fuse.writeFailed(err)
		}
		w.file, w.number = file, at.Segment
	}
	w.buffer = append(append(w.buffer[:0], r.head[:]...), r.body...)
	_, err := w.file.WriteAt(w.buffer, int64(at.Offset))
	return s.fuse.writeFailed(err)
}

// finish closes the open file. Unless something has failed, it first makes that durable.
func (w *rewriter) finish(sound bool) (err error) {
	file, s := w.file, w.segments
	if w.file = nil; file == nil {
		return nil
	} else if sound {
		err = errors.Join(file.SyncData(), durable.SyncDir(s.fs, s.dir))
	}
	return s.fuse.writeFailed(errors.Join(err, file.Close()))
}

// restoreIfActive is [segments.keepNamed] before a write by name. In a new file
// that write would leave a hole, which its length could not tell from the records before it.
func (s *segments) restoreIfActive(segment uint64) error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.mu.Lock()
	file, number, size := s.file, s.number, s.size
	s.mu.Unlock()
	if file == nil || number != segment {
		return nil
	}
	return s.fuse.writeFailed(s.keepNamed(file, s.path(number), size))
}

func changeFile(fs vfs.FS, path string, f func(vfs.File) error) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f(file), file.Close())
}

// remove unlinks the segments in [from, to). If a crash brings one back, the
// next start finds it and it is removed again.
func (s *segments) remove(from, to uint64) error {
	for n := from; n < to; n++ {
		if err := removeIfExists(s.fs, s.path(n)); err != nil {
			return s.fuse.writeFailed(err)
		}
	}
	return nil
}

func removeIfExists(fs vfs.FS, path string) error {
	if err := fs.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
