package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

func TestCommittedBlocksAreReadBack(t *testing.T) {
	c, fs := newHistory(1), vfs.Default
	t.Chdir(t.TempDir())
	c.grow(120)
	for _, tip := range []uint64{0, 1, 25, 100} {
		s := c.open(t, fs, Options{SegmentBytes: 10_000})
		c.agrees(t, s)
		c.commitTo(t, s, tip)
		ok(t, s.Prune())
		c.agrees(t, s)
		ok(t, s.Close())
	}
}

func TestCommitAdvancesByExactlyOneOrNotAtAll(t *testing.T) {
	c := newHistory(1)
	s := c.open(t, vfs.NewMem(), Options{})
	c.commitTo(t, s, 3)
	c.grow(6)
	fork := newHistory(2).span(4, 4)[0]
	for name, blocks := range map[string][]chain.Block{
		"the tip again":    {c.blocks[3]},
		"a gap":            {c.blocks[5]},
		"a gap in a batch": {c.blocks[4], c.blocks[6]},
		"another parent":   {fork},
		"no block":         {{}},
	} {
		if err := s.Commit(blocks...); err == nil || s.Bounds().Tip.Height != 3 {
			t.Errorf("%s: error %v, bounds %+v", name, err, s.Bounds())
		}
	}
	c.agrees(t, s)
	c.commitTo(t, s, 6)
}

func TestListResumesInsideABlock(t *testing.T) {
	c := newHistory(1)
	s := c.open(t, vfs.NewMem(), Options{})
	c.commitTo(t, s, 40)
	want := c.placements(30, func(r chain.BlobRef) bool { return r.Namespace == "a" })
	for limit := 1; limit < 5; limit++ {
		var got []Placement
		for from := (Placement{}); ; {
			page, err := s.List("a", from.Height, from.Index, 30, limit)
			ok(t, err)
			if got = append(got, page...); len(page) != limit {
				break
			}
			from = page[limit-1]
			from.Index++
		}
		if !slices.Equal(got, want) {
			t.Errorf("pages of %d gave %v, want %v", limit, got, want)
		}
	}
}

func TestOpenRefuses(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	if _, err := Open(fs, testDir, c.Genesis, Options{}); err == nil || !strings.Contains(err.Error(), "stop the node") {
		t.Errorf("a store in use: %v", err)
	}
	c.commitTo(t, s, 1)
	ok(t, s.Close())
	_, err := Open(fs, testDir, chaintest.New(2).Genesis, Options{})
	fails(t, err, ErrOtherChain)
	c.open(t, fs, Options{})

	_, err = s.Header(1)
	fails(t, err, ErrClosed)
	fails(t, s.Sync(), ErrClosed)
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

func TestBlobsAreWrittenOnceAndSyncsAreFew(t *testing.T) {
	var syncs atomic.Int32
	c, fs := newHistory(1), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSync(op) {
			syncs.Add(1)
		}
		return nil
	}))
	s := c.open(t, fs, Options{})
	costs := func(what string, want int32, f func() error) {
		t.Helper()
		syncs.Store(0)
		if ok(t, f()); syncs.Load() != want {
			t.Errorf("%s took %d fsyncs, want %d", what, syncs.Load(), want)
		}
	}
	x, y := c.blob(1000), c.blob(2000)
	costs("staging", 0, func() error { return s.Stage(x, y, x) })
	costs("syncing a new segment", 2, s.Sync)
	costs("staging again", 0, func() error { return s.Stage(y) })
	costs("syncing again", 0, s.Sync)
	costs("unstaging a little", 0, func() error { return s.keepRow() })
	costs("a staged commit that begins a file of the catalog", 3, func() error { return s.Commit(c.add(0, x, x, y)) })
	if got := bytesIn(t, fs, testDir, segfile.SegmentSuffix); got != 3000+2*segfile.RecordHeadSize {
		t.Errorf("the segments hold %d bytes", got)
	}
	costs("a commit with nothing to stage", 2, func() error { return s.Commit(c.add(0)) })
	costs("a batch", 3, func() error { return s.Commit(c.span(3, 50)...) })
	costs("pruning", 0, s.Prune)
}

func TestNothingWaitsForAnFsyncThatItDoesNotNeed(t *testing.T) {
	var hold atomic.Bool
	held, release := make(chan bool), make(chan bool)
	c, fs := newHistory(1), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSync(op) && hold.CompareAndSwap(true, false) {
			held <- true
			<-release
		}
		return nil
	}))
	s := c.open(t, fs, Options{})
	c.commitTo(t, s, 40)
	during := func(slow func() error, f func()) {
		done := make(chan error)
		hold.Store(true)
		go func() { done <- slow() }()
		<-held
		f()
		release <- true
		ok(t, <-done)
	}
	x, y := c.blob(10), c.blob(10)
	ok(t, s.Stage(x))
	during(s.Sync, func() { ok(t, s.Stage(y)) })
	ok(t, s.Sync())
	block := c.add(0, x, y)
	during(func() error { return s.Commit(block) }, func() {
		ok(t, s.Prune())
		c.agrees(t, s)
		if _, staged := s.Staged(x.Commitment()); !staged || s.Bounds().Tip.Height != 40 {
			t.Error("the commit showed before it was durable")
		}
	})
}

func TestALongStallTakesBoundedSpace(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, fs, Options{})
	c.commitTo(t, s, 5)
	committed, locked := bytesIn(t, fs, testDir, segfile.SegmentSuffix), c.blob(1000)
	ok(t, s.stageRow(locked))
	for round := range 1000 {
		ok(t, errors.Join(s.StageRows(6, c.row(c.MaxBlobs, 1000)), s.Sync()))
		if round%97 == 96 {
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			s = c.open(t, fs, Options{})
		}
		ok(t, s.keepRow(locked))
		// The garbage of the segment with committed blobs stays, besides the latest.
		limit := committed + int64(2*(garbageBlocks+2)*c.MaxBlobs*1000)
		if got, n := bytesIn(t, fs, testDir, segfile.SegmentSuffix), len(files(t, fs, testDir, segfile.SegmentSuffix)); got > limit || n > 3 {
			t.Fatalf("round %d: %d segments hold %d bytes", round, n, got)
		}
		if _, staged := s.Staged(locked.Commitment()); !staged {
			t.Fatalf("round %d lost the locked blob", round)
		}
	}
	loser := c.blob(10)
	ok(t, s.Stage(loser))
	ok(t, s.Commit(c.add(0, locked)))
	if _, staged := s.Staged(loser.Commitment()); staged {
		t.Error("a blob is still staged after the commit")
	}
	c.agrees(t, s)
}

func TestBackfillIsInvisibleAndHarmless(t *testing.T) {
	c, fork := newHistory(1), newHistory(2)
	s := c.open(t, vfs.NewMem(), Options{})
	c.commitTo(t, s, 5)
	ok(t, s.Backfill(c.expired(3, 20)))
	ok(t, s.Backfill(fork.expired(10, 14)))
	c.agrees(t, s)
	fails(t, s.FastForward(c.span(21, 21)[0]), nil)
	fails(t, s.FastForward(fork.span(15, 15)[0]), nil)

	c.commitTo(t, s, 25)
	c.agrees(t, s)
	for _, h := range fork.headers(10, 14) {
		for _, ref := range h.Blobs {
			if _, found, err := s.Newest(ref.Commitment); found || err != nil {
				t.Fatalf("a blob that was only backfilled: found is %t, error %v", found, err)
			}
		}
	}
}

func TestBackfillResumesAndFastForwards(t *testing.T) {
	t.Parallel()
	c, fs := newHistory(1), vfs.NewCrashableMem()
	c.grow(200)
	s := c.open(t, fs, Options{})
	c.commitTo(t, s, 5)
	missing := func(target uint64, want string) {
		t.Helper()
		link, missing, err := s.Missing(c.blocks[target].Header().Brief())
		ok(t, err)
		got := "nothing"
		if missing && link.Hash == c.blocks[link.Height].Hash() {
			got = fmt.Sprint(link.Height)
		}
		if got != want || missing == (want == "nothing") {
			t.Fatalf("below %d, %+v is missing; want %s", target, link, want)
		}
	}
	missing(100, "99")
	downward := c.headers(70, 99)
	slices.Reverse(downward)
	ok(t, s.Backfill(chaintest.Outlines(downward)))
	fails(t, s.Backfill(chaintest.Outlines(append(c.headers(60, 64), c.headers(66, 69)...))), nil)

	// After a crash the window's edge has moved on.
	s = c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), Options{})
	missing(100, "69")
	missing(130, "129")
	ok(t, s.Backfill(c.expired(110, 129)))
	missing(130, "109")
	ok(t, s.Backfill(c.expired(90, 109)))
	missing(130, "69")
	for high := uint64(69); high > 10; high -= 3 { // More runs than there are spans.
		ok(t, s.Backfill(c.expired(high-2, high)))
	}
	missing(130, "9")
	fails(t, s.FastForward(c.blocks[130]), nil)
	c.commitTo(t, s, 12)
	missing(130, "nothing")

	for _, edge := range []uint64{120, 125, 126, 180} {
		if edge == 180 {
			missing(edge, "179")
			ok(t, s.Backfill(c.expired(130, 179)))
		}
		ok(t, s.FastForward(c.blocks[edge]))
		if got := s.Bounds(); got != (Bounds{Tip: c.anchor(edge), Earliest: edge, Kept: edge}) {
			t.Fatalf("bounds are %+v after a fast-forward to %d", got, edge)
		}
		ok(t, s.Prune())
		c.agrees(t, s)
	}
	fails(t, s.FastForward(c.blocks[180]), nil)
	c.commitTo(t, s, 200)
	c.agrees(t, s)

	// An archive may begin late, and gives up nothing in a later jump.
	archive := c.open(t, vfs.NewMem(), Options{Archive: true})
	ok(t, errors.Join(archive.Backfill(c.expired(1, 9)), archive.FastForward(c.blocks[10])))
	c.jump(t, archive, 200)
	c.lacks(t, archive, Span{Low: 1, High: 9}, Span{Low: 11, High: 199})
}

func FuzzDecoders(f *testing.F) {
	blob := chaintest.Blob([]byte("blob"))
	f.Add(append(segfile.RecordsOf(blob)[0].Head[:], blob.Bytes()...))
	f.Add(segfile.Layout{Floor: 1, End: segfile.Location{Segment: 3, Offset: 9}, Runs: []segfile.Run{{At: segfile.Location{Segment: 1, Offset: 0}, Blobs: 1, Bytes: 9}, {At: segfile.Location{Segment: 2, Offset: 1 << 30}, Blobs: 2, Bytes: 99}}, Skipped: 7}.Encode())
	f.Add((&indexdb.State{Sequence: 7}).Encode())
	f.Add(segfile.Layout{Floor: 1, End: segfile.Location{}, Runs: make([]segfile.Run, 1400), Skipped: 0}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if l, err := segfile.DecodeLayout(data); err == nil && len(l.Runs) > min(len(data)/2, chain.MaxBlobsPerBlock) {
			t.Error("a layout has more blobs than its bytes or a block can hold")
		}
		chaintest.CapAllocation(t, 4<<10+64*len(data), func() { segfile.DecodeLayout(data); indexdb.DecodeState(data) })
		if st, err := indexdb.DecodeState(data); err == nil && !slices.Equal(st.Encode(), data) {
			t.Error("a state has two encodings")
		}
		s := segfile.New(&folder.Fuse{FS: vfs.NewMem()})
		ok(t, s.FS.MkdirAll(s.Dir, 0o700))
		rewrite(t, s.FS, s.Path(1), data)
		chaintest.CapAllocation(t, chain.MaxRowSize+chain.MaxBlobSize+256*len(data), func() {
			ok(t, s.Scan(segfile.Location{Segment: 1}, func(at segfile.Location, r segfile.Record) error {
				_, err := s.ReadRecord(segfile.Extent{At: at, Size: len(r.Body)}, func(segfile.Record) bool { return true })
				return err
			}))
		})
	})
}
