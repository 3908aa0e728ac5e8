package replica_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// fedScene is a follower of ten validators, three of which may lie. It is fed by the first proposer.
type fedScene struct {
	*scene
	upstream int
}

func newFedScene(t *testing.T) fedScene {
	g := chaintest.New(10)
	upstream := (&scene{g: g}).order().Proposer(0)
	s := fedScene{newSceneOn(t, vfs.NewMem(), g, asFollower, 2, func(c *replica.Config) {
		c.Contacts = []wire.Contact{{Key: g.Validators[upstream].Key, Name: g.Validators[upstream].Name}}
	}), upstream}
	s.wait(0)
	s.Connected(wire.Contact{Key: g.Validators[upstream].Key, Name: g.Validators[upstream].Name})
	s.beat(0)
	if s.hear(upstream, &wire.FollowReply{Accepted: true}); s.Status().Upstream == "" {
		panic("the follower has no upstream") // A failure would pass for the bug.
	}
	return s
}

// beat lets so many seconds pass, in each of which the upstream says that it hears a quorum.
func (s fedScene) beat(seconds int) {
	heartbeat := &wire.Heartbeat{Lineage: []chain.PublicKey{s.g.Validators[s.upstream].Key}}
	for s.hear(s.upstream, heartbeat); seconds > 0; seconds-- {
		s.wait(time.Second)
		s.hear(s.upstream, heartbeat)
	}
}

// open has the upstream pass on the open of a round's proposer.
func (s fedScene) open(round int) {
	s.hear(s.upstream, &wire.Open{Statement: s.statement(s.order().Proposer(round), round, chain.Open, chain.Hash{})})
}

// The quorum is lost. The upstream denies that, and its friends have the next two turns.
func TestALyingUpstreamDelaysThe503ToTwentySecondsAtMost(t *testing.T) {
	s := newFedScene(t)
	for round := 1; round <= 2; round++ {
		s.beat(19)
		s.open(round)
	}
	if s.beat(19); s.Status().CannotCommit == "" {
		t.Error("after 57 s without a quorum the follower still takes posts")
	}
}

// pass lets time go by in some nodes of which each feeds the next, and carries their heartbeats down. The first is a validator.
func pass(d time.Duration, line ...*scene) {
	const step = 50 * time.Millisecond
	for range d / step {
		for i, s := range line {
			if s.wait(step); i+1 < len(line) && line[i+1].froze.IsZero() {
				for _, m := range take[*wire.Heartbeat](s, line[i+1].self) {
					line[i+1].Receive(s.self, m)
				}
			}
		}
	}
}

// newOutage returns a validator that has just heard its last block and the last of its peers, and a follower that it feeds.
func newOutage(t *testing.T) (validator, follower *scene) {
	s := newFedScene(t)
	validator = newSceneOf(t, s.g, s.upstream, 2)
	validator.Connected(wire.Contact{Key: s.self})
	h, _ := validator.firstBlock()
	commit := validator.proofBy(validator.others, h, chain.Precommit)
	validator.hear(validator.others[0], commit)
	if s.hear(s.upstream, commit); validator.Status().Height != 1 || s.Status().Height != 1 {
		panic("the first block is not committed") // A failure would pass for the bug.
	}
	validator.froze = validator.Now()
	return validator, s.scene
}

// The quorum is lost, and the follower's sources end before they would have said so.
func TestAFollowerWhoseSourcesEndInAnOutageSaysSoWithinFourSeconds(t *testing.T) {
	loseSourceInAnOutage(t, func(follower *scene, source chain.PublicKey) { follower.Disconnected(source) })
}

func TestAFollowerWhoseSourcesFreezeInAnOutageSaysSoWithinFourSeconds(t *testing.T) {
	loseSourceInAnOutage(t, func(follower *scene, _ chain.PublicKey) { follower.froze = follower.Now() })
}

func loseSourceInAnOutage(t *testing.T, lose func(follower *scene, source chain.PublicKey)) {
	for last := time.Duration(0); last < timing.CutOffAfter; last += 100 * time.Millisecond {
		validator, s := newOutage(t)
		if pass(last, validator, s); s.Status().CannotCommit != "" {
			t.Errorf("after only %v the follower says: %s", last, s.Status().CannotCommit)
		}
		lose(s, validator.self)
		if s.wait(4*time.Second - last); s.Status().CannotCommit == "" {
			t.Errorf("its source was lost after %v, and after 4 s without a quorum the follower still takes posts", last)
		}
	}
}

// newDeepOutage is [newOutage] with a second follower, whose only source is the first.
func newDeepOutage(t *testing.T) (validator, upper, lower *scene) {
	validator, upper = newOutage(t)
	contact := wire.Contact{Key: upper.self, Name: "f000"}
	lower = newSceneOn(t, vfs.NewMem(), upper.g, asFollower, 2, func(c *replica.Config) {
		c.Key, c.Contacts = chaintest.Key("f001"), []wire.Contact{contact}
		c.Self.Key = c.Key.Public()
	})
	lower.wait(0)
	lower.Connected(contact)
	upper.Connected(wire.Contact{Key: lower.self})
	lower.Receive(upper.self, take[*wire.Heartbeat](upper, lower.self)[0])
	lower.wait(0)
	lower.Receive(upper.self, &wire.FollowReply{Accepted: true})
	if lower.wait(0); lower.Status().Upstream == "" {
		panic("the follower has no upstream") // A failure would pass for the bug.
	}
	return validator, upper, lower
}

func TestAWarningOfAnOutageIsPassedDownAtOnce(t *testing.T) {
	validator, upper, lower := newDeepOutage(t)
	last := timing.CutOffAfter - 100*time.Millisecond
	pass(last, validator, upper, lower)
	lower.froze = lower.Now()
	if lower.wait(4*time.Second - last); lower.Status().CannotCommit == "" {
		t.Error("after 4 s without a quorum the follower still takes posts")
	}
}

// The quorum is lost. The validator freezes just before it would warn the first follower, and that one just before it would warn the second.
func TestAFollowerWhoseLineFreezesNodeByNodeSaysSoWithinFourSeconds(t *testing.T) {
	bug := known.Open(t, 131, "still takes posts")
	validator, upper, lower := newDeepOutage(t)
	last := timing.KeepaliveEvery - 100*time.Millisecond
	pass(last, validator, upper, lower)
	upper.froze = upper.Now()
	pass(last, upper, lower)
	lower.froze = lower.Now()
	if lower.wait(4*time.Second - 2*last); lower.Status().CannotCommit == "" {
		bug.Error("after 4 s without a quorum the follower still takes posts")
	}
}

// The same with nodes that are killed. The first follower believes a validator that has not warned it for as long as one that is silent.
func TestAFollowerWhoseLineIsKilledNodeByNodeSaysSoWithinFourSeconds(t *testing.T) {
	validator, upper, lower := newDeepOutage(t)
	first, second := timing.KeepaliveEvery-100*time.Millisecond, timing.CutOffAfter-100*time.Millisecond
	pass(first, validator, upper, lower)
	upper.Disconnected(validator.self)
	pass(second, upper, lower)
	lower.Disconnected(upper.self)
	took := first + second
	for ; lower.Status().CannotCommit == ""; took += 50 * time.Millisecond {
		lower.wait(50 * time.Millisecond)
	}
	if took > 4*time.Second {
		t.Errorf("the 503 took %v", took)
	}
}

func TestNoTwoKillsInALineDelayThe503(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const step = 300 * time.Millisecond
	for first := step / 3 * 2; first < timing.CutOffAfter; first += step {
		for second := first; second < 4*time.Second; second += step {
			validator, upper, lower := newDeepOutage(t)
			pass(first, validator, upper, lower)
			upper.Disconnected(validator.self)
			pass(second-first, upper, lower)
			lower.Disconnected(upper.self)
			if lower.wait(4*time.Second - second); lower.Status().CannotCommit == "" {
				t.Errorf("after kills at %v and %v, and 4 s without a quorum, the follower still takes posts", first, second)
			}
		}
	}
}

func TestAKillAndThenAFreezeInALineDelayNo503(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const step = 300 * time.Millisecond
	for killed := step / 3 * 2; killed < timing.CutOffAfter; killed += step {
		for frozen := killed + 100*time.Millisecond; frozen < 4*time.Second; frozen += step {
			validator, upper, lower := newDeepOutage(t)
			pass(killed, validator, upper, lower)
			upper.Disconnected(validator.self)
			pass(frozen-killed, upper, lower)
			if upper.Status().CannotCommit == "" && lower.Status().CannotCommit != "" {
				t.Errorf("after a kill at %v the follower gives up before its upstream, at %v", killed, frozen)
			}
			lower.froze = lower.Now()
			if lower.wait(4*time.Second - frozen); lower.Status().CannotCommit == "" {
				t.Errorf("after a kill at %v, a freeze at %v and 4 s without a quorum, the follower still takes posts", killed, frozen)
			}
		}
	}
}

// The height is slow, and the validator restarts in it.
func TestAnUpstreamThatFindsANewSourceTakesBackTheEndOfItsWord(t *testing.T) {
	validator, upper, lower := newDeepOutage(t)
	pass(time.Second, validator, upper, lower)
	upper.Disconnected(validator.self)
	pass(2300*time.Millisecond, upper, lower)
	upper.Connected(wire.Contact{Key: validator.self})
	upper.Receive(validator.self, &wire.Heartbeat{Height: 1, LosingQuorum: true})
	for range 40 {
		if pass(50*time.Millisecond, upper, lower); lower.Status().CannotCommit != "" {
			t.Fatal(lower.Status().CannotCommit)
		}
	}
}

// No quorum is lost, but each node of the line gets no processor for 1.4 s in its turn. Until 4 s the last follower
// is given just what it is in [TestAFollowerWhoseLineFreezesNodeByNodeSaysSoWithinFourSeconds], so no rule can pass both.
func TestALineThatPausesNodeByNodeSendsNoClientAway(t *testing.T) {
	validator, upper, lower := newDeepOutage(t)
	pause := timing.KeepaliveEvery - 100*time.Millisecond
	pass(pause, validator, upper, lower)
	upper.froze, validator.froze = upper.Now(), time.Time{}
	pass(pause, upper, lower)
	lower.froze, upper.froze = lower.Now(), time.Time{}
	if lower.wait(pause); lower.Status().CannotCommit != "" {
		t.Errorf("no link was silent for more than %v, and the follower says: %s", pause, lower.Status().CannotCommit)
	}
}

// newSceneWithLateGateway returns a follower on a chain so slow that it has just given up the only gateway that has answered.
func newSceneWithLateGateway(t *testing.T) (s *scene, source chain.PublicKey) {
	g := chaintest.New(10)
	s = newSceneOn(t, vfs.NewMem(), g, asFollower, 2, func(c *replica.Config) {
		for _, v := range g.Validators {
			c.Contacts = append(c.Contacts, wire.Contact{Key: v.Key, Name: v.Name})
		}
	})
	s.wait(0)
	source = s.dialed[0].Key
	s.hear(g.IndexOf(source), &wire.Heartbeat{})
	s.wait(timing.LinkSilence + 2*timing.IdleTick)
	return s, source
}

func TestTheWordOfASourceThatAFollowerHasLeftIsNotCutShort(t *testing.T) {
	s, source := newSceneWithLateGateway(t)
	s.Disconnected(source)
	if s.wait(timing.CutOffAfter - 2*timing.IdleTick); s.Status().CannotCommit != "" {
		t.Error(s.Status().CannotCommit)
	}
}

// commitFrom has a peer bring a block each second, and returns how many it has brought when the follower first turns posts away, or 0.
func (s *scene) commitFrom(peer chain.PublicKey, blocks int) int {
	anchor := s.g.Anchor()
	for i := 1; i <= blocks; i++ {
		b := s.g.Block(anchor, "demo")
		anchor = b.Header().Anchor()
		s.Receive(peer, &wire.Heartbeat{Height: uint64(i)})
		s.Receive(peer, &wire.Quorum{Proof: b.Proof()})
		if s.wait(time.Second); s.Status().Height != uint64(i) {
			s.t.Fatalf("block %d is not committed", i)
		}
		if s.Status().CannotCommit != "" {
			return i
		}
	}
	return 0
}

func TestAFollowerThatGetsBlocksButCanHandItsPostsToNobodySaysSoWithinFourSeconds(t *testing.T) {
	s := newFedScene(t)
	s.Connected(wire.Contact{Key: caller})
	for _, v := range s.g.Validators {
		s.Disconnected(v.Key)
	}
	if took := s.commitFrom(caller, 4); took < 3 {
		t.Errorf("it turned posts away after %d s (0 is never), and not after 3 or 4", took)
	}
}

func TestAFollowerThatGetsBlocksAndHasAGatewayButNoUpstreamSendsNoClientAway(t *testing.T) {
	gateway := wire.Contact{Key: chaintest.Key("f001").Public(), Name: "f001"}
	s := newSceneOn(t, vfs.NewMem(), chaintest.New(10), asFollower, 2, func(c *replica.Config) { c.Contacts = []wire.Contact{gateway} })
	for _, v := range s.g.Validators {
		s.Disconnected(v.Key)
	}
	s.wait(0)
	s.Connected(gateway)
	if took := s.commitFrom(gateway.Key, 8); took != 0 {
		t.Errorf("after %d s the follower says: %s", took, s.Status().CannotCommit)
	}
}

// relay is [fedScene.beat] with an upstream that also brings seven validators' answers to the follower's read-index requests.
func (s fedScene) relay(seconds int, head func(signer int) wire.Head) {
	for range seconds {
		s.beat(1)
		for _, m := range take[*wire.ReadIndexRequest](s.scene, s.g.Validators[s.upstream].Key) {
			testimony := &wire.Testimony{Digest: m.Digest}
			for signer := range 7 {
				h := head(signer)
				h.Signer, h.Signature = signer, s.g.Sign(s.g.Keys[signer], "head", h.AppendClaim(m.Digest[:]))
				testimony.Heads = append(testimony.Heads, h)
			}
			s.hear(s.upstream, testimony)
		}
	}
}

// Three liars in a row drag out their rounds on a slow network. One of them shows the follower's upstream no open.
// All three say that they have no patience, and every honest validator has precommitted in a round that failed.
func TestAFollowerThatMissesALiarsRoundSendsNoClientAway(t *testing.T) {
	s := newFedScene(t)
	roundBegan := s.Now()
	head := func(signer int) wire.Head {
		if signer < 3 {
			return wire.Head{Height: 1000}
		}
		return wire.Head{Height: 1, Patience: max(0, roundBegan.Add(20*time.Second).Sub(s.Now())).Truncate(time.Millisecond)}
	}
	s.relay(14, head)
	roundBegan = s.Now()
	s.open(2)
	if s.relay(7, head); s.Status().CannotCommit != "" {
		t.Errorf("7 s into a round the follower says: %s", s.Status().CannotCommit)
	}
	if s.relay(13, head); s.Status().CannotCommit == "" {
		t.Error("the follower waits on when the validators no longer do")
	}
}

func TestNoHeadsButHonestOnesOfItsOwnHeightMakeAFollowerWait(t *testing.T) {
	for name, head := range map[string]func(int) wire.Head{
		"three liars have patience":   func(signer int) wire.Head { return wire.Head{Patience: time.Duration(max(0, 3-signer)) * time.Hour} },
		"a block is withheld from it": func(int) wire.Head { return wire.Head{Height: 1, Tip: 1, Patience: 20 * time.Second} },
	} {
		s := newFedScene(t)
		if s.relay(20, head); s.Status().CannotCommit == "" {
			t.Errorf("%s, and after 20 s the follower still takes posts", name)
		}
	}
}

// Three liars sign an hour at the follower's tip. One honest validator has restarted, and so learns of a failed round 19 s after the others.
func TestLiarsAndOneLateValidatorDelayThe503ToTwentySecondsAtMost(t *testing.T) {
	bug := known.Open(t, 130, "the 503 took")
	s := newFedScene(t)
	began := s.Now()
	head := func(signer int) wire.Head {
		switch {
		case signer < 3:
			return wire.Head{Patience: time.Hour}
		case signer == 3 && s.Now().Sub(began) >= 19*time.Second:
			return wire.Head{Patience: max(0, began.Add(39*time.Second).Sub(s.Now())).Truncate(time.Millisecond)}
		}
		return wire.Head{}
	}
	for s.Status().CannotCommit == "" {
		s.relay(1, head)
	}
	if took := s.Now().Sub(began); took > 21*time.Second {
		bug.Errorf("the 503 took %v", took)
	}
}

func TestAValidatorSignsHowLongItWillWait(t *testing.T) {
	s := newScene(t, 0)
	s.confirm(s.others...)
	patience := func() time.Duration {
		s.hear(1, &wire.ReadIndexRequest{})
		return take[*wire.Testimony](s, s.g.Validators[1].Key)[0].Heads[0].Patience
	}
	if s.wait(5 * time.Second); patience() != 0 {
		t.Error("it signs patience that only its own start has given it")
	}
	s.everybody(0, chain.Precommit)
	if s.wait(2 * time.Second); s.Status().Round != 1 || patience() < 18*time.Second {
		t.Error("a round that may have been a liar's has not renewed its patience")
	}
	s.froze = s.Now()
	if s.wait(timing.CutOffAfter + timing.IdleTick); patience() != 0 {
		t.Error("it has patience while it is cut off")
	}
}

// A liar has dragged out round 0 for 19 s, and the next is slow too. One of the four honest validators that the follower hears has only just started.
// It is given what it would be if that round had failed at once, so a rule that discounts its patience sends clients away here.
func TestAValidatorThatHasJustStartedCountsAmongThoseThatWaitOutALiarsRound(t *testing.T) {
	s := newFedScene(t)
	started := newSceneOf(t, s.g, 3, 2)
	started.wait(0)
	started.confirm(started.others...)
	started.everybody(0, chain.Precommit)
	started.wait(2 * time.Second)
	started.hear(1, &wire.ReadIndexRequest{})
	signed := take[*wire.Testimony](started, s.g.Validators[1].Key)[0].Heads[0]
	s.relay(18, func(int) wire.Head { return wire.Head{} })
	s.relay(7, func(signer int) wire.Head {
		switch {
		case signer < 3:
			return wire.Head{}
		case signer == 3:
			return signed
		}
		return wire.Head{Patience: signed.Patience}
	})
	if s.Status().CannotCommit != "" {
		t.Errorf("7 s into a round the follower says: %s", s.Status().CannotCommit)
	}
}

// Promise T2. The first round fails after 10 s, as it does if half of the clocks are wrong, and no later one will do better.
func TestFailingRoundsDoNotDelayThe503(t *testing.T) {
	bug, s := known.Open(t, 7104, "still takes posts"), newScene(t, 0)
	s.confirm(s.others...)
	s.wait(10 * time.Second)
	s.everybody(0, chain.Precommit)
	if s.wait(12 * time.Second); s.Status().CannotCommit == "" {
		bug.Error("after 22 s without a block it still takes posts")
	}
}
