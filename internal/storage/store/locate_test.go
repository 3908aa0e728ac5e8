package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

func spoilBlob(t testing.TB, s *Store, fs vfs.FS, height uint64, index int) {
	t.Helper()
	at := placesOf(t, s, height)[index]
	path := s.segments.Path(at.Segment)
	data := contents(t, fs, path)
	data[at.Offset+segfile.RecordHeadSize] ^= 1
	rewrite(t, fs, path, data)
}

// Block 450 repeats a blob of block 1. It was filled in, and then its entry and its own record of that blob rotted.
func TestARebuildThatResumesAmidSkippedBlocksBorrowsNoRecordThatIsPrunedEarlier(t *testing.T) {
	t.Parallel()
	c, fs := newHistory(1), vfs.NewMem()
	repeated := c.blob(100)
	c.add(0, repeated)
	for range 448 {
		c.add(0, c.blob(3000), c.blob(3000))
	}
	filled := c.add(0, repeated, c.blob(100))
	s := c.open(t, fs, smallKeeper)
	c.commitTo(t, s, 40)
	c.jump(t, s, 500)
	ok(t, s.Fill(filled))
	spoilBlob(t, s, fs, 450, 0)
	ok(t, s.Close())
	spoilEntries(t, c, fs, 450)
	ok(t, DiscardIndex(fs, testDir))

	for s = c.open(t, fs, smallKeeper); s.ledger.State().Rebuild.Located <= 40; ok(t, s.StepRebuild()) {
		if p, _ := s.Rebuilding(); p.Missing.Height > 0 {
			ok(t, s.Backfill(chaintest.Outlines(c.headers(1, p.Missing.Height))))
		}
	}
	ok(t, s.Close())
	s, _ = c.rebuilt(t, fs, smallKeeper)
	ok(t, s.Repair(filled))
	c.commitTo(t, s, 695)
	ok(t, s.Prune())
	ok(t, errorOf(s.Blobs(450)))
}

func TestARebuildThatCannotFindABlobForgetsNoStagedOne(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	for range 6 {
		c.add(0, c.blob(100), c.blob(100))
	}
	s, locked := c.open(t, fs, Options{}), c.blocks[6].Blobs()
	c.commitTo(t, s, 5)
	ok(t, errors.Join(s.Stage(locked...), s.Sync()))
	spoilBlob(t, s, fs, 3, 0)
	spoilEntries(t, c, fs, 3)
	for range 2 { // The second rebuild finds what the first has repaired.
		ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
		s, _ = c.rebuilt(t, fs, Options{})
		ok(t, s.Repair(c.blocks[3]))
		for i, b := range locked {
			if _, staged := s.Staged(b.Commitment()); !staged {
				t.Fatalf("blob %d of the undecided block is forgotten", i)
			}
		}
		c.agrees(t, s)
	}
}

// An earlier version put a blob that a rebuild could not find in a new segment above all others.
func TestARebuildTakesNoReservedSegmentForStagedBlobs(t *testing.T) {
	for _, height := range []uint64{1, 2} {
		c, fs := newHistory(1), vfs.NewMem()
		s := c.open(t, fs, Options{})
		ok(t, s.Commit(c.add(0, c.blob(100)), c.add(0, c.blob(100))))
		l, err := s.ledger.Layout(height)
		l.Runs[0].At = segfile.Location{Segment: 5}
		changes := s.index.NewBatch()
		changes.Set(indexdb.Key(indexdb.TagLayout, height), l.Encode())
		ok(t, errors.Join(err, s.ledger.Apply(changes, *s.ledger.State()), s.putBack([]segfile.Location{l.Runs[0].At}, c.blocks[height].Blobs()), s.catalog.CopyEntry(height)))
		ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
		s, _ = c.rebuilt(t, fs, Options{})
		for range 2 * garbageBlocks * c.MaxBlobs {
			ok(t, errors.Join(s.stageRow(c.blob(10)), s.keepRow()))
		}
		c.agrees(t, s)
	}
}

// Blocks 2 to 4 have the same bytes, and come in one batch.
func TestARebuildKeepsAnOlderBlockThatRepeatsAnotherOfItsBatch(t *testing.T) {
	for _, spoilt := range [][]uint64{{2}, {3}, {4}, {2, 3}, {2, 4}} {
		c, fs := newHistory(1), vfs.NewMem()
		repeated := c.blob(100)
		c.add(0, c.blob(100))
		c.add(0, repeated)
		c.add(0, repeated, repeated)
		c.add(0, repeated)
		s := c.open(t, fs, smallKeeper)
		ok(t, s.Commit(c.span(1, 5)...))
		c.jump(t, s, 50)
		spoilEntries(t, c, fs, spoilt...)
		for range 2 {
			ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
			s, _ = c.rebuilt(t, fs, smallKeeper)
			for height := uint64(1); height <= 4; height++ {
				if _, err := s.Blobs(height); err != nil {
					t.Errorf("without the entries %v: %v", spoilt, err)
				}
			}
			ok(t, s.Repair(c.blocks[spoilt[0]]))
		}
	}
}

// Blocks 3 and 7 were skipped, and have the same bytes as block 50, to which the store jumped. Peers still have some of them.
func TestASecondRebuildKeepsAnOlderBlockWhoseRecordASkippedOneHasTaken(t *testing.T) {
	t.Parallel()
	for _, repairs := range [][]uint64{{3}, {3, 7}, {50, 7, 3}, {7, 50}} {
		c, fs := newHistory(1), vfs.NewCrashableMem()
		repeated := c.blob(100)
		for height := 1; height <= 50; height++ {
			if height == 3 || height == 7 || height == 50 {
				c.add(0, repeated)
			} else {
				c.add(0, c.blob(100))
			}
		}
		s := c.open(t, fs, smallKeeper)
		c.commitTo(t, s, 2)
		ok(t, errors.Join(s.Backfill(chaintest.Outlines(c.headers(1, 49))), s.FastForward(c.blocks[50]))) // A rebuild can guess only by whole headers.
		c.commitTo(t, s, 52)
		c.jump(t, s, 100)
		spoilEntries(t, c, fs, 50)
		for done := range len(repairs) + 1 {
			ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
			s, _ = c.rebuilt(t, fs, smallKeeper)
			for _, height := range append([]uint64{50}, repairs[:done]...) {
				if _, err := s.Blobs(height); err != nil {
					t.Fatalf("after the repair of %v, a block that was held is given up: %v", repairs[:done], err)
				}
			}
			if done < len(repairs) {
				ok(t, s.Repair(c.blocks[repairs[done]]))
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				s = c.open(t, fs, smallKeeper)
				ok(t, s.Check(repairs[done]))
			}
		}
	}
}
