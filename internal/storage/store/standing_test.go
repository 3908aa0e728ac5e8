package store

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

// standsAsItReads compares each height's standing with the one error of its read, and notes it as seen.
func standsAsItReads(t *testing.T, s *Store, seen map[Standing]bool) {
	t.Helper()
	reads := map[Standing][]error{
		Held: {nil}, Lingering: {nil}, AboveTip: {ErrNotFound}, Unlinked: {ErrUnlinked}, Owed: {ErrSkipped}, Skipped: {ErrSkipped}, Expired: {ErrPruned, ErrSkipped, ErrUnlinked},
	}
	for height := range s.Bounds().Tip.Height + 2 {
		standing, matches := s.Standing(height), 0
		_, err := s.BriefProof(height)
		for _, kind := range []error{nil, ErrNotFound, ErrPruned, ErrSkipped, ErrUnlinked} {
			if errors.Is(err, kind) {
				if matches++; !slices.Contains(reads[standing], kind) || matches > 1 {
					t.Fatalf("block %d stands at %d, and its read gives %q, which is %q", height, standing, err, kind)
				}
			}
		}
		seen[standing] = true
	}
}

func TestOnlyAnExpiredHeightReadsAsPruned(t *testing.T) {
	seen := map[Standing]bool{}
	c := joinedChain()
	s := c.open(t, vfs.NewMem(), Options{})
	ok(t, errors.Join(c.takeBase(s, longReach, longBase), s.Put(c.blocks[2000:2100]...)))
	standsAsItReads(t, s, seen)

	c = newHistory(1)
	for _, options := range []Options{{}, archive} {
		s = c.open(t, vfs.NewMem(), options)
		c.commitTo(t, s, 5)
		c.jumpTo(t, s, 40)
		c.commitTo(t, s, 80)
		standsAsItReads(t, s, seen)
	}
	if len(seen) != 7 {
		t.Errorf("only %v were seen", seen)
	}
}

// The search goes from the tip down, so the headers may come after it has passed their heights and before it ends.
func TestARecordIsNotCalledExpiredWhileItsHeaderIsLinked(t *testing.T) {
	const base, lowest = 4400, 200
	c := newLogHistory(1, func(p *chain.Params) { p.Retention.Duration = 3 * time.Hour })
	c.extend(lowest-1, 2)
	c.extend(base-lowest+1, 0)
	for number := len(c.places); number > 0 && !t.Failed(); number -= len(c.places) / 3 {
		s, height := c.open(t, vfs.NewMem(), Options{}), c.places[number-1].Height
		ok(t, errors.Join(c.takeBase(s, lowest, base), s.KeepPositions(c.positions[base])))
		var readers sync.WaitGroup
		var isLinked atomic.Bool
		for range 2*runtime.GOMAXPROCS(0) + 2 { // So some are always stopped amid a search.
			readers.Go(func() {
				for !isLinked.Load() {
					if _, err := s.FindRecord("log", uint64(number)); err != nil && !IsUnfetched(err) {
						t.Errorf("record %d is in block %d: %v", number, height, err)
						return
					}
				}
			})
		}
		time.Sleep(20 * time.Millisecond)
		err := s.Link(c.expired(1, lowest-1))
		isLinked.Store(true)
		readers.Wait()
		ok(t, err)
	}
}

func TestASearchForARecordStepsOverAnArchivesGap(t *testing.T) {
	c := newLogHistory(1)
	c.extend(400, 3)
	s := c.open(t, vfs.NewMem(), archive)
	c.commitTo(t, s, 5)
	c.jumpTo(t, s, 390)
	ok(t, errors.Join(s.KeepPositions(c.positions[390]), s.Put(c.span(200, 210)...)))
	c.commitTo(t, s, 400)
	search := recordSearch{store: s, ns: "log"}
	if h, err := search.firstBlock(6, 400); err != nil || h == nil || h.Height < 200 || h.Height > 210 || len(search.passed) != 1 {
		t.Errorf("it passes over %d blocks one by one: %v", len(search.passed), err)
	}
	for i, want := range c.places {
		got, err := s.FindRecord("log", uint64(i+1))
		if s.Standing(want.Height) != Held {
			fails(t, err, ErrSkipped)
		} else if err != nil || got.Height != want.Height || got.Index != want.Index {
			t.Fatalf("record %d is at %+v, and is found at %+v, %v", i+1, want, got, err)
		}
	}
}
