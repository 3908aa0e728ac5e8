package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// A base at longBase needs the headers from longReach on, and no others.
const longBase, longReach = 5000, 700

// joinedChain is shared, since it takes a second to make. Its window has 4,700 blocks, so it starts among the headers that a base does without.
var joinedChain = sync.OnceValue(func() *history { return newLongHistory(1, 4600*time.Second) })

func newLongHistory(seed uint64, retention time.Duration) *history {
	c := newHistory(seed)
	c.Network = chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = retention })
	for range longBase + 20 {
		var blobs []chain.Blob
		if height := len(c.blocks); height%7 == 0 || height > longBase-5 {
			blobs = append(blobs, c.blob(40), c.blob(60))
		}
		c.add(0, blobs...)
	}
	return c
}

func (c *history) takeBase(s *Store, lowest, base uint64) error {
	if err := s.Backfill(c.expired(lowest, base-1)); err != nil {
		return err
	}
	return s.Base(c.blocks[base])
}

// payDebt does what a node does, from wherever the store stands: some headers, some blocks, and so on.
func (c *history) payDebt(s *Store) error {
	for b := s.Bounds(); b.IsFilling(); b = s.Bounds() {
		var err error
		if low := max(b.Earliest, b.Unplaced().High+1, max(b.Lacks, 1500)-1499); low <= b.Lacks {
			err = s.Put(c.blocks[low : b.Lacks+1]...)
		} else if err = s.Link(c.expired(max(b.Unlinked.Low, max(b.Unlinked.High, 400)-399), b.Unlinked.High)); err == nil {
			err = s.SettleDebt(0)
		}
		if err != nil {
			return err
		}
	}
	return s.Prune()
}

// deniesNothing checks a sample of blocks: each answer is exact, or says that the store cannot know. It must know from the height that it calls whole.
func (c *history) deniesNothing(t *testing.T, s *Store) {
	t.Helper()
	b := s.Bounds()
	if b.Earliest > 1 && !c.Expired(c.anchor(b.Earliest), b.Tip) {
		t.Fatalf("the window starts too late: %+v", b)
	}
	for height := uint64(7); height <= b.Tip.Height; height += 7 * 13 {
		want := c.blocks[height].Blobs()[0]
		excused := func(err error) bool {
			return height < b.Whole() && IsUnfetched(err) || height < b.Earliest && errors.Is(err, ErrPruned)
		}
		if got, err := s.Blob(height, 0); !excused(err) && !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Fatalf("block %d gives %v with the bounds %+v", height, err, b)
		}
		if place, _, err := s.Newest(want.Commitment()); place.Height != height && !(b.HidesAny(height, b.Tip.Height) && errors.Is(err, ErrUnlinked)) {
			t.Fatalf("the blob of block %d is at %d, %v with the bounds %+v", height, place.Height, err, b)
		}
		ok(t, s.Check(height))
	}
	ok(t, s.Err())
}

func (c *history) isFull(t *testing.T, s *Store) {
	t.Helper()
	b := s.Bounds()
	if gaps, _, err := s.Gaps(0); b.IsFilling() || len(gaps) > 0 || err != nil || c.Expired(c.anchor(b.Earliest+1), b.Tip) {
		t.Fatalf("the bounds are %+v, with the gaps %v: %v", b, gaps, err)
	}
	c.deniesNothing(t, s)
}

func TestABaseKnowsWhatItLacksAndFillsItsWindow(t *testing.T) {
	t.Parallel()
	c, fs := joinedChain(), vfs.NewCrashableMem()
	s := c.open(t, fs, Options{})
	fails(t, c.takeBase(s, longBase-3000, longBase), nil) // That is less than the retry window.
	ok(t, c.takeBase(s, longReach, longBase))
	if b := s.Bounds(); b.Earliest != 1 || b.Whole() != longBase || b.Debt != (Debt{Lacks: longBase - 1, Unlinked: Span{Low: 1, High: longReach - 1}}) {
		t.Fatalf("the bounds are %+v", b)
	}
	c.commitTo(t, s, longBase+10)
	ok(t, errors.Join(s.RecallRecent(), s.Prune(), s.Put(c.blocks[longReach-5:longReach+5]...))) // Those have no place yet.
	c.deniesNothing(t, s)

	_, _, err := s.Newest(chain.Hash{1})
	fails(t, err, ErrUnlinked)
	_, err = s.List("a", 1, 0, longBase, 10)
	fails(t, err, ErrUnlinked)
	fails(t, s.Rewind(longBase-1), ErrSkipped)
	if place, found, err := s.Repeat(c.blocks[4900].Header().Blobs[0], s.Bounds().Tip.Elapsed); !found || place.Height != 4900 || err != nil {
		t.Fatalf("a repeat of block 4900 is found at %d: %v", place.Height, err)
	} else if _, found, err := s.Repeat(chain.BlobRef{Namespace: "a"}, 0); found || err != nil {
		t.Fatalf("a new blob is not called new: %v", err)
	}
	ok(t, s.Put(c.blocks[4000]))
	fails(t, s.Rewind(4000), nil) // It could not judge the next block.
	fails(t, s.Link(newHistory(2).expired(longReach-3, longReach-1)), nil)

	for file := range s.HeaderFiles() + 1 {
		_, err := s.RepairHeaders(file)
		ok(t, err)
	}
	ok(t, s.Close())
	if damage, err := c.verify(fs); len(damage) > 0 || err != nil {
		t.Fatalf("Verify finds %v, %v", damage, err)
	}
	s = c.open(t, fs, Options{})
	ok(t, c.payDebt(s))
	c.isFull(t, s)
	if _, found, err := s.Newest(chain.Hash{1}); found || err != nil {
		t.Fatalf("a full store cannot deny a blob: %v", err)
	}
	ok(t, s.Close())
	if damage, err := c.verify(fs); len(damage) > 0 || err != nil {
		t.Fatalf("Verify finds %v, %v", damage, err)
	}
	ok(t, DiscardIndex(fs, testDir))
	s, fetched := c.rebuilt(t, fs, Options{})
	if c.isFull(t, s); fetched > 0 {
		t.Fatalf("the rebuild of a full store fetched %d headers", fetched)
	}
}

func TestAPowerCutAtEveryWriteOfAJoin(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c, disk := joinedChain(), vfs.NewCrashableMem()
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	s := c.open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// Between two syncs, a cut leaves the same but for what is unsynced.
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpRename {
			mu.Lock()
			defer mu.Unlock()
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(cuts) % 2), RNG: rand.New(rand.NewPCG(uint64(len(cuts)), 0))}))
		}
		return nil
	})), Options{})
	ok(t, errors.Join(c.takeBase(s, longReach, longBase), c.payDebt(s), s.Close()))
	var filling atomic.Int32
	checkCuts(t, cuts, func(t *testing.T, i int, fs *vfs.MemFS) {
		s := c.open(t, fs, Options{})
		if c.deniesNothing(t, s); s.Bounds().IsFilling() {
			filling.Add(1)
		}
		if i%11 == 0 && s.Bounds().Tip.Height == 0 { // To go on from each cut would take a minute.
			ok(t, c.takeBase(s, longReach, longBase))
		}
		if i%11 == 0 {
			ok(t, c.payDebt(s))
			c.isFull(t, s)
		}
		ok(t, s.Close())
	})
	if t.Logf("%d cuts, %d while filling", len(cuts), filling.Load()); filling.Load() < 20 {
		t.Fatal("too few cuts came while the store was filling")
	}
}

func TestARebuildBelowABaseFetchesOnlyTheHeadersThatItNeeds(t *testing.T) {
	t.Parallel()
	c, fs := joinedChain(), vfs.NewCrashableMem()
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(c.takeBase(s, longReach, longBase), s.Put(c.blocks[4500:longBase]...), s.Put(c.blocks[777]), s.Close(), DiscardIndex(fs, testDir)))
	s, _ = c.rebuilt(t, fs, Options{})
	if b := s.Bounds(); b.Lacks != 4499 || b.Unlinked.Low != 1 || b.Unlinked.High < longReach {
		t.Fatalf("the bounds are %+v", b)
	}
	c.deniesNothing(t, s)
	ok(t, c.payDebt(s))
	c.isFull(t, s)
}

func TestABaseGivesUpOnlyTheBlocksThatHaveExpired(t *testing.T) {
	t.Parallel()
	c := joinedChain()
	for tip, kept := range map[uint64]uint64{100: 101, 600: 1} {
		s := c.open(t, vfs.NewMem(), Options{})
		ok(t, errors.Join(s.Commit(c.blocks[1:tip+1]...), c.takeBase(s, longReach, longBase), s.Prune()))
		if b := s.Bounds(); b.Kept < kept || b.Earliest > 600 || b.Unlinked != (Span{Low: tip + 1, High: longReach - 1}) {
			t.Fatalf("after block %d the bounds are %+v", tip, b)
		}
		if _, err := s.Blobs(tip); errors.Is(err, ErrPruned) != (kept > 1) {
			t.Fatalf("block %d gives %v", tip, err)
		}
		c.deniesNothing(t, s)
		ok(t, c.payDebt(s))
		c.isFull(t, s)
	}
}

func TestHeadersBelowABaseThatLeadToOtherBlocksAreAFork(t *testing.T) {
	t.Parallel()
	c, other := joinedChain(), newHistory(2)
	other.Network = c.Network
	s := c.open(t, vfs.NewMem(), Options{})
	ok(t, errors.Join(s.Commit(other.span(1, 10)...), c.takeBase(s, longReach, longBase)))
	fails(t, c.payDebt(s), ErrOtherBranch)
}

func TestAFillingStoreOwesNothingThatTheOperatorCallsExpired(t *testing.T) {
	t.Parallel()
	c := joinedChain()
	s := c.open(t, vfs.NewMem(), Options{})
	ok(t, errors.Join(c.takeBase(s, longReach, longBase), s.Put(c.blocks[4900:longBase]...), s.SettleDebt(4900)))
	if b := s.Bounds(); b.Lacks != 0 || b.Oldest() != 4900 {
		t.Fatalf("the bounds are %+v", b)
	}
}

func TestAFillingStoreThatBecomesAnArchiveOwesOnlyTheChainsWindow(t *testing.T) {
	t.Parallel()
	c, fs := joinedChain(), vfs.NewMem()
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(c.takeBase(s, longReach, longBase), s.Close()))
	s = c.open(t, fs, Options{Archive: true})
	ok(t, errors.Join(s.Widen(), c.payDebt(s), s.Widen()))
	b := s.Bounds()
	if gaps, _, err := s.Gaps(0); s.MayTakeBase() || len(gaps) != 1 || gaps[0].Low != 1 || gaps[0].High >= b.Earliest || err != nil {
		t.Fatalf("the bounds are %+v, with the gaps %v: %v", b, gaps, err)
	}
}

func TestAStateHasItsDebtAsASuffix(t *testing.T) {
	full := indexdb.State{Sequence: 3, Bounds: Bounds{Earliest: 1, Kept: 1}}
	filling := full
	filling.Lacks = 5
	for _, st := range []indexdb.State{full, filling} {
		if got, err := indexdb.DecodeState(st.Encode()); err != nil || *got != st {
			t.Fatalf("%+v comes back as %+v: %v", st, got, err)
		}
	}
	if !bytes.HasPrefix(filling.Encode()[:len(filling.Encode())-1], full.Encode()) {
		t.Fatal("a debt is not a suffix")
	}
}

// A client's repeat brings a block's blobs before any peer has brought its certificate.
func TestVerifyPassesAnOwedBlockThatARepeatHasBrought(t *testing.T) {
	t.Parallel()
	c, fs := joinedChain(), vfs.NewCrashableMem()
	s := c.open(t, fs, Options{})
	ok(t, c.takeBase(s, longReach, longBase))
	_, err := s.PutSome(4900, c.blocks[4900].Header(), c.blocks[4900].Blobs())
	ok(t, errors.Join(err, s.Close()))
	damage, err := c.verify(fs)
	if ok(t, err); len(damage) > 0 {
		t.Errorf("Verify finds %v", damage)
	}

	s = c.open(t, fs, Options{})
	held, errHeld := s.Holdings()
	w, err := s.WholenessOnDisk()
	if ok(t, errors.Join(errHeld, err)); held.Damaged > 0 || w.Damaged > 0 || w.Lacks < 4900 || !s.Damage().Has(4900) || s.Damage().IsLost(4900) {
		t.Errorf("the store holds %+v, stands at %+v, and awaits repairs of %v", held, w, s.Damage())
	}
	ok(t, errors.Join(s.NoteLost([]uint64{4900}), s.Close()))
	if damage, _ := c.verify(fs); len(damage) != 1 {
		t.Errorf("once no peer has the certificate, Verify finds %v", damage)
	}
}

// A commit resets the filters just before it shows its bounds, and the chore can come between the two.
func TestTracesAreNotRecalledBelowABaseThatIsNotShownYet(t *testing.T) {
	t.Parallel()
	c := joinedChain()
	s := c.open(t, vfs.NewMem(), Options{})
	ok(t, s.Backfill(c.expired(longReach, longBase-1)))
	s.recent.reset(c.anchor(longBase - 1))
	ok(t, errors.Join(s.RecallRecent(), s.Base(c.blocks[longBase]), s.RecallRecent()))
}
