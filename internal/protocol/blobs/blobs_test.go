package blobs_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/blobs/cache"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

const ms = time.Millisecond

var (
	// net has seven validators, of which two may lie. Four are in one region, and the rest in another.
	net      = chaintest.New(7)
	transfer = timing.Transfer(net.Charter)
	blob     = chaintest.Blob([]byte("the bytes of a rollup"))
	refs     = refsOf(blob)
)

// sized returns one of many different blobs of a size.
func sized(serial, size int) chain.Blob {
	return chaintest.Blob(binary.BigEndian.AppendUint32(bytes.Repeat([]byte{byte(serial)}, size-4), uint32(serial)))
}

func several(count, size int) (blobs []chain.Blob) {
	for i := range count {
		blobs = append(blobs, sized(i, size))
	}
	return blobs
}

func refsOf(blobs ...chain.Blob) (refs []chain.BlobRef) {
	for _, blob := range blobs {
		refs = append(refs, blob.Ref("a"))
	}
	return refs
}

func setOf(validators ...int) (s chain.Set) {
	for _, v := range validators {
		s.Add(v)
	}
	return s
}

// node is a validator with all of the package's parts.
type node struct {
	*blobstest.Node
	*blobs.Inventory
	spreader *blobs.Spreader
	striper  *blobs.Striper
	puller   *blobs.Puller
	server   *blobs.Server

	posted    map[chain.Hash]chain.Blob
	needed    int   // how many blobs came that the current height needs
	collected []int // the origins of the blobs that came in stripes
	record    record
}

// record is a [blobs.Record] that is durable at once.
type record map[uint64][]chain.Hash

func (r record) Keep(height uint64, commitments []chain.Hash) {
	r[height] = slices.Clone(commitments)
}
func (r record) At(height uint64) []chain.Hash { return r[height] }

func (n *node) restartInventory() {
	n.Inventory = blobs.NewInventory(n.Env, n.Heights, n, func(time.Time) { n.needed++ })
	n.VouchIn(n.record)
}

func (n *node) Blob(commitment chain.Hash) (chain.Blob, bool) {
	blob, ok := n.posted[commitment]
	return blob, ok
}

func (n *node) Version() uint64 { return uint64(len(n.posted)) }

func newNode(t *testing.T, self int) *node { return newNodeOf(t, net, self) }

func newNodeOf(t *testing.T, net *chaintest.Network, self int) *node {
	n := &node{Node: blobstest.New(t, net, self, func(v int) string { return []string{"here", "far"}[min(1, v/4)] }), posted: map[chain.Hash]chain.Blob{}, record: record{}}
	n.restartInventory()
	n.spreader = blobs.NewSpreader(n.Inventory, n.Validators, net.Keys[self])
	n.striper = blobs.NewStriper(n.Inventory, n.Validators, func(origin int, blob chain.Blob) {
		n.collected = append(n.collected, origin)
		n.Receive(blob)
	})
	n.puller, n.server = blobs.NewPuller(n.Inventory, n.Validators), blobs.NewServer(n.Inventory, n.Validators)
	return n
}

func (n *node) give(blobs ...chain.Blob) *node {
	for _, blob := range blobs {
		n.Receive(blob)
	}
	return n
}

func (n *node) has(blobs ...chain.Blob) bool {
	for _, blob := range blobs {
		if _, ok := n.Get(blob.Commitment()); !ok {
			return false
		}
	}
	return true
}

func (n *node) isStaged(blob chain.Blob) bool {
	_, staged := n.Env.Store.Staged(blob.Commitment())
	return staged
}

func TestABlobThatWasStagedBeforeARestartIsFound(t *testing.T) {
	n := newNode(t, 0)
	wrongSize := refs[0]
	wrongSize.Size++
	if _, complete := n.Gather(refs); complete || !n.MakeDurable([]chain.Blob{blob}) || n.has(blob) {
		t.Fatal("it has the blob in memory already")
	}
	if _, complete := n.Gather(refs); !complete || !n.has(blob) {
		t.Error("it was not found, or not kept in memory")
	}
	if _, complete := n.Gather([]chain.BlobRef{wrongSize}); complete {
		t.Error("it passed for a blob of another size")
	}
}

func TestOnlyTheBlobsToKeepOutliveManyFailedRounds(t *testing.T) {
	n, others := newNode(t, 0), several(100, 4)
	n.MakeDurable(append(others, blob))
	n.Name(n.Heights.Current(), others[0].Ref("a"))
	if n.Unstage(refs); !n.isStaged(blob) || !n.isStaged(others[0]) || n.isStaged(others[1]) {
		t.Error("it should keep the lock's blob and the new stream's, and no other")
	}
}

func TestOnlyTheLatestBlobsThatAreVouchedForOutliveFailedRounds(t *testing.T) {
	n, all := newNode(t, 0), several(400, 4)
	n.MakeDurable(all)
	for block := range slices.Chunk(all, 4) {
		n.Vouch(refsOf(block...))
		n.Vouch(refsOf(all[0])) // It is proposed again.
	}
	n.Unstage(nil)
	for i, blob := range all {
		if n.isStaged(blob) != (i == 0 || i >= len(all)-255) {
			t.Fatalf("blob %d is staged: %t", i, n.isStaged(blob))
		}
	}
}

func TestWhatIsVouchedForAtOneHeightIsNotKeptAtTheNext(t *testing.T) {
	n := newNode(t, 0)
	n.Vouch(refs)
	n.Commit("a")
	n.Sweep()
	n.MakeDurable(append(several(100, 4), blob))
	if n.Unstage(nil); n.isStaged(blob) {
		t.Error("it is still kept")
	}
}

// A store that rebuilds its index finds its staged blobs only as that ends, which moves the tip.
func TestWhatIsFoundStagedWhenTheTipMovesOutlivesFailedRounds(t *testing.T) {
	n := newNode(t, 0)
	n.Commit("a")
	n.Must(n.Env.Store.Stage(blob))
	n.Sweep()
	n.MakeDurable(several(100, 4))
	if n.Unstage(nil); !n.isStaged(blob) {
		t.Error("it is gone")
	}
}

func TestJunkPushesOutNoBlobThatWasVouchedForBeforeARestart(t *testing.T) {
	n, junk := newNodeOf(t, chaintest.New(7, func(p *chain.Params) { p.MaxBlobs = 255 }), 0), several(7*255, 4)
	n.Vouch(refs)
	n.MakeDurable([]chain.Blob{blob})
	for round, named := range slices.Collect(slices.Chunk(junk, 255)) {
		if round == 2 {
			n.restartInventory()
		}
		n.MakeDurable(named)
		n.Unstage(nil)
	}
	if !n.isStaged(blob) {
		t.Error("the blob that it voted for is gone")
	}
}

func TestWhatIsFoundStagedWithoutARecordOutlivesFailedRounds(t *testing.T) {
	n := newNode(t, 0)
	n.Vouch(refs)
	n.MakeDurable([]chain.Blob{blob})
	clear(n.record)
	n.restartInventory()
	n.MakeDurable(several(100, 4))
	if n.Unstage(nil); !n.isStaged(blob) {
		t.Error("it is gone")
	}
}

func TestNoFloodEvictsABlobOfTheDecision(t *testing.T) {
	n, named, next, locked := newNode(t, 0), sized(1, 4), sized(2, 4), sized(3, 4)
	n.Heights.Learn(net.Block(net.Anchor(), "a", blob).Certified)
	n.Name(n.Heights.Current(), named.Ref("a"))
	n.Name(n.Heights.Next(), next.Ref("a"))
	n.PinAlso(func(pins cache.Pins) { pins.Add(refsOf(locked)) })
	before := n.Supply()
	after := n.give(blob).Supply()
	if n.Receive(blob); before == after || n.Supply() != after || n.Events(host.Received) != 1 {
		t.Error("the supply should change with a new blob, and only then")
	}
	const flood = 200
	n.give(named, next, locked).give(several(flood, chain.MaxBlobSize)...)
	if !n.has(blob, named, next, locked) || n.needed != 1 || n.Bytes() > flood*chain.MaxBlobSize/2 {
		t.Errorf("it holds %d bytes, and took %d blobs for needed", n.Bytes(), n.needed)
	}
	if !n.Needs(next.Commitment()) || n.Needs(chain.Hash{}) {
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
		if n.StageEarly(); len(n.Host.Work) != want {
			t.Fatalf("it has begun %d syncs, want %d", len(n.Host.Work), want)
		}
		n.Host.RunBackground()
	}
	n.Name(n.Heights.Current(), refsOf(blob, own)...)
	expectSyncs(0)
	n.give(blob)
	expectSyncs(1)
	n.give(sized(2, 4))
	expectSyncs(0)
	n.posted[own.Commitment()] = own
	if expectSyncs(1); !n.isStaged(blob) || !n.isStaged(own) {
		t.Fatal("they are not staged")
	}

	// A later round, or height, that names the blob again may find it gone from the disk.
	n.Heights.Current().Streams().MoveTo(1)
	n.Unstage(nil)
	n.Name(n.Heights.Current(), refs...)
	expectSyncs(1)
	n.Commit("a")
	n.Name(n.Heights.Current(), refs...)
	expectSyncs(1)
}

func TestNothingCountsAsDurableOnceTheDiskHasFailed(t *testing.T) {
	n := newNode(t, 0).give(blob)
	n.Name(n.Heights.Current(), refs...)
	n.Env.Check(errors.New("failed"))
	if n.StageEarly(); n.Host.Work != nil || n.MakeDurable([]chain.Blob{blob}) {
		t.Fail()
	}
}

func TestAFailedSyncOfStagedBlobsStopsTheNode(t *testing.T) {
	for name, stage := range map[string]func(n *node) (durable bool){
		"in the background": func(n *node) bool { n.StageEarly(); return !n.Host.RunBackground() },
		"before a vote":     func(n *node) bool { return n.MakeDurable([]chain.Blob{blob}) },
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
		n.Name(n.Heights.Current(), refs...)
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
	n.Name(n.Heights.Current(), refsOf(block...)...)
	for _, blob := range block {
		n.give(blob).StageEarly()
	}
	if n.isStaged(block[0]) {
		t.Fatal("it wrote on the replica's goroutine")
	}
	writes := 0
	for ; n.Host.RunBackground(); n.StageEarly() {
		writes++
	}
	if writes != 2 || !n.isStaged(block[len(block)-1]) {
		t.Errorf("it made %d writes, want 2 that hold every blob", writes)
	}
}

func TestAWriteThatACommitHasOvertakenIsLeftOut(t *testing.T) {
	n := newNode(t, 0)
	n.Persist([]chain.Blob{blob}, func() {})
	n.Commit("a", blob)
	if n.Host.FinishBackground(); n.isStaged(blob) {
		t.Error("it wrote a committed blob again")
	}
}

func TestABlobThatComesAgainStaysForAsLongAsANewOne(t *testing.T) {
	n, once := newNode(t, 0), sized(1, 4)
	n.Receive(once)
	for range 2 {
		n.Receive(blob)
		n.Commit("a")
		n.Inventory.Sweep()
	}
	if !n.has(blob) || n.has(once) {
		t.Fail()
	}
}
