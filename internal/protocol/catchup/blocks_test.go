package catchup

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const smallTip = 2000

var (
	small = sync.OnceValue(func() *history { return newHistory(smallTip, time.Hour, 1, 100) })
	full  = sync.OnceValue(func() *history { return newHistory(300, time.Hour, 6, chain.MaxBlobSize) })
)

func TestFetchesFromSeveralPeersAtOnce(t *testing.T) {
	w := newWorld(t, full(), honest(4)...)
	w.reach(300, 1500*time.Millisecond) // One request at a time would take 7.5 s.
	for _, s := range w.servers {
		if s.asked == 0 {
			t.Errorf("%s was never asked", s.name)
		}
	}
	w.wantBanned()
}

func TestSlowChecksDoNotShrinkThePipeline(t *testing.T) {
	w := newWorld(t, full(), honest(4)...)
	w.checking = 2 * prompt
	w.reach(300, 40*time.Second) // Two replies at a time would take 150 s.
}

func TestHoldsBoundedBytesWhileTheNextBlockIsMissing(t *testing.T) {
	w := newWorld(t, full(), honest(8)...)
	for _, s := range w.servers {
		s.damaged = 20
	}
	w.run(time.Minute)
	if w.anchor.Height != 19 || w.peakBytes > windowBytes*3/2 || w.Progress().Reason == "" {
		t.Fatalf("at %d, holding %d bytes: %+v", w.anchor.Height, w.peakBytes, w.Progress())
	}
	w.servers[7].damaged = 0
	w.reach(300, 10*time.Second)
	w.wantBanned()
}

func TestSendsNothingWhileLiveTrafficKeepsUp(t *testing.T) {
	peer := &server{name: "peer", tip: 1}
	w := newWorld(t, small(), peer)
	w.startAt(1)
	for peer.tip < 20 {
		peer.tip++
		w.Hint(peer.key(), peer.tip, w.clock)
		w.Certified(w.history.blocks[peer.tip-1].Certified)
		w.run(100 * time.Millisecond)
		w.startAt(peer.tip)
		w.run(900 * time.Millisecond)
	}
	if acts := w.Step(w.clock, w.anchor); peer.asked > 0 || !acts.Wake.IsZero() {
		t.Fatalf("%d requests, and wakes at %v", peer.asked, acts.Wake)
	}
}

func TestAMissedHeightIsAskedOfASecondPeerSoon(t *testing.T) {
	near := &server{name: "near", tamper: silent}
	w := newWorld(t, small(), append(honest(1), near)...)
	w.startAt(smallTip - 1)
	w.reach(smallTip, timing.SyncGrace+timing.SyncHedge+100*time.Millisecond)
	if near.asked != 1 {
		t.Fatalf("the cheapest peer was asked %d times", near.asked)
	}
}

func TestAPeerThatIsJustAheadIsAskedForMoreThanItClaimed(t *testing.T) {
	peer := &server{name: "peer", tip: 100}
	w := newWorld(t, small(), peer)
	w.run(2*time.Second + tick) // It catches up, and so learns how small the blocks are.
	w.Hint(peer.key(), 104, w.clock)
	peer.tip, peer.asked = 110, 0
	if w.reach(110, 500*time.Millisecond); peer.asked != 1 {
		t.Fatalf("it took %d requests", peer.asked)
	}
}

func TestACertificateAloneIsReasonToAsk(t *testing.T) {
	w := newWorld(t, small())
	w.startAt(smallTip - 1)
	w.servers = []*server{{name: "quiet", history: small(), tip: smallTip}}
	w.clock = w.clock.Add(tick) // Between heartbeats.
	w.AddPeer(w.servers[0].key(), 0)
	w.Certified(small().blocks[smallTip-1].Certified)
	w.reach(smallTip, 2*timing.SyncGrace)
}

func TestPeersThatSendFalsehoodsAreBanned(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	h := small()
	for name, tamper := range map[string]func(*wire.SyncReply) *wire.SyncReply{
		"a gap":        onBlocks(func(b []wire.Block) []wire.Block { return slices.Delete(b, 1, 2) }),
		"a late start": onBlocks(func(b []wire.Block) []wire.Block { return b[1:] }),
		"a repeat":     onBlocks(func(b []wire.Block) []wire.Block { b[1] = b[0]; return b }),
		"a lost blob":  onBlocks(func(b []wire.Block) []wire.Block { b[1].Blobs = nil; return b }),
		"wrong bytes": onBlocks(func(b []wire.Block) []wire.Block {
			b[2].Blobs = []chain.Blob{chaintest.Blob(make([]byte, 99))}
			return b
		}),
		"prevotes": onBlocks(func(b []wire.Block) []wire.Block {
			b[0].Proof.Certificate = h.Certificate(b[0].Proof.Header, 0, chain.Prevote)
			return b
		}),
		"a forged tip": func(r *wire.SyncReply) *wire.SyncReply {
			forged := *h.blocks[0].Header()
			forged.Height = 1 << 40
			r.Tip = &chain.Proof{Header: &forged, Certificate: h.blocks[0].Certificate()}
			return r
		},
		"headers for blocks": func(r *wire.SyncReply) *wire.SyncReply {
			return &wire.SyncReply{ID: r.ID, Headers: chaintest.Outlines([]*chain.Header{r.Blocks[0].Proof.Header})}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, h, append(honest(1), &server{name: "liar", tamper: tamper})...)
			w.reach(smallTip, time.Second)
			w.wantBanned("liar")
		})
	}
}

func TestDisappointingPeersCostBoundedTimeAndAreNotBanned(t *testing.T) {
	dribble := func(r *wire.SyncReply) *wire.SyncReply { r.Blocks = r.Blocks[:min(1, len(r.Blocks))]; return r }
	for name, peer := range map[string]server{
		"silent":           {tamper: silent},
		"late":             {delay: 3 * time.Second},
		"barely in time":   {delay: timing.SyncTimeout - 100*time.Millisecond},
		"dribbling":        {tamper: dribble, delay: 250 * time.Millisecond},
		"behind":           {tip: 100},
		"damaged":          {damaged: 150},
		"boasting":         {tip: 1, claim: math.MaxUint64},
		"boasting, silent": {tamper: silent, claim: math.MaxUint64},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := peer, peer
			first.name, second.name = "first", "second"
			w := newWorld(t, full(), append(honest(1), &first, &second)...)
			w.reach(300, 10*time.Second)
			w.run(10 * time.Second) // Late replies arrive after the handover.
			w.wantBanned()
			if got := w.Progress(); got != (Progress{Target: 300}) {
				t.Errorf("%+v", got)
			}
		})
	}
}

func TestABoasterDoesNotDelayTheNextHeight(t *testing.T) {
	peer := &server{name: "peer", cost: 3, tip: 10}
	w := newWorld(t, small(), peer, &server{name: "liar", claim: 1 << 50, tamper: silent})
	w.startAt(10)
	w.growing = true
	for height := uint64(11); height < 200; height++ {
		w.run(time.Second)
		if w.anchor.Height != height {
			t.Fatalf("at %d, not %d", w.anchor.Height, height)
		}
	}
}

func TestRecoversAfterEveryPeerWasBenched(t *testing.T) {
	w := newWorld(t, small(), honest(2)...)
	for _, s := range w.servers {
		s.tamper = silent
	}
	w.run(5 * time.Minute)
	w.servers[1].tamper = nil
	w.reach(1, 3*time.Second)
	w.reach(smallTip, 5*time.Second)
}

func TestOnlyTheFirstAnswerToARequestIsExpected(t *testing.T) {
	w := newWorld(t, small(), honest(2)...)
	asked := w.Step(w.clock, w.anchor).Requests[0]
	reply := &wire.SyncReply{ID: asked.Message.ID}
	if w.Expects(w.servers[1].key(), reply, w.clock) || w.Expects(asked.To, &wire.SyncReply{ID: 99}, w.clock) {
		t.Error("an unsolicited reply is expected")
	}
	if !w.Expects(asked.To, reply, w.clock) || w.Expects(asked.To, reply, w.clock) {
		t.Error("the answer is not expected exactly once")
	}
}

func TestSurvivesLossReconnectionsAndLiveCommits(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, full(), honest(3)...)
		for _, s := range w.servers {
			s.tamper, s.delay = lossy(rng), time.Duration(rng.IntN(2500))*time.Millisecond
		}
		for i := 0; i < 100 && w.anchor.Height < 250; i++ {
			s := w.servers[rng.IntN(3)]
			w.RemovePeer(s.key())
			w.run(time.Duration(rng.IntN(300)) * time.Millisecond)
			w.AddPeer(s.key(), rng.IntN(4))
			w.startAt(min(w.anchor.Height+1, 300))
		}
		w.reach(300, 20*time.Minute)
		w.wantBanned()
	}
}

func TestReportsItsRate(t *testing.T) {
	w := newWorld(t, full(), &server{name: "peer", delay: 200 * time.Millisecond})
	w.reach(150, time.Minute)
	if p := w.Progress(); p.Target != 300 || p.Remaining < 4*time.Second || p.Remaining > 8*time.Second {
		t.Fatalf("%+v, with 150 heights left at 30 a second", p)
	}
}

func TestRepairFindsThePeerThatHasTheBlock(t *testing.T) {
	w := newWorld(t, small(), append(honest(1), &server{name: "damaged", damaged: 7}, &server{name: "mute", tamper: silent})...)
	w.startAt(smallTip)
	w.Repair(7)
	w.Repair(7)
	w.run(5 * time.Second)
	if !slices.Equal(w.repaired, []uint64{7}) || w.Progress().Repairs != 0 {
		t.Fatalf("repaired %v: %+v", w.repaired, w.Progress())
	}
	w.wantBanned()
}

// The cheap peer is catching up too, and is asked for a height before it has it.
func TestAPeerIsNotBenchedForLackingWhatItNeverClaimed(t *testing.T) {
	parent := &server{name: "parent", tip: 10, delay: tick}
	w := newWorld(t, full(), parent)
	w.Certified(w.history.blocks[19].Certified)
	w.reach(10, time.Second)
	w.run(time.Second)

	dear := honest(1)[0]
	parent.tip, dear.tip = 12, 12
	w.Hint(parent.key(), parent.tip, w.clock)
	w.connect(dear)
	asked := parent.asked
	if w.run(tick); parent.asked == asked {
		t.Error("the cheap peer was passed over")
	}
}
