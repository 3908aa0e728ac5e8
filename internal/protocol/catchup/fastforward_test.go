package catchup

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

const oldTip, oldEdge = 12000, oldTip - 61

// old is a chain that has outlived its window many times over. With its margin that lasts a minute.
var old = sync.OnceValue(func() *history { return newHistory(oldTip, 56*time.Second, 1, 100) })

func TestCrossesExpiredHeightsByHeaders(t *testing.T) {
	for _, start := range []uint64{0, 5000, oldEdge - 7} {
		w := newWorld(t, old(), honest(3)...)
		if start > 0 {
			w.startAt(start)
		}
		w.reach(oldTip, 2*time.Second)
		if !slices.Equal(w.fastForwards, []uint64{oldEdge}) {
			t.Errorf("from %d it fast-forwarded on %v", start, w.fastForwards)
		}
		w.wantBanned()
	}
}

func TestAKeeperFetchesWhatItMissedFromAPeerThatKeptIt(t *testing.T) {
	w := newWorld(t, old(), append(honest(3), &server{name: "archive", cost: 9, archive: true})...)
	w.Syncer.fastForward.window = time.Hour
	w.startAt(11000)
	w.gets(11000, oldTip, 5*time.Second)
}

func TestSilentPeersDoNotHoldUpAFastForward(t *testing.T) {
	w := newWorld(t, old(), &server{name: "honest"})
	for i := range 39 {
		w.connect(&server{name: strings.Repeat("x", i+1), cost: 1, tamper: silent})
	}
	w.reach(oldTip, 15*time.Second)
}

func TestAnArchiveSaysWhyItIsStuck(t *testing.T) {
	w := newWorld(t, old(), honest(2)...)
	w.Syncer.fastForward.archive = true
	w.run(time.Minute)
	if p := w.Progress(); w.anchor.Height != 0 || p.Target != oldTip || !strings.Contains(p.Reason, "pruned block 1") {
		t.Fatalf("at %d: %+v", w.anchor.Height, p)
	}
	w.connect(&server{name: "archive", archive: true})
	w.reach(500, 5*time.Second)
	w.wantBanned()
}

func TestAFalseClaimOfPruningIsNotBelieved(t *testing.T) {
	h := old()
	liar := &server{name: "liar", tamper: func(r *wire.SyncReply) *wire.SyncReply {
		tip, edge := h.blocks[oldTip-1].Proof(), h.blocks[oldEdge] // One height inside the window.
		return &wire.SyncReply{ID: r.ID, Height: oldTip, Tip: &tip, Pruned: true, Blocks: []wire.Block{{Proof: edge.Proof(), Blobs: edge.Blobs()}}}
	}}
	w := newWorld(t, h, liar)
	w.startAt(oldEdge - 2)
	w.run(time.Minute)
	if w.anchor.Height != oldEdge-2 {
		t.Fatalf("moved to %d", w.anchor.Height)
	}
	w.connect(honest(1)[0])
	w.reach(oldTip, time.Second)
}

func TestForgedHeadersAreNeverStored(t *testing.T) {
	h := old()
	for name, relink := range map[string]bool{"unlinked": false, "a chain of their own": true} {
		t.Run(name, func(t *testing.T) {
			liar := &server{name: "liar", tamper: func(r *wire.SyncReply) *wire.SyncReply {
				for i, header := range r.Headers {
					forged := *header.Header()
					if forged.Traces = chain.Sum([]byte("forged")); relink && i > 0 {
						forged.Parent = r.Headers[i-1].Hash()
					}
					r.Headers[i] = forged.Outline()
				}
				return r
			}}
			w := newWorld(t, h, append(honest(1), liar)...)
			w.reach(oldTip, 2*time.Second)
			w.wantBanned("liar")
		})
	}
}

func TestConvergesWhileThePrunerMoves(t *testing.T) {
	// The headers take longer than the whole window, and a round trip is most of the
	// time for which the peer keeps blocks past it.
	peer := &server{name: "slow", tip: 11700, delay: 4 * time.Second, tamper: func(r *wire.SyncReply) *wire.SyncReply {
		r.Headers = r.Headers[:min(len(r.Headers), 400)]
		return r
	}}
	w := newWorld(t, old(), peer)
	w.growing = true
	for w.anchor.Height+20 < peer.tip {
		if w.run(time.Second); peer.tip == oldTip {
			t.Fatalf("still at %d, after fast-forwarding on %v", w.anchor.Height, w.fastForwards)
		}
	}
	if len(w.fastForwards) < 2 {
		t.Fatalf("the pruner never got ahead: %v", w.fastForwards)
	}
	w.wantBanned()
}

func TestResumesADescentAfterACrash(t *testing.T) {
	// Header 5000 was stored before the crash, and nobody would send it again.
	w := newWorld(t, old(), &server{name: "peer", tamper: func(r *wire.SyncReply) *wire.SyncReply {
		if i := slices.IndexFunc(r.Headers, func(h chain.Outline) bool { return h.Height == 5000 }); i >= 0 {
			r.Headers = r.Headers[:i]
		}
		return r
	}})
	for h := uint64(10); h < oldEdge-100; h++ {
		w.backfilled[h] = true
	}
	w.reach(oldTip, time.Second)
}

func TestRepairOfAnExpiredBlockIsGivenUp(t *testing.T) {
	w := newWorld(t, old(), honest(2)...)
	w.startAt(oldTip)
	w.Repair(5)
	w.run(5 * time.Second)
	if len(w.repaired) > 0 || w.Progress().Repairs > 0 {
		t.Fatalf("repaired %v: %+v", w.repaired, w.Progress())
	}
}

// Our own children are peers too, and as far behind as we are.
func TestAPeerThatIsBehindDoesNotHoldUpAFastForward(t *testing.T) {
	w := newWorld(t, old(), append(honest(1), &server{name: "child", tip: 5000})...)
	w.startAt(5000)
	w.reach(oldTip, 2*time.Second)
}

// Nothing but sync tells this node of new commits, as with a validator that is far behind.
func TestAKeeperDoesNotWaitForItsWindowToPass(t *testing.T) {
	w := newWorld(t, old(), &server{name: "a", tip: 11100}, &server{name: "b", tip: 11100})
	w.Syncer.fastForward.window, w.growing = 2*time.Minute, true
	w.startAt(11000)
	w.reach(11100, 15*time.Second)
}

func TestAKeeperGetsAllThatAPeerSendsBeforeItFallsSilent(t *testing.T) {
	archive := &server{name: "archive", cost: 9, archive: true, tamper: func(r *wire.SyncReply) *wire.SyncReply {
		if len(r.Blocks) > 0 && r.Blocks[0].Proof.Header.Height > 11000 {
			return nil
		}
		return r
	}}
	w := newWorld(t, old(), append(honest(3), archive)...)
	w.Syncer.fastForward.window = time.Hour
	w.startAt(8398)
	w.gets(8398, 11000, time.Minute)
	w.reach(oldTip, time.Second)
}

// After a settled fork, the first commit of the era is seen while a node is crossing the expired heights.
func TestAFastForwardGoesOnAfterACommitIsTraced(t *testing.T) {
	w := newWorld(t, old(), &server{name: "peer", delay: tick})
	for w.descent == nil {
		w.run(tick)
	}
	w.Trace(new(old().blocks[oldTip-1].Proof()))
	w.reach(oldTip, 5*time.Second)
}

// The peer has only the blocks from 50 on, and no tip proves that any has expired.
func TestTheOperatorsWordLetsANodeSkipNoLaterBlock(t *testing.T) {
	h := newHistory(60, time.Hour, 1, 100)
	for earliest, want := range map[uint64]uint64{0: 0, 49: 0, 50: 60, 55: 60} {
		w := newWorld(t, h, &server{name: "peer", archive: true, first: 50})
		w.Syncer.fastForward.earliest = earliest
		if w.run(20 * time.Second); w.anchor.Height != want {
			t.Errorf("told that %d is the earliest, it is at %d", earliest, w.anchor.Height)
		}
	}
}
