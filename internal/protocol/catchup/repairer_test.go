package catchup

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// newRepairing returns a Repairer and the blocks of its store, which a picture describes:
// a dot is an empty block, an o one with a blob, and an x one whose blob has been lost.
func newRepairing(t *testing.T, picture string) (*Repairer, *hosttest.Host, []chain.Block) {
	return newRepairingWith(t, picture, store.Options{SegmentBytes: 1})
}

func newRepairingWith(t *testing.T, picture string, options store.Options) (*Repairer, *hosttest.Host, []chain.Block) {
	env, host := hosttest.New(t, tiny.Network, chain.PublicKey{1})
	disk := vfs.NewMem()
	s, err := store.Open(disk, "store", tiny.Genesis, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	var blocks []chain.Block
	for i, kind := range picture {
		var blobs []chain.Blob
		if kind != '.' {
			blobs = append(blobs, chaintest.Blob([]byte{byte(i)}))
		}
		blocks = append(blocks, tiny.Block(s.Bounds().Tip, "demo", blobs...))
		if err = s.Commit(blocks[i]); err == nil && kind == 'x' {
			names, _ := disk.List("store/blobs")
			err = disk.Remove("store/blobs/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".seg") })))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err = s.Close(); err == nil { // Only a store that was opened with blocks awaits a survey.
		s, err = store.Open(disk, "store", tiny.Genesis, options)
	}
	if err != nil {
		t.Fatal(err)
	}
	env.Store = s
	return NewRepairer(env, New(tiny.Charter, false, 0, 0)), host, blocks
}

func wantListed(t *testing.T, s *Syncer, want ...span) {
	t.Helper()
	if got := s.backlog.damaged; !slices.Equal(got, want) {
		t.Errorf("the repairs are %v, not %v", got, want)
	}
}

func TestAStoreIsSurveyedOnceAtTheStart(t *testing.T) {
	m, host, _ := newRepairing(t, "oxxoxo")
	m.syncer.RepairRun(0, 0) // Only pruned heights lie below the first that is kept.
	for range 2 {
		m.Tend()
	}
	if !host.RunBackground() || host.RunBackground() {
		t.Error("there was not exactly one survey")
	}
	wantListed(t, m.syncer, span{2, 3}, span{5, 5})
}

func TestARepairLooksForMoreDamageAsFarAsTheNextBlobOnEitherSide(t *testing.T) {
	m, host, blocks := newRepairing(t, "x.xxxoxx.x")
	m.Store([]chain.Block{blocks[2], blocks[3], blocks[6], blocks[7]})
	if len(host.Work) != 1 || len(host.Events) > 0 {
		t.Fatal("the loop has written them itself")
	}
	if host.RunBackground(); len(host.Work) != 4 || len(host.Events) != 4 {
		t.Errorf("it looks in %d places, and reported %d repairs", len(host.Work), len(host.Events))
	}
	for host.RunBackground() {
	}
	wantListed(t, m.syncer, span{1, 1}, span{5, 5}, span{10, 10})
}

func TestARepairThatCannotBeStoredStopsTheNode(t *testing.T) {
	m, host, _ := newRepairing(t, "x")
	m.Store(tiny.blocks[:1])
	if host.RunBackground(); m.env.Err() == nil || len(host.Events) > 0 {
		t.Error("another block was taken for a repair")
	}
}

func TestAServerThatCannotReadABlockRepairsIt(t *testing.T) {
	m, _, _ := newRepairing(t, "oxo")
	s := newServing(t, chain.PublicKey{9})
	s.env.Store = m.env.Store
	asker := s.follower(2)
	s.OnRequest(asker, &wire.SyncRequest{From: 2, Count: 1})
	s.replies(asker)
	wantListed(t, s.syncer, span{2, 2})
}

func TestEachDamagedBlockIsCountedOnceAndReadersCanListOnlySoMany(t *testing.T) {
	s := New(tiny.Charter, false, 0, 0)
	s.Repair(0)
	s.RepairRun(3, 6)
	s.Repair(4)
	s.RepairRun(1, 8)
	wantListed(t, s, span{1, 8})
	if p := s.Progress(); p.Repairs != 8 {
		t.Errorf("it counts %d blocks", p.Repairs)
	}
	for i := range uint64(2 * maxRepairs) {
		s.Repair(10 + 2*i)
	}
	if b := s.backlog; len(b.urgent) != maxRepairs || len(b.damaged) != 1+maxRepairs || !b.damaged.has(4) {
		t.Errorf("%d repairs are listed", len(b.damaged))
	}
}

func TestALongRunOfDamageGetsOneRequestForEachPeerAndFourInAll(t *testing.T) {
	s := newScript(t, tiny)
	s.moveTo(100)
	s.peer("a", 0)
	s.peer("b", 0)
	s.RepairRun(1, 90)
	s.asks(0, "a:1-2 b:3-4")
	s.asks(timing.SyncHedge, "")
	for _, name := range []string{"c", "d", "e"} {
		s.peer(name, 0)
	}
	s.asks(0, "c:1-2 d:3-4") // Those that are late are asked for again.
}

func TestOnlySoManyRepairsAreUnderWayAndEachIsSoonAskedOfTheNextPeer(t *testing.T) {
	s := newScript(t, tiny)
	s.moveTo(100)
	s.peer("a", 0)
	s.peer("b", 0)
	s.RepairRun(1, 2)
	s.asks(0, "a:1-2")
	s.wakesAfter(timing.SyncHedge)
	s.asks(timing.SyncHedge, "b:1-2")
	for height := uint64(20); height < 30; height += 2 {
		s.RepairRun(height, height)
	}
	s.prove()
	s.asks(0, "a:20-20 a:22-22")
	s.Hint(s.peer("c", 0).key(), 1, s.now)
	s.asks(0, "")
}

func TestANodeThatBecomesAnArchiveSeeksWhatItHadPruned(t *testing.T) {
	h, disk := newHistory(200, 56*time.Second, 1, 100), vfs.NewMem()
	env, host := hosttest.New(t, h.Network, chain.PublicKey{1})
	s, err := store.Open(disk, "store", h.Genesis, store.Options{})
	if err == nil {
		err = errors.Join(s.Commit(h.blocks...), s.Close())
	}
	if err == nil {
		env.Store, err = store.Open(disk, "store", h.Genesis, store.Options{Archive: true})
	}
	if err != nil {
		t.Fatal(err)
	}
	defer env.Store.Close()
	m := NewRepairer(env, New(h.Charter, true, 0, 0))
	NewScout(m.syncer, chain.PublicKey{}, []wire.Contact{{Key: chain.PublicKey{2}, Name: "twin"}}, nil)
	for m.Tend(); host.RunBackground(); {
	}
	if older := m.syncer.Progress().Older; older.From != 1 || older.Missing != s.Bounds().Kept-1 || older.Search == "" {
		t.Errorf("its older blocks are %+v", older)
	}
}

func TestTheSearchForSpareCopiesGoesRoundAllRunsAndTakesEverySingleBlockEachTime(t *testing.T) {
	s := New(tiny.Charter, false, 0, 0)
	s.RepairRun(7, 9)
	s.RepairRun(2, 3)
	s.Repair(20)
	var from uint64
	for _, want := range []heights{{{2, 3}, {7, 7}, {20, 20}}, {{8, 9}, {20, 20}}, {{2, 3}, {7, 7}, {20, 20}}} {
		var got heights
		if got, from = s.backlog.sample(from, 3); !slices.Equal(got, want) {
			t.Errorf("it takes %v, not %v", got, want)
		}
	}
}

func TestANodeIsNotWholeHoweverSlowlyItsBlocksComeBack(t *testing.T) {
	for _, pause := range []time.Duration{time.Second / (goodPace + 1), time.Second, time.Hour} {
		m, host, blocks := newRepairing(t, strings.Repeat("x", 100)+"o")
		m.syncer.AddPeer(chain.PublicKey{2}, 0)
		for i, b := range blocks[:100] {
			for m.Tend(); host.RunBackground(); {
			}
			if host.Time = host.Time.Add(pause); m.env.Store.Wholeness().IsWhole() {
				t.Fatalf("with a block every %s, it counts as whole after %d", pause, i)
			}
			m.Store([]chain.Block{b})
			host.RunBackground()
		}
		if w := m.env.Store.Wholeness(); !w.IsWhole() {
			t.Errorf("with all blocks back, it is %s", w.Reason())
		}
	}
}

func TestANodeIsNotWholeUntilItsSurveyHasReachedTheTip(t *testing.T) {
	// Nothing expires, so the loss is beyond what the survey's first call covers.
	m, host, _ := newRepairingWith(t, strings.Repeat(".", 8<<10)+"xo", store.Options{SegmentBytes: 1, Archive: true})
	m.Tend()
	m.syncer.AddPeer(chain.PublicKey{2}, 0)
	for calls := 1; host.RunBackground(); calls++ {
		if m.env.Store.Wholeness().IsWhole() {
			t.Fatalf("after %d calls the node counts as whole", calls)
		}
	}
	wantListed(t, m.syncer, span{8<<10 + 1, 8<<10 + 1})
}

func TestASurveyThatFailsIsTriedAgainAndCountsUntilItSucceeds(t *testing.T) {
	env, host := hosttest.New(t, tiny.Network, chain.PublicKey{1})
	disk, refusals := vfs.NewMem(), 0
	s, err := store.Open(disk, "store", tiny.Genesis, store.Options{})
	if err == nil {
		err = errors.Join(s.Commit(tiny.Block(tiny.Anchor(), "demo", chaintest.Blob([]byte("lost")))), s.Close(), disk.Remove("store/blobs/0000000001.seg"))
	}
	if err == nil {
		env.Store, err = store.Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpStat && strings.HasSuffix(op.Path, ".seg") && refusals > 0 { // The index calls this from its own goroutines.
				refusals--
				return syscall.ENOMEM
			}
			return nil
		})), "store", tiny.Genesis, store.Options{})
	}
	if err != nil {
		t.Fatal(err)
	}
	defer env.Store.Close()
	m := NewRepairer(env, New(tiny.Charter, false, 0, 0))
	refusals = 2
	for range 3 {
		for m.Tend(); host.RunBackground(); {
		}
		if host.Time = host.Time.Add(timing.SyncTimeout); env.Store.Wholeness().IsWhole() {
			t.Fatal("the store counts as whole")
		}
	}
	wantListed(t, m.syncer, span{1, 1})
}

// Blocks that repeat a blob can share its record, so the repair of one repairs the others.
func TestAListedBlockThatHasBecomeWholeIsTakenOffTheList(t *testing.T) {
	m, host, _ := newRepairing(t, "oxo")
	m.syncer.RepairRun(1, 2)
	for range 2 {
		for m.Tend(); host.RunBackground(); {
		}
		host.Time = host.Time.Add(timing.SyncHedge)
	}
	wantListed(t, m.syncer, span{2, 2})
}

// The store wrote no table for the block, and no other has its namespace.
func TestABlockWhoseBlobsAreSetAsideIsNotCalledGone(t *testing.T) {
	h, disk := newHistory(0, time.Second, 0, 0), vfs.NewMem()
	env, host := hosttest.New(t, h.Network, chain.PublicKey{1})
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	s, err := store.Open(disk, "store", h.Genesis, store.Options{})
	must(err, disk.MkdirAll("store/blobs/unclaimed", 0o700))
	must(s.Commit(h.Block(s.Bounds().Tip, "rare", chaintest.Blob([]byte("only")))), vfs.Copy(disk, "store/blobs/0000000001.seg", "store/blobs/unclaimed/0000000001.seg"))
	for s.Bounds().Kept < 100 {
		must(s.Commit(h.Block(s.Bounds().Tip, "demo")))
	}
	must(s.Close())
	for _, searches := range []bool{true, false} {
		env.Store, err = store.Open(disk, "store", h.Genesis, store.Options{Archive: true})
		must(err)
		m := NewRepairer(env, New(h.Charter, true, 0, 0))
		NewScout(m.syncer, chain.PublicKey{}, nil, nil)
		for m.Tend(); host.RunBackground(); {
		}
		m.syncer.clock.now = host.Now()
		if older := m.syncer.Progress().Older; older.Missing == 0 || (older.Search != "") != searches {
			t.Errorf("with the folder %t, its older blocks are %+v", searches, older)
		}
		must(env.Store.Close(), disk.RemoveAll("store/blobs/unclaimed"))
	}
}
