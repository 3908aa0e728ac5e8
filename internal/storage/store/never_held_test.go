package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Its twins cannot repair that block, and take it over as damaged.
func TestAnAdoptionDamagesNoEmptyBlockBelowAnArchivesFirst(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	c.add(0)
	c.add(0, c.blob(100))
	c.jumpTo(t, s, 60)
	ok(t, s.Fill(c.span(2, 59)...))
	fails(t, errorOf(s.Proof(1)), ErrSkipped)
	ok(t, errors.Join(s.Stage(c.blob(100)), s.Close(), fs.Remove(s.catalog.Path(0)), DiscardIndex(fs, testDir)))

	s, _ = c.rebuilt(t, fs, archive)
	c.jumpTo(t, s, 120)
	adopt(t, s)
	if _, err := s.Proof(1); !errors.Is(err, ErrSkipped) {
		t.Errorf("a block that it never held gives: %v", err)
	}
}

// The archive has jumped over block 2 after it had stored block 1.
func TestAnAdoptionDamagesNoEmptyBlockOfALaterJump(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	ok(t, s.Commit(c.add(0, c.blob(100))))
	for len(c.blocks) < 60 {
		c.add(0)
	}
	c.jumpTo(t, s, 60)
	ok(t, s.Commit(c.add(0, c.blob(100))))
	if _, err := c.recounted(t, fs, s, 120).Proof(2); !errors.Is(err, ErrSkipped) {
		t.Errorf("a block that it never held gives: %v", err)
	}
}

func TestAnAdoptionTakesTheEmptyBlocksOfALaterJumpThatWereFetched(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	ok(t, s.Commit(c.add(0, c.blob(100))))
	for len(c.blocks) < 60 {
		c.add(0)
	}
	c.jumpTo(t, s, 60)
	ok(t, errors.Join(s.Commit(c.add(0, c.blob(100))), s.Put(c.span(30, 59)...)))
	s = c.recounted(t, fs, s, 120)
	fails(t, errorOf(s.Proof(29)), ErrSkipped)
	fails(t, errorOf(s.Proof(30)), ErrDamaged) // It is held, and has lost only its certificate.
}

func TestEmptyBlocksComeBackWithAColdDiskThatWasGivenUpBeforeAJump(t *testing.T) {
	c, fs := newHistory(1), coldDisk(t)
	ok(t, c.runAt(t, fs, 3, hdds[0]).Close())
	earlier := copyOf(fs, c)
	c.add(0)
	ok(t, c.runAt(t, fs, 40, hdds[0]).Close())
	ok(t, errors.Join(fs.RemoveAll(testDir), errorOf(vfs.Clone(earlier, fs, testDir, testDir))))
	mount := unmount(t, fs, hdds[0])
	declareLost(t, fs, hdds[0], false)
	s := c.runAt(t, fs, 3, hdds[0])
	c.jump(t, s, 200)
	mount()
	ok(t, tend(s))
	adopt(t, s)
	fails(t, errorOf(s.Proof(4)), ErrDamaged) // It is held, and has lost only its certificate.
}
