package catchup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestHowFarARequestReachesAndHowLongItMayTake(t *testing.T) {
	const hedge, timeout = timing.SyncHedge, timing.SyncTimeout
	for _, c := range []struct {
		claim, target uint64 // the tip is 10
		want          string
		wake          time.Duration
		wantTip       bool
	}{
		{11, 0, "a:11-11", hedge, false},
		{0, 12, "a:11-12", hedge, false},
		{11, 12, "a:11-11", hedge, false},
		{0, 13, "a:11-13", timeout, false},
		{12, 0, "a:11-28", hedge, false},
		{12, 13, "a:11-28", timeout, false},
		{13, 13, "a:11-29", timeout, false},
		{74, 0, "a:11-74", hedge, false},
		{75, 75, "a:11-74", timeout, false},
		{75, 74, "a:11-74", timeout, true},
	} {
		s := newScript(t, tiny)
		s.pipeline.blockBytes, s.pipeline.depth = replyBytes*3/4/63, 1 // 64 blocks fit in a reply.
		s.moveTo(10)
		if s.peer("a", c.claim); c.target > 0 {
			s.certify(c.target)
		}
		s.now = s.now.Add(timing.SyncGrace)
		if got := s.step(0); got != c.want || s.last.Wake.Sub(s.now) != c.wake || s.last.Requests[0].Message.WantTip != c.wantTip {
			t.Errorf("%+v: it asked for %q, and then %+v", c, got, s.last)
		}
	}
}

func TestOnlyHeightsThatAreKnownToExistFillThePipeline(t *testing.T) {
	for target, want := range map[uint64]string{2: "a:1-2", 3: "a:1-2 a:3-4", 100: "a:1-2 a:3-4"} {
		s := newScript(t, tiny)
		s.peer("a", 100)
		s.certify(target)
		s.asks(0, want)
	}
}

func TestASetOfHeightsAgreesWithABitmap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	var set heights
	var bitmap [42]bool
	for range 5000 {
		run, adds, before := span{rng.Uint64N(41), rng.Uint64N(41)}, rng.IntN(2) == 0, slices.Clone(set)
		if adds {
			set.add(run)
		} else {
			set.remove(run)
		}
		var want heights
		var firstNew uint64
		for height := uint64(1); height < uint64(len(bitmap)); height++ {
			if run.has(height) {
				if adds && !bitmap[height] && firstNew == 0 {
					firstNew = height
				}
				bitmap[height] = adds
			}
			if bitmap[height] && bitmap[height-1] {
				want[len(want)-1].last++
			} else if bitmap[height] {
				want = append(want, span{height, height})
			}
		}
		if !slices.Equal(set, want) || set.outside(before) != firstNew || set.without(before).from(0) != firstNew {
			t.Fatalf("%v with %v added (%t) is %v, not %v", before, run, adds, set, want)
		}
	}
}

func TestThePipelineDeepensWithPromptRepliesAndShrinksWithSlowOnes(t *testing.T) {
	for _, c := range []struct {
		depth int
		took  time.Duration
		want  int
	}{
		{minDepth, prompt - instant, minDepth + 1}, {maxDepth, 0, maxDepth}, {minDepth + 1, prompt, minDepth}, {minDepth, prompt, minDepth},
	} {
		s := newScript(t, tiny)
		a := s.peer("a", 100)
		s.pipeline.depth = c.depth
		s.certify(100)
		s.step(0)
		s.step(c.took)
		if s.answer("a:1-2"); s.pipeline.depth != c.want || s.byKey[a.key()].score != c.took {
			t.Errorf("%+v: the depth is %d", c, s.pipeline.depth)
		}
	}
}

func TestAPeerHasOnlySoManyRequestsToAnswer(t *testing.T) {
	s := newScript(t, tiny)
	s.pipeline.depth = 6
	s.peer("a", 100)
	s.peer("b", 100)
	s.prove()
	s.certify(100)
	s.asks(0, "a:1-2 a:3-4 a:5-6 b:7-8 b:9-10 b:11-12")
	s.arrive("a:3-4")
	s.asks(0, "a:13-14") // A reply that is being checked is no longer the peer's to send, and is not asked for again.
	s.asks(timing.SyncTimeout, "")
	s.asks(timing.SyncBeat, "a:1-2 b:5-6")
}

func TestALateReplyIsUsedUnlessAnotherWasQuickerOrItIsVeryLate(t *testing.T) {
	for _, c := range []struct {
		late     time.Duration
		tip      uint64
		expected bool
	}{{0, 2, true}, {timing.SyncTimeout, 1, true}, {timing.SyncTimeout, 2, false}, {timing.SyncReplyLifetime, 1, true}, {timing.SyncReplyLifetime + instant, 1, false}} {
		s := newScript(t, tiny)
		s.peer("a", 100)
		s.asks(0, "a:1-2")
		first := s.open["a:1-2"]
		s.moveTo(c.tip)
		s.step(c.late)
		if s.open["a:1-2"] = first; (s.arrive("a:1-2") != nil) != c.expected || !c.expected && s.pipeline.find(first.To, first.Message.ID) >= 0 {
			t.Errorf("%+v: wrong, or the request is still remembered", c)
		}
	}
}

func TestAReplyIsKeptHoweverLongItsCheckTakes(t *testing.T) {
	s := newScript(t, tiny)
	s.peer("a", 100)
	s.asks(0, "a:1-2")
	s.step(timing.SyncHedge)
	checked := s.arrive("a:1-2")
	s.asks(2*timing.SyncReplyLifetime, "")
	if checked(); s.step(0) == "" || s.anchor.Height != 2 {
		t.Errorf("the tip is %d", s.anchor.Height)
	}
}

func TestRequestsThatLiveTrafficHasOvertakenTakeNoRoom(t *testing.T) {
	s := newScript(t, tiny)
	s.peer("a", 100)
	s.certify(100)
	s.asks(0, "a:1-2 a:3-4")
	s.moveTo(2)
	s.asks(0, "a:5-6")
}

func TestBlocksWaitForTheirTurnAndAreNotAskedForAgain(t *testing.T) {
	s := newScript(t, tiny)
	s.peer("a", 4)
	s.certify(4)
	s.asks(0, "a:1-2 a:3-4")
	s.answer("a:3-4", func(r *wire.SyncReply) { r.Height = 4 })
	if s.asks(0, ""); len(s.last.Commit) > 0 {
		t.Fatal("it committed across a gap")
	}
	s.moveTo(4)
	if s.asks(0, ""); len(s.pipeline.chunks) > 0 {
		t.Error("it still holds blocks that came by themselves")
	}
}

func TestAReplyIsHeldOnlyIfItBringsSomethingNew(t *testing.T) {
	var l pipeline
	for _, c := range []struct {
		span
		held int
	}{{span{3, 5}, 1}, {span{3, 5}, 1}, {span{4, 4}, 1}, {span{5, 6}, 2}, {span{2, 3}, 3}} {
		if l.chunks.keep(chunk{span: c.span}); len(l.chunks) != c.held {
			t.Errorf("after %v it holds %d replies", c.span, len(l.chunks))
		}
	}
	l.noteSizes(Checked{blocks: tiny.blocks[:2], bytes: 60})
	l.noteSizes(Checked{headers: make([]chain.Outline, 3), bytes: 60})
	if l.blockBytes != 30 || l.headerBytes != 20 {
		t.Errorf("it takes a block for %d bytes, and a header for %d", l.blockBytes, l.headerBytes)
	}
}

func TestThePipelineHasRoomForItsWindow(t *testing.T) {
	for _, c := range []struct {
		why                      form
		blockBytes, asked, holds int
		room                     bool
	}{
		{asBlocks, 0, 0, windowBytes - 1, true}, {asBlocks, 0, 0, windowBytes, false}, {asBlocks, 0, 1, windowBytes - replyBytes, false},
		{asBlocks, largeWindowBytes / 4, 3, 0, true}, {asBlocks, largeWindowBytes / 2, 2, 0, false}, {asBlocks, 4 * largeWindowBytes, 1, 0, false}, {asHeaders, windowBytes, 3, 0, true},
	} {
		l := pipeline{depth: maxDepth, blockBytes: c.blockBytes}
		for range c.asked {
			l.requests = append(l.requests, &request{span: span{1, 1}, terms: terms{form: c.why}}, &request{span: span{1, 1}, terms: terms{optional: true}})
		}
		if room := l.hasRoom(c.why, c.holds); room != c.room {
			t.Errorf("%+v: room is %t", c, room)
		}
	}
}

// What the store is writing stays in memory, beside a new window.
func TestOneStepHandsOverOneBatch(t *testing.T) {
	s := newScript(t, tiny)
	for height := uint64(1); height <= 3; height++ {
		s.pipeline.chunks = append(s.pipeline.chunks, chunk{span: span{height, height}, peer: &peer{}, blocks: tiny.blocks[height-1 : height], bytes: commitBytes / 2})
	}
	s.certify(3)
	if s.step(0); s.anchor.Height != 2 {
		t.Errorf("the first step committed %d blocks", s.anchor.Height)
	}
	if s.wakesAfter(0); s.step(0) != "" || s.anchor.Height != 3 {
		t.Errorf("the second step ended at %d", s.anchor.Height)
	}
}

func TestAReplyThatDoesNotAnswerItsRequestIsAMismatch(t *testing.T) {
	blocks, headers := tiny.blocks[:2], make([]chain.Outline, 2)
	for i, c := range []struct {
		why      form
		reply    Checked
		mismatch bool
	}{
		{asBlocks, Checked{first: 5, blocks: blocks}, false},
		{asBlocks, Checked{first: 5, blocks: tiny.blocks[:3]}, true},
		{asBlocks, Checked{first: 6, blocks: blocks[:1]}, true},
		{asBlocks, Checked{first: 5, headers: headers}, true},
		{asBlocks, Checked{first: 6, blocks: tiny.blocks[:3], claims: claims{pruned: true}}, false},
		{asBlocks, Checked{first: 5, blocks: blocks, claims: claims{pruned: true}}, true},
		{asBlocks, Checked{claims: claims{pruned: true}}, false},
		{asHeaders, Checked{first: 5, headers: headers}, false},
		{asHeaders, Checked{first: 5, blocks: blocks}, true},
		{asHeaders, Checked{claims: claims{pruned: true}}, true},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			if err := (&request{span: span{5, 6}, terms: terms{form: c.why}}).mismatch(c.reply); (err != nil) != c.mismatch {
				t.Error(err)
			}
		})
	}
}

func TestTheBlocksOfAReplyProveHowFarTheChainGoes(t *testing.T) {
	s := newScript(t, tiny)
	s.peer("a", 100)
	s.asks(0, "a:1-2")
	if s.answer("a:1-2", func(r *wire.SyncReply) { r.Tip = nil }); s.Target() != 2 {
		t.Errorf("the target is %d", s.Target())
	}
}
