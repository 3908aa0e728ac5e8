package store

import (
	"bytes"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/known"
)

const sectorBytes = 4096

// badSector is a disk on which one sector cannot be read until all of it is written, or its file is replaced.
// A write of a part fails, since the kernel must first read the rest.
type badSector struct {
	vfs.FS
	path  string
	start int64
	isBad atomic.Bool
}

func sectorAt(fs vfs.FS, path string, offset int64) *badSector {
	return &badSector{FS: fs, path: path, start: offset - offset%sectorBytes}
}

func (d *badSector) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return d.wrap(name, file), err
}

func (d *badSector) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return d.wrap(name, file), err
}

func (d *badSector) Rename(from, to string) error {
	if to == d.path || from == d.path || from == d.PathDir(d.path) {
		d.isBad.Store(false)
	}
	return d.FS.Rename(from, to)
}

func (d *badSector) wrap(name string, file vfs.File) vfs.File {
	if name != d.path || file == nil {
		return file
	}
	return &badFile{File: file, disk: d}
}

func (d *badSector) spoils(p []byte, offset int64) bool {
	return d.isBad.Load() && offset < d.start+sectorBytes && offset+int64(len(p)) > d.start
}

type badFile struct {
	vfs.File
	disk     *badSector
	position int64
}

func (f *badFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *badFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.disk.spoils(p, offset) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func (f *badFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset <= f.disk.start && offset+int64(len(p)) >= f.disk.start+sectorBytes {
		f.disk.isBad.Store(false)
	}
	if f.disk.spoils(p, offset) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(p, offset)
}

func TestASmallBlobOnABadSectorIsRepaired(t *testing.T) {
	bug := known.Open(t, 2902, "input/output error")
	c, fs, options := newHistory(1), vfs.NewMem(), Options{SegmentBytes: 1}
	s, block := c.open(t, fs, options), c.add(0, c.blob(1000))
	ok(t, errors.Join(s.Commit(block), s.Commit(c.add(0, c.blob(1000))), s.Close()))
	path := s.segments.path(1)
	disk := sectorAt(fs, path, int64(bytes.Index(contents(t, fs, path), block.Blobs()[0].Bytes())))
	s = c.open(t, disk, options)
	disk.isBad.Store(true)
	fails(t, s.Check(1), nil)
	err := s.Repair(block)
	if bug.Check(err); err == nil {
		c.agrees(t, s)
	}
}

func TestACatalogWithABadSectorIsRepaired(t *testing.T) {
	bug := known.Open(t, 2903, "input/output error")
	c, fs := newHistory(1), vfs.NewMem()
	catalog := newStore(fs, testDir, c.Genesis, archive).catalog
	disk := sectorAt(fs, catalog.path(0), catalog.offset(20))
	s := c.open(t, disk, archive)
	c.commitTo(t, s, 40)
	disk.isBad.Store(true)
	fails(t, s.Check(20), nil)
	err := s.RepairCatalog(20)
	if bug.Check(err); err == nil {
		ok(t, s.Check(20))
	}
}

func TestAnIndexWithABadSectorIsRebuilt(t *testing.T) {
	bug := known.Open(t, 2904, "input/output error")
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	c.commitTo(t, s, 100)
	ok(t, errors.Join(s.index.db.Flush(), s.Close()))
	var table string
	tables := files(t, fs, testDir, ".sst")
	for path, size := range tables {
		if size > tables[table] {
			table = path
		}
	}
	disk := sectorAt(fs, table, tables[table]/2)
	disk.isBad.Store(true)

	startAndScrub := func() error {
		s, err := Open(disk, testDir, c.Genesis, archive)
		if err != nil {
			return err
		}
		defer s.Close()
		_, err = c.rebuild(s)
		for height := uint64(1); height <= 100; height++ {
			if damage := s.Check(height); damage != nil {
				err = damage
			}
		}
		return err
	}
	for range 3 {
		if errors.Is(startAndScrub(), ErrCorrupt) {
			ok(t, DiscardIndex(disk, testDir))
		}
	}
	bug.Check(startAndScrub())
}
