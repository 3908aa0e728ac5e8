package store

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/ledger"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// counting returns a disk that counts the calls of one kind on files with a suffix.
func counting(disk vfs.FS, kind errorfs.OpKind, suffix string) (vfs.FS, *atomic.Int32) {
	calls := new(atomic.Int32)
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && strings.HasSuffix(op.Path, suffix) {
			calls.Add(1)
		}
		return nil
	})), calls
}

func TestASurveyNoticesOneMissingByteAndLooksAtEachFileOnce(t *testing.T) {
	for cut, want := range map[int][]Span{0: nil, 1: {{Low: 6, High: 6}}, 100 + segfile.RecordHeadSize + 1: {{Low: 5, High: 6}}} {
		fs, stats := counting(vfs.NewMem(), errorfs.OpStat, segfile.SegmentSuffix)
		_, s := sixBlocks(t, fs)
		l, err := s.ledger.Layout(6)
		ok(t, err)
		path, before := s.segments.Path(l.Runs[0].At.Segment), s.ledger.State().Sequence
		rewrite(t, fs, path, contents(t, fs, path)[:int(l.Runs[0].At.Offset)+segfile.RecordHeadSize+100-cut])
		stats.Store(0)
		if damaged, _, err := s.Survey(1); err != nil || !slices.Equal(damaged, want) || stats.Load() != 1 {
			t.Errorf("with %d bytes cut off it found %v in %d looks: %v", cut, damaged, stats.Load(), err)
		}
		if wrote := s.ledger.State().Sequence > before; wrote != (want != nil) {
			t.Errorf("with %d bytes cut off it wrote to the index: %t", cut, wrote)
		}
	}
}

func TestASurveyWritesAgainOnlyTheEntriesThatWereDurable(t *testing.T) {
	fs := vfs.NewMem()
	c, s := sixBlocks(t, fs)
	ok(t, errors.Join(s.SyncCatalog(), s.Commit(c.add(0)), fs.Remove(s.catalog.Path(0))))
	_, _, err := s.Survey(1)
	if top, _ := s.catalog.Last(0); err != nil || top == nil || top.Header.Height != 6 {
		t.Errorf("the last entry is %+v: %v", top, err)
	}
}

func TestAStartWritesAgainOnlyTheEntriesThatMayNotBeDurable(t *testing.T) {
	fs, writes := counting(vfs.NewMem(), errorfs.OpFileWriteAt, catfile.CatalogSuffix)
	c, s := sixBlocks(t, fs)
	ok(t, errors.Join(s.SyncCatalog(), s.Commit(c.add(0)), s.Close()))
	writes.Store(0)
	if c.open(t, fs, Options{}); writes.Load() != 2 { // A slot and its tail.
		t.Errorf("it wrote %d times", writes.Load())
	}
}

func TestPruningTriesNothingTwice(t *testing.T) {
	c := newHistory(1)
	fs, removals := counting(vfs.NewMem(), errorfs.OpRemove, segfile.SegmentSuffix)
	s := c.open(t, fs, Options{SegmentBytes: 1})
	c.commitTo(t, s, 40)
	ok(t, s.Prune())
	if first := removals.Swap(0); s.Prune() != nil || first == 0 || removals.Load() > 0 {
		t.Errorf("it removed %d segments, and then %d more", first, removals.Load())
	}
}

func TestACatalogFileThatCannotBeRemovedIsReportedUnlessItIsGone(t *testing.T) {
	for cause, reported := range map[error]bool{nil: false, os.ErrNotExist: false, syscall.EIO: true} {
		_, s := sixBlocks(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, catfile.CatalogSuffix) {
				return cause
			}
			return nil
		})))
		header := *s.mustProve(t, 1).Header
		header.Height = catfile.EntriesPerFile
		ok(t, s.catalog.Write(&catfile.Entry{Proof: chain.Proof{Header: &header, Certificate: &chain.Certificate{}}}))
		err := s.catalog.Prune(2 * catfile.EntriesPerFile)
		if left := files(t, s.catalog.FS, testDir, catfile.CatalogSuffix); (err != nil) != reported || cause == nil && len(left) > 0 {
			t.Errorf("%v gave %v, and left %v", cause, err, left)
		}
	}
}

func (s *Store) mustProve(t *testing.T, height uint64) chain.Proof {
	proof, err := s.Proof(height)
	ok(t, err)
	return proof
}

func TestARepairReportsEveryRefusedWrite(t *testing.T) {
	c, disk := gapped(t)
	s, _ := c.rebuilt(t, disk, Options{})
	ok(t, s.Close())
	for at, reached := int32(1), true; reached; at++ {
		var countdown atomic.Int32
		s := c.open(t, errorfs.Wrap(copyOf(disk, c), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isWrite(op) && !strings.Contains(op.Path, "index") && countdown.Add(-1) == 0 {
				return syscall.EIO
			}
			return nil
		})), Options{})
		countdown.Store(at)
		err := s.Repair(c.span(3, 4)...)
		if reached = countdown.Swap(0) <= 0; reached != errors.Is(err, diskerr.ErrDevice) {
			t.Errorf("with write %d refused (%t): %v", at, reached, err)
		}
	}
}

func TestARebuildReadsOnlyTheSegmentsOfAGapAndShelvesWhatItCannotFind(t *testing.T) {
	c, disk := newHistory(1), vfs.NewMem()
	s := c.open(t, disk, Options{SegmentBytes: 1})
	for range 9 {
		ok(t, s.Commit(c.add(0, c.garbage(2)...)))
	}
	lost, err := s.ledger.Layout(5)
	ok(t, errors.Join(err, s.Close(), DiscardIndex(disk, testDir), disk.Remove(s.segments.Path(lost.Runs[0].At.Segment))))
	spoilEntries(t, c, disk, 5, 6)

	s = c.open(t, disk, Options{})
	ok(t, s.Backfill(chaintest.Outlines(c.headers(5, 6))))
	for s.rebuild.Load().Locator.Last == 0 {
		ok(t, s.StepRebuild())
	}
	// Those of blocks 4, 6 and 7, since the layouts on either side bound the gap.
	if unread := s.rebuild.Load().Locator.Unread; len(unread) != 3 {
		t.Errorf("it reads the segments %v", unread)
	}
	ok(t, errorOf(c.rebuild(s)))
	start := uint64(4*ledger.RoomOnShelf(c.headers(1, 1)[0].Brief()) + ledger.RoomForRefs(c.headers(5, 5)[0].Brief())) // Blocks 1 to 4 are alike.
	if shelved := placesOf(t, s, 5); !slices.Equal(shelved, []segfile.Location{{Segment: segfile.FirstShelf, Offset: start}, {Segment: segfile.FirstShelf, Offset: start + segfile.RecordHeadSize + 8}}) {
		t.Errorf("the places are %v", shelved)
	}
}

func TestMakingRoomSaysWhetherItDidAndReportsEveryRefusal(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c, disk := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, disk, Options{SegmentBytes: 1, Archive: true})
	for range 37 {
		ok(t, s.Commit(c.add(0, c.blob(8))))
	}
	ok(t, s.Close())
	for name, prune := range map[string]func(vfs.FS, Options) (bool, error){
		"by the index": func(fs vfs.FS, o Options) (bool, error) {
			return newStore(fs, testDir, c.Genesis, o).pruneByIndex()
		},
		"by the catalog": func(fs vfs.FS, o Options) (bool, error) { return newStore(fs, testDir, c.Genesis, o).pruneByCatalog() },
	} {
		fs := copyOf(disk, c)
		for i, want := range []bool{false, true, false} {
			if freed, err := prune(fs, Options{Archive: i == 0}); freed != want || err != nil {
				t.Errorf("%s, call %d freed room: %t, %v", name, i, freed, err)
			}
		}
		c.reportsEachRefusal(t, disk, func(fs vfs.FS) func() error { return func() error { return errorOf(prune(fs, Options{})) } })

		empty := vfs.NewMem()
		ok(t, c.open(t, empty, Options{}).Close())
		if freed, err := prune(empty, Options{}); freed || err != nil {
			t.Errorf("%s, an empty store freed room: %t, %v", name, freed, err)
		}
	}
}

func TestAStrayHintDoesNotDisturbVerify(t *testing.T) {
	c, fs := expiredStore(t, 20)
	s := c.open(t, fs, Options{})
	stray := indexdb.CommitmentTopic(chain.Trace{1})
	for _, hint := range [][]byte{stray.Hint(0), stray.Hint(1 << 40), stray.Hint(3)[:indexdb.PrefixSize+2]} {
		ok(t, s.index.DB.Set(hint, nil, nil))
	}
	ok(t, errors.Join(s.index.DB.Flush(), s.Close()))
	if damaged, err := c.verify(fs); err != nil || len(damaged) > 0 {
		t.Errorf("it found %v: %v", damaged, err)
	}
}

func TestTheSearchForTheWindowsEdgeIsShortWhenTheEdgeIsNear(t *testing.T) {
	for edge, most := range map[uint64]int{1000: 1, 1001: 2, 1 << 20: 60} {
		probes := 0
		got, err := firstNot(1000, 1<<21, func(height uint64) (bool, error) { probes++; return height < edge, nil })
		if got != edge || err != nil || probes > most {
			t.Errorf("it found %d for %d in %d probes: %v", got, edge, probes, err)
		}
	}
}
