package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// The disk allows only deletions. The power fails at some of them, and while the next start makes the tally again.
func TestATallyExpiresAllThatWasDeletedAndNothingElse(t *testing.T) {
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
		var images []*vfs.MemFS
		changes, rng := 0, rand.New(rand.NewPCG(1, 2))
		crashing := func(fs *vfs.MemFS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, segfile.SegmentSuffix) ||
					(op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpCreate) && strings.Contains(op.Path, labelfile.TallyDir) {
					if changes++; changes%9 == 0 {
						images = append(images, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rng}))
					}
				}
				return nil
			}))
		}
		_, err := makeRoom(fullDisk(crashing(fs)), testDir, c.Genesis, Options{Keep: 60 * time.Second, Shorten: true})
		ok(t, err)
		last := images[len(images)-1].CrashClone(vfs.CrashCloneCfg{})
		s, _ = c.rebuilt(t, crashing(last), archive)
		cut := s.Bounds().Earliest
		if marks, err := s.labels.ReadTally(); err != nil || marks != (labelfile.Tally{}) || cut < 30 || cut > 45 {
			t.Fatalf("its tally is %x (%v), and its bounds are %+v", marks, err, s.Bounds())
		}
		for _, crashed := range images {
			s, _ := c.rebuilt(t, crashed, archive)
			if c.agrees(t, s); s.Bounds().Earliest != 1 && s.Bounds().Earliest != cut {
				t.Fatalf("its bounds are %+v", s.Bounds())
			}
		}
	}
}

func TestFilesOfTheTallyThatAreLostExpireNothing(t *testing.T) {
	for _, lost := range []string{"", "/0", "/35", "/64"} {
		c, fs, archive := newHistory(1), vfs.NewMem(), Options{Archive: true}
		s := c.open(t, fs, archive)
		c.commitTo(t, s, 100)
		ok(t, s.Close())
		ok(t, fs.RemoveAll(testDir+"/"+labelfile.TallyDir+lost))
		if b := c.open(t, fs, archive).Bounds(); b.Earliest != 1 {
			t.Errorf("without %q its bounds are %+v", lost, b)
		}
	}
}

func TestADiskThatAllowsOnlyDeletionsRemembersASecondShorterWindow(t *testing.T) {
	c, fs, archive := newHistory(1), vfs.NewCrashableMem(), Options{Archive: true, SegmentBytes: 1}
	s := c.open(t, fs, archive)
	for range 100 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
	}
	ok(t, s.Close())
	var crashed *vfs.MemFS // at the last deletion
	crashing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, segfile.SegmentSuffix) {
			ok(t, durable.SyncDir(fs, testDir+"/blobs"))
			crashed = fs.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	}))
	for _, keep := range []time.Duration{80 * time.Second, 50 * time.Second} {
		if freed, _ := makeRoom(fullDisk(crashing), testDir, c.Genesis, Options{Keep: keep, Shorten: true}); !freed {
			t.Fatalf("a window of %s freed nothing", keep)
		}
	}
	s = c.open(t, crashed, archive)
	for height := uint64(1); height <= 100; height++ {
		if _, err := s.Blobs(height); errors.Is(err, ErrDamaged) {
			t.Fatalf("a block that was pruned counts as damaged: %v", err)
		}
	}
}

// The disk stays full whatever is deleted, as one with snapshots does.
func TestADiskThatCanRecordNoShorterWindowDeletesNothingForIt(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		recorded []time.Duration
		lost     bool
	}{
		"its tally is used up":              {recorded: []time.Duration{90 * second, 80 * second, 80 * second, 70 * second}},
		"a window has the other one's bits": {recorded: []time.Duration{1 << 36, 1<<36 + 1<<34, 60 * second, 55 * second}},
		"it has no tally":                   {lost: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, fs, archive := newHistory(1), vfs.NewMem(), Options{Archive: true, SegmentBytes: 1}
			s := c.open(t, fs, archive)
			for range 100 {
				ok(t, s.Commit(c.add(0, c.blob(100))))
			}
			if ok(t, s.Close()); test.lost {
				ok(t, fs.RemoveAll(testDir+"/"+labelfile.TallyDir))
			}
			full := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt {
					return syscall.ENOSPC
				}
				return nil
			}))
			var err error
			left := func(keep time.Duration) int {
				_, err = Open(full, testDir, c.Genesis, Options{Keep: keep, Shorten: true})
				fails(t, err, diskerr.ErrFull)
				return len(files(t, fs, testDir, segfile.SegmentSuffix))
			}
			held := len(files(t, fs, testDir, segfile.SegmentSuffix))
			for i, keep := range test.recorded {
				before := held
				if held = left(keep); held == before && i > 0 && keep < slices.Min(test.recorded[:i]) {
					t.Errorf("a window of %s freed nothing", keep)
				}
			}
			if left(40*second) != held || !errors.Is(err, errNoRecord) {
				t.Errorf("it has deleted blobs without a record, or says only: %v", err)
			}
			c.agrees(t, c.open(t, fs, archive))
		})
	}
}
