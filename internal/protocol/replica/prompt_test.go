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
	if known.Open(t, 130, "still takes posts") {
		return
	}
	s := newFedScene(t)
	for round := 1; round <= 2; round++ {
		s.beat(19)
		s.open(round)
	}
	if s.beat(19); s.Status().CannotCommit == "" {
		t.Error("after 57 s without a quorum the follower still takes posts")
	}
}

// The quorum is lost, and the follower's sources end just before they would have said so.
func TestAFollowerWhoseSourcesEndInAnOutageSaysSoWithinFourSeconds(t *testing.T) {
	s, last := newFedScene(t), timing.CutOffAfter-100*time.Millisecond
	s.wait(last)
	s.Disconnected(s.g.Validators[s.upstream].Key)
	if s.wait(4*time.Second - last); s.Status().CannotCommit == "" {
		t.Error("after 4 s without a quorum the follower still takes posts")
	}
}

func TestAFollowerWhoseSourcesFreezeInAnOutageSaysSoWithinFourSeconds(t *testing.T) {
	if known.Open(t, 131, "still takes posts") {
		return
	}
	s, last := newFedScene(t), timing.CutOffAfter-100*time.Millisecond
	s.wait(last)
	s.froze = s.Now()
	if s.wait(4*time.Second - last); s.Status().CannotCommit == "" {
		t.Error("after 4 s without a quorum the follower still takes posts")
	}
}

// The chain is so slow that heartbeats are late, and the follower hangs up.
func TestTheWordOfASourceThatAFollowerHasLeftIsNotCutShort(t *testing.T) {
	g := chaintest.New(10)
	s := newSceneOn(t, vfs.NewMem(), g, asFollower, 2, func(c *replica.Config) {
		for _, v := range g.Validators {
			c.Contacts = append(c.Contacts, wire.Contact{Key: v.Key, Name: v.Name})
		}
	})
	s.wait(0)
	source := s.dialed[0].Key
	s.hear(g.IndexOf(source), &wire.Heartbeat{})
	s.wait(timing.LinkSilence + 2*timing.IdleTick)
	s.Disconnected(source)
	if s.wait(timing.CutOffAfter - 2*timing.IdleTick); s.Status().CannotCommit != "" {
		t.Error(s.Status().CannotCommit)
	}
}

// Three liars in a row drag out their rounds on a slow network. One of them shows the follower's upstream no open.
func TestAFollowerThatMissesALiarsRoundSendsNoClientAway(t *testing.T) {
	if known.Open(t, 132, "no block has come") {
		return
	}
	s := newFedScene(t)
	s.beat(14)
	s.open(2)
	if s.beat(7); s.Status().CannotCommit != "" {
		t.Errorf("7 s into a round the follower says: %s", s.Status().CannotCommit)
	}
}
