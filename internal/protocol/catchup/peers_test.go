package catchup

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const instant = time.Nanosecond

func TestTheNextHeightIsAskedForOnlyOnceLiveTrafficHasHadItsChance(t *testing.T) {
	for name, learn := range map[string]func(*script, *server){
		"from a claim":       func(s *script, a *server) { s.Hint(a.key(), 1, s.now) },
		"from a certificate": func(s *script, _ *server) { s.certify(1) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, tiny)
			a := s.peer("a", 0)
			s.asks(0, "")
			s.now = s.now.Add(time.Minute)
			learn(s, a)
			s.asks(0, "")
			s.wakesAfter(timing.SyncGrace)
			s.asks(timing.SyncGrace-instant, "")
			learn(s, a) // To hear it again does not begin the wait again.
			s.asks(instant, "a:1-1")
			s.wakesAfter(timing.SyncHedge)
		})
	}
}

func TestAPolkaIsNoReasonToFetch(t *testing.T) {
	s := newScript(t, tiny)
	proof := tiny.blocks[9].Proof()
	proof.Certificate = tiny.Certificate(proof.Header, 0, chain.Prevote)
	polka, err := tiny.Certify(proof)
	if s.Certified(polka); err != nil || s.Target() != 0 {
		t.Errorf("the target is %d: %v", s.Target(), err)
	}
}

func TestAPeerThatKeepsFailingRestsAndIsBenchedForLongerEachTimeUntilItIsForgiven(t *testing.T) {
	s := newScript(t, tiny)
	a := s.peer("a", 1)
	a.tip, a.damaged = 1, 1
	s.asks(timing.SyncGrace, "a:1-1")
	fail := func(rest, bench time.Duration) {
		t.Helper()
		s.now = s.now.Add(instant)
		s.answer("a:1-1")
		if got := s.byKey[a.key()].benchedUntil.Sub(s.now); got != bench {
			t.Errorf("it is benched for %s, not %s", got, bench)
		}
		s.asks(0, "")
		s.wakesAfter(rest)
		s.asks(rest, "a:1-1")
	}
	for strikes := range 70 {
		doubled := time.Duration(1) << min(strikes, 10)
		fail(min(doubled*timing.FirstRest, timing.LongestRest), min(doubled*timing.FirstBench, timing.LongestBench))
	}
	s.now = s.now.Add(2*timing.LongestBench - timing.LongestRest - instant)
	fail(timing.LongestRest, timing.LongestBench)
	s.now = s.now.Add(2*timing.LongestBench - timing.LongestRest)
	fail(timing.FirstRest, timing.FirstBench)
}

func TestRequestsThatFailTogetherCountOnce(t *testing.T) {
	s := newScript(t, tiny)
	a := s.peer("a", 100)
	s.certify(100)
	s.asks(0, "a:1-2 a:3-4")
	s.asks(timing.SyncTimeout, "")
	s.wakesAfter(timing.FirstRest)
	s.asks(timing.FirstRest, "a:1-2") // One at a time, since it is benched.
	if s.answer("a:1-2"); s.isBenched(a) {
		t.Error("a prompt answer has not ended the bench")
	}
}

func TestOnlyAnAnswerToALaterRequestEndsTheBench(t *testing.T) {
	s := newScript(t, tiny)
	a := s.peer("a", 100)
	s.certify(100)
	s.asks(0, "a:1-2 a:3-4")
	s.now = s.now.Add(time.Millisecond)
	s.answer("a:1-2", empty)
	if s.answer("a:3-4"); !s.isBenched(a) {
		t.Error("it is no longer benched")
	}
}

func TestPeersThatClaimNothingTakeTurnsAndAreBenchedOnlyForSilence(t *testing.T) {
	s := newScript(t, tiny)
	a, b := s.peer("a", 0), s.peer("b", 0)
	a.tip, a.damaged, b.tip, b.damaged = 1, 1, 1, 1
	lacks := func(r *wire.SyncReply) { r.Height = 0 }
	s.certify(1)
	s.asks(0, "")
	s.asks(timing.SyncGrace, "a:1-1")
	s.answer("a:1-1", lacks)
	s.asks(time.Second, "b:1-1")
	s.answer("b:1-1", lacks)
	s.asks(time.Second, "a:1-1")
	if s.isBenched(a) || s.isBenched(b) {
		t.Error("a peer is benched for a true answer")
	}
	if s.asks(timing.SyncHedge, "b:1-1"); !s.isBenched(a) {
		t.Error("the silent peer is not benched")
	}
}

func TestAPeerThatHangsUpLosesItsRequestsAndDoesNotClearItsRecord(t *testing.T) {
	s := newScript(t, tiny)
	a, b := s.peer("a", 100), s.peer("b", 100)
	s.certify(100)
	s.asks(0, "a:1-2 a:3-4")
	checked := s.arrive("a:1-2")
	s.asks(0, "")
	s.RemovePeer(a.key())
	s.asks(0, "b:3-4")
	if checked(); s.step(0) == "" || s.anchor.Height != 2 {
		t.Errorf("the reply that had arrived was lost: the tip is %d", s.anchor.Height)
	}
	idle := s.peer("idle", 100)
	s.RemovePeer(idle.key())
	if s.AddPeer(a.key(), 0); !s.isBenched(a) || s.isBenched(b) || s.byKey[idle.key()] != nil {
		t.Error("the bench has not outlasted the session, or a peer with a clean record is remembered")
	}
	s.answer("b:3-4")
}

func TestAReplyCorrectsThePeersClaimUnlessANewerHintHasOvertakenIt(t *testing.T) {
	for _, c := range []struct{ hint, reply, want uint64 }{{0, 5, 5}, {0, 70, 70}, {60, 5, 60}, {20, 5, 5}} {
		s := newScript(t, tiny)
		a := s.peer("a", 50)
		a.tip = c.reply
		s.asks(0, "a:1-2")
		s.Hint(a.key(), c.hint, s.now)
		if s.answer("a:1-2"); s.byKey[a.key()].claim != c.want {
			t.Errorf("%+v: the claim is %d", c, s.byKey[a.key()].claim)
		}
	}
}

func TestAPeerOwesOnlyTheHeightsThatItClaimed(t *testing.T) {
	for sent, benched := range map[uint64]bool{4: true, 5: false} {
		s := newScript(t, tiny)
		s.pipeline.blockBytes = 100
		a := s.peer("a", 5)
		a.tip = sent
		s.asks(0, "a:1-21")
		if s.answer("a:1-21"); s.isBenched(a) != benched {
			t.Errorf("after sending %d of the 5 blocks that it claimed, it is benched: %t", sent, !benched)
		}
	}
}

func TestANewPeerIsAskedAtOnce(t *testing.T) {
	s := newScript(t, tiny)
	s.certify(2)
	s.asks(0, "")
	s.peer("a", 0)
	s.asks(0, "a:1-2")
}
