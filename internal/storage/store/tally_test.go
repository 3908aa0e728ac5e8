package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/storage/durable"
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
				if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, segmentSuffix) ||
					(op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpCreate) && strings.Contains(op.Path, tallyDir) {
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
		if marks, err := s.readTally(); err != nil || marks != (tally{}) || cut < 30 || cut > 45 {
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
		ok(t, fs.RemoveAll(testDir+"/"+tallyDir+lost))
		if b := c.open(t, fs, archive).Bounds(); b.Earliest != 1 {
			t.Errorf("without %q its bounds are %+v", lost, b)
		}
	}
}

func TestADiskThatAllowsOnlyDeletionsRemembersASecondShorterWindow(t *testing.T) {
	if known.Open(t, 158, "counts as damaged") {
		return
	}
	c, fs, archive := newHistory(1), vfs.NewCrashableMem(), Options{Archive: true, SegmentBytes: 1}
	s := c.open(t, fs, archive)
	for range 100 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
	}
	ok(t, s.Close())
	var crashed *vfs.MemFS // at the last deletion
	crashing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, segmentSuffix) {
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
