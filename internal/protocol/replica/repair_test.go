package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// extend adds blocks to a chain until it has a length. Every third block has a blob, which starts with a label.
func extend(g *chaintest.Network, blocks []chain.Block, length int, label string) []chain.Block {
	blocks = blocks[:len(blocks):len(blocks)]
	for len(blocks) < length {
		parent, blobs := g.Anchor(), []chain.Blob(nil)
		if len(blocks) > 0 {
			parent = blocks[len(blocks)-1].Header().Anchor()
		}
		if len(blocks)%3 == 0 {
			blobs = append(blobs, chaintest.Blob(fmt.Append(nil, label, len(blocks))))
		}
		blocks = append(blocks, g.Block(parent, "a", blobs...))
	}
	return blocks
}

// storeOf commits blocks to a disk, ten to a segment.
func storeOf(t *testing.T, disk vfs.FS, g *chaintest.Network, blocks []chain.Block) *store.Store {
	s, err := store.Open(disk, "store", g.Genesis, store.Options{SegmentBytes: 1})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	for i := 0; i < len(blocks); i += 10 {
		must(t, s.Commit(blocks[i:min(i+10, len(blocks))]...))
	}
	return s
}

// serve lets time pass while each validator answers the node's sync requests from its own ledger.
func (s *scene) serve(d time.Duration, ledgers ...catchup.Ledger) {
	for end := s.at.Add(d); s.at < end; s.wait(10 * time.Millisecond) {
		for from, ledger := range ledgers {
			key := s.g.Validators[from].Key
			sent := s.sent[key]
			delete(s.sent, key)
			for _, m := range sent {
				if request, ok := m.(*wire.SyncRequest); ok {
					s.hear(from, catchup.Serve(ledger, request))
				}
			}
		}
	}
}

func (s *scene) mustHoldWhole(blocks []chain.Block) {
	s.t.Helper()
	for _, b := range blocks {
		height := b.Header().Height
		must(s.t, s.store.Check(height))
		if h, _ := s.store.Brief(height); h.Hash() != b.Hash() {
			s.t.Fatalf("it holds another block at height %d", height)
		}
	}
}

// A scene has no scrub and no reader, so only the node itself can find what it lacks.
func TestANodeFetchesWhatItsDiskHasLostWithoutBeingAsked(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	g := chaintest.New(4)
	blocks := extend(g, nil, 1100, "main")
	peer := storeOf(t, vfs.NewMem(), g, blocks)
	for name, lost := range map[string][]string{
		"the index and a catalog file": {"index", "witness", "blobs/0000000000-256.cat"},
		"two segments":                 {"blobs/0000000002.seg", "blobs/0000000050.seg"},
		"a catalog file":               {"blobs/0000000000-256.cat"},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			own := storeOf(t, disk, g, blocks[:1090])
			must(t, errors.Join(own.SyncCatalog(), own.Commit(blocks[1090:]...), own.Close()))
			for _, path := range lost {
				must(t, disk.RemoveAll("store/"+path))
			}
			s := newSceneOn(t, disk, g, asFollower, 1)
			s.hear(0, &wire.Quorum{Proof: blocks[1099].Proof()})
			s.serve(2*time.Second, peer, peer, peer, peer)
			s.mustHoldWhole(blocks)
			if left := s.Status().Sync.Repairs; left > 0 {
				t.Errorf("it says that %d repairs are left", left)
			}
		})
	}
}

func TestOneReadRepairsAStretchThatHasEmptyBlocks(t *testing.T) {
	g, disk := chaintest.New(4), vfs.NewMem()
	blocks := extend(g, nil, 40, "main")
	peer := storeOf(t, vfs.NewMem(), g, blocks)
	must(t, storeOf(t, disk, g, blocks).Close())
	s := newSceneOn(t, disk, g, asFollower, 1)
	s.wait(0)
	must(t, disk.Remove("store/blobs/0000000002.seg"))
	s.Repair(16)
	s.serve(time.Second, peer, peer, peer, peer)
	s.mustHoldWhole(blocks)
}

func TestAPeerWhoseBlockIsDamagedTooGivesTheBlobsThatItHas(t *testing.T) {
	g := chaintest.New(4)
	ours, theirs := chaintest.Blob([]byte("damaged here")), chaintest.Blob([]byte("damaged there"))
	blocks := []chain.Block{g.Block(g.Anchor(), "a", ours, theirs)}
	without := func(lost chain.Blob) vfs.FS {
		const segment = "store/blobs/0000000001.seg"
		disk := vfs.NewMem()
		must(t, storeOf(t, disk, g, blocks).Close())
		data, err := durable.ReadFile(disk, segment)
		must(t, err)
		data[bytes.Index(data, lost.Bytes())] ^= 1
		_, err = durable.Replace(disk, segment, data)
		must(t, err)
		return disk
	}
	peer := storeOf(t, without(theirs), g, nil)
	s := newSceneOn(t, without(ours), g, asFollower, 1)
	s.wait(0)
	s.Repair(1)
	s.serve(time.Second, peer, peer, peer, peer)
	s.mustHoldWhole(blocks)
	if left := s.Status().Sync.Repairs; left > 0 {
		t.Errorf("it says that %d repairs are left", left)
	}
}

// uncertified is a store that has lost the certificate of one block, as a rebuild leaves it if that block's entry is damaged too.
type uncertified struct {
	*store.Store
	height uint64
}

func (u uncertified) Proof(height uint64) (chain.Proof, error) {
	if height == u.height {
		return chain.Proof{}, store.ErrDamaged
	}
	return u.Store.Proof(height)
}

// Every peer has the block's header and blobs, and the next block proves them.
func TestABlockWhoseCertificateIsLostEverywhereStopsNoNode(t *testing.T) {
	g := chaintest.New(4)
	blocks := extend(g, nil, 10, "main")
	peer := uncertified{storeOf(t, vfs.NewMem(), g, blocks), 5}
	s := newSceneOn(t, vfs.NewMem(), g, asFollower, 1)
	s.hear(0, &wire.Quorum{Proof: blocks[9].Proof()})
	s.serve(time.Minute, peer, peer, peer, peer)
	if tip := s.store.Bounds().Tip.Height; tip < 10 {
		t.Errorf("it stands at block %d", tip)
	}
}

// edgeless has lost the certificates of the first blocks that it holds.
type edgeless struct{ *store.Store }

func (e edgeless) Proof(height uint64) (chain.Proof, error) {
	if b := e.Bounds(); b.Kept <= height && height < b.Earliest+3 {
		return chain.Proof{}, store.ErrDamaged
	}
	return e.Store.Proof(height)
}

func TestANewNodeJumpsOntoBlocksWhoseCertificatesAreLostEverywhere(t *testing.T) {
	g := chaintest.New(4, func(p *chain.Params) { p.Retention.Duration = 30 * time.Second })
	blocks := extend(g, nil, 80, "main")
	peer := edgeless{storeOf(t, vfs.NewMem(), g, blocks)}
	s := newSceneOn(t, vfs.NewMem(), g, asFollower, 1)
	s.hear(0, &wire.Quorum{Proof: blocks[79].Proof()})
	s.serve(time.Minute, peer, peer, peer, peer)
	if got, want := s.store.Bounds(), peer.Bounds(); want.Kept == 1 || got.Tip != want.Tip || got.Earliest != want.Earliest {
		t.Fatalf("it holds %+v of %+v", got, want)
	}
	_, err := s.store.Blobs(peer.Bounds().Earliest)
	must(t, err)
}

func TestANodeThatHasLostItsBlobsIsLiveOnlyOnceItHasThemOrEveryPeerLacksThem(t *testing.T) {
	for _, peersHaveThem := range []bool{true, false} {
		g, disk := chaintest.New(4), vfs.NewMem()
		blocks := extend(g, nil, 3, "main")
		must(t, storeOf(t, disk, g, blocks[:1]).Close())
		must(t, disk.Remove("store/blobs/0000000001.seg"))
		s, peer := newSceneOn(t, disk, g, asFollower, 1), storeOf(t, vfs.NewMem(), g, blocks)
		grow := func(seconds int, from ...catchup.Ledger) {
			for range seconds {
				blocks = extend(g, blocks, len(blocks)+1, "main")
				must(t, peer.Commit(blocks[len(blocks)-1]))
				s.hear(0, &wire.Quorum{Proof: blocks[len(blocks)-1].Proof()})
				s.serve(time.Second, from...)
			}
		}
		lacking := withoutFirst{peer}
		if grow(30, lacking, lacking, lacking); s.Status().Height != uint64(len(blocks)) || s.Status().State != replica.Filling { // The fourth is silent.
			t.Fatalf("without its first blob it is at %d and %s: %s", s.Status().Height, s.Status().State, s.Status().Reason)
		}
		if peersHaveThem {
			grow(3, peer, peer, peer, peer)
		} else {
			grow(7, lacking, lacking, lacking, lacking)
		}
		if status := s.Status(); status.State != replica.Live || (status.Sync.Repairs == 0) != peersHaveThem || (s.Wholeness().Lost == 0) != peersHaveThem {
			t.Errorf("it is %s, with %d repairs: %s", status.State, status.Sync.Repairs, status.Reason)
		}
	}
}

// withoutFirst has lost the blobs of block 1.
type withoutFirst struct{ *store.Store }

func (w withoutFirst) Blob(uint64, int) (chain.Blob, error) { return chain.Blob{}, store.ErrDamaged }

func (w withoutFirst) Row(height uint64, row int) ([]chain.Blob, error) {
	if height == 1 {
		return nil, store.ErrDamaged
	}
	return w.Store.Row(height, row)
}

func (w withoutFirst) Blobs(height uint64) ([]chain.Blob, error) {
	if height == 1 {
		return nil, store.ErrDamaged
	}
	return w.Store.Blobs(height)
}

func TestADamagedBlockIsRepairedFromAnotherWithTheSameBytesThoughNoPeerHasIt(t *testing.T) {
	g, disk := chaintest.New(4), vfs.NewMem()
	early, late := chaintest.Blob([]byte("held before")), chaintest.Blob([]byte("posted again"))
	blocks := extend(g, []chain.Block{g.Block(g.Anchor(), "a", early)}, 10, "main")
	blocks = append(blocks, g.Block(blocks[9].Header().Anchor(), "b", early))
	blocks = append(blocks, g.Block(blocks[10].Header().Anchor(), "b", late))
	must(t, storeOf(t, disk, g, blocks).Close())
	must(t, disk.Remove("store/blobs/0000000002.seg"))
	s := newSceneOn(t, disk, g, asFollower, 1)
	s.wait(time.Second)
	if s.mustHoldWhole(blocks[:11]); s.Status().Sync.Repairs != 1 {
		t.Fatalf("it has %d repairs", s.Status().Sync.Repairs)
	}

	blocks = append(blocks, g.Block(blocks[11].Header().Anchor(), "c", late))
	must(t, s.store.Commit(blocks[12]))
	s.wait(time.Second)
	if s.mustHoldWhole(blocks); s.Status().Sync.Repairs != 0 {
		t.Errorf("it has %d repairs", s.Status().Sync.Repairs)
	}
}
