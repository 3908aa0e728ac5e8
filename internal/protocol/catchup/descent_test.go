package catchup

import (
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// pruning is a chain with a window of 20 blocks. A peer at its tip serves from block 79 on, and has kept five more.
var pruning = newHistory(100, 17*time.Second, 1, 10) // With its margin the window lasts 20 blocks.

// prunedScript returns a script at height 10 whose peer a has just shown that it has pruned the next block. Twenty headers fit in a reply.
func prunedScript(t *testing.T, prepare ...func(*script)) *script {
	s := newScript(t, pruning)
	s.pipeline.headerBytes = replyBytes * 3 / 4 / 19
	s.moveTo(10)
	s.peer("a", 100)
	for _, change := range prepare {
		change(s)
	}
	s.asks(0, "a:11-12")
	s.answer("a:11-12")
	return s
}

func TestHeadersAreFetchedDownwardAndTheBlocksAtTheEdgeAreNotFetchedTwice(t *testing.T) {
	s := prunedScript(t)
	s.asks(0, "a:h59-78 a:h39-58")
	s.answer("a:h39-58")
	if s.asks(0, "a:h11-38"); len(s.last.Backfill) > 0 || s.Progress().HeadersLeft != 68 {
		t.Fatalf("it stored headers that nothing vouches for, or has lost count: %+v", s.Progress())
	}
	s.answer("a:h59-78")
	if s.asks(0, ""); len(s.last.Backfill) != 40 || s.last.Edge.Header.Height != 79 || s.last.Backfill[0].Height != 39 || s.Progress().HeadersLeft != 28 {
		t.Fatalf("it stored %d headers: %+v", len(s.last.Backfill), s.Progress())
	}
	s.Backfilled(38, s.last.Backfill[0].Parent)
	s.Backfilled(50, chain.Hash{}) // The descent never goes up again.
	s.answer("a:h11-38")
	if s.asks(0, ""); s.last.Bridged == nil || s.last.Bridged.First != 79 || s.anchor.Height != 100 {
		t.Errorf("it ended at %d", s.anchor.Height)
	}
}

func TestTheNextHeadersAreAskedForEvenIfThePipelineIsFull(t *testing.T) {
	s := prunedScript(t)
	s.asks(0, "a:h59-78 a:h39-58")
	s.pipeline.depth = 1
	s.answer("a:h59-78", empty)
	s.peer("b", 100)
	s.asks(0, "b:h59-78")
}

func TestTheHeadersOfABannedPeerAreDroppedAndNoOthers(t *testing.T) {
	s := prunedScript(t)
	s.prove()
	s.peer("b", 0)
	s.descent, s.pipeline.depth = newDescent(pruning.blocks[78].Proof()), 4
	s.asks(0, "a:h59-78 a:h39-58 a:h19-38")
	s.Hint(s.peer("c", 100).key(), 100, s.now)
	s.asks(0, "c:h11-18")
	s.answer("c:h11-18")
	s.answer("a:h39-58")
	s.answer("a:h19-38", func(r *wire.SyncReply) { r.Headers = r.Headers[1:] })
	if s.asks(0, "c:h19-78"); len(s.last.Bans) != 1 {
		t.Errorf("it banned %v", s.last.Bans)
	}
}

func TestOneStepLinksOneBatchOfHeaders(t *testing.T) {
	s := prunedScript(t)
	s.step(0)
	s.answer("a:h59-78")
	s.answer("a:h39-58")
	s.descent.chunks[0].bytes = batchBytes
	if s.step(0); len(s.last.Backfill) != 20 {
		t.Errorf("the first step stored %d headers", len(s.last.Backfill))
	}
	s.wakesAfter(0)
	s.Backfilled(38, pruning.blocks[37].Hash()) // The rest was stored before a crash.
	if s.step(0); len(s.last.Backfill) > 0 || len(s.descent.chunks) > 0 {
		t.Error("it stored or holds headers that the store has")
	}
}

func TestADescentIsCalledOffIfTheTipReachesTheEdge(t *testing.T) {
	s := prunedScript(t)
	s.step(0)
	s.answer("a:h39-58")
	s.moveTo(78)
	if s.step(0); s.last.Bridged != nil || s.anchor.Height != 100 || len(s.pipeline.chunks) > 0 {
		t.Errorf("it fast-forwarded, or is at %d", s.anchor.Height)
	}
}

func TestAFastForwardWaitsAWhileForAPeerThatMayHaveKeptTheBlocks(t *testing.T) {
	for name, c := range map[string]struct {
		peer  peer
		waits bool
	}{
		"one that has not been asked":    {peer{}, true},
		"one that claims the block":      {peer{word: word{claim: 11}, record: record{missedAt: time.Unix(1e9, 0)}}, true},
		"one that has just denied it":    {peer{word: word{claim: 10}, record: record{missedAt: time.Unix(1e9, 0).Add(-timing.SyncTrial)}}, false},
		"one that denied it a while ago": {peer{record: record{missedAt: time.Unix(1e9, 0).Add(-timing.SyncTrial - instant)}}, true},
		"one that has failed":            {peer{word: word{claim: 100}, record: record{standing: failed, since: time.Unix(1e9, 0)}}, false},
		"one that has pruned it":         {peer{word: word{claim: 100, pruned: 11}}, false},
	} {
		s := prunedScript(t)
		b := s.peer("b", 0)
		c.peer.key = b.key()
		*s.byKey[b.key()] = c.peer
		if s.step(0); (s.descent == nil) != c.waits {
			t.Errorf("with %s, it waits: %t", name, !c.waits)
		}
	}
}

func TestTheWaitForSuchAPeerDoesNotBeginAgainWithBlocksThatHaveExpired(t *testing.T) {
	s := prunedScript(t)
	wait := func(d time.Duration, descends bool) {
		t.Helper()
		s.now = s.now.Add(d)
		s.peer(s.now.String(), 0) // There is always one that has not disappointed.
		if s.step(0); (s.descent != nil) != descends {
			t.Fatalf("it descends: %t", !descends)
		}
	}
	wait(timing.SyncTimeout-instant, false)
	s.moveTo(60)
	wait(instant, true)
}

func TestABlockThatIsHeldIsCommittedBeforeAnyFastForward(t *testing.T) {
	s := prunedScript(t)
	s.pipeline.chunks = []chunk{{span: span{11, 11}, peer: s.peers[0], blocks: pruning.blocks[10:11]}}
	if s.step(0); s.anchor.Height != 11 {
		t.Errorf("the tip is %d", s.anchor.Height)
	}
}

func TestTheFreshestEdgeIsUsed(t *testing.T) {
	for _, tips := range [][2]uint64{{90, 100}, {100, 90}} {
		s := newScript(t, pruning)
		s.peer("a", 100).tip, s.peer("b", 100).tip = tips[0], tips[1]
		s.certify(100)
		s.step(0)
		s.answer("a:1-2")
		s.step(0)
		s.answer("b:1-2")
		if s.step(0); s.Progress().HeadersLeft != 78 {
			t.Errorf("with peers at %v: %+v", tips, s.Progress())
		}
	}
}

func TestAPeerThatShowsNoBlockWithItsClaimOfPruningIsBenched(t *testing.T) {
	s := newScript(t, pruning)
	a := s.peer("a", 100)
	s.step(0)
	if s.answer("a:1-2", empty); !s.hasFailed(a) || s.byKey[a.key()].pruned > 0 {
		t.Error("it was believed")
	}
}

func TestProgressSaysWhyNothingMoves(t *testing.T) {
	s := newScript(t, tiny)
	s.fastForward.archive = true
	s.step(0)
	s.wantReason("")
	s.certify(100)
	s.step(0)
	s.wantReason("no peer is connected")
	s.peer("a", 100)
	s.step(2 * timing.SyncTimeout)
	s.wantReason("")
	s.step(prompt)
	s.wantReason("no peer has delivered what follows block 0")
	s.moveTo(1)
	s.step(0)
	s.wantReason("")

	s = prunedScript(t, func(s *script) { s.fastForward.archive = true })
	s.step(0)
	s.wantReason("pruned block 11, and an archive")
	s = prunedScript(t)
	s.step(0)
	s.wantReason("")
}

func TestTheRateIsSmoothedAndGivesTheTimeThatIsLeft(t *testing.T) {
	s := newScript(t, tiny)
	s.step(0)
	s.now = s.now.Add(time.Hour) // Time at the tip does not count.
	s.certify(100)
	s.step(0)
	for _, c := range []struct {
		after     time.Duration
		tip       uint64
		rate      float64
		remaining time.Duration
	}{
		{time.Second / 2, 5, 0, 0}, {time.Second / 2, 10, 10, 9 * time.Second}, {time.Second, 50, 20, 2500 * time.Millisecond}, {time.Second, 100, 0, 0},
	} {
		s.moveTo(c.tip)
		if s.step(c.after); s.Progress().Rate != c.rate || s.Progress().Remaining != c.remaining {
			t.Errorf("%+v: got %+v", c, s.Progress())
		}
	}
}

func TestInADescentTheRateIsThatOfTheHeaders(t *testing.T) {
	s := prunedScript(t, func(s *script) { s.certify(11) })
	s.step(0)
	s.answer("a:h59-78")
	if s.step(time.Second); s.Progress().Rate != 20 || s.Progress().Remaining != 2400*time.Millisecond {
		t.Errorf("got %+v", s.Progress())
	}
}

func TestARebuildFetchesTheHeadersThatTheStoreLacksAndSaysWhatHoldsItUp(t *testing.T) {
	s := newScript(t, tiny)
	r := NewRebuilder(s.Syncer)
	step := func(after time.Duration, asks string, stepsStore bool, reason string) {
		t.Helper()
		s.now = s.now.Add(after)
		got := s.apply(r.Step(s.now))
		if why := r.Progress().Reason; got != asks || s.last.StepRebuild != stepsStore || (why == "") != (reason == "") || !strings.Contains(why, reason) {
			t.Fatalf("it asked for %q, stepped the store (%t), and says %q", got, s.last.StepRebuild, why)
		}
	}
	step(0, "", true, "")
	step(0, "", false, "")
	r.Stepped(store.Rebuild{Stage: store.FetchingHeaders, Missing: store.Link{Height: 30, Hash: tiny.blocks[29].Hash()}})
	step(0, "", false, "no peer is connected")
	s.peer("a", 0)
	s.certify(29)
	step(0, "", false, "no peer has shown that it has header 30")
	s.certify(30)
	step(0, "a:h1-30", false, "")
	step(2*timing.SyncTimeout, "", false, "")
	step(instant, "", false, "no peer has delivered header 30")
	s.answer("a:h1-30")
	if step(0, "", true, ""); len(s.last.Backfill) != 30 {
		t.Errorf("it stored %d headers", len(s.last.Backfill))
	}
}

func TestARebuildAsksPeersThatClaimNothingOnlyForTheHeadersThatItNeedsNext(t *testing.T) {
	s := newScript(t, tiny)
	r := NewRebuilder(s.Syncer)
	r.Stepped(store.Rebuild{Stage: store.FetchingHeaders, Missing: store.Link{Height: 30, Hash: tiny.blocks[29].Hash()}})
	s.peer("a", 0)
	s.peer("b", 0)
	s.certify(30)
	s.pipeline.headerBytes = replyBytes / 10
	if s.apply(r.Step(s.now)); len(s.last.Requests) != 1 {
		t.Errorf("it sent %d requests", len(s.last.Requests))
	}
}

func TestADescentThatBeginsAgainShowsNoRate(t *testing.T) {
	position := uint64(4000)
	m := meter{sampled: -position, sampledAt: time.Unix(1, 0)}
	if m.advance(-position-10, time.Unix(3, 0)); m.rate != 0 {
		t.Errorf("it shows %g headers a second", m.rate)
	}
}

func TestHeadersAreNotAskedForTwiceOnATightLinkWhereAllRepliesAreSlow(t *testing.T) {
	l := pipeline{link: new(timing.Downlink), headerBytes: headerSize(1)}
	r := &request{span: span{1, 250}, terms: terms{form: asHeaders}, timeout: timing.SyncTimeout, took: 2500 * time.Millisecond}
	for range l.headerTimes {
		l.time(r, &wire.SyncReply{Headers: make([]chain.Outline, 1)})
	}
	if waits := l.deadline(r).Sub(r.sent); waits != timing.SyncTimeout {
		t.Errorf("on a fast link it waits %s for a peer that dribbles", waits)
	}
	l.link.Came(180_000, time.Second)
	if l.link.NoteLate(); l.deadline(r).Sub(r.sent) < 2*r.took {
		t.Errorf("on a tight link it waits only %s", l.deadline(r).Sub(r.sent))
	}
}
