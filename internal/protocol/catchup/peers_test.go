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

func TestAPeerThatKeepsFailingRestsForLongerEachTimeUntilItIsForgiven(t *testing.T) {
	s := newScript(t, tiny)
	a := s.peer("a", 1)
	a.tip, a.damaged = 1, 1
	s.asks(timing.SyncGrace, "a:1-1")
	fail := func(rest time.Duration) {
		t.Helper()
		s.now = s.now.Add(instant)
		if s.answer("a:1-1"); !s.hasFailed(a) {
			t.Error("it has not failed")
		}
		s.asks(0, "")
		s.wakesAfter(rest)
		s.asks(rest, "a:1-1")
	}
	for failures := range 70 {
		fail(min(timing.SyncBeat<<min(failures, 10), timing.SyncTimeout))
	}
	s.now = s.now.Add(timing.SyncReplyLifetime - timing.SyncTimeout - instant)
	fail(timing.SyncTimeout)
	s.now = s.now.Add(timing.SyncReplyLifetime - timing.SyncTimeout)
	fail(timing.SyncBeat)
}

func TestRequestsThatFailTogetherCountOnce(t *testing.T) {
	s := newScript(t, tiny)
	a := s.peer("a", 100)
	s.certify(100)
	s.asks(0, "a:1-2 a:3-4")
	s.asks(timing.SyncTimeout, "")
	s.wakesAfter(timing.SyncBeat)
	s.asks(timing.SyncBeat, "a:1-2") // One at a time, since it is benched.
	if s.answer("a:1-2"); s.hasFailed(a) {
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
	if s.answer("a:3-4"); !s.hasFailed(a) {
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
	if s.hasFailed(a) || s.hasFailed(b) {
		t.Error("a peer is benched for a true answer")
	}
	if s.asks(timing.SyncHedge, "b:1-1"); !s.hasFailed(a) {
		t.Error("the silent peer is not benched")
	}
}

func TestAPeerThatHangsUpLosesItsRequestsAndDoesNotClearItsRecord(t *testing.T) {
	s := newScript(t, tiny)
	a, b := s.peer("a", 100), s.peer("b", 100)
	s.certify(100)
	s.asks(0, "a:1-2 a:3-4")
	checked := s.arrive("a:1-2")
	s.pipeline.depth = minDepth
	s.asks(0, "")
	s.RemovePeer(a.key())
	s.asks(0, "b:3-4")
	if checked(); s.step(0) == "" || s.anchor.Height != 2 {
		t.Errorf("the reply that had arrived was lost: the tip is %d", s.anchor.Height)
	}
	if s.AddPeer(a.key(), 0); !s.hasFailed(a) || s.hasFailed(b) {
		t.Error("the failure has not outlasted the session")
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
		if s.answer("a:1-21"); s.hasFailed(a) != benched {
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
