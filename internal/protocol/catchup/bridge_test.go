package catchup

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestARunWithoutCertificatesIsCrossedAndNoLiarChangesIt(t *testing.T) {
	h, other := newHistory(400, time.Hour, 2, 100), newHistory(400, time.Hour, 2, 99)
	for name, lie := range map[string]func(*wire.SyncReply) *wire.SyncReply{
		"silence": silent,
		"false blobs": func(r *wire.SyncReply) *wire.SyncReply {
			if len(r.Intact) > 0 {
				r.Intact[1] = chaintest.Blob([]byte("false"))
			}
			return r
		},
		"false headers with their blobs": func(r *wire.SyncReply) *wire.SyncReply {
			for i, header := range r.Headers {
				forged := *other.blocks[header.Height-1].Header()
				if forged.Parent = header.Parent; i > 0 {
					forged.Parent = r.Headers[i-1].Hash()
				}
				r.Headers[i] = forged.Outline()
			}
			if len(r.Intact) > 0 {
				r.Damaged, r.Intact = other.blocks[r.Damaged.Height-1].Header(), other.blocks[0].Blobs()
			}
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			lost, liar := span{5, 300}, &server{name: "liar", lost: span{5, 300}, tamper: lie}
			w := newWorld(t, h, liar)
			w.startAt(4)
			if w.run(time.Minute); w.anchor.Height != 4 {
				t.Fatalf("the liar has taken it to %d", w.anchor.Height)
			}
			peer := &server{name: "honest", lost: lost}
			w.connect(peer)
			w.reach(400, 10*time.Minute)
			peer.lost = span{}
			if w.run(time.Minute); len(w.repaired) != lost.len() {
				t.Errorf("it has fetched %d certificates once a peer had them", len(w.repaired))
			}
		})
	}
}

func TestNoBlockIsCrossedWithoutItsBlobsOrWhileAPeerHasItsCertificate(t *testing.T) {
	h := newHistory(20, time.Hour, 1, 100)
	w := newWorld(t, h, &server{name: "damaged", damaged: 5})
	if w.run(time.Minute); w.anchor.Height != 4 {
		t.Errorf("it is at %d", w.anchor.Height)
	}
	w = newWorld(t, h, append(honest(1), &server{name: "liar", lost: span{5, 10}})...)
	if w.run(time.Minute); w.anchor.Height != 20 || len(w.repaired) > 0 {
		t.Errorf("it is at %d, and has had to repair %v", w.anchor.Height, w.repaired)
	}
}

func TestARunOfAnotherBranchIsNotCrossed(t *testing.T) {
	w := newWorld(t, newHistory(20, time.Hour, 1, 100), &server{name: "peer", lost: span{5, 10}})
	w.startAt(4)
	w.anchor.Hash = chain.Hash{1}
	if w.run(time.Minute); w.anchor.Height != 4 {
		t.Errorf("it is at %d", w.anchor.Height)
	}
}

// Nothing expires while the chain is stalled, so the edge never moves.
func TestALostCertificateAtTheEdgeOfTheWindowStopsNoNode(t *testing.T) {
	h := newHistory(200, 56*time.Second, 1, 100)
	const edge = 200 - 61
	newWorld(t, h, &server{name: "peer", lost: span{edge + 2, edge + 2}}).reach(200, 2*time.Minute) // Above the edge it is crossed.
	newWorld(t, h, &server{name: "peer", lost: span{edge, edge}}).reach(200, 2*time.Minute)
}

func TestAKeeperFetchesOlderBlocksWhoseCertificatesAreLost(t *testing.T) {
	w := newWorld(t, newHistory(200, 56*time.Second, 1, 100), honest(1)...)
	w.Syncer.fastForward.window = time.Hour
	w.reach(200, 2*time.Minute)
	w.connect(&server{name: "archive", archive: true, lost: span{50, 50}})
	w.gets(1, 49, 2*time.Minute)
	w.gets(51, 200, 2*time.Minute)
	w.gets(50, 50, 10*time.Minute)
}

// The one run has more bytes than the window of requests, and the other takes many attempts and many replies of headers.
func TestARunWithoutCertificatesIsCrossedWhateverItsLength(t *testing.T) {
	w := newWorld(t, newHistory(60, time.Hour, 4, chain.MaxBlobSize), &server{name: "peer", lost: span{5, 50}})
	if w.reach(60, time.Minute); w.peakBytes > windowBytes {
		t.Errorf("it has held %d bytes", w.peakBytes)
	}
	w = newWorld(t, newHistory(maxHeaders+100, 24*time.Hour, 0, 0), &server{name: "peer", delay: 30 * time.Millisecond, lost: span{5, maxHeaders + 50}})
	w.reach(maxHeaders+100, 10*time.Minute)
}

func TestAJumpOntoLostCertificatesSkipsNothingInsideTheWindow(t *testing.T) {
	const edge = 200 - 61
	h := newHistory(200, 56*time.Second, 1, 100)
	for name, keep := range map[string]func(*fastForward){
		"a plain node": func(*fastForward) {},
		"a keeper":     func(r *fastForward) { r.window = time.Hour },
		"an archive":   func(r *fastForward) { r.archive = true },
	} {
		t.Run(name, func(t *testing.T) {
			liar := &server{name: "liar", lost: span{1, 199}, tamper: func(r *wire.SyncReply) *wire.SyncReply {
				if r.Pruned {
					r.Headers = chaintest.Outlines([]*chain.Header{h.blocks[edge+20].Header()})
				}
				return r
			}}
			peer := &server{name: "peer", lost: span{edge - 10, edge + 30}}
			w := newWorld(t, h, liar)
			keep(&w.Syncer.fastForward)
			w.list(liar)
			w.startAt(3)
			w.run(2 * time.Minute)
			w.connect(peer)
			w.gets(edge, 200, 10*time.Minute)
			w.wantFastForwards(edge)
		})
	}
}

// The archive began late, and has lost the certificates of the first blocks that it has.
func TestAKeeperFindsOlderBlocksWithoutCertificatesAtTheStartOfAnArchive(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	twin := &server{name: "twin", archive: true, first: 7000, lost: span{7000, 7100}}
	w := keeping(t, twin)
	w.list(twin)
	w.gets(7000, oldTip, time.Minute)
	w.run(time.Minute)
	w.wantSearch(6999, "")
	twin.lost = span{}
	if w.run(time.Minute); len(w.repaired) != 101 {
		t.Errorf("it has fetched %d certificates once a peer had them", len(w.repaired))
	}
}

// The chain has stalled, and the liar claims that it has gone on. It answers with a true old block once the heights have wrapped.
func TestNoFalseEdgeMakesANodeStoreHeadersBelowItsTip(t *testing.T) {
	h := newHistory(50, time.Hour, 1, 100)
	for _, edge := range []uint64{math.MaxUint64, math.MaxUint64 - 1, math.MaxUint64 - 5, 60} {
		header := *h.blocks[0].Header()
		header.Height = edge
		var w *world
		w = newWorld(t, h, &server{name: "liar", claim: 150, tamper: func(r *wire.SyncReply) *wire.SyncReply {
			asked := w.pipeline.requests[slices.IndexFunc(w.pipeline.requests, func(q *request) bool { return q.id == r.ID })]
			if r.Height = 150; asked.form == asBlocks && asked.first == 51 {
				r.Pruned, r.Headers = true, chaintest.Outlines([]*chain.Header{&header})
			} else if asked.form == asBlocks && asked.first < 7 {
				r.Blocks = nil
			} else if asked.form == asHeaders {
				t.Fatalf("for the edge %d it asks for the headers %v", edge, asked.span)
			}
			return r
		}})
		w.startAt(50)
		w.run(time.Minute)
	}
}
