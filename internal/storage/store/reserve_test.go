package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

var archive = Options{Archive: true}

// jumpTo has a store skip all blocks below a height.
func (c *history) jumpTo(t *testing.T, s *Store, height uint64) {
	t.Helper()
	ok(t, s.Backfill(c.expired(1, height-1)))
	ok(t, s.FastForward(c.span(height, height)[0]))
}

func wantSettled(t *testing.T, s *Store, want ...Span) {
	t.Helper()
	ok(t, s.SettleReserve())
	if gaps, _, err := s.Gaps(1); err != nil || !slices.Equal(gaps, want) {
		t.Fatalf("its gaps are %v, not %v: %v", gaps, want, err)
	}
}

func wantReserved(t *testing.T, s *Store, want int) {
	t.Helper()
	if blocks, err := s.Reserved(); err != nil || len(blocks) != want {
		t.Fatalf("the reserve has %d blocks, not %d: %v", len(blocks), want, err)
	}
}

func rewriteTwins(t *testing.T, fs vfs.FS, path string, data []byte) {
	t.Helper()
	rewrite(t, fs, path, bytes.Clone(data))
	rewrite(t, fs, path+twinSuffix, data)
}

func TestEitherFileOfABatchRepairsTheOther(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	ok(t, s.Reserve(c.span(2, 9)...))
	for _, f := range s.reserve.files {
		rewrite(t, fs, s.reservePath(f.name), nil)
		fails(t, s.checkReserve(), ErrDamaged)
		wantReserved(t, s, 8)
		ok(t, s.checkReserve())
	}
}

func TestTheReserveOutlastsAPowerCutAtEveryStep(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, fs, archive)
	cut := func() {
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		s = c.open(t, fs, archive)
	}
	c.commitTo(t, s, 4)
	ok(t, s.Reserve(slices.Concat(c.span(9, 12), c.span(6, 7))...))
	ok(t, s.Reserve(c.span(13, 30)...))
	cut()
	ok(t, s.SettleReserve())
	wantReserved(t, s, 24)
	c.jumpTo(t, s, 20)
	for range 2 {
		cut()
		wantSettled(t, s, Span{Low: 5, High: 5}, Span{Low: 8, High: 8})
	}
	c.jumpTo(t, s, 40)
	wantSettled(t, s, Span{Low: 5, High: 5}, Span{Low: 8, High: 8}, Span{Low: 31, High: 39})
	wantReserved(t, s, 0)
	cut()
	c.agrees(t, s, ErrSkipped)
}

func TestTheReserveOutlastsTheIndex(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	c.commitTo(t, s, 4)
	ok(t, s.Reserve(c.span(6, 9)...))
	ok(t, s.Close())
	ok(t, DiscardIndex(fs, testDir))
	s, _ = c.rebuilt(t, fs, archive)
	c.jumpTo(t, s, 10)
	wantSettled(t, s, Span{Low: 5, High: 5})
}

func TestTheReserveGoesOnceItsBlocksAreCommitted(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	wantSettled(t, s)
	ok(t, s.Reserve(c.span(2, 9)...))
	c.commitTo(t, s, 9)
	wantSettled(t, s)
	if left := files(t, fs, s.reservePath(""), ""); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}

func TestNoBlockOfAnotherBranchIsFilledInFromTheReserve(t *testing.T) {
	c := newHistory(1)
	other := &history{c.Network, slices.Clone(c.blocks), newHistory(2).rand}
	s := c.open(t, vfs.NewMem(), archive)
	ok(t, s.Reserve(c.span(2, 5)...))
	ok(t, s.Reserve(other.span(2, 5)...))
	ok(t, s.Reserve(other.span(6, 9)...))
	c.jumpTo(t, s, 10)
	wantSettled(t, s, Span{Low: 1, High: 1}, Span{Low: 6, High: 9})
	c.agrees(t, s, ErrSkipped)
}

// A syncer may fetch again what it was not told of at its start, from peers that have lost some of it since.
func TestNoBatchOfTheReserveReplacesAnother(t *testing.T) {
	c := newHistory(1)
	s := c.open(t, vfs.NewMem(), archive)
	ok(t, s.Reserve(c.span(2, 9)...))
	ok(t, s.Reserve(slices.Concat(c.span(2, 3), c.span(8, 9))...))
	c.jumpTo(t, s, 10)
	wantSettled(t, s, Span{Low: 1, High: 1})
}

func TestNoDamageGetsFromTheReserveIntoTheStore(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	for range 3 {
		c.add(0, c.blob(20))
	}
	ok(t, s.Reserve(c.span(2, 3)...))
	path := s.reservePath(s.reserve.files[0].name)
	whole := contents(t, fs, path)
	for i := range len(whole) / 2 {
		damaged := bytes.Clone(whole)
		damaged[i] ^= 0x80
		rewriteTwins(t, fs, s.reservePath(s.reserve.files[0].name), damaged)
		wantReserved(t, s, 1) // Damage costs no other block.
	}
	c.jumpTo(t, s, 4)
	wantSettled(t, s, Span{Low: 1, High: 2})
}

func TestNoBlobPassesForARecordOfADamagedReserve(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	first := c.add(0)
	header, certificate := first.Header().Append(nil), first.Certificate().Append(nil)
	certificate[len(certificate)-1] ^= 1
	proof := slices.Concat(header, certificate)
	head, err := binary.Append(nil, binary.BigEndian, reservedHead{crc32.Update(s.catalog.Seed, folder.Castagnoli, proof), [2]uint32{uint32(len(header)), uint32(len(certificate))}})
	ok(t, err)
	ok(t, s.Reserve(c.add(0, chaintest.Blob(append(head, proof...))), c.add(0, c.blob(20))))
	path := s.reservePath(s.reserve.files[0].name)
	rewriteTwins(t, fs, path, contents(t, fs, path)[1:])
	c.jumpTo(t, s, 4)
	wantSettled(t, s, Span{Low: 1, High: 2})
}

func TestAFileOfTheReserveThatCannotBeReadIsKeptForTheNextStart(t *testing.T) {
	var failing atomic.Bool
	c, fs := newHistory(1), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileRead && strings.Contains(op.Path, reserveDir) {
			return syscall.EIO
		}
		return nil
	}))
	s := c.open(t, fs, archive)
	ok(t, s.Reserve(c.span(2, 9)...))
	c.jumpTo(t, s, 10)
	failing.Store(true)
	wantSettled(t, s, Span{Low: 1, High: 9})
	ok(t, s.Close())
	failing.Store(false)
	wantSettled(t, c.open(t, fs, archive), Span{Low: 1, High: 1})
}

func TestVerifyFindsDamageToTheReserveUntilAStartHasMetIt(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, archive)
	c.commitTo(t, s, 4)
	ok(t, s.Reserve(c.span(6, 9)...))
	path := s.reservePath(s.reserve.files[0].name)
	ok(t, s.Close())
	wantDamaged := func(want int) {
		t.Helper()
		if damaged, err := c.verify(fs); err != nil || len(damaged) != want {
			t.Fatalf("verify finds %v, and should find %d: %v", damaged, want, err)
		}
	}
	data := contents(t, fs, path)
	rewrite(t, fs, path+".new", data[:9]) // as a crash leaves it
	wantDamaged(0)
	data[0] ^= 1
	rewriteTwins(t, fs, path, data)
	wantDamaged(1)

	s = c.open(t, fs, archive)
	wantReserved(t, s, 3)
	ok(t, s.Close())
	wantDamaged(0)
	s = c.open(t, fs, archive)
	c.jumpTo(t, s, 10)
	wantSettled(t, s, Span{Low: 5, High: 6})
}

func TestADamagedFileOfTheReserveWaitsForTheCharterOfItsBlocks(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	c.grow(4)
	c.setRetention(time.Hour)
	first := c.height() + 2
	s := c.open(t, fs, archive)
	c.commitTo(t, s, 2)
	ok(t, s.Reserve(c.span(first, first+3)...))
	path := s.reservePath(s.reserve.files[0].name)
	rewriteTwins(t, fs, path, contents(t, fs, path)[1:])
	c.jumpTo(t, s, first+4)
	ok(t, s.Close())

	s, err := Open(fs, testDir, c.Copy(), archive)
	ok(t, err)
	ok(t, errors.Join(s.SettleReserve(), s.Close()))
	wantSettled(t, c.open(t, fs, archive), Span{Low: 3, High: first})
}
