package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

// recounted has a store lose its index and its catalog, and then jump to a height.
func (c *history) recounted(t *testing.T, fs vfs.FS, s *Store, height uint64) *Store {
	t.Helper()
	ok(t, errors.Join(s.Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))
	s, _ = c.rebuilt(t, fs, archive)
	c.jumpTo(t, s, height)
	adopt(t, s)
	return s
}

func TestAnAdoptionTakesNoBlockFromBeforeAnArchivesFirstForItsRepeat(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, old := c.open(t, fs, archive), c.add(0, c.blob(100))
	c.jumpTo(t, s, 60)
	ok(t, s.Commit(c.add(0, old.Blobs()...)))
	s = c.recounted(t, fs, s, 120)
	fails(t, errorOf(s.Proof(1)), ErrSkipped)
	c.servesBlobs(t, s, 61, 61)
}

func TestAnAdoptionTakesNoBlockThatHadExpired(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	for s.Bounds().Kept < 2 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
	}
	ok(t, s.Close())
	s = c.open(t, fs, archive)
	held := s.Bounds()
	ok(t, s.Widen())
	s = c.recounted(t, fs, s, 200)
	fails(t, errorOf(s.Proof(held.Kept-1)), ErrSkipped)
	c.servesBlobs(t, s, held.Kept, held.Tip.Height)
}

// After a first loss a twin gives the archive the blocks that it had jumped over, one after another.
func TestAnAdoptionTakesOldBlocksThatHaveComeIntoTheSegmentsSince(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	c.jumpTo(t, s, 60)
	ok(t, errors.Join(s.Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))
	s, _ = c.rebuilt(t, fs, archive)
	c.commitTo(t, s, 30)
	c.servesBlobs(t, c.recounted(t, fs, s, 120), 1, 30)
}

func TestAnAdoptionTakesNoEmptyBlockBelowTheFirstOnAShelf(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	c.add(0)
	c.add(0, c.blob(100))
	c.add(0)
	c.add(0, c.blob(100))
	c.jumpTo(t, s, 60)
	ok(t, s.Fill(c.span(2, 59)...))
	s = c.recounted(t, fs, s, 120)
	fails(t, errorOf(s.Proof(1)), ErrSkipped)
	fails(t, errorOf(s.Proof(3)), ErrDamaged)
	c.servesBlobs(t, s, 2, 59)
}

// A reader that lists from one of those must not hear that it has expired.
func TestAnAdoptionTakesTheFirstEmptyBlocksThatHadBeenFetched(t *testing.T) {
	for name, fetch := range map[string]func(*Store, chain.Block) error{
		"whole":                 func(s *Store, b chain.Block) error { return s.Fill(b) },
		"without a certificate": func(s *Store, b chain.Block) error { return errorOf(s.Shelve(b.Header(), nil)) },
	} {
		t.Run(name, func(t *testing.T) {
			c, fs := newHistory(1), vfs.NewMem()
			s := c.open(t, fs, archive)
			c.add(0)
			second := c.add(0)
			c.add(0, c.blob(100))
			c.jumpTo(t, s, 60)
			ok(t, errors.Join(s.Fill(c.span(3, 59)...), s.Close()))
			s = c.open(t, fs, archive)
			ok(t, fetch(s, second))
			if first := c.recounted(t, fs, s, 120).FirstHeld(1); first != 2 {
				t.Errorf("its blocks begin at %d", first)
			}
		})
	}
}
