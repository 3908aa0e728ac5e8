package catchup

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const justInside = 2 * tick

// tactics are the ways in which a crowd of liars wastes a node's time. Each is applied to one liar.
var tactics = map[string]func(*world, *server){
	"silent":   func(_ *world, s *server) { s.tamper = silent },
	"boasting": func(_ *world, s *server) { s.tamper, s.claim = silent, 1<<40 },
	"in time":  func(_ *world, s *server) { s.delay = timing.SyncTimeout - justInside },
	"prompt":   func(_ *world, s *server) { s.delay = prompt - justInside },
	"empty": func(_ *world, s *server) {
		s.delay, s.tamper = timing.SyncHedge-justInside, func(r *wire.SyncReply) *wire.SyncReply { empty(r); return r }
	},
	"false": func(_ *world, s *server) {
		s.delay, s.tamper = prompt-justInside, func(r *wire.SyncReply) *wire.SyncReply { r.Pruned = true; return r }
	},
	"good once": func(_ *world, s *server) {
		s.tamper = func(r *wire.SyncReply) *wire.SyncReply {
			s.tamper, s.delay = silent, prompt-justInside
			return r
		}
	},
	"dribbling": dribble,
}

// dribble has a liar claim one block more than the node has, and send that just in time to be prompt.
func dribble(w *world, s *server) {
	s.delay, s.claims = prompt-justInside, func() uint64 { return w.anchor.Height + 1 }
	s.tamper = func(r *wire.SyncReply) *wire.SyncReply {
		r.Blocks, r.Headers, r.Height = r.Blocks[:min(1, len(r.Blocks))], r.Headers[:min(1, len(r.Headers))], w.anchor.Height+2
		return r
	}
}

// besieged returns a world whose chain is at some height and grows. 96 followers and 39 validators
// lie, and name the node's region or another. The 80 honest validators are far, and connect last.
func besieged(t *testing.T, h *history, height, seed uint64, liarsAreNear bool, tactic func(*world, *server)) *world {
	w := newWorld(t, h)
	w.Chooser.Rand = rand.New(rand.NewPCG(seed, 0))
	w.growing = true
	for i := range 96 + 119 {
		s := &server{name: fmt.Sprint(i), tip: height, archive: true, cost: peers.FarCost, delay: 150 * time.Millisecond}
		if i >= 96+39 {
			s.archive = false
		} else if tactic(w, s); liarsAreNear {
			s.cost = 0
		}
		if i >= 96 {
			s.cost++
		}
		w.connect(s)
		w.byKey[s.key()].isValidator = i >= 96
	}
	return w
}

// catchUp runs until the node is within two heights of the honest peers, which must take no longer than limit.
func (w *world) catchUp(limit time.Duration, eachSecond func()) {
	w.t.Helper()
	honest := w.servers[len(w.servers)-1]
	for took := time.Duration(0); w.anchor.Height+2 < honest.tip; took += time.Second {
		if took >= limit {
			w.t.Fatalf("after %s it is at %d of %d", took, w.anchor.Height, honest.tip)
		}
		w.Certified(w.history.blocks[honest.tip-1].Certified)
		eachSecond()
		w.run(time.Second)
	}
}

func forEachTactic(t *testing.T, test func(t *testing.T, seed uint64, liarsAreNear bool, tactic func(*world, *server))) {
	for name, tactic := range tactics {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) { test(t, seed, seed%2 == 0, tactic) })
		}
	}
}

func TestNoCrowdOfLiarsKeepsANodeFromItsHonestPeers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	forEachTactic(t, func(t *testing.T, seed uint64, liarsAreNear bool, tactic func(*world, *server)) {
		w := besieged(t, small(), 600, seed, liarsAreNear, tactic)
		w.catchUp(20*time.Second, func() {})
		for range 30 { // Nor can they take it away again, though all its blocks come by sync.
			w.run(time.Second)
			w.catchUp(10*time.Second, func() {})
		}
	})
}

var shareable = sync.OnceValue(func() *history { return newHistory(200, time.Hour, 2, chain.MaxBlobSize) })

func TestNoCrowdOfLiarsKeepsARegionBehind(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	forEachTactic(t, func(t *testing.T, seed uint64, liarsAreNear bool, tactic func(*world, *server)) {
		w := besieged(t, shareable(), 100, seed, liarsAreNear, tactic)
		partner := &server{history: w.history, name: "partner", tip: 1, tamper: silent}
		w.servers = append([]*server{partner}, w.servers...)
		w.AddPeer(partner.key(), 1)
		w.Sharer.AddPartner(partner.key(), 0, 1)
		w.catchUp(40*time.Second, func() { w.Sharer.Holds(partner.key(), &wire.Heartbeat{}) })
	})
}

func TestOneSlowNeighbourDoesNotKeepARegionBehind(t *testing.T) {
	w := newWorld(t, shareable(), &server{name: "slow", tip: 100, delay: timing.SyncTimeout - justInside}, &server{name: "partner", cost: 1, tip: 1})
	w.growing = true
	w.Sharer.AddPartner(w.servers[1].key(), 0, 1)
	w.Sharer.Holds(w.servers[1].key(), &wire.Heartbeat{})
	for _, s := range honest(8) {
		s.tip = 100
		w.connect(s)
	}
	w.catchUp(timing.SyncTrial+10*time.Second, func() {})
}

func TestANodeSharesAgainIfFetchingAloneIsNoFaster(t *testing.T) {
	s := returning(t, false)
	s.certify(40)
	s.step(0)
	for _, c := range []struct {
		tip    uint64
		shares bool
	}{{2, false}, {5, false}, {7, true}} {
		s.moveTo(c.tip)
		if s.step(timing.SyncTrial); s.Sharer.shares() != c.shares {
			t.Fatalf("at %d it shares: %t", c.tip, !c.shares)
		}
	}
}

func TestNoCrowdOfLiarsHoldsUpAFastForward(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	forEachTactic(t, func(t *testing.T, seed uint64, liarsAreNear bool, tactic func(*world, *server)) {
		w := besieged(t, old(), oldTip-100, seed, liarsAreNear, tactic)
		w.startAt(oldTip - 1500)
		w.catchUp(40*time.Second, func() {})
	})
}

func TestAPeerThatDribblesExpiredBlocksDoesNotPutOffAFastForward(t *testing.T) {
	liar := &server{name: "liar", archive: true}
	w := newWorld(t, old(), honest(3)...)
	w.startAt(11000)
	w.Certified(old().blocks[oldTip-1].Certified)
	dribble(w, liar)
	w.connect(liar)
	w.reach(oldTip, timing.SyncTimeout+3*time.Second)
}

func TestAnArchiveFindsTheOneFollowerThatHasItsBlocks(t *testing.T) {
	w := besieged(t, old(), oldTip, 1, true, tactics["silent"])
	w.Syncer.fastForward.archive = true
	w.connect(&server{name: "twin", cost: 9, archive: true, delay: 150 * time.Millisecond})
	w.startAt(oldTip - 1000)
	w.reach(oldTip, 10*time.Minute)
}

func TestANodeKnowsWhenItGainsTooLittleOnTheChain(t *testing.T) {
	s := newScript(t, tiny)
	s.certify(100)
	s.step(0)
	for _, c := range []struct {
		tip    uint64
		crawls bool
	}{{39, true}, {79, false}, {80, true}, {99, false}} {
		s.moveTo(c.tip)
		if s.step(timing.SyncTrial); s.Progress().Crawls != c.crawls {
			t.Errorf("at %d it crawls: %t", c.tip, !c.crawls)
		}
	}
}

func TestAReplyToAnEarlierRunIsNotExpected(t *testing.T) {
	before, after := newScript(t, tiny), newScript(t, tiny)
	for i, s := range []*script{before, after} {
		s.Chooser.Rand = rand.New(rand.NewPCG(uint64(i), 0))
		s.moveTo(uint64(10 - i))
		s.peer("a", 100)
		s.step(0)
	}
	if after.open = before.open; after.arrive("a:11-12") != nil {
		t.Error("it was taken for the reply to another request")
	}
}

// The node is three heights behind, and its shards keep coming. A second copy would only make them later. See bug 4005.
func TestAFullLinkLeavesTheNextHeightsToLiveTrafficUntilThatStops(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		peer := &server{name: "peer", tip: 4}
		w := newWorld(t, small(), peer)
		w.startAt(1)
		w.Chooser.LinkIsFull = isFull
		w.Certified(w.history.blocks[3].Certified)
		for range 3 {
			w.Fed(w.clock)
			w.run(time.Second)
		}
		if asked := peer.asked > 0; asked == isFull {
			t.Fatalf("with a full link %t, it has made %d requests", isFull, peer.asked)
		}
		w.reach(4, time.Second)
	}
}
