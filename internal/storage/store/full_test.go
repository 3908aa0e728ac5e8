package store

import (
	"errors"
	"maps"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// fullDisk refuses whatever needs room, until a segment has been removed.
func fullDisk(fs vfs.FS) vfs.FS {
	var freed atomic.Bool
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpRemove:
			if _, err := fs.Stat(op.Path); err == nil && strings.HasSuffix(op.Path, segfile.SegmentSuffix) {
				freed.Store(true)
			}
		case errorfs.OpCreate, errorfs.OpRename, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
			if !freed.Load() {
				return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
			}
		}
		return nil
	}))
}

func TestAStartPrunesEvenAFullDisk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		before Options
		disk   func(vfs.FS) vfs.FS
	}{
		"a lowered keep":            {Options{Keep: time.Hour, SegmentBytes: 1}, fullDisk},
		"no longer an archive":      {Options{Archive: true, SegmentBytes: 1}, fullDisk},
		"expired, but not unlinked": {Options{SegmentBytes: 1}, fullDisk},
		"room for the index alone":  {Options{Keep: time.Hour, SegmentBytes: 1}, func(fs vfs.FS) vfs.FS { return fs }},
	} {
		t.Run(name, func(t *testing.T) {
			c, fs := newHistory(1), vfs.NewCrashableMem()
			s := c.open(t, fs, test.before)
			for range 100 {
				ok(t, s.Commit(c.add(0, c.blob(100))))
			}
			ok(t, s.Close())

			s = c.open(t, test.disk(fs), Options{Shorten: true})
			bounds := s.Bounds()
			if left := len(files(t, fs, testDir, segfile.SegmentSuffix)); bounds.Kept < 60 || left != int(101-bounds.Kept) {
				t.Errorf("%d segments are left, and the bounds are %+v", left, bounds)
			}
			c.agrees(t, s)
			// What was given up stays so, also after a power cut and with the old setting.
			c.agrees(t, c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), test.before))
			ok(t, s.Commit(c.add(0, c.blob(100))))
		})
	}
}

// The node is stopped just after it has made room, before the index has recorded that.
func TestWhatAFullDiskGaveUpStaysExpiredUnderTheOldWindow(t *testing.T) {
	c, fs, keep := newHistory(1), vfs.NewMem(), Options{Keep: time.Hour, SegmentBytes: 1}
	s := c.open(t, fs, keep)
	for range 100 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
	}
	ok(t, s.Close())
	if freed, err := makeRoom(fullDisk(fs), testDir, c.Genesis, Options{Shorten: true}); !freed || err != nil {
		t.Fatalf("no room was made: %v", err)
	}
	if _, err := c.open(t, fs, keep).Blob(1, 0); !errors.Is(err, ErrPruned) {
		t.Errorf("a blob that was deleted as expired gives %v", err)
	}
}

// The disk lets a file be overwritten, and the power fails after the first segment has gone.
func TestAFullDiskRecordsAShorterWindowBeforeAnyBlobGoes(t *testing.T) {
	for _, losesIndex := range []bool{false, true} {
		c, fs, archive := newHistory(1), vfs.NewCrashableMem(), Options{Archive: true, SegmentBytes: 1}
		s := c.open(t, fs, archive)
		for range 100 {
			ok(t, s.Commit(c.add(0, c.blob(100))))
		}
		ok(t, s.Close())
		if losesIndex {
			ok(t, DiscardIndex(fs, testDir))
		}
		var crashed *vfs.MemFS
		disk := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, segfile.SegmentSuffix) && crashed == nil {
				crashed = fs.CrashClone(vfs.CrashCloneCfg{})
				ok(t, crashed.RemoveAll(op.Path))
			}
			return nil
		}))
		_, err := makeRoom(disk, testDir, c.Genesis, Options{Shorten: true})
		ok(t, err)

		ok(t, c.open(t, crashed, archive).Close())
		s, _ = c.rebuilt(t, crashed, archive)
		if _, err := s.Blob(1, 0); !errors.Is(err, ErrPruned) {
			t.Errorf("a blob that was deleted as expired gives %v", err)
		}
		before := s.Bounds()
		for range 100 {
			ok(t, s.Commit(c.add(0, c.blob(100))))
		}
		if after := s.Bounds(); after.Earliest != before.Earliest || after.Kept != before.Kept {
			t.Errorf("the archive went on from %+v to %+v", before, after)
		}
	}
}

// The disk copies on write, and has room for a write only once a file of some size has gone. The power fails at each removal.
func TestAFullDiskThatCopiesOnWriteGivesUpItsSpareFileToRecordTheCut(t *testing.T) {
	t.Parallel()
	for _, long := range []Options{{Keep: time.Hour, SegmentBytes: 1}, {Archive: true, SegmentBytes: 1}} {
		c, fs := newHistory(1), vfs.NewCrashableMem()
		s := c.open(t, fs, long)
		for range 40 {
			ok(t, s.Commit(c.add(0, c.blob(100))))
		}
		ok(t, s.Close())
		var images []*vfs.MemFS
		disk := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch op.Kind {
			case errorfs.OpRemove:
				if info, err := fs.Stat(op.Path); err == nil && info.Size() > 0 {
					images = append(images, fs.CrashClone(vfs.CrashCloneCfg{}))
					ok(t, images[len(images)-1].RemoveAll(op.Path))
				}
			case errorfs.OpCreate, errorfs.OpRename, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
				if images == nil {
					return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
				}
			}
			return nil
		}))
		if freed, err := makeRoom(disk, testDir, c.Genesis, Options{Shorten: true}); !freed || err != nil {
			t.Fatalf("no room was made: %v", err)
		}
		for _, crashed := range images {
			c.agrees(t, c.open(t, crashed, long))
			if bytesIn(t, crashed, testDir, "spare") == 0 {
				t.Error("the next start has not made a new spare file")
			}
		}
	}
}

// The disk refuses the cut even without the spare file, and the power fails after the first segment has gone.
func TestAFullDiskThatCopiesOnWriteForgetsNothingInAPowerCut(t *testing.T) {
	c, fs, keep := newHistory(1), vfs.NewCrashableMem(), Options{Keep: time.Hour, SegmentBytes: 1}
	s := c.open(t, fs, keep)
	for range 100 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
	}
	ok(t, s.Close())
	var crashed *vfs.MemFS
	disk := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, segfile.SegmentSuffix) && crashed == nil {
			crashed = fs.CrashClone(vfs.CrashCloneCfg{})
			ok(t, crashed.RemoveAll(op.Path))
		}
		return nil
	}))
	_, err := makeRoom(fullDisk(disk), testDir, c.Genesis, Options{Shorten: true})
	ok(t, err)
	if _, err := c.open(t, crashed, keep).Blob(1, 0); !errors.Is(err, ErrPruned) {
		t.Errorf("a blob that was deleted as expired gives %v", err)
	}
}

func TestAFullDiskIsPrunedWithoutItsIndex(t *testing.T) {
	t.Parallel()
	remove := func(t *testing.T, _ *history, fs vfs.FS) { ok(t, DiscardIndex(fs, testDir)) }
	begin := func(t *testing.T, c *history, fs vfs.FS) {
		remove(t, c, fs)
		ok(t, c.open(t, fs, Options{Archive: true}).Close())
	}
	for name, test := range map[string]struct {
		harm func(*testing.T, *history, vfs.FS)
		disk func(vfs.FS) vfs.FS
	}{
		"it is gone":            {remove, fullDisk},
		"its rebuild has begun": {begin, fullDisk},
		"a little room is left": {begin, func(fs vfs.FS) vfs.FS { return fs }},
		"entries are gone with it": {func(t *testing.T, c *history, fs vfs.FS) {
			remove(t, c, fs)
			spoilEntries(t, c, fs, 1, 2, 3, 4, 30, 31)
		}, fullDisk},
		"it is damaged": {func(t *testing.T, _ *history, fs vfs.FS) {
			for path := range files(t, fs, testDir+"/index", "") {
				if strings.Contains(path, "/MANIFEST-") {
					rewrite(t, fs, path, []byte(strings.Repeat("rot", 100)))
				}
			}
		}, fullDisk},
	} {
		t.Run(name, func(t *testing.T) {
			c, fs := newHistory(1), vfs.NewMem()
			s := c.open(t, fs, Options{Keep: time.Hour, SegmentBytes: 1})
			for range 100 {
				ok(t, s.Commit(c.add(0, c.blob(100))))
			}
			ok(t, s.Close())
			test.harm(t, c, fs)

			disk := test.disk(fs)
			if s, err := Open(disk, testDir, c.Genesis, Options{Shorten: true}); err == nil {
				ok(t, s.Close())
			}
			left := len(files(t, fs, testDir, segfile.SegmentSuffix))
			s, _ = c.rebuilt(t, disk, Options{Shorten: true})
			if bounds := s.Bounds(); bounds.Kept < 60 || left != int(101-bounds.Kept) {
				t.Errorf("%d segments were left before the rebuild, and the bounds are %+v", left, bounds)
			}
			c.agrees(t, s)
		})
	}
}

func TestAFullDiskLosesNothingThatIsToBeKept(t *testing.T) {
	for _, options := range []Options{{Keep: time.Hour, SegmentBytes: 1}, {Archive: true, SegmentBytes: 1}} {
		c, fs := newHistory(1), vfs.NewMem()
		s := c.open(t, fs, options)
		c.commitTo(t, s, 100)
		ok(t, s.Close())
		before := files(t, fs, testDir, "")
		_, err := Open(fullDisk(fs), testDir, c.Genesis, options)
		if fails(t, err, diskerr.ErrFull); !maps.Equal(before, files(t, fs, testDir, "")) {
			t.Errorf("%+v: the files have changed", options)
		}
		before = files(t, fs, testDir+"/blobs", "")
		ok(t, DiscardIndex(fs, testDir))
		_, err = Open(fullDisk(fs), testDir, c.Genesis, options)
		if fails(t, err, diskerr.ErrFull); !maps.Equal(before, files(t, fs, testDir+"/blobs", "")) {
			t.Errorf("%+v: without the index, the blobs have changed", options)
		}
	}
}

// Two jumps have left gaps among the blocks that are to go. Each window ends at one that is held, since the catalog dates no other.
func TestAFullDiskWithGapsFreesAsMuchWithoutItsIndexAsWithIt(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, window := range []time.Duration{100 * time.Second, 190 * time.Second} {
		var left [2]int64
		for i := range left {
			c := newHistory(1)
			s, fs := c.jumped(t)
			ok(t, errors.Join(s.Fill(c.span(100, 110)...), s.Fill(c.span(400, 410)...), s.Close()))
			if i == 1 {
				ok(t, DiscardIndex(fs, testDir))
			}
			options := Options{Keep: window, Shorten: true}
			_, err := makeRoom(fullDisk(fs), testDir, c.Genesis, options)
			ok(t, err)
			left[i] = bytesIn(t, fs, testDir, segfile.SegmentSuffix) + bytesIn(t, fs, testDir, segfile.ShelfSuffix)
			s, _ = c.rebuilt(t, fs, options)
			c.agrees(t, s, ErrSkipped)
		}
		if left[0] != left[1] {
			t.Errorf("with a window of %s, %d bytes of blobs are left by the index, and %d by the catalog", window, left[0], left[1])
		}
	}
}
