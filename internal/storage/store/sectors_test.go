package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
)

const sectorBytes = 4096

// badSector is a disk on which one sector cannot be read until all of it is written, or its file is replaced.
// A write of a part fails, since the kernel must first read the rest.
type badSector struct {
	vfs.FS
	path  string
	start int64
	bytes int64
	isBad atomic.Bool
}

func sectorAt(fs vfs.FS, path string, offset int64) *badSector {
	return &badSector{FS: fs, path: path, start: offset - offset%sectorBytes, bytes: sectorBytes}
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

func (d *badSector) Remove(name string) error {
	if name == d.path {
		d.isBad.Store(false)
	}
	return d.FS.Remove(name)
}

func (d *badSector) wrap(name string, file vfs.File) vfs.File {
	if name != d.path || file == nil {
		return file
	}
	return &badFile{File: file, disk: d}
}

func (d *badSector) spoils(p []byte, offset int64) bool {
	return d.isBad.Load() && offset < d.start+d.bytes && offset+int64(len(p)) > d.start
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
	n, err := f.File.ReadAt(p, offset)
	if n > 0 && f.disk.spoils(p[:n], offset) {
		clear(p)
		return 0, syscall.EIO
	}
	return n, err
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
	c, fs, options := newHistory(1), vfs.NewMem(), Options{SegmentBytes: 1}
	s, block := c.open(t, fs, options), c.add(0, c.blob(1000))
	ok(t, errors.Join(s.Commit(block), s.Commit(c.add(0, c.blob(1000))), s.Close()))
	path := s.segments.Path(1)
	disk := sectorAt(fs, path, int64(bytes.Index(contents(t, fs, path), block.Blobs()[0].Bytes())))
	s = c.open(t, disk, options)
	disk.isBad.Store(true)
	fails(t, s.Check(1), nil)
	ok(t, s.Repair(block))
	c.agrees(t, s)
}

func TestACatalogWithABadSectorIsRepaired(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	catalog := newStore(fs, testDir, c.Genesis, archive).catalog
	disk := sectorAt(fs, catalog.Path(0), catalog.Offset(20))
	s := c.open(t, disk, archive)
	c.commitTo(t, s, 40)
	disk.isBad.Store(true)
	fails(t, s.Check(20), nil)
	ok(t, s.RepairCatalog(20))
	ok(t, s.Check(20))
}

func TestAnIndexWithABadSectorIsRebuilt(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	c.commitTo(t, s, 100)
	ok(t, errors.Join(s.index.DB.Flush(), s.Close()))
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
	ok(t, startAndScrub())
}

// scrub does what a node does with its peers' help. It fails only if the index must be rebuilt.
func (c *history) scrub(s *Store) error {
	for _, b := range c.span(1, s.Bounds().Tip.Height) {
		err := s.Check(b.Header().Height)
		if Repairable(err) {
			err = s.Repair(b)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(errorOf(s.RepairHeaders(0)), errorOf(s.Reserved()))
}

func TestNoBadSectorKeepsAStoreDownOrEscapesVerify(t *testing.T) {
	t.Parallel()
	c, sound := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, sound, archive)
	c.jumpTo(t, s, 10)
	ok(t, s.Fill(c.span(1, 5)...))
	c.commitTo(t, s, 16)
	ok(t, s.index.DB.Flush())
	c.commitTo(t, s, 20)
	ok(t, errors.Join(s.Reserve(c.span(23, 24)...), s.Stage(c.span(21, 21)[0].Blobs()...), s.Stage(c.blob(5000)), s.Sync(), s.Close()))
	sizes := files(t, sound, testDir, "")
	for _, path := range slices.Sorted(maps.Keys(sizes)) {
		for offset := int64(0); offset < sizes[path]; offset += sectorBytes {
			data := contents(t, sound, path)
			page := data[offset:min(offset+sectorBytes, sizes[path])]
			if len(bytes.Trim(page, "\x00")) == 0 || sound.PathBase(path) == "spare" {
				continue
			}
			t.Log(path, offset)
			disk, zeroed := sectorAt(copyOf(sound, c), path, offset), copyOf(sound, c)
			disk.isBad.Store(true)
			clear(page)
			rewrite(t, zeroed, path, data)
			passes := func(fs vfs.FS) bool { damaged, err := c.verify(fs); return err == nil && len(damaged) == 0 }
			if passes(disk) && !passes(zeroed) {
				t.Fatal("verify finds nothing")
			}
			s, _ := c.rebuilt(t, disk, archive)
			if errors.Is(c.scrub(s), ErrCorrupt) {
				fails(t, s.Close(), ErrCorrupt)
				ok(t, DiscardIndex(disk, testDir))
				s, _ = c.rebuilt(t, disk, archive)
			}
			ok(t, errors.Join(c.scrub(s), s.Commit(c.blocks[21])))
			c.agrees(t, s, ErrSkipped)
			c.servesBlobs(t, s, 1, 5)
			if ok(t, s.Close()); !passes(disk) {
				t.Fatal(c.verify(disk))
			}
		}
	}
}

func TestADraftOnABadSectorStopsNoRebuild(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	c.jumpTo(t, s, 40)
	ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
	disk := sectorAt(fs, s.headerFiles.Path(0, hdrfile.DraftSuffix), 0)
	disk.isBad.Store(true)
	s, _ = c.rebuilt(t, disk, Options{})
	c.agrees(t, s)
}

func TestAVolumeThatAnswersNoReadHasNoBadSector(t *testing.T) {
	c, sound, _ := soundStore(t)
	for _, volume := range Folders(sound, testDir)[:3] {
		errs := errors.Join(c.useAll(errorfs.Wrap(copyOf(sound, c), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.HasPrefix(op.Path, volume) {
				return syscall.EIO
			}
			return nil
		})))...)
		if !errors.Is(errs, diskerr.ErrDevice) || errors.Is(errs, ErrCorrupt) || errors.Is(errs, ErrDamaged) {
			t.Errorf("%s: %v", volume, errs)
		}
	}
}

func TestALongRunThatCannotBeReadIsNeitherDamageNorOverwritten(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	disk := sectorAt(fs, newStore(fs, testDir, c.Genesis, Options{}).segments.Path(1), 0)
	s, small := c.open(t, disk, Options{}), c.add(0, c.blob(100))
	ok(t, s.Commit(small, c.add(0, c.blob(100_000))))
	disk.bytes = 17 * sectorBytes
	disk.isBad.Store(true)
	fails(t, errorOf(s.Blob(1, 0)), diskerr.ErrDevice)
	fails(t, s.Repair(small), diskerr.ErrDevice)
	_ = s.Close()
	c.agrees(t, c.open(t, fs, Options{}))
}
