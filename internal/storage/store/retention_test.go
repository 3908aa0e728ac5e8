package store

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// firstWithin is the rule itself: the first block since whose successor the window has not
// elapsed, or the chain has no more than the window and its margin in uptime, or than nine tenths of it in blocks.
func (c *history) firstWithin(window time.Duration, tip uint64) uint64 {
	height, margin := uint64(1), window/99+3500*time.Millisecond
	for height < tip && c.anchor(tip).Elapsed-c.anchor(height+1).Elapsed > window && 10*time.Duration(tip-height-1)*time.Second > 9*window &&
		c.anchor(tip).Uptime-c.anchor(height+1).Uptime > window+margin {
		height++
	}
	return height
}

func TestBoundsFollowBlockTime(t *testing.T) {
	c := newHistory(1)
	for range 600 {
		delays := []time.Duration{time.Millisecond, 999 * time.Millisecond, 7 * time.Second, 2 * testRetention}
		if c.add(0); c.rand.IntN(15) == 0 {
			c.add(delays[c.rand.IntN(len(delays))])
		}
	}
	for _, test := range []struct {
		options       Options
		window, grace time.Duration
	}{
		{Options{}, testRetention, 10 * time.Second},
		{Options{Keep: time.Second}, testRetention, 10 * time.Second},
		{Options{Keep: 200 * time.Second}, 200 * time.Second, 20 * time.Second},
		{Options{Archive: true}, 1000 * time.Hour, 0},
	} {
		s := c.open(t, vfs.NewMem(), test.options)
		for tip := uint64(0); tip < 550; {
			count := []uint64{1, 1, 1, 1, 2, 45}[c.rand.IntN(6)]
			ok(t, s.Commit(c.span(tip+1, tip+count)...))
			tip += count
			want := Bounds{Tip: c.anchor(tip), Earliest: c.firstWithin(test.window, tip), Kept: c.firstWithin(test.window+test.grace, tip)}
			if got := s.Bounds(); got != want {
				t.Fatalf("%+v: bounds are %+v, want %+v", test.options, got, want)
			}
		}
	}
}

func TestALongerKeepBringsNothingBack(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	c.commitTo(t, s, 60)
	before := s.Bounds()
	for _, options := range []Options{{Keep: time.Hour}, {Archive: true}} {
		ok(t, s.Close())
		s = c.open(t, fs, options)
		c.commitTo(t, s, s.Bounds().Tip.Height+20)
		if got := s.Bounds(); got.Earliest != before.Earliest || got.Kept != before.Kept {
			t.Errorf("%+v: bounds went from %+v to %+v", options, before, got)
		}
	}
}

func TestStorageLevelsOff(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	const recordSize = segfile.RecordHeadSize + 8
	for range 500 {
		ok(t, s.Commit(c.add(0, c.blob(8))))
		ok(t, s.Prune())
		// The window, the grace, and a segment that lasts about as long as the grace.
		if got := bytesIn(t, fs, testDir, segfile.SegmentSuffix); got > 45*recordSize {
			t.Fatalf("the segments hold %d blobs", got/recordSize)
		}
	}
	for range 50 {
		ok(t, s.Commit(c.add(0)))
	}
	ok(t, s.Prune())
	if left := files(t, fs, testDir, segfile.SegmentSuffix); len(left) > 0 {
		t.Errorf("an idle chain still has %v", left)
	}
	for height := uint64(1); height < s.Bounds().Kept-1; height++ {
		for _, tag := range []byte{indexdb.TagCertificate, indexdb.TagLayout} {
			_, err := indexdb.Get(s.index, indexdb.Key(tag, height), func(b []byte) (int, error) { return len(b), nil }, func() error { return ErrPruned })
			fails(t, err, ErrPruned)
		}
	}
}

func TestPruningBetweenTheCheckAndTheRead(t *testing.T) {
	var meanwhile atomic.Pointer[func()]
	c, fs := newHistory(1), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, segfile.SegmentSuffix) && meanwhile.Load() != nil {
			(*meanwhile.Swap(nil))()
		}
		return nil
	}))
	s := c.open(t, fs, Options{})
	ok(t, s.Commit(c.add(0, c.blob(100))))
	meanwhile.Store(new(func() {
		c.commitTo(t, s, 60)
		ok(t, s.Prune())
	}))
	_, err := s.Blob(1, 0)
	if fails(t, err, ErrPruned); errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

func TestReadsRaceThePruner(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := newHistory(1)
	c.grow(1500)
	s := c.open(t, vfs.NewMem(), Options{SegmentBytes: 1})
	c.commitTo(t, s, 1)
	var racers sync.WaitGroup
	for _, racer := range []func() error{
		s.Prune,
		s.Sync,
		func() error { return s.Check(s.Bounds().Kept) },
		func() error { return s.Repair(c.blocks[s.Bounds().Kept]) },
		func() error {
			if _, err := s.Blobs(s.Bounds().Kept); !errors.Is(err, ErrPruned) {
				return err
			}
			return nil
		},
	} {
		racers.Go(func() {
			for s.Bounds().Tip.Height < 1500 && !t.Failed() {
				if err := racer(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	defer racers.Wait()
	c.commitTo(t, s, 1500)
}

func TestSegmentsThatWereRepairedArePrunedToo(t *testing.T) {
	c, fs, options := newHistory(1), vfs.NewMem(), Options{SegmentBytes: 1}
	s := c.open(t, fs, options)
	for range 10 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
	}
	ok(t, s.Close())
	for path := range files(t, fs, testDir, segfile.SegmentSuffix) {
		ok(t, fs.Remove(path))
	}
	s = c.open(t, fs, options)
	ok(t, s.Repair(c.span(1, 10)...))
	for range 50 {
		ok(t, errors.Join(s.Commit(c.add(0)), s.Prune()))
	}
	if left := files(t, fs, testDir, segfile.SegmentSuffix); len(left) > 0 {
		t.Errorf("an idle chain still has %v", left)
	}
}
