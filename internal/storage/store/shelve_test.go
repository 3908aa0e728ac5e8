package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// shelve backfills the headers through a height, and offers the store the blobs of some blocks.
func (c *history) shelve(t *testing.T, s *Store, through uint64, blocks []chain.Block) {
	t.Helper()
	ok(t, s.Backfill(c.expired(1, through)))
	for _, b := range blocks {
		_, err := s.Shelve(b.Header(), b.Blobs())
		ok(t, err)
	}
}

// holdsWithoutCertificates checks a run of blocks after a power cut, with and without the index, and then repairs them.
func (c *history) holdsWithoutCertificates(t *testing.T, fs *vfs.MemFS, options Options, first, last uint64) {
	t.Helper()
	for _, loseIndex := range []bool{false, true} {
		disk := fs.CrashClone(vfs.CrashCloneCfg{})
		if loseIndex {
			ok(t, DiscardIndex(disk, testDir))
		}
		s, _ := c.rebuilt(t, disk, options)
		for _, b := range c.span(first, last) {
			height := b.Header().Height
			if _, err := s.Blobs(height); err != nil && len(b.Blobs()) > 0 {
				t.Fatal(err)
			}
			if _, err := s.Proof(height); !errors.Is(err, ErrDamaged) && len(b.Blobs()) > 0 {
				t.Fatalf("the certificate of block %d: %v", height, err)
			}
		}
		ok(t, errors.Join(s.Repair(c.span(first, last)...), s.Fill(c.span(first, last)...)))
		c.agrees(t, s, ErrSkipped)
	}
}

func TestAJumpCanBeginWithBlocksThatHaveNoCertificates(t *testing.T) {
	t.Parallel()
	for _, options := range []Options{{}, {Archive: true}} {
		c, fs := newHistory(1), vfs.NewCrashableMem()
		s := c.open(t, fs, options)
		c.commitTo(t, s, 4)
		end := c.span(260, 260)[0]
		c.shelve(t, s, 259, c.span(252, 259))
		ok(t, s.Bridge(252, end))
		if b := s.Bounds(); b.Earliest != 252 || b.Tip.Height != 260 {
			t.Fatalf("its bounds are %+v", b)
		}
		c.holdsWithoutCertificates(t, fs, options, 252, 259)

		c.commitTo(t, s, 600)
		if ok(t, s.Prune()); !options.Archive && len(files(t, fs, testDir, segfile.ShelfSuffix)) > 0 {
			t.Error("the shelves have outlasted the window")
		}
	}
}

func TestAnOlderBlockIsHeldWithoutItsCertificate(t *testing.T) {
	c, fs, options := newHistory(1), vfs.NewCrashableMem(), Options{Archive: true}
	s := c.open(t, fs, options)
	c.shelve(t, s, 99, nil)
	ok(t, s.FastForward(c.span(100, 100)[0]))
	if taken, err := s.Shelve(c.headers(50, 50)[0], []chain.Blob{c.blob(9)}); taken || err != nil {
		t.Fatalf("a false blob: %v, %v", taken, err)
	}
	c.shelve(t, s, 99, c.span(50, 60))
	if gaps, _, err := s.Gaps(1); err != nil || len(gaps) != 2 || gaps[0] != (Span{Low: 1, High: 49}) || gaps[1] != (Span{Low: 61, High: 99}) {
		t.Fatalf("its gaps are %v: %v", gaps, err)
	}
	c.holdsWithoutCertificates(t, fs, options, 50, 60)
}

func TestNoOtherHeadersPushOutThoseThatFollowTheTip(t *testing.T) {
	c := newHistory(1)
	s := c.open(t, vfs.NewMem(), Options{})
	c.shelve(t, s, 5, c.span(1, 2))
	for i := range uint64(2 * indexdb.MaxSpans) {
		ok(t, s.Backfill(chaintest.Outlines([]*chain.Header{c.span(10+2*i, 10+2*i)[0].Header()})))
	}
	for _, b := range c.span(3, 5) {
		_, err := s.Shelve(b.Header(), b.Blobs())
		ok(t, err)
	}
	ok(t, s.Bridge(1, c.span(6, 6)[0]))
}

func TestOnlyABlocksOwnBlobsAreShelved(t *testing.T) {
	c := newHistory(1)
	s, b := c.open(t, vfs.NewMem(), Options{}), c.add(0, c.blob(100), c.blob(100))
	c.shelve(t, s, 1, nil)
	for _, blobs := range [][]chain.Blob{{b.Blobs()[0], c.blob(100)}, {b.Blobs()[1], b.Blobs()[0]}} {
		if taken, err := s.Shelve(b.Header(), blobs); taken || err != nil {
			t.Errorf("other blobs of the same sizes: %v, %v", taken, err)
		}
	}
}

func TestBridgedHeadersOutliveTheIndex(t *testing.T) {
	c, disk := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, disk, smallArchive)
	c.commitTo(t, s, 10)
	c.grow(20)
	c.shelve(t, s, 19, c.span(11, 19))
	ok(t, s.Bridge(11, c.blocks[20]))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	ok(t, DiscardIndex(crashed, testDir))
	if rebuilt, fetched := c.rebuilt(t, crashed, smallArchive); fetched > 0 || rebuilt.Bounds() != s.Bounds() {
		t.Errorf("%d headers were fetched, and the bounds went from %+v to %+v", fetched, s.Bounds(), rebuilt.Bounds())
	}
}
