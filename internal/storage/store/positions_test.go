package store

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// logHistory is a chain whose blocks have openings, records and pieces of one namespace.
type logHistory struct {
	*history
	positions []chain.Positions // by height
	places    []Placement       // by number, from 1
}

func newLogHistory(seed uint64, edits ...func(*chain.Params)) *logHistory {
	edits = append([]func(*chain.Params){func(p *chain.Params) { p.Retention.Duration, p.FirstVersion = testRetention, chain.Version4 }}, edits...)
	return &logHistory{history: &history{chaintest.New(1, edits...), make([]chain.Block, 1), rand.New(rand.NewPCG(seed, 0))}, positions: make([]chain.Positions, 1)}
}

// extend adds so many blocks, each with up to so many blobs.
func (c *logHistory) extend(count, most int) []chain.Block {
	for range count {
		tip := uint64(len(c.blocks) - 1)
		at, blobs := c.positions[tip].Of("log"), []chain.Blob(nil)
		for range c.rand.IntN(most + 1) {
			switch lot := c.rand.IntN(6); {
			case at.Epoch == 0 || lot == 0:
				blobs = append(blobs, chain.NewOpening(at.Epoch, 0, c.blob(8).Commitment()))
				at.Epoch++
			case lot < 3:
				blobs = append(blobs, c.blob(32).AsPiece())
			default:
				at.Last++
				blobs, c.places = append(blobs, chaintest.Blob([]byte("same")).AsRecord(at.Epoch, at.Last)), append(c.places, Placement{Height: tip + 1, Index: len(blobs)})
			}
		}
		h, after := c.Appending(c.anchor(tip), c.positions[tip], "log", blobs...)
		c.blocks, c.positions = append(c.blocks, c.Commit(h, blobs...)), append(c.positions, after)
	}
	return c.blocks[len(c.blocks)-count:]
}

// knowsTheLog asks for the tip's positions, and for every record.
func (c *logHistory) knowsTheLog(t *testing.T, s *Store) {
	t.Helper()
	bounds := s.Bounds()
	p, err := s.Positions(bounds.Tip.Height)
	if err != nil || p.Hash() != c.positions[bounds.Tip.Height].Hash() {
		t.Fatalf("with %+v: the position is %+v, %v", bounds, p.Of("log"), err)
	}
	for i, want := range append(c.places, Placement{Height: anyHeight}) {
		switch got, err := s.FindRecord("log", uint64(i+1)); {
		case want.Height > bounds.Tip.Height:
			fails(t, err, ErrNotFound)
		case want.Height < bounds.Oldest():
			fails(t, err, ErrPruned)
		case err != nil || got.Height != want.Height || got.Index != want.Index:
			t.Fatalf("record %d is at %+v, and is found at %+v, %v", i+1, want, got, err)
		}
	}
}

func (c *logHistory) rebuilt(t *testing.T, fs vfs.FS) *Store {
	ok(t, fs.RemoveAll(fs.PathJoin(testDir, "index")))
	s := c.open(t, fs, Options{})
	for _, isRebuilding := s.Rebuilding(); isRebuilding; _, isRebuilding = s.Rebuilding() {
		ok(t, s.StepRebuild())
	}
	return s
}

// Some runs of blocks are longer than the window, and some have no record for that long.
func TestThePositionsSurviveAPowerCutAndALostIndexAfterAnyCommit(t *testing.T) {
	for seed := range uint64(3) {
		c, fs := newLogHistory(seed), vfs.NewCrashableMem()
		s := c.open(t, fs, Options{})
		for range 40 {
			ok(t, errors.Join(s.Commit(c.extend([]int{1, 1, 1, 5, 40}[c.rand.IntN(5)], []int{0, 1, 4}[c.rand.IntN(3)])...), s.Prune()))
			c.knowsTheLog(t, s)
			c.knowsTheLog(t, c.rebuilt(t, fs.CrashClone(vfs.CrashCloneCfg{})))
			if c.rand.IntN(4) == 0 {
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				s = c.open(t, fs, Options{})
			}
		}
		if files, _ := fs.List(fs.PathJoin(testDir, positionsDir)); len(files) > 8 || s.Bounds().Kept < 100 {
			t.Errorf("%d files are left, with %+v", len(files), s.Bounds())
		}
	}
}

func TestAStartReplaysABoundedNumberOfBlocks(t *testing.T) {
	c, fs := newLogHistory(1, func(p *chain.Params) { p.Retention.Duration *= 1000 }), vfs.NewMem()
	s := c.open(t, fs, Options{})
	for range 50 {
		ok(t, s.Commit(c.extend(100, 1)...))
	}
	ok(t, s.Close())
	c.knowsTheLog(t, c.open(t, fs, Options{}))
}

// The store has only the file of its tip, as a node that has joined there.
func TestARewindUndoesTheBlocksThatItGivesUp(t *testing.T) {
	c, fs := newLogHistory(1), vfs.NewCrashableMem()
	s := c.open(t, fs, Options{})
	ok(t, s.Commit(c.extend(60, 4)...))
	ok(t, s.Close())
	s = c.open(t, fs, Options{})
	_, err := s.Positions(50)
	fails(t, err, ErrNoPositions)
	ok(t, s.Rewind(50))
	c.knowsTheLog(t, c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), Options{}))
}

func TestAStoreThatLacksThePositionsSaysSoAndGoesOnFromAPeers(t *testing.T) {
	c, fs := newLogHistory(1), vfs.NewCrashableMem()
	s := c.open(t, fs, Options{})
	c.extend(60, 4)
	ok(t, errors.Join(s.Backfill(c.expired(1, 49)), s.FastForward(c.blocks[50]), s.Commit(c.blocks[51:56]...)))
	_, err := s.FindRecord("log", 1)
	fails(t, err, ErrNoPositions)
	ok(t, s.KeepPositions(c.positions[53]))
	c.knowsTheLog(t, c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), Options{}))
	ok(t, s.Commit(c.blocks[56:]...))
	c.knowsTheLog(t, s)
}

func TestAFileOfPositionsThatIsLostWhileTheStoreIsOpenIsWrittenAgain(t *testing.T) {
	c, fs := newLogHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(s.Commit(c.extend(10, 4)...), s.Commit(c.extend(60, 0)...)))
	ok(t, errors.Join(fs.RemoveAll(fs.PathJoin(testDir, positionsDir)), s.RepairDocuments(), s.Close()))
	c.knowsTheLog(t, c.open(t, fs, Options{}))
}

func TestANewStoreCallsNoRecordExpiredThatItHasYetToFetch(t *testing.T) {
	c := newLogHistory(1, func(p *chain.Params) { p.Retention.Duration = 9000 * time.Second })
	c.extend(longBase, 1)
	s := c.open(t, vfs.NewMem(), Options{})
	ok(t, c.takeBase(s, longReach, longBase))
	ok(t, s.KeepPositions(c.positions[longBase]))
	_, err := s.FindRecord("log", 1)
	fails(t, err, ErrUnlinked)
	_, err = s.FindRecord("log", uint64(len(c.places)-9))
	fails(t, err, ErrUnlinked) // No block that it holds has an earlier record.
	ok(t, c.payDebt(s))
	c.knowsTheLog(t, s)
}

func TestDamagedPositionsAreReportedAndNeverBelieved(t *testing.T) {
	c, fs := newLogHistory(1), vfs.NewMem()
	s, dir := c.open(t, fs, Options{}), fs.PathJoin(testDir, positionsDir)
	ok(t, errors.Join(s.Commit(c.extend(10, 4)...), s.Commit(c.extend(60, 0)...), s.Close()))
	verify := func() (found error) {
		ok(t, Verify(fs, testDir, c.Genesis, func(_ uint64, _ Bounds, damage error) { found = damage }))
		return found
	}
	ok(t, verify())
	names, err := fs.List(dir)
	ok(t, err)
	file, err := durable.Replace(fs, fs.PathJoin(dir, names[0]), c.positions[5].Blob().Bytes())
	ok(t, errors.Join(err, file.Close()))
	fails(t, verify(), ErrDamaged)

	s = c.open(t, fs, Options{})
	_, err = s.Positions(70)
	fails(t, err, ErrNoPositions)
	ok(t, errors.Join(s.KeepPositions(c.positions[70]), s.Close(), verify()))
}

func TestASurveyWorksOutPositionsThatWereLastChangedLongAgo(t *testing.T) {
	c, fs := newLogHistory(9, func(p *chain.Params) { p.Retention.Duration = 24 * time.Hour }), vfs.NewMem()
	c.extend(20, 3)
	c.extend(searchedHeights, 0)
	c.extend(20, 3)
	c.extend(searchedHeights, 0)
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(s.Commit(c.blocks[1:]...), s.Close(), fs.RemoveAll(fs.PathJoin(testDir, positionsDir))))
	s = c.open(t, fs, Options{})
	fails(t, errorOf(s.Positions(s.Bounds().Tip.Height)), ErrNoPositions)
	for from := uint64(1); from > 0; {
		var err error
		_, from, err = s.Survey(from)
		ok(t, err)
	}
	if !s.Wholeness().IsWhole() {
		t.Error(s.Wholeness().Reason())
	}
	ok(t, s.Close())
	c.knowsTheLog(t, c.open(t, fs, Options{}))
}
