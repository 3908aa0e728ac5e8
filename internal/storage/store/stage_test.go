package store

import (
	"bufio"
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// refusing is a disk that fails one call outside the index, once it is armed.
type refusing struct {
	vfs.FS
	disk      *vfs.MemFS
	countdown atomic.Int32 // how many calls from now; armed if it is above zero
}

func newRefusing(counts func(errorfs.Op) bool) *refusing {
	r := &refusing{disk: vfs.NewCrashableMem()}
	r.FS = errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !strings.Contains(op.Path, "index") && counts(op) && r.countdown.Add(-1) == 0 {
			return syscall.EIO
		}
		return nil
	}))
	return r
}

func segmentSizes(t *testing.T, fs vfs.FS) (sizes []int64) {
	all := files(t, fs, testDir, segfile.SegmentSuffix)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		sizes = append(sizes, all[name])
	}
	return sizes
}

func mustBeStaged(t *testing.T, s *Store, blobs ...chain.Blob) {
	t.Helper()
	for i, b := range blobs {
		if _, staged := s.Staged(b.Commitment()); !staged {
			t.Errorf("blob %d is not staged", i)
		}
	}
}

func (c *history) garbage(count int) (blobs []chain.Blob) {
	for range count {
		blobs = append(blobs, c.blob(8))
	}
	return blobs
}

func TestASyncCoversEveryStageBeforeIt(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s, x, y := c.open(t, fs, Options{}), c.blob(100), c.blob(chain.MaxBlobSize)
	ok(t, errors.Join(s.Stage(x), s.Stage(y), s.Sync()))
	mustBeStaged(t, c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), Options{}), x, y)
}

// The kernel may have dropped the bytes, and would then report success for a second fsync.
func TestAFailedSyncIsFinal(t *testing.T) {
	c, fs := newHistory(1), newRefusing(isSync)
	s, x := c.open(t, fs, Options{}), c.blob(100)
	ok(t, s.Stage(x))
	fs.countdown.Store(1)
	for _, err := range []error{s.Sync(), s.Sync(), s.Commit(c.add(0, x))} {
		fails(t, err, syscall.EIO)
	}
}

func TestNoRefusedCallLosesASyncedBlobOrGoesUnreported(t *testing.T) {
	for name, call := range map[string]func(*history, *Store, vfs.FS, chain.Blob) error{
		"moving it": func(_ *history, s *Store, _ vfs.FS, kept chain.Blob) error {
			return s.keepRow(kept)
		},
		"finding it again": func(c *history, s *Store, fs vfs.FS, _ chain.Blob) error {
			again, err := Open(fs, testDir, c.Genesis, Options{})
			if err == nil {
				_ = again.Close()
			}
			return err
		},
	} {
		for failing := int32(1); ; failing++ {
			c, fs := newHistory(1), newRefusing(func(op errorfs.Op) bool {
				return strings.Contains(op.Path, "blobs") && op.Kind != errorfs.OpFileClose
			})
			s, kept := c.open(t, fs, Options{}), c.blob(100)
			ok(t, errors.Join(s.stageRow(c.garbage(garbageBlocks*c.MaxBlobs+1)...), s.stageRow(kept), s.Sync()))
			if name == "finding it again" {
				ok(t, s.Close())
			}
			fs.countdown.Store(failing)
			err := call(c, s, fs, kept)
			if fs.countdown.Swap(0) > 0 {
				ok(t, err)
				break
			}
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("%s: call %d was refused, and the store said %v", name, failing, err)
			}
			_ = s.Close()
			afterCut, _ := unlinksOnly(fs.disk)
			mustHaveRows(t, c.open(t, afterCut, Options{}), chaintest.Row("a", kept))
		}
	}
}

func TestUnwantedBlobsGoOnlyOnceEnoughHavePiledUp(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, kept, most := c.open(t, fs, Options{}), c.blob(8), garbageBlocks*c.MaxBlobs
	sizeOf := func(blobs ...chain.Blob) (size int64) {
		for _, r := range recordsOfRows(chaintest.Row("a", blobs...)) {
			size += int64(r.Size())
		}
		return size
	}
	for range 2 {
		for _, step := range []struct {
			more int
			left int64
		}{{most, sizeOf(kept) + sizeOf(c.garbage(most)...)}, {1, sizeOf(kept)}} {
			ok(t, errors.Join(s.stageRow(c.garbage(step.more)...), s.stageRow(kept), s.keepRow(kept)))
			if got := segmentSizes(t, fs); !slices.Equal(got, []int64{step.left}) {
				t.Fatalf("the segments have sizes %v, and should hold %d bytes", got, step.left)
			}
		}
	}
}

func TestARestartStagesOnlyWhatFollowsTheLastCommit(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, committed, x, y := c.open(t, fs, Options{}), c.blob(100), c.blob(200), c.blob(300)
	ok(t, errors.Join(s.Commit(c.add(0, committed)), s.Stage(x), s.Close()))
	s = c.open(t, fs, Options{})
	ok(t, errors.Join(s.Stage(y), s.Close()))
	s = c.open(t, fs, Options{})
	if mustBeStaged(t, s, x, y); len(s.staged.blobs) != 2 {
		t.Errorf("%d blobs are staged", len(s.staged.blobs))
	}
}

func TestARestartRemovesASegmentThatHoldsNothing(t *testing.T) {
	for _, segmentBytes := range []int64{1, 1000} { // The commit ends its segment, or does not.
		c, fs, options := newHistory(1), vfs.NewMem(), Options{SegmentBytes: segmentBytes}
		s := c.open(t, fs, options)
		ok(t, errors.Join(s.Commit(c.add(0, c.blob(100))), s.Close()))
		for _, name := range []string{s.segments.Path(2), s.segments.Path(3), fs.PathJoin(s.segments.Dir, "9"), fs.PathJoin(s.segments.Dir, "x.seg")} {
			file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
			ok(t, errors.Join(err, file.Close()))
		}
		s = c.open(t, fs, options)
		if numbers, err := s.segments.List(); err != nil || !slices.Equal(numbers, []uint64{1}) {
			t.Errorf("the segments are %v: %v", numbers, err)
		}
		c.agrees(t, s)
	}
}

func TestASegmentEndsWhenItIsFullOrOlderThanTheGrace(t *testing.T) {
	const record = segfile.RecordHeadSize + 8 + 120 // with its row's table
	for name, c := range map[string]struct {
		segmentBytes int64
		late         time.Duration
		want         []int64
	}{
		"neither": {2*record + 1, 8 * time.Second, []int64{3 * record}},
		"full":    {2 * record, 0, []int64{2 * record, record}},
		"old":     {2*record + 1, 8*time.Second + time.Millisecond, []int64{2 * record, record}},
	} {
		h, fs := newHistory(1), vfs.NewMem()
		s := h.open(t, fs, Options{SegmentBytes: c.segmentBytes, Archive: true})
		for range 30 { // The age counts from the segment's first record, not from the genesis.
			ok(t, s.Commit(h.add(0)))
		}
		for _, late := range []time.Duration{0, c.late, 0} {
			ok(t, s.Commit(h.add(late, h.blob(8))))
		}
		if got := segmentSizes(t, fs); !slices.Equal(got, c.want) {
			t.Errorf("%s: the segments have sizes %v", name, got)
		}
	}
}

func TestEveryCommitSyncsTheCatalog(t *testing.T) {
	c := newHistory(1)
	s := c.open(t, vfs.NewMem(), Options{SegmentBytes: 1000})
	ok(t, errors.Join(s.Commit(c.add(0, c.blob(1000))), s.Commit(c.add(0), c.add(0))))
	before := s.catalog.SyncedThrough()
	if ok(t, s.Commit(c.add(0), c.add(0, c.blob(1000)))); before != 3 || s.catalog.SyncedThrough() != 5 {
		t.Errorf("it was synced through %d, and then through %d", before, s.catalog.SyncedThrough())
	}
}

func TestTheBytesAfterAPlaceAreCounted(t *testing.T) {
	c, fs := newHistory(1), newRefusing(func(op errorfs.Op) bool { return op.Kind == errorfs.OpList || op.Kind == errorfs.OpStat })
	s := c.open(t, fs, Options{SegmentBytes: 1})
	for range 20 {
		ok(t, s.Commit(c.add(0, c.blob(100-segfile.RecordHeadSize))))
	}
	from := segfile.Location{Segment: 2, Offset: 30}
	for bytes, want := range map[int64]bool{1869: true, 1870: false} {
		if _, more, err := s.salvage.BeforeNewest(from, bytes); more != want || err != nil {
			t.Errorf("more than %d bytes follow: %v, %v", bytes, more, err)
		}
	}
	if numbers, err := s.segments.List(); !slices.IsSorted(numbers) || err != nil {
		t.Errorf("the segments are listed as %v: %v", numbers, err)
	}
	for failing := range int32(2) {
		fs.countdown.Store(failing + 1)
		_, _, err := s.salvage.BeforeNewest(from, 0)
		fails(t, err, syscall.EIO)
	}
}

// A power cut can leave a file longer than what was written to it.
func TestZerosAreNoRecord(t *testing.T) {
	zeros := make([]byte, 100)
	data, err := segfile.NextRecord(bufio.NewReader(bytes.NewReader(zeros)))
	if _, intact := segfile.DecodeRecord(zeros[:segfile.RecordHeadSize]); data != nil || err != nil || intact {
		t.Errorf("they are a record of %d bytes: %v", len(data), err)
	}
}

func TestACallThatMeetsARefusalSaysSoItself(t *testing.T) {
	stage := func(c *history, s *Store) error { return s.Stage(c.blob(8)) }
	commit := func(c *history, s *Store) error { return s.Commit(c.add(0)) }
	for suffix, call := range map[string]func(*history, *Store) error{segfile.SegmentSuffix: stage, catfile.CatalogSuffix: commit} {
		c, fs := newHistory(1), newRefusing(func(op errorfs.Op) bool { return isWrite(op) && strings.HasSuffix(op.Path, suffix) })
		s := c.open(t, fs, Options{})
		fs.countdown.Store(1)
		fails(t, call(c, s), syscall.EIO)
	}
}

func TestNoBlocksOrBoundsThatCannotBeWorkedOutCommitNothing(t *testing.T) {
	var unreadable atomic.Bool
	c, fs := newHistory(1), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/index/") && unreadable.Load() {
			return syscall.EIO
		}
		return nil
	}))
	s := c.open(t, fs, Options{})
	c.commitTo(t, s, 40)
	ok(t, s.index.DB.Flush())
	before := *s.ledger.State()
	unreadable.Store(true)
	ok(t, s.Commit())
	if fails(t, s.Commit(c.add(0)), syscall.EIO); *s.ledger.State() != before {
		t.Errorf("the state is %+v, and was %+v", s.ledger.State(), before)
	}
}

func TestASegmentThatCannotBeRemovedIsReportedUnlessItIsGone(t *testing.T) {
	fs := newRefusing(func(op errorfs.Op) bool { return op.Kind == errorfs.OpRemove })
	s := newHistory(1).open(t, fs, Options{})
	ok(t, errors.Join(s.segments.Remove(1, 2), s.Stage(randomBlob(8))))
	fs.countdown.Store(1)
	fails(t, s.segments.Remove(1, 2), syscall.EIO)
}
