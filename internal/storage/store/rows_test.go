package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// newWideHistory returns a chain whose blocks may have thousands of blobs.
func newWideHistory() *history {
	c := newHistory(1)
	c.Network = chaintest.New(1, func(p *chain.Params) {
		p.Retention.Duration, p.MaxBlobs, p.BlockBytes = testRetention, 4096, 8<<20
	})
	return c
}

func (c *history) row(blobs, size int) *chain.Row {
	var refs []chain.BlobRef
	var all []chain.Blob
	for range blobs {
		b := c.blob(size)
		refs, all = append(refs, b.Ref(chain.Namespace([]string{"a", "b", "c"}[c.rand.IntN(3)]))), append(all, b)
	}
	return chain.NewRow(refs, all, nil)
}

// addRows appends a block that skips the blobs at some positions.
func (c *history) addRows(rows []*chain.Row, skipped ...int) chain.Block {
	parent := c.anchor(uint64(len(c.blocks) - 1))
	draft, skips, position := *c.Header(parent, "a"), chain.Set(nil), 0
	var blobs []chain.Blob
	for _, row := range rows {
		for _, b := range row.Blobs() {
			if position++; slices.Contains(skipped, position-1) {
				skips.Add(position - 1)
			} else {
				blobs = append(blobs, b)
			}
		}
	}
	draft.SetRows(rows, skips)
	c.blocks = append(c.blocks, c.Commit(c.Extend(parent, draft), blobs...))
	return c.blocks[len(c.blocks)-1]
}

func mustHaveRows(t *testing.T, s *Store, rows ...*chain.Row) {
	t.Helper()
	for i, row := range rows {
		if got, staged := s.StagedRow(row.Ref()); !staged || !bytes.Equal(got.Append(nil), row.Append(nil)) {
			t.Errorf("row %d is not staged", i)
		}
	}
}

func TestStagedRowsOutliveAPowerCutAndAreNotWrittenAgain(t *testing.T) {
	c, fs := newWideHistory(), vfs.NewCrashableMem()
	s, rows := c.open(t, fs, Options{}), []*chain.Row{c.row(200, 50), c.row(3, chain.MaxBlobSize)}
	ok(t, errors.Join(s.StageRows(1, rows...), s.StageRows(1, rows[0]), s.StageRows(0, c.row(1, 50)), s.Sync()))
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	s = c.open(t, fs, Options{})
	if mustHaveRows(t, s, rows...); !slices.Equal(s.StagedRows(), []chain.RowRef{rows[0].Ref(), rows[1].Ref()}) {
		t.Errorf("the staged rows are %v", s.StagedRows())
	}
	before := bytesIn(t, fs, testDir, segfile.SegmentSuffix)
	ok(t, s.Commit(c.addRows(rows)))
	if l, err := s.ledger.Layout(1); err != nil || len(l.Runs) != 2 || bytesIn(t, fs, testDir, segfile.SegmentSuffix) != before || len(s.StagedRows()) > 0 {
		t.Errorf("the commit has written blobs, or has left rows staged: %+v, %v", l, err)
	}
	c.agrees(t, c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), Options{}))
}

func TestFailedRoundsTakeBoundedRoomAndLeaveTheRowsToKeep(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s, kept := c.open(t, fs, Options{}), c.row(3, 1000)
	ok(t, errors.Join(s.Commit(c.add(0)), s.StageRows(2, kept), s.Sync()))
	for range 40 {
		ok(t, errors.Join(s.StageRows(2, c.row(c.MaxBlobs, 1000)), s.UnstageRows([]chain.RowRef{kept.Ref()})))
		if size := bytesIn(t, fs, testDir, segfile.SegmentSuffix); size > int64((garbageBlocks+1)*c.MaxBlobs*1100) {
			t.Fatalf("%d bytes are staged", size)
		}
		again := c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), Options{})
		mustHaveRows(t, again, kept)
		ok(t, again.Close())
	}
}

// A block that was locked under an earlier format has its blobs staged without rows.
func TestBlobsOfNoRowStayUntilTheFirstHeaderOfThisVersion(t *testing.T) {
	c := newHistory(1)
	s, loose := c.open(t, vfs.NewMem(), Options{}), c.blob(10)
	for height, stays := range []bool{true, false} {
		ok(t, errorOf(s.stage(segfile.RecordsOf(loose))))
		for range garbageBlocks + 1 {
			ok(t, errors.Join(s.StageRows(uint64(height)+1, c.row(c.MaxBlobs, 10)), s.UnstageRows(nil)))
		}
		if _, staged := s.Staged(loose.Commitment()); staged != stays {
			t.Errorf("at height %d it is staged: %t", height, staged)
		}
		ok(t, s.Commit(c.add(0)))
	}
}

func TestSkippedBlobsAreInNoAnswerThroughARestartARebuildAndExpiry(t *testing.T) {
	t.Parallel()
	c, fs := newWideHistory(), vfs.NewMem()
	s, rows := c.open(t, fs, Options{}), []*chain.Row{c.row(150, 20), c.row(2, 20), c.row(150, 20)}
	ok(t, errors.Join(s.StageRows(1, rows...), s.Commit(c.addRows(rows, 0, 7, 8, 149, 150, 151, 301))))
	for _, change := range []func(){
		func() {},
		func() { ok(t, s.Close()); s = c.open(t, fs, Options{}); ok(t, s.RecallRecent()) },
		func() { ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir))); s, _ = c.rebuilt(t, fs, Options{}) },
		func() { c.commitTo(t, s, 70) },
	} {
		change()
		c.agrees(t, s)
		ok(t, s.Check(1))
		for _, ref := range c.blocks[1].Header().Skipped {
			_, found, err := s.Newest(ref.Commitment)
			_, repeats, errRepeat := s.Repeat(ref, 0)
			if ok(t, errors.Join(err, errRepeat)); found || repeats {
				t.Fatal("a skipped blob is found")
			}
		}
	}
}

func TestALookupTellsAManifestFromItsBytesAndANearMissFromAHit(t *testing.T) {
	c := newHistory(1)
	s, b := c.open(t, vfs.NewMem(), Options{}), c.blob(100)
	plain, marked, near := b.Ref("a"), b.Ref("a"), b.Commitment()
	marked.Manifest, near[31] = true, ^near[31]
	ok(t, s.Commit(c.addRows([]*chain.Row{chain.NewRow([]chain.BlobRef{marked, plain}, []chain.Blob{b, b}, nil)})))
	if _, found, err := s.Newest(near); found || err != nil {
		t.Errorf("another commitment with the same trace is found: %v", err)
	}
	for _, tip := range []uint64{1, 70} {
		c.commitTo(t, s, tip)
		for index, ref := range []chain.BlobRef{marked, plain} {
			if place, found, err := s.NewestOf(ref, 1); !found || err != nil || place.Index != index {
				t.Errorf("at tip %d, blob %d is at %+v: %v", tip, index, place, err)
			}
		}
	}
}

func TestNewBlobsAreJudgedWithoutTheIndex(t *testing.T) {
	t.Parallel()
	c, fs := newWideHistory(), vfs.NewMem()
	s := c.open(t, fs, Options{})
	for range 80 {
		ok(t, s.Commit(c.addRows([]*chain.Row{c.row(200, 8)})))
	}
	for range 2 {
		tip, passed := s.Bounds().Tip, 0
		for range 1000 {
			if !s.recent.excludes(c.Genesis, chain.TraceOf(c.blob(8).Ref("a")), tip.Elapsed-c.PostLifetime()) {
				passed++
			}
		}
		if passed > 30 || s.recent.below.Height == 0 {
			t.Errorf("%d of 1000 need the index, and the filters begin above block %d", passed, s.recent.below.Height)
		}
		for _, h := range c.headers(1, 80) {
			for _, asOf := range []time.Duration{0, tip.Elapsed - c.PostLifetime(), tip.Elapsed} {
				if _, repeats, err := s.Repeat(h.Blobs[0], asOf); err != nil || repeats != c.IsRepeat(asOf, h.Elapsed) {
					t.Fatalf("as of %s, a blob of block %d repeats: %t, %v", asOf, h.Height, repeats, err)
				}
			}
		}
		ok(t, s.Close())
		s = c.open(t, fs, Options{})
		ok(t, s.RecallRecent())
	}
}

func TestAnExpiredBlobLeavesOnlyItsTrace(t *testing.T) {
	const blobs = 1000
	var sizes [2]int64
	for i := range sizes {
		c, fs := newWideHistory(), vfs.NewMem()
		c.addRows([]*chain.Row{c.row(1+i*blobs, 8)})
		for range catfile.EntriesPerFile + 100 {
			c.add(0)
		}
		s := c.open(t, fs, Options{SegmentBytes: 1})
		ok(t, errors.Join(s.Commit(c.blocks[1]), s.Commit(c.blocks[2:len(c.blocks)-1]...), s.Commit(c.blocks[len(c.blocks)-1]), s.Prune()))
		sizes[i] = bytesIn(t, fs, testDir+"/headers", "") + bytesIn(t, fs, testDir+"/blobs", "")
		if _, err := s.index.Header(1); !errors.Is(err, indexdb.ErrNoRefs) {
			t.Errorf("the index still has the references: %v", err)
		}
	}
	if more := sizes[1] - sizes[0]; more > 32*blobs+100 { // The entries that are left name later offsets.
		t.Errorf("%d more blobs have left %d more bytes", blobs, more)
	}
}

func TestAnEmptyBlockCostsTheCatalogTheSameUnderAnyLimit(t *testing.T) {
	var sizes []int64
	for _, c := range []*history{newHistory(1), newWideHistory()} {
		fs := vfs.NewMem()
		ok(t, c.open(t, fs, Options{}).Commit(c.add(0), c.add(0)))
		sizes = append(sizes, bytesIn(t, fs, testDir, catfile.CatalogSuffix))
	}
	if sizes[0] != sizes[1] {
		t.Errorf("the files have %v bytes", sizes)
	}
}

// The entry, the row's table and the index are lost together. Only a peer or a file of whole headers can then say which blobs the block has.
func TestABlockWhoseReferencesAreLostIsFoundByItsTracesAndRepaired(t *testing.T) {
	t.Parallel()
	for _, filed := range []bool{false, true} {
		t.Run(fmt.Sprint("filed ", filed), func(t *testing.T) {
			c, fs := newHistory(1), vfs.NewMem()
			c.add(0)
			b := c.add(0, c.blob(100), c.blob(100))
			for c.add(0); filed && len(c.blocks) <= catfile.EntriesPerFile; {
				c.add(0)
			}
			s := c.open(t, fs, smallArchive)
			ok(t, errors.Join(s.Commit(c.blocks[1:]...), s.Prune(), s.Close(), DiscardIndex(fs, testDir)))
			spoilEntries(t, c, fs, 2)
			rewrite(t, fs, s.segments.Path(1), contents(t, fs, s.segments.Path(1))[:2*(segfile.RecordHeadSize+100)])
			s = c.open(t, fs, smallArchive)
			for progress, rebuilding := s.Rebuilding(); rebuilding; progress, rebuilding = s.Rebuilding() {
				if progress.Missing.Height > 0 {
					ok(t, s.Backfill(c.expired(2, 2)))
				}
				ok(t, s.StepRebuild())
			}
			c.agrees(t, s, ErrDamaged)
			if _, err := s.Blobs(2); (err == nil) != filed || !slices.Equal(surveyed(t, s), []uint64{2}) {
				t.Fatalf("its blobs give %v, and the survey %v", err, surveyed(t, s))
			}
			ok(t, errors.Join(s.Repair(b), s.Check(2)))
			c.agrees(t, s)
		})
	}
}

func TestLargeAndSmallAppendsMixOnARealDisk(t *testing.T) {
	c, dir := newWideHistory(), t.TempDir()
	s, err := Open(vfs.Default, dir, c.Genesis, Options{})
	ok(t, err)
	defer s.Close()
	for height := range uint64(3) {
		rows := []*chain.Row{c.row(3, 77), c.row(6, chain.MaxBlobSize-1), c.row(6, chain.MaxBlobSize), c.row(1, 5000)}
		ok(t, errors.Join(s.StageRows(height+1, rows[0]), s.StageRows(height+1, rows[1:3]...), s.StageRows(height+1, rows[3])))
		mustHaveRows(t, s, rows...)
		ok(t, s.Commit(c.addRows(rows)))
	}
	c.agrees(t, s)
}

// The record is wrong under a good checksum, as bad memory would leave it.
func TestACheckFindsAReferenceThatIsNotTheHeaders(t *testing.T) {
	c, fs := newWideHistory(), vfs.NewMem()
	s := c.open(t, fs, Options{})
	ok(t, s.Commit(c.addRows([]*chain.Row{c.row(3, 10)}, 1)))
	for _, harm := range []func(*chain.Header){func(h *chain.Header) { h.Blobs[0].Namespace = "other" }, func(h *chain.Header) { h.Skipped[0].Size++ }} {
		h, err := chain.DecodeHeader(c.blocks[1].Header().Append(nil))
		ok(t, err)
		harm(h)
		changes := s.index.NewBatch()
		changes.SetRefs(h)
		ok(t, s.ledger.Apply(changes, *s.ledger.State()))
		fails(t, s.Check(1), ErrCorrupt)
		fails(t, s.Close(), ErrCorrupt)
		s = c.open(t, fs, Options{})
	}
}
