package replica_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// newWitness returns a validator of the follower's network that has just started, and hears all the others.
func (s fedScene) newWitness() *scene {
	v := newSceneOf(s.t, s.g, 3, 2)
	v.wait(0)
	v.confirm(v.others...)
	return v
}

// ownHead returns what a validator that takes posts signs if it is asked now.
func (s *scene) ownHead() wire.Head {
	if reason := s.Status().CannotCommit; reason != "" {
		panic("the validator says: " + reason)
	}
	s.hear(1, &wire.ReadIndexRequest{})
	return take[*wire.Testimony](s, s.g.Validators[1].Key)[0].Heads[0]
}

// The validators were down for 25 s. They are back and take posts, and a liar drags out their first round.
func TestASlowRoundAfterAnOutageSendsNoFollowersClientAway(t *testing.T) {
	s := newFedScene(t)
	for range 25 {
		s.hear(s.upstream, &wire.Heartbeat{Lineage: []chain.PublicKey{s.g.Validators[s.upstream].Key}, CutOff: true})
		s.wait(time.Second)
	}
	validator := s.newWitness()
	for range 4 {
		validator.wait(time.Second)
		head := validator.ownHead()
		s.relay(1, func(int) wire.Head { return head })
	}
	if reason := s.Status().CannotCommit; reason != "" {
		t.Errorf("4 s into the first round the follower says: %s", reason)
	}
}

// The round fails just before the validators would give up, so they wait on. The follower is answered at once, and by honest ones alone.
func TestARoundThatFailsAtTheLastMomentSendsNoFollowersClientAway(t *testing.T) {
	s := newFedScene(t)
	validator := s.newWitness()
	validator.wait(19 * time.Second)
	before := validator.ownHead()
	validator.everybody(0, chain.Precommit)
	validator.wait(1500 * time.Millisecond)
	if validator.ownHead().Patience < 18*time.Second {
		panic("the round has not failed")
	}
	s.relay(19, func(int) wire.Head { return before })
	if s.beat(1); s.Status().CannotCommit != "" {
		t.Errorf("the validators wait on, and before it has their next answer the follower says: %s", s.Status().CannotCommit)
	}
}

// A liar's round has failed after 14 s, and the next is slow too. Of the first seven that answer, three lie that they have no patience,
// and one has missed the votes. That one is the follower's only source, and a real validator. The last three answer a moment later.
func TestLiarsAndOneValidatorThatMissedARoundSendNoFollowersClientAway(t *testing.T) {
	s := newFedScene(t)
	source := newSceneOf(t, s.g, s.upstream, 2)
	source.wait(0)
	source.confirm(source.others...)
	source.Connected(wire.Contact{Key: s.self})
	failed := s.Now().Add(14 * time.Second)
	answer := func(from, to int) {
		for i, signer := range source.others[from:to] {
			h := wire.Head{Signer: signer}
			if from+i >= 3 && s.Now().After(failed) {
				h.Patience = failed.Add(20 * time.Second).Sub(s.Now()).Truncate(time.Millisecond)
			}
			for _, m := range take[*wire.ReadIndexRequest](source, s.g.Validators[signer].Key) {
				source.hear(signer, &wire.Testimony{Digest: m.Digest, Heads: []wire.Head{s.g.SignHead(s.g.Keys[signer], m.Digest, h)}})
			}
		}
		for _, m := range take[*wire.Testimony](source, s.self) {
			s.hear(s.upstream, m)
		}
		if reason := s.Status().CannotCommit; reason != "" {
			t.Fatalf("%s after the round failed the follower says: %s", s.Now().Sub(failed), reason)
		}
	}
	const lag = 250 * time.Millisecond // more than the longest round trip
	for s.Now().Before(failed.Add(7 * time.Second)) {
		s.beat(1)
		source.wait(time.Second)
		for _, m := range take[*wire.ReadIndexRequest](s.scene, source.self) {
			source.Receive(s.self, m)
		}
		source.wait(0)
		answer(0, 6)
		if s.wait(lag); s.Status().CannotCommit != "" {
			t.Fatalf("while three answers are on their way the follower says: %s", s.Status().CannotCommit)
		}
		source.wait(lag)
		answer(6, 9)
	}
}

func TestALyingUpstreamSendsNoClientAwayBesideAnHonestGateway(t *testing.T) {
	if refused := refusedInADispute(t, true); refused > 0 {
		t.Errorf("it turned posts away for %v", refused)
	}
}

func TestAGatewayThatOnlyContradictsTheUpstreamDelaysThe503ForUnderSevenSeconds(t *testing.T) {
	if refusedInADispute(t, false) == 0 {
		t.Error("it still takes posts")
	}
}

// The gateway's last heartbeat is from before the outage.
func TestAGatewayThatReturnsInAnOutageSuspendsNo503(t *testing.T) {
	const step = 100 * time.Millisecond
	s, contacts := followerOfTwoFollowers(t)
	var upstream string
	for at := time.Duration(0); at < 11*time.Second; at += step {
		for _, p := range contacts {
			for _, m := range take[*wire.Follow](s, p.Key) {
				if m.Feed && (upstream == "" || p.Name == upstream) {
					s.Receive(p.Key, &wire.FollowReply{Accepted: true})
				}
			}
			switch upstream = cmp.Or(upstream, s.Status().Upstream); {
			case at < 5*time.Second || p.Name == upstream:
				s.Receive(p.Key, &wire.Heartbeat{Lineage: []chain.PublicKey{s.g.Validators[0].Key, p.Key}, CutOff: at >= 5*time.Second})
			case at == 5*time.Second:
				s.Disconnected(p.Key)
			case at == 9*time.Second:
				s.Connected(p)
			}
		}
		if s.wait(step); at >= 8*time.Second && s.Status().CannotCommit == "" {
			t.Fatalf("%v into the outage it takes posts", at-5*time.Second)
		}
	}
}

// followerOfTwoFollowers returns a follower that has no session with a validator, and its contacts.
func followerOfTwoFollowers(t *testing.T) (*scene, []wire.Contact) {
	g, r := chaintest.New(4), ring{nodes: make([]*scene, 3)}
	contacts := []wire.Contact{r.near(1), r.near(2)}
	s := newSceneOn(t, vfs.NewMem(), g, asFollower, 2, func(c *replica.Config) { c.Contacts = contacts })
	for _, v := range g.Validators {
		s.Disconnected(v.Key)
	}
	s.wait(0)
	s.Connected(contacts[0])
	s.Connected(contacts[1])
	return s, contacts
}

// refusedInADispute returns for how long a follower turns posts away that has no session with a validator.
// For 7 s its upstream says that it is cut off, while its other contact says that it hears a quorum.
func refusedInADispute(t *testing.T, otherFeeds bool) (refused time.Duration) {
	const step = 100 * time.Millisecond
	s, contacts := followerOfTwoFollowers(t)
	var liar string
	for at := time.Duration(0); at < 12*time.Second; at += step {
		for _, p := range contacts {
			for _, m := range take[*wire.Follow](s, p.Key) {
				if m.Feed && (otherFeeds || liar == "" || p.Name == liar) {
					s.Receive(p.Key, &wire.FollowReply{Accepted: true})
				}
			}
			liar = cmp.Or(liar, s.Status().Upstream)
			s.Receive(p.Key, &wire.Heartbeat{Lineage: []chain.PublicKey{s.g.Validators[0].Key, p.Key}, CutOff: p.Name == liar && at >= 5*time.Second})
		}
		if s.wait(step); s.Status().CannotCommit != "" {
			refused += step
		}
	}
	return refused
}

// The node has 15 blocks of the chosen branch, the order names the 20th, and no peer answers. The API serves no block unless the status says so.
func TestACutOffNodeWithAnOrderServesTheChosenBlocksThatItHas(t *testing.T) {
	f := newSettledFork(t)
	f.goOnFrom20(t, 1000)
	order := f.signedOrder()
	if s := f.startWith(t, f.abandoned[:15], order); s.Status().OnChosenBranch {
		t.Error("it serves blocks of the abandoned branch too")
	}
	s := f.startWith(t, f.chosen[:15], order)
	if s.wait(2 * time.Minute); !s.Status().OnChosenBranch {
		t.Errorf("after two minutes at height %d it says: %s", s.Status().Height, s.Status().Reason)
	}
}
