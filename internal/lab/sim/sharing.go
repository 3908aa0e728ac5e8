package sim

import (
	"bytes"
	"io"
	"os"
	"path"
	"slices"
	"sort"
	"unique"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sharingFS is a disk whose segments share their bytes with those of all other such disks, so that many nodes can hold a heavy load in memory.
// What is written to a segment is durable at once, and the faults of a disk do not reach it.
type sharingFS struct {
	vfs.FS
	segments map[string]*sharedSegment // by path; the disk itself has an empty file of that name
}

// sharing makes a node's disk such a one, if the scenario says so.
func (n *node) sharing(disk vfs.FS) vfs.FS {
	if n.world.sharesDisks {
		return sharingFS{disk, n.segments}
	}
	return disk
}

func (fs sharingFS) file(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil || path.Dir(name) != segmentDir {
		return f, err
	}
	if fs.segments[name] == nil {
		fs.segments[name] = &sharedSegment{}
	}
	return &sharedFile{File: f, segment: fs.segments[name]}, nil
}

func (fs sharingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	return fs.file(name, f, err)
}

func (fs sharingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, category, opts...)
	return fs.file(name, f, err)
}

func (fs sharingFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := fs.FS.Stat(name)
	if err != nil || path.Dir(name) != segmentDir || fs.segments[name] == nil {
		return info, err
	}
	return sizedInfo{info, fs.segments[name].size()}, nil
}

func (fs sharingFS) Remove(name string) error {
	if path.Dir(name) == segmentDir {
		delete(fs.segments, name)
	}
	return fs.FS.Remove(name)
}

type sizedInfo struct {
	vfs.FileInfo
	size int64
}

func (i sizedInfo) Size() int64 { return i.size }

// sharedSegment is a file's bytes in chunks, without gaps.
type sharedSegment struct{ chunks []sharedChunk }

type sharedChunk struct {
	end  int64
	data unique.Handle[string]
}

func (s *sharedSegment) size() int64 {
	if len(s.chunks) == 0 {
		return 0
	}
	return s.chunks[len(s.chunks)-1].end
}

// holding returns the index of the chunk that has an offset, and where that chunk begins.
func (s *sharedSegment) holding(offset int64) (i int, start int64) {
	if i = sort.Search(len(s.chunks), func(i int) bool { return s.chunks[i].end > offset }); i > 0 {
		start = s.chunks[i-1].end
	}
	return i, start
}

// add cuts chunks where the bytes themselves say, about every 8 KiB, so that a blob has the same ones at any offset.
func (s *sharedSegment) add(data []byte) {
	for len(data) > 0 {
		size := 0
		for size < len(data) {
			next := bytes.IndexByte(data[size:], 0xa5)
			if size += next + 1; next < 0 {
				size = len(data)
			} else if size < len(data) && data[size] < 8 {
				break
			}
		}
		s.chunks = append(s.chunks, sharedChunk{s.size() + int64(size), unique.Make(string(data[:size]))})
		data = data[size:]
	}
}

type sharedFile struct {
	vfs.File
	segment *sharedSegment
	read    int64
}

func (f *sharedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	chunks := f.segment.chunks
	for i, start := f.segment.holding(offset); n < len(p) && i < len(chunks); i, start = i+1, chunks[i].end {
		n += copy(p[n:], chunks[i].data.Value()[max(0, offset-start):])
	}
	if n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f *sharedFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.read)
	f.read += int64(n)
	return n, err
}

// WriteAt cuts the segment anew from the offset on, which costs nothing at its end.
func (f *sharedFile) WriteAt(p []byte, offset int64) (int, error) {
	s, data := f.segment, p
	if offset != s.size() {
		i, start := s.holding(offset)
		data = make([]byte, max(s.size(), offset+int64(len(p)))-start)
		_, _ = f.ReadAt(data, start) // What lies beyond the end stays zero.
		copy(data[offset-start:], p)
		s.chunks = slices.Delete(s.chunks, i, len(s.chunks))
	}
	s.add(data)
	return len(p), nil
}

func (f *sharedFile) Write([]byte) (int, error) { return 0, os.ErrInvalid }

func (f *sharedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return sizedInfo{info, f.segment.size()}, err
}
