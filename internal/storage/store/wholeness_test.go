package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/salvage"
)

// fullOf returns a store with blocks of two blobs each, all in one segment.
func (c *history) fullOf(t *testing.T, fs vfs.FS, options Options, tip int) *Store {
	s := c.open(t, fs, options)
	for range tip {
		ok(t, s.Commit(c.add(0, c.blob(100), c.blob(200))))
	}
	return s
}

func wantDamage(t *testing.T, s *Store, damaged, lost uint64) {
	t.Helper()
	surveyed(t, s)
	if w := s.Wholeness(); w.Damaged != damaged || w.Lost != lost || w.IsWhole() != (damaged == 0) {
		t.Fatalf("%d blocks are damaged and %d lost, but the store says %+v", damaged, lost, w)
	}
}

func TestDamageThatAReadHasFoundOutlastsARestartAndTheIndex(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s := c.fullOf(t, fs, archive, 10)
	at := placesOf(t, s, 4)[1]
	data := contents(t, fs, s.segments.Path(at.Segment))
	data[at.Offset+20] ^= 1
	ok(t, s.Close())
	rewrite(t, fs, s.segments.Path(at.Segment), data)
	if s = c.open(t, fs, archive); s.Wholeness().IsWhole() {
		t.Error("the store is whole before its survey")
	}
	ok(t, errors.Join(s.NoteDamage(3), s.NoteDamage(4), s.NoteDamage(11)))
	wantDamage(t, s, 1, 0)
	ok(t, errors.Join(s.NoteLost([]uint64{3, 4}), s.Close()))
	offline, err := OpenToRead(fs, testDir, c.Genesis, archive)
	if ok(t, err); offline.Wholeness().Lost != 1 || offline.Wholeness().From != 5 {
		t.Errorf("the closed store says %+v", offline.Wholeness())
	}
	ok(t, offline.Close())
	s = c.open(t, fs, archive)
	wantDamage(t, s, 0, 1)

	ok(t, errors.Join(s.Close(), DiscardIndex(fs, testDir)))
	s, _ = c.rebuilt(t, fs, archive)
	wantDamage(t, s, 1, 0)
	ok(t, errors.Join(s.Put(c.blocks[4]), s.Close(), DiscardIndex(fs, testDir)))
	s, _ = c.rebuilt(t, fs, archive)
	wantDamage(t, s, 0, 0)
}

// The first repair gives the segment its full length, so only the record can tell that the others are missing.
func TestAHalfRepairedSegmentIsNotWholeAfterTheIndexIsLost(t *testing.T) {
	for _, scene := range []string{"surveyed", "unnoticed", "with a damaged copy of the record"} {
		t.Run(scene, func(t *testing.T) {
			c, fs := newHistory(1), vfs.NewMem()
			s := c.fullOf(t, fs, archive, 10)
			ok(t, errors.Join(s.Close(), fs.Remove(s.segments.Path(1))))
			if s = c.open(t, fs, archive); scene != "unnoticed" {
				wantDamage(t, s, 10, 0)
			}
			ok(t, errors.Join(s.Put(c.blocks[10]), s.Close(), DiscardIndex(fs, testDir)))
			if scene == "with a damaged copy of the record" {
				rewrite(t, fs, s.damagePath(), contents(t, fs, s.damagePath())[1:])
			}
			s, _ = c.rebuilt(t, fs, archive)
			if got := surveyed(t, s); !slices.Equal(got[:min(9, len(got))], []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9}) || s.Wholeness().IsWhole() {
				t.Fatalf("only the blocks %v count as damaged", got)
			}
			ok(t, s.Put(c.span(1, 10)...))
			wantDamage(t, s, 0, 0)
		})
	}
}

func TestALostBlockCountsAgainIfMoreOfItGoes(t *testing.T) {
	for _, scene := range []string{"its file goes", "another blob rots"} {
		t.Run(scene, func(t *testing.T) {
			c, fs := newHistory(1), vfs.NewMem()
			s := c.fullOf(t, fs, archive, 1)
			places, path := placesOf(t, s, 1), s.segments.Path(1)
			ok(t, errors.Join(s.Close(), fs.Remove(path)))
			s = c.open(t, fs, archive)
			wantDamage(t, s, 1, 0)
			ok(t, errors.Join(s.NoteLost([]uint64{1}), s.Close()))
			s = c.open(t, fs, archive)
			wantDamage(t, s, 0, 1) // Its file is still missing, which is no news.

			_, err := s.PutSome(1, nil, c.blocks[1].Blobs()[:1])
			ok(t, errors.Join(err, s.NoteDamage(1)))
			wantDamage(t, s, 0, 1)
			data := contents(t, fs, path)
			if data[places[0].Offset+20] ^= 1; scene == "its file goes" {
				ok(t, fs.Remove(path))
			} else {
				rewrite(t, fs, path, slices.Concat(data, make([]byte, 300))) // No survey shows that.
				ok(t, s.NoteDamage(1))
			}
			wantDamage(t, s, 1, 0)
		})
	}
}

// Block 3 is empty, and lies between two that have come without their certificates.
func TestAnAdoptionOfTheLastOwedBlockEndsTheDebt(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	for height := 1; height <= 5; height++ {
		c.add(0, []chain.Blob{c.blob(100)}[:min(1, (height+2)%5)]...)
	}
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(c.takeBase(s, 1, 5), s.Put(c.blocks[1]), fs.MkdirAll(fs.PathJoin(testDir, salvage.UnclaimedDir), 0o700)))
	for _, height := range []uint64{2, 4} {
		ok(t, errorOf(s.PutSome(height, c.blocks[height].Header(), c.blocks[height].Blobs())))
	}
	if adopt(t, s); s.FirstHeld(3) != 3 || s.Bounds().IsFilling() {
		t.Errorf("it holds the blocks from %d on, and owes %+v", s.FirstHeld(3), s.Bounds().Debt)
	}
}

func TestABlockBelowABaseCountsUntilItIsWholeOrLost(t *testing.T) {
	for _, hasRefs := range []bool{false, true} {
		c, fs := newHistory(1), vfs.NewMem()
		for range 10 {
			c.add(0, c.blob(100), c.blob(200))
		}
		s, headers := c.open(t, fs, Options{}), c.expired(1, 9)
		if hasRefs {
			headers[4] = c.blocks[5].Header().Outline()
		}
		ok(t, errors.Join(s.Backfill(headers), s.Base(c.blocks[10]), s.Put(slices.Concat(c.span(1, 3), c.span(6, 9))...)))
		_, err := s.PutSome(4, c.blocks[4].Header(), c.blocks[4].Blobs()[:1])
		ok(t, errors.Join(err, s.NoteLost([]uint64{5}), s.Close()))
		s = c.open(t, fs, Options{})
		wantDamage(t, s, 1, 1)
		fails(t, errorOf(s.Blob(5, 0)), ErrDamaged)
		ok(t, s.Put(c.span(4, 5)...))
		wantDamage(t, s, 0, 0)
		c.agrees(t, s)
	}
}

func TestTheDamageInMemoryIsThatOfTheIndex(t *testing.T) {
	s, random := newHistory(1).open(t, vfs.NewMem(), Options{}), rand.New(rand.NewPCG(1, 0))
	for range 300 {
		changes := s.index.NewBatch()
		for range random.IntN(8) {
			if height := 1 + random.Uint64N(40); random.IntN(4) == 0 {
				changes.DeleteHeights(indexdb.TagDamaged, height, height+random.Uint64N(1+random.Uint64N(30)))
			} else if random.IntN(3) == 0 {
				changes.SetLost(height, random.IntN(2))
			} else {
				changes.SetDamaged(height)
			}
		}
		ok(t, s.ledger.Apply(changes, *s.ledger.State()))
		kept := s.Damage().Runs
		if ok(t, s.index.LoadDamage()); !slices.Equal(kept, s.Damage().Runs) {
			t.Fatalf("memory has %v, and the index %v", kept, s.Damage().Runs)
		}
	}
}

// Owed blocks are written without the lock that a base takes. Here its bounds appear while the index is asked whether the block is held.
func TestASecondBaseFailsNoWriteOfAnOwedBlock(t *testing.T) {
	c, fs := joinedChain(), vfs.NewMem()
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(c.takeBase(s, longReach, longBase), s.Put(c.blocks[2000:2200]...), s.Put(c.blocks[2201:2400]...), s.index.DB.Flush(), s.Close()))
	var second *indexdb.State
	s = newStore(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if second != nil && op.Kind == errorfs.OpFileReadAt {
			s.ledger.Show(second)
		}
		return nil
	})), testDir, c.Genesis, Options{})
	ok(t, s.load(true))
	defer s.Close()
	second = new(*s.ledger.State())
	second.Unlinked = Span{Low: 1, High: 3000}
	if own, err := s.ledger.Lacking(2200); own != nil || err != nil || s.ledger.State() != second {
		t.Errorf("with the debt %+v it finds the block's place (%t): %v", s.Bounds().Debt, own != nil, err)
	}
}

func TestAWriteBeforeTheFirstSurveyHidesNoLostFile(t *testing.T) {
	for name, write := range map[string]func(*Store, chain.Block) error{
		"a block": func(s *Store, b chain.Block) error { return s.Put(b) },
		"blobs": func(s *Store, b chain.Block) error {
			return errorOf(s.PutSome(b.Header().Height, b.Header(), b.Blobs()))
		},
	} {
		c, fs := newHistory(1), vfs.NewMem()
		for range 3 {
			c.add(0, c.blob(100))
		}
		s := c.open(t, fs, archive)
		c.jumpTo(t, s, 60)
		ok(t, s.Put(c.blocks[1]))
		ok(t, errors.Join(fs.Remove(s.segments.Path(placesOf(t, s, 1)[0].Segment)), s.Close()))
		s = c.open(t, fs, archive)
		if ok(t, write(s, c.blocks[3])); !slices.Contains(surveyed(t, s), 1) {
			t.Errorf("after a write of %s, the lost block is not on record", name)
		}
	}
}
