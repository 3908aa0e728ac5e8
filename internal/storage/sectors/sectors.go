// Package sectors makes a bad sector ordinary damage: it reads as zeros, which fail the owner's checksum or hash.
// On a file system with checksums, every flipped bit is such a sector.
//
// A sector is bad only if it fails again and again, while the device, and not its cache, answers other reads before and after.
// Every other failure is reported as it came, since the bytes may be sound.
package sectors

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
)

const (
	pageSize = 4096
	// maxBadPages is the longest run of a file that counts as bad sectors. A longer one may lie on a device that has dropped out of a volume.
	maxBadPages = 16
	// maxWitnesses is how many other files may fail to be read before their device counts as failing.
	maxWitnesses = 3
)

// Wrap returns a file system whose bad sectors read as zeros. It warns once for each file that has one.
// It opens other files, to see whether the device answers, with some options.
func Wrap(fs vfs.FS, logger *slog.Logger, probing ...vfs.OpenOption) vfs.FS {
	if wrapped, twice := fs.(sectorFS); twice {
		fs = wrapped.FS
	}
	return sectorFS{fs, logger, new(sync.Map), probing}
}

// ReadFile is [durable.ReadFile] for an owner that could take the zeros for a torn write, and so must be told of them.
func ReadFile(fs vfs.FS, path string) (data []byte, hasBadSector bool, err error) {
	wrapped := sectorFS{fs, slog.New(slog.DiscardHandler), new(sync.Map), nil}
	data, err = durable.ReadFile(wrapped, path)
	_, hasBadSector = wrapped.reported.Load(path)
	return data, hasBadSector, err
}

// HasBadSector reports whether a file of a wrapped file system has given zeros for one.
func HasBadSector(file vfs.File) bool {
	f, isWrapped := file.(*sectorFile)
	if !isWrapped {
		return false
	}
	_, found := f.fs.reported.Load(f.path)
	return found
}

// AnswersBeside reports whether the device of a wrapped file system's file gives the bytes of another file.
func AnswersBeside(file vfs.File) bool {
	f, isWrapped := file.(*sectorFile)
	return isWrapped && f.fs.answersBeside(f.path)
}

// Open opens one file as a wrapped file system would, and warns of nothing: see [HasBadSector].
func Open(fs vfs.FS, path string) (vfs.File, error) {
	return Wrap(fs, slog.New(slog.DiscardHandler)).Open(path)
}

type sectorFS struct {
	vfs.FS
	logger   *slog.Logger
	reported *sync.Map // paths
	probing  []vfs.OpenOption
}

func (fs sectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &sectorFile{File: file, fs: fs, path: path}, nil
}

func (fs sectorFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return &sectorFile{File: file, fs: fs, path: path}, nil
}

type sectorFile struct {
	vfs.File
	fs       sectorFS
	path     string
	position int64 // of the next Read
	adrift   bool  // The system's own position has stayed before a bad sector.
}

func (f *sectorFile) Read(p []byte) (n int, err error) {
	if f.adrift {
		n, err = f.ReadAt(p, f.position)
	} else if n, err = f.File.Read(p); n == 0 && diskerr.IsDevice(err) {
		f.adrift = true
		n, err = f.readAround(p, f.position, err)
	}
	if f.position += int64(n); n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

func (f *sectorFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if err == nil || !diskerr.IsDevice(err) {
		return n, err
	}
	return f.readAround(p, offset, err)
}

// WriteAt writes the whole of a bad page of which it was to write a part, for the kernel would first read the rest.
// That cures the sector. What else the page had stays damaged, until its own repair.
func (f *sectorFile) WriteAt(p []byte, offset int64) (int, error) {
	n, failure := f.File.WriteAt(p, offset)
	if failure == nil || !diskerr.IsDevice(failure) {
		return n, failure
	}
	u := f.uncached()
	if u == nil {
		return n, failure
	}
	defer u.close()
	cured := false
	for _, number := range slices.Compact([]int64{offset / pageSize, (offset + int64(len(p)) - 1) / pageSize}) {
		page := make([]byte, pageSize)
		if _, err := f.File.ReadAt(page, number*pageSize); !diskerr.IsDevice(err) || !u.isBad(number) {
			continue
		}
		clear(page)
		if _, err := f.File.WriteAt(page, number*pageSize); err != nil {
			return n, err
		}
		if cured = true; u.size < (number+1)*pageSize {
			truncate(f.File, u.size)
		}
	}
	if !cured {
		return n, failure
	}
	return f.File.WriteAt(p, offset)
}

// readAround repeats a read that has failed, page by page. It returns that failure unless bad sectors explain it.
func (f *sectorFile) readAround(p []byte, offset int64, failure error) (n int, err error) {
	if _, err := f.File.ReadAt(p, offset); !diskerr.IsDevice(err) {
		return 0, failure
	}
	u := f.uncached()
	if u == nil {
		return 0, failure
	}
	defer u.close()
	for at := offset; n < len(p) && at < u.size; at = offset + int64(n) {
		page, err := u.read(at / pageSize)
		if err != nil && !u.isBad(at/pageSize) {
			return 0, failure
		}
		n += copy(p[n:], page[at%pageSize:])
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// uncachedFile reads single pages, from the device itself where the system allows that.
type uncachedFile struct {
	file   *sectorFile
	reader io.ReaderAt
	close  func()
	size   int64
}

// uncached returns nil if the file does not even tell its size.
func (f *sectorFile) uncached() *uncachedFile {
	info, err := f.Stat()
	if err != nil || info.IsDir() {
		return nil
	}
	u := &uncachedFile{f, f.File, func() {}, info.Size()}
	if direct, err := openUncached(f.File); direct != nil {
		u.reader, u.close = direct, func() { _ = direct.Close() } // It has only read.
	} else if err != nil {
		return nil
	}
	return u
}

// read returns zeros with any error.
func (u *uncachedFile) read(number int64) ([]byte, error) {
	memory := make([]byte, 2*pageSize)
	aligned := -uintptr(unsafe.Pointer(unsafe.SliceData(memory))) % pageSize
	page, size := memory[aligned:][:pageSize], max(0, min(pageSize, u.size-number*pageSize))
	if n, err := u.reader.ReadAt(page, number*pageSize); int64(n) < size {
		return make([]byte, size), err
	}
	return page[:size], nil
}

func (u *uncachedFile) fails(number int64) bool {
	_, err := u.read(number)
	return diskerr.IsDevice(err)
}

// isBad judges a page that has just failed.
func (u *uncachedFile) isBad(number int64) bool {
	f, first, last := u.file, number, number
	for first > 0 && last-first < maxBadPages && u.fails(first-1) {
		first--
	}
	for last-first < maxBadPages && u.fails(last+1) {
		last++
	}
	answers := func() bool { return first > 0 && u.hasData(first-1) || u.hasData(last+1) || f.fs.answersBeside(f.path) }
	if last-first >= maxBadPages || !answers() || !u.fails(number) {
		return false
	} else if !answers() { // It has failed meanwhile.
		return false
	}
	if _, known := f.fs.reported.LoadOrStore(f.path, true); !known {
		f.fs.logger.Warn("the disk has a bad sector, which counts as damage: replace the disk if there are more", "file", f.path, "offset", number*pageSize)
	}
	return true
}

// hasData is false for zeros, since a hole is read without the device.
func (u *uncachedFile) hasData(number int64) bool {
	page, _ := u.read(number)
	return len(bytes.Trim(page, "\x00")) > 0
}

// answersBeside reports whether another file of the same folder can be read, or of the folder above if there is none.
func (fs sectorFS) answersBeside(path string) bool {
	failed := 0
	for _, folder := range []string{fs.PathDir(path), fs.PathDir(fs.PathDir(path))} {
		names, err := fs.List(folder)
		if err != nil || failed > 0 {
			break
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			other := fs.PathJoin(folder, name)
			if info, err := fs.Stat(other); other == path || err == nil && (info.IsDir() || info.Size() == 0) {
				continue
			} else if fs.answers(other) {
				return true
			} else if failed++; failed == maxWitnesses {
				return false
			}
		}
	}
	return false
}

func (fs sectorFS) answers(path string) bool {
	file, err := fs.FS.Open(path, fs.probing...)
	if err != nil {
		return false
	}
	defer file.Close()
	u := (&sectorFile{File: file}).uncached()
	if u == nil {
		return false
	}
	defer u.close()
	return u.hasData(0) || u.hasData((u.size-1)/pageSize)
}
