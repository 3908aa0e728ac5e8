package blobs_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/blobs/cache"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/storage/store"
)

// rowEach gives each of some blobs a row of its own.
func rowEach(blobs ...chain.Blob) (rows []*chain.Row) {
	for _, blob := range blobs {
		rows = append(rows, chaintest.Row("a", blob))
	}
	return rows
}

func namesOf(blobs ...chain.Blob) (names []chain.RowRef) {
	for _, row := range rowEach(blobs...) {
		names = append(names, row.Ref())
	}
	return names
}

// makeDurable writes a row for each of some blobs, as before a vote.
func (n *node) makeDurable(blobs []chain.Blob) bool {
	n.give(blobs...).Staging().MakeDurable(namesOf(blobs...))
	return n.Env.Err() == nil
}

func (n *node) isStaged(blob chain.Blob) bool {
	_, staged := n.Env.Store.StagedRow(chaintest.Row("a", blob).Ref())
	return staged
}

func TestARowThatWasStagedBeforeARestartIsFound(t *testing.T) {
	n, h := newNode(t, 0), net.Header(net.Anchor(), "a", blob)
	wrongSize := blob.Ref("a")
	wrongSize.Size++
	if n.Holds(h) || !n.makeDurable([]chain.Blob{blob}) {
		t.Fatal("it has the row already")
	}
	if n.restartInventory(); n.has(blob) || !n.Holds(h) || !n.has(blob) {
		t.Error("it was not found, or not kept in memory")
	}
	if _, complete := n.Gather([]chain.BlobRef{wrongSize}); complete {
		t.Error("it passed for a blob of another size")
	}
}

func TestTheRowsOfAnOldHeaderAreJoinedFromItsBlobs(t *testing.T) {
	wide := chaintest.New(7, func(p *chain.Params) { p.MaxBlobs = 20 })
	n, block := newNodeOf(t, wide, 0), several(20, 100)
	h := chaintest.InVersion(0, wide.Header(wide.Anchor(), "a", block...))
	for i, blob := range block {
		if n.Holds(h) {
			t.Fatalf("it holds the block with %d of its blobs", i)
		}
		n.Must(n.Env.Store.StageRows(1, chaintest.Row("other", blob)))
	}
	if !n.Holds(h) || len(n.Rows(h.Rows)) != 4 {
		t.Error("it does not hold the block")
	}
}

func TestOnlyTheBlobsToKeepOutliveManyFailedRounds(t *testing.T) {
	n, others := newNode(t, 0), several(100, 4)
	n.makeDurable(append(others, blob))
	n.Name(n.Heights.Current(), rowEach(others[0])...)
	if n.Staging().Unstage(namesOf(blob)); !n.isStaged(blob) || !n.isStaged(others[0]) || n.isStaged(others[1]) {
		t.Error("it should keep the lock's blob and the new stream's, and no other")
	}
}

func TestOnlyTheLatestBlobsThatAreVouchedForOutliveFailedRounds(t *testing.T) {
	n, all := newNode(t, 0), several(400, 4)
	n.makeDurable(all)
	for block := range slices.Chunk(all, 4) {
		n.Staging().Vouch(namesOf(block...))
		n.Staging().Vouch(namesOf(all[0])) // It is proposed again.
	}
	n.Staging().Unstage(nil)
	for i, blob := range all {
		if n.isStaged(blob) != (i == 0 || i >= len(all)-255) {
			t.Fatalf("blob %d is staged: %t", i, n.isStaged(blob))
		}
	}
}

func TestWhatIsVouchedForAtOneHeightIsNotKeptAtTheNext(t *testing.T) {
	n := newNode(t, 0)
	n.Staging().Vouch(namesOf(blob))
	n.Commit("a")
	n.Sweep()
	n.makeDurable(append(several(100, 4), blob))
	if n.Staging().Unstage(nil); n.isStaged(blob) {
		t.Error("it is still kept")
	}
}

// A store that rebuilds its index finds its staged blobs only as that ends, which moves the tip.
func TestWhatIsFoundStagedWhenTheTipMovesOutlivesFailedRounds(t *testing.T) {
	n := newNode(t, 0)
	n.Commit("a")
	n.Must(n.Env.Store.StageRows(2, rowEach(blob)...))
	n.Sweep()
	n.makeDurable(several(100, 4))
	if n.Staging().Unstage(nil); !n.isStaged(blob) {
		t.Error("it is gone")
	}
}

func TestJunkPushesOutNoBlobThatWasVouchedForBeforeARestart(t *testing.T) {
	n, junk := newNodeOf(t, chaintest.New(7, func(p *chain.Params) { p.MaxBlobs = 64 }), 0), several(28*64, 4)
	n.Staging().Vouch(namesOf(blob))
	n.makeDurable([]chain.Blob{blob})
	for round, named := range slices.Collect(slices.Chunk(junk, 64)) {
		if round == 8 {
			n.restartInventory()
		}
		n.makeDurable(named)
		n.Staging().Unstage(nil)
	}
	if !n.isStaged(blob) {
		t.Error("the blob that it voted for is gone")
	}
}

func TestWhatIsFoundStagedWithoutARecordOutlivesFailedRounds(t *testing.T) {
	n := newNode(t, 0)
	n.Staging().Vouch(namesOf(blob))
	n.makeDurable([]chain.Blob{blob})
	clear(n.record)
	n.restartInventory()
	n.makeDurable(several(100, 4))
	if n.Staging().Unstage(nil); !n.isStaged(blob) {
		t.Error("it is gone")
	}
}

func TestNoFloodEvictsABlobOfTheDecision(t *testing.T) {
	n, named, next, locked := newNode(t, 0), sized(1, 4), sized(2, 4), sized(3, 4)
	n.Heights.Learn(net.Block(net.Anchor(), "a", blob).Certified)
	n.Name(n.Heights.Current(), rowEach(named)...)
	n.Name(n.Heights.Next(), rowEach(next)...)
	n.PinAlso(func(pins cache.Pins) { pins.Add(namesOf(locked)) })
	before := n.Supply()
	after := n.give(blob).Supply()
	if n.give(blob); before == after || n.Supply() != after || n.Events(host.Received) != 1 {
		t.Error("the supply should change with a new blob, and only then")
	}
	const flood = 200
	n.give(named, next, locked).give(several(flood, chain.MaxBlobSize)...)
	if !n.has(blob, named, next, locked) || n.needed != 1 || n.Bytes() > flood*chain.MaxBlobSize/2 {
		t.Errorf("it holds %d bytes, and took %d blobs for needed", n.Bytes(), n.needed)
	}
	if !n.NeedsRow(namesOf(next)[0]) || n.NeedsRow(chain.RowRef{}) {
		t.Error("it is wrong about what it needs")
	}
}

func TestACommitDropsItsBlobsFromMemory(t *testing.T) {
	n := newNode(t, 0).give(blob)
	n.Commit("a", blob)
	if n.Sweep(); n.Bytes() != 0 {
		t.Errorf("%d bytes are left", n.Bytes())
	}
}

func TestAStreamsBlobsAreStagedOnceEachAsTheyArrive(t *testing.T) {
	n, own := newNode(t, 0), sized(1, 4)
	expectSyncs := func(want int) {
		t.Helper()
		if n.Staging().StageEarly(); len(n.Host.Work) != want {
			t.Fatalf("it has begun %d syncs, want %d", len(n.Host.Work), want)
		}
		n.Host.RunBackground()
	}
	n.Name(n.Heights.Current(), rowEach(blob, own)...)
	expectSyncs(0)
	n.give(blob)
	expectSyncs(1)
	n.give(sized(2, 4))
	expectSyncs(0)
	n.give(own)
	if expectSyncs(1); !n.isStaged(blob) || !n.isStaged(own) {
		t.Fatal("they are not staged")
	}

	// A later round, or height, that names the blob again may find it gone from the disk.
	n.Heights.Current().Streams().MoveTo(1)
	n.Staging().Unstage(nil)
	n.Name(n.Heights.Current(), rowEach(blob)...)
	expectSyncs(1)
	n.Commit("a")
	n.Sweep()
	n.Name(n.Heights.Current(), rowEach(blob)...)
	expectSyncs(1)
}

func TestNothingCountsAsDurableOnceTheDiskHasFailed(t *testing.T) {
	n := newNode(t, 0).give(blob)
	n.Name(n.Heights.Current(), rowEach(blob)...)
	n.Env.Check(errors.New("failed"))
	if n.Staging().StageEarly(); n.Host.Work != nil || n.makeDurable([]chain.Blob{blob}) {
		t.Fail()
	}
}

func TestAFailedSyncOfStagedBlobsStopsTheNode(t *testing.T) {
	for name, stage := range map[string]func(n *node) (durable bool){
		"in the background": func(n *node) bool { n.Staging().StageEarly(); return !n.Host.RunBackground() },
		"before a vote":     func(n *node) bool { return n.makeDurable([]chain.Blob{blob}) },
	} {
		n := newNode(t, 0).give(blob)
		var failing atomic.Bool
		s, err := store.Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				return errorfs.ErrInjected
			}
			return nil
		})), "store", net.Genesis, store.Options{})
		n.Must(err)
		n.Env.Store = s
		n.Name(n.Heights.Current(), rowEach(blob)...)
		failing.Store(true)
		if stage(n) || n.Env.Err() == nil {
			t.Errorf("%s it went unnoticed", name)
		}
		failing.Store(false)
		s.Close()
	}
}

func TestBlobsThatArriveDuringAWriteShareTheNext(t *testing.T) {
	n, block := newNode(t, 0), several(net.MaxBlobs, 5000)
	n.Name(n.Heights.Current(), rowEach(block...)...)
	for _, blob := range block {
		n.give(blob).Staging().StageEarly()
	}
	if n.isStaged(block[0]) {
		t.Fatal("it wrote on the replica's goroutine")
	}
	writes := 0
	for ; n.Host.RunBackground(); n.Staging().StageEarly() {
		writes++
	}
	if writes != 2 || !n.isStaged(block[len(block)-1]) {
		t.Errorf("it made %d writes, want 2 that hold every blob", writes)
	}
}

func TestAWriteThatACommitHasOvertakenIsLeftOut(t *testing.T) {
	n := newNode(t, 0)
	n.Staging().Persist(rowEach(blob))
	n.Commit("a", blob)
	if n.Host.FinishBackground(); n.isStaged(blob) {
		t.Error("it wrote a committed blob again")
	}
}

func TestABlobThatComesAgainStaysForAsLongAsANewOne(t *testing.T) {
	n, once := newNode(t, 0), sized(1, 4)
	n.give(once)
	for range 2 {
		n.give(blob)
		n.Commit("a")
		n.Inventory.Sweep()
	}
	if !n.has(blob) || n.has(once) {
		t.Fail()
	}
}
