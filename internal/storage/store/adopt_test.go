package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/storage/store/internal/salvage"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// adopt makes a whole pass, as a node does after a jump.
func adopt(t *testing.T, s *Store) *Adoption {
	t.Helper()
	a, err := s.Adoption()
	for ok(t, err); !a.Done(); {
		ok(t, errorOf(a.Step()))
	}
	return a
}

func (c *history) servesBlobs(t *testing.T, s *Store, from, to uint64) {
	t.Helper()
	for _, b := range c.span(from, to) {
		if got, err := s.Blobs(b.Header().Height); !slices.EqualFunc(b.Header().Blobs, got, chain.BlobRef.Matches) {
			t.Fatalf("block %d is not served: %v", b.Header().Height, err)
		}
	}
}

// Blocks come by sync or as staged rows, among failed rounds and restarts. Any of the segments may have been moved aside.
func TestAnArchiveWithoutIndexAndCatalogServesEveryBlobAgain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, fs, options := newHistory(seed), vfs.NewCrashableMem(), Options{Archive: true, SegmentBytes: 30_000}
			s := c.open(t, fs, options)
			c.jumpTo(t, s, 6)
			ok(t, s.Fill(c.span(1, 5)...))
			for _, b := range c.span(7, 40) {
				if h := b.Header(); len(h.Blobs) > 0 && c.rand.IntN(2) == 0 {
					ok(t, errors.Join(s.StageRows(h.Height, chain.NewRow(h.Blobs, b.Blobs(), nil)), s.Stage(c.blob(2*leastVoid))))
				} else if c.rand.IntN(2) == 0 {
					ok(t, s.Stage(b.Blobs()[:len(h.Blobs)/2]...))
				}
				if c.rand.IntN(6) == 0 {
					ok(t, s.Close())
					s = c.open(t, fs, options)
				}
				ok(t, s.Commit(b))
			}
			ok(t, errors.Join(s.Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))
			older, _, err := s.salvage.BeforeNewest(segfile.Location{}, c.rand.Int64N(bytesIn(t, fs, testDir, segfile.SegmentSuffix)))
			ok(t, errors.Join(err, s.salvage.MoveAside(older)))

			s, _ = c.rebuilt(t, fs, options)
			c.jumpTo(t, s, 100)
			adopt(t, s)
			for range 2 {
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				s, _ = c.rebuilt(t, fs, options)
				c.servesBlobs(t, s, 1, 40)
				c.agrees(t, s, ErrSkipped, ErrDamaged)
				ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir), fs.RemoveAll(testDir+"/"+salvage.UnclaimedDir), fs.RemoveAll(testDir+"/blobs/"+salvage.UnclaimedDir)))
			}
		})
	}
}

func TestDamageToWhatWasSetAsideCostsNoLaterBlock(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	ok(t, errors.Join(s.Commit(c.add(0, c.blob(2000))), s.Commit(c.add(0, c.blob(2000))), s.Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))
	s, _ = c.rebuilt(t, fs, archive)
	for path := range files(t, fs, testDir, salvage.PackSuffix) {
		data := contents(t, fs, path)
		data[0] ^= 1
		rewrite(t, fs, path, data)
	}
	c.jumpTo(t, s, 60)
	adopt(t, s)
	c.servesBlobs(t, s, 2, 2)
}

func TestAnOlderBlockIsHeldWithThoseOfItsBlobsThatHaveCome(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s, b := c.open(t, fs, archive), c.add(0, c.blob(100), c.blob(200), c.blob(300))
	c.jumpTo(t, s, 60)
	for _, blobs := range [][]chain.Blob{nil, b.Blobs()[1:2]} {
		if taken, err := s.Shelve(b.Header(), blobs); taken != (blobs != nil) || err != nil {
			t.Fatalf("with %d blobs: %v, %v", len(blobs), taken, err)
		}
	}
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	ok(t, DiscardIndex(fs, testDir))
	s, _ = c.rebuilt(t, fs, archive)
	fails(t, errorOf(s.Blob(1, 0)), ErrDamaged)
	ok(t, errorOf(s.Blob(1, 1)))
	fails(t, errorOf(s.Blob(1, 2)), ErrDamaged)
	ok(t, s.Repair(b))
	c.agrees(t, s, ErrSkipped)
}

// A store that keeps only the retry window writes no tables, like every store of 1.0.0.
func TestAnArchiveWithoutTablesLacksNoBlockAfterAnAdoption(t *testing.T) {
	for seed := range uint64(4) {
		c, fs := newHistory(seed), vfs.NewMem()
		s := c.open(t, fs, Options{})
		ok(t, s.Commit(c.add(0)))
		c.commitTo(t, s, 8)
		ok(t, errors.Join(s.Close(), c.open(t, fs, archive).Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))

		s, _ = c.rebuilt(t, fs, archive)
		c.jumpTo(t, s, 60)
		ok(t, s.Fill(c.span(9, 59)...))
		adopt(t, s)
		c.servesBlobs(t, s, 1, 8)
		if gaps, _, err := s.Gaps(1); len(gaps) > 0 || err != nil {
			t.Errorf("seed %d: it lacks %v, %v", seed, gaps, err)
		}
	}
}

func withForgottenNamespace(t *testing.T) (*history, *Store) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(s.Commit(c.add(0, c.blob(100), c.blob(200))), s.Close(), c.open(t, fs, archive).Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))
	for range 59 { // None has the second blob's namespace.
		c.add(0, c.blob(100))
	}
	s, _ = c.rebuilt(t, fs, archive)
	c.jumpTo(t, s, 60)
	return c, s
}

func TestAnArchiveServesAnUndescribedBlobWhoseNamespaceIsForgotten(t *testing.T) {
	c, s := withForgottenNamespace(t)
	adopt(t, s)
	for i, want := range c.blocks[1].Blobs() {
		blob, errBlob := s.Blob(1, i)
		data, commitment, err := s.Peek(1, i, new(Buffer))
		if err := errors.Join(errBlob, err); err != nil || blob.Commitment() != want.Commitment() || chain.Sum(data) != commitment || commitment != want.Commitment() {
			t.Errorf("a blob that is on its disk is not served: %v", err)
		}
	}
	ok(t, s.fuse.FS.RemoveAll(s.fuse.FS.PathJoin(testDir, "unclaimed")))
	fails(t, errorOf(s.Blob(1, 1)), ErrSkipped)
}

func TestAnArchiveGivesAReceiptForAnUndescribedBlobWhoseNamespaceIsForgotten(t *testing.T) {
	bug := known.Open(t, 3205, "has no receipt")
	_, s := withForgottenNamespace(t)
	adopt(t, s)
	if _, err := s.Receipt(1, 1); err != nil {
		bug.Errorf("a blob that is on its disk has no receipt: %v", err)
	}
}

func TestAnAdoptionNamesTheBlocksThatItCannotPlace(t *testing.T) {
	c, s := withForgottenNamespace(t)
	wantUnplaced(t, adopt(t, s), 1)
	ok(t, s.Commit(c.add(0, c.blob(100), c.blob(200))))
	adopt(t, s)
	c.servesBlobs(t, s, 1, 1)
}

func TestAnAdoptionDamagesNoEmptyBlockThatWasNeverHeld(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	ok(t, errors.Join(s.Commit(c.add(0, c.blob(100))), s.Stage(c.blob(100)), s.Close(), DiscardIndex(fs, testDir)))
	for range 59 {
		c.add(0)
	}
	s, _ = c.rebuilt(t, fs, archive)
	c.jumpTo(t, s, 60)
	adopt(t, s)
	fails(t, errorOf(s.Proof(2)), ErrSkipped)
}

func TestASkippedRepeatStaysSkippedThoughTwoEntriesAreLost(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	for height := 1; height <= 103; height++ {
		if height == 5 {
			c.add(0, c.blocks[2].Blobs()...)
		} else {
			c.add(0, c.blob(20))
		}
	}
	s := c.open(t, fs, archive)
	c.commitTo(t, s, 4)
	c.jump(t, s, 100)
	c.commitTo(t, s, 103)
	ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
	spoilEntries(t, c, fs, 2, 100)
	s, _ = c.rebuilt(t, fs, archive)
	if _, err := s.Proof(5); !errors.Is(err, ErrSkipped) {
		t.Errorf("a block that it never held gets: %v", err)
	}
}
