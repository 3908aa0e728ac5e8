package store

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/parts"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// reportsEachRefusal does some work on a copy of a disk, once for each call that it makes outside the index,
// and has that call refused. prepare is not disturbed, and returns the work, which must then fail with that cause.
func (c *history) reportsEachRefusal(t *testing.T, disk *vfs.MemFS, prepare func(vfs.FS) (work func() error)) {
	t.Helper()
	for at := int32(1); ; at++ {
		var countdown atomic.Int32
		var refused errorfs.Op
		work := prepare(errorfs.Wrap(copyOf(disk, c), errorfs.InjectorFunc(func(op errorfs.Op) error {
			// What was read stays true if its file then fails to close.
			if strings.HasPrefix(op.Path, testDir) && !strings.Contains(op.Path, "index") && op.Kind != errorfs.OpFileClose && countdown.Add(-1) == 0 {
				refused = op
				return syscall.EIO
			}
			return nil
		})))
		countdown.Store(at)
		err := work()
		if countdown.Swap(0) > 0 {
			ok(t, err)
			return
		}
		if !errors.Is(err, diskerr.ErrDevice) {
			t.Errorf("the refusal of %+v gave %v", refused, err)
		}
	}
}

// gapped returns a closed store of six blocks with no index, and no entries for blocks 3 and 4. The blob of block 4 is gone too.
func gapped(t *testing.T) (*history, *vfs.MemFS) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, fs, Options{SegmentBytes: 1})
	for range 6 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
	}
	l, err := s.ledger.Layout(4)
	ok(t, errors.Join(err, s.Close(), DiscardIndex(fs, testDir), fs.Remove(s.segments.Path(l.Runs[0].At.Segment))))
	spoilEntries(t, c, fs, 3, 4)
	return c, fs
}

func TestARebuildReportsEveryCallThatIsRefused(t *testing.T) {
	t.Parallel()
	c, disk := gapped(t)
	c.reportsEachRefusal(t, disk, func(fs vfs.FS) func() error {
		return func() error {
			s, err := Open(fs, testDir, c.Genesis, Options{})
			if err != nil {
				return err
			}
			_, err = c.rebuild(s)
			return errors.Join(err, s.Close())
		}
	})
}

func TestEveryOtherCallReportsEveryRefusal(t *testing.T) {
	t.Parallel()
	c, disk := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, disk, Options{SegmentBytes: 1})
	for range 35 {
		ok(t, s.Commit(c.add(0, c.blob(8))))
	}
	ok(t, s.SyncCatalog())
	ok(t, errors.Join(s.Commit(c.add(0)), s.Close()))
	next := c.add(0, c.blob(8))
	for name, work := range map[string]func(vfs.FS, *Store) func() error{
		"commit":   func(_ vfs.FS, s *Store) func() error { return func() error { return s.Commit(next) } },
		"check":    func(_ vfs.FS, s *Store) func() error { return func() error { return s.Check(30) } },
		"document": func(_ vfs.FS, s *Store) func() error { return func() error { return s.KeepDocument(c.blob(8)) } },
		"survey": func(fs vfs.FS, s *Store) func() error {
			l, err := s.ledger.Layout(35)
			ok(t, errors.Join(err, fs.Remove(s.segments.Path(l.Runs[0].At.Segment))))
			return func() error { _, _, err := s.Survey(34); return err }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c.reportsEachRefusal(t, disk, func(fs vfs.FS) func() error { return work(fs, c.open(t, fs, Options{})) })
		})
	}
}

func TestADocumentThatCannotBeReadIsNotCalledDamaged(t *testing.T) {
	c, fs := newHistory(1), newRefusing(func(errorfs.Op) bool { return true })
	s, document := c.open(t, fs, Options{}), c.blob(8)
	fails(t, errorOf(s.readDocument(document.Commitment())), ErrDamaged)
	ok(t, s.KeepDocument(document))
	fs.countdown.Store(1)
	fails(t, errorOf(s.readDocument(document.Commitment())), diskerr.ErrDevice)
}

func TestARepairIsTriedForDamageAndForASectorThatCannotBeRead(t *testing.T) {
	for err, want := range map[error]bool{ErrDamaged: true, diskerr.ErrDevice: true, diskerr.ErrNoFiles: false, ErrPruned: false, nil: false} {
		if Repairable(err) != want {
			t.Errorf("%v: wrong", err)
		}
	}
}

func TestAnEntryIsWrittenAgainOnlyIfItIsDamagedOrItsSectorIs(t *testing.T) {
	for cause, writes := range map[error]int32{nil: 0, syscall.EIO: 2, syscall.EMFILE: 0} { // An entry has a slot and a tail.
		var armed atomic.Bool
		var written atomic.Int32
		_, s := sixBlocks(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch {
			case !armed.Load() || !strings.HasSuffix(op.Path, catfile.CatalogSuffix):
			case op.Kind == errorfs.OpFileReadAt:
				return cause
			case op.Kind == errorfs.OpFileWriteAt:
				written.Add(1)
			}
			return nil
		})))
		armed.Store(true)
		if err := s.RepairCatalog(3); written.Load() != writes || (err != nil) != (cause == syscall.EMFILE) {
			t.Errorf("after a read that gave %v, it wrote %d times: %v", cause, written.Load(), err)
		}
	}
}

func TestASyncOfTheCatalogCoversItsNewNameAndIsNotRepeated(t *testing.T) {
	var syncs atomic.Int32
	_, s := sixBlocks(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSync(op) && !strings.Contains(op.Path, "index") {
			syncs.Add(1)
		}
		return nil
	})))
	ok(t, s.catalog.CloseFile()) // The next entry may make its file anew.
	ok(t, s.catalog.CopyEntry(6))
	for _, want := range []int32{2, 0} {
		syncs.Store(0)
		if ok(t, s.SyncCatalog()); syncs.Load() != want {
			t.Errorf("it took %d syncs, not %d", syncs.Load(), want)
		}
	}
	syncs.Store(0)
	ok(t, s.catalog.CopyEntry(6))
	if ok(t, s.Close()); syncs.Load() == 0 {
		t.Error("closing did not sync")
	}
}

func TestAFailedStoreSyncsNothingWhenItCloses(t *testing.T) {
	disk := vfs.NewCrashableMem()
	c, s := sixBlocks(t, disk)
	ok(t, errors.Join(disk.Remove(s.catalog.Path(0)), durable.SyncDir(disk, s.catalog.Dir), s.RepairCatalog(6)))
	fails(t, s.fuse.Blow(errors.New("a failure")), nil)
	fails(t, s.Close(), nil)
	if e, _ := newStore(disk.CrashClone(vfs.CrashCloneCfg{}), testDir, c.Genesis, Options{}).catalog.Last(0); e != nil {
		t.Errorf("the entry of block %d was made durable", e.Header.Height)
	}
}

func TestOnlyAnEntryThatWasDurableIsMissed(t *testing.T) {
	fs := vfs.NewMem()
	c, s := sixBlocks(t, fs)
	ok(t, errors.Join(s.SyncCatalog(), s.Commit(c.add(0)), s.Close()))
	s = c.open(t, fs, Options{})
	if s.ledger.State().Cataloged != 6 || s.catalog.SyncedThrough() != 7 {
		t.Fatalf("the catalog was durable through %d, and now is through %d", s.ledger.State().Cataloged, s.catalog.SyncedThrough())
	}
	spoilEntries(t, c, fs, 6, 7)
	fails(t, s.Check(6), ErrDamaged)
	ok(t, s.Check(7))
}

func TestAnIndexIsSetAsideForGoodAndTheFirstIsKept(t *testing.T) {
	disk := vfs.NewCrashableMem()
	c, s := sixBlocks(t, disk)
	ok(t, s.Close())
	aside := func(want ...string) {
		t.Helper()
		ok(t, DiscardIndex(disk, testDir))
		names, err := disk.CrashClone(vfs.CrashCloneCfg{}).List(testDir)
		if slices.Sort(names); err != nil || !slices.Equal(names, want) {
			t.Fatalf("after a power cut there are %v: %v", names, err)
		}
	}
	aside("blobs", indexdb.DamagedIndex, labelfile.Name, parts.RunFile)
	aside("blobs", indexdb.DamagedIndex, labelfile.Name, parts.RunFile) // There is none to discard.
	for range 2 {
		ok(t, c.open(t, disk, Options{}).Close())
		aside("blobs", indexdb.DamagedIndex, indexdb.UnusedIndex, labelfile.Name, parts.RunFile)
	}
	c.reportsEachRefusal(t, disk, func(fs vfs.FS) func() error { return func() error { return DiscardIndex(fs, testDir) } })
}

func TestARebuildSaysHowFarItHasCome(t *testing.T) {
	c, fs := gapped(t)
	s := c.open(t, fs, Options{})
	var seen []Rebuild
	for progress, rebuilding := s.Rebuilding(); rebuilding; progress, rebuilding = s.Rebuilding() {
		if seen = append(seen, progress); progress.Stage == FetchingHeaders {
			ok(t, s.Backfill(chaintest.Outlines(c.headers(progress.Missing.Height, progress.Missing.Height))))
		} else {
			ok(t, errors.Join(s.Prune(), s.StepRebuild()))
		}
	}
	want := []Rebuild{
		{Stage: ReadingCatalog, Height: 6, Left: 5, Missing: Link{}}, {Stage: ReadingCatalog, Height: 6, Left: 3, Missing: Link{}}, {Stage: ReadingCatalog, Height: 6, Left: 0, Missing: Link{}},
		{Stage: FetchingHeaders, Height: 6, Left: 4, Missing: Link{Height: 4, Hash: c.blocks[4].Hash()}}, {Stage: FetchingHeaders, Height: 6, Left: 3, Missing: Link{Height: 3, Hash: c.blocks[3].Hash()}},
		{Stage: LocatingBlobs, Height: 6, Left: 5, Missing: Link{}}, {Stage: LocatingBlobs, Height: 6, Left: 3, Missing: Link{}}, {Stage: LocatingBlobs, Height: 6, Left: 1, Missing: Link{}}, {Stage: LocatingBlobs, Height: 6, Left: 0, Missing: Link{}},
	}
	if seen = slices.Compact(seen); !slices.Equal(seen, want) {
		t.Errorf("it reported %v", seen)
	}
	if notes := s.heightsWith(t, indexdb.TagRecord); notes != nil {
		t.Errorf("%d notes of the search are left", len(notes))
	}
}

func TestEachStepOfARebuildReportsARecordThatItHasLost(t *testing.T) {
	c, disk := gapped(t)
	for _, lost := range [][]byte{indexdb.Key(indexdb.TagHeader, 6), indexdb.Key(indexdb.TagHeader, 3), indexdb.Key(indexdb.TagLayout, 6), indexdb.Key(indexdb.TagLayout, 5), indexdb.Key(indexdb.TagLayout, 2)} {
		for steps, finished := 0, false; !finished; steps++ {
			s := c.open(t, copyOf(disk, c), Options{})
			ok(t, s.Backfill(c.expired(3, 4)))
			for range steps {
				ok(t, s.StepRebuild())
			}
			_, rebuilding := s.Rebuilding()
			finished = !rebuilding
			ok(t, s.index.DB.Set(lost, []byte("junk"), nil))
			// It need not meet the record, but it must not go on as if it had read it.
			if _, err := c.rebuild(s); !errors.Is(err, s.Err()) || err != nil && !errors.Is(err, ErrCorrupt) {
				t.Errorf("with junk for %q after %d steps, it says %v, and the store %v", lost, steps, err, s.Err())
			}
			_ = s.Close()
		}
	}
}

func TestBlobsThatARebuildCannotFindEachGetAPlaceOfTheirOwn(t *testing.T) {
	c, fs := gapped(t)
	for path := range files(t, fs, testDir, segfile.SegmentSuffix) {
		ok(t, fs.Remove(path))
	}
	s, _ := c.rebuilt(t, fs, Options{})
	ok(t, s.Repair(c.span(1, 6)...))
	c.commitTo(t, s, 9)
	c.agrees(t, s)
}

func TestThereIsNothingToVerifyWithoutAStore(t *testing.T) {
	fs := vfs.NewMem()
	_, err := newHistory(1).verify(fs)
	if names, _ := fs.List("/"); err == nil || !strings.Contains(err.Error(), "no store to verify") || len(names) > 0 {
		t.Errorf("it made %v, and says %v", names, err)
	}
}
