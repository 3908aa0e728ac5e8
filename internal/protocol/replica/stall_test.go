package replica_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestAValidatorThatStartsInAnOutageTellsItsFollowersSo(t *testing.T) {
	s, follower := newScene(t, 0), chaintest.Key("f001").Public()
	saysCutOff := func() bool {
		s.wait(0)
		beats := take[*wire.Heartbeat](s, follower)
		return len(beats) == 0 || beats[len(beats)-1].CutOff
	}
	for _, other := range s.others[:2] {
		s.Disconnected(s.g.Validators[other].Key)
	}
	s.wait(0)
	if s.Connected(wire.Contact{Key: follower}); !saysCutOff() {
		t.Error("it says that it hears a quorum")
	}
	if s.Connected(wire.Contact{Key: s.g.Validators[s.others[0]].Key}); saysCutOff() {
		t.Error("it says that it is cut off, though it hears a quorum")
	}
}

// On a slow chain a follower gives up its gateways, whose heartbeats are late, before others have answered.
func TestAFollowerThatIsChangingItsGatewaysSendsNoClientAway(t *testing.T) {
	for _, anotherIsCutOff := range []bool{false, true} {
		s := newScene(t, asFollower)
		s.hear(0, &wire.Heartbeat{})
		s.wait(2 * timing.CutOffAfter)
		if s.Disconnected(s.g.Validators[0].Key); anotherIsCutOff {
			s.hear(1, &wire.Heartbeat{CutOff: true})
		}
		if s.wait(timing.CutOffAfter / 2); (s.Status().CannotCommit != "") != anotherIsCutOff {
			t.Errorf("another gateway says that it is cut off: %t, and the follower says %q", anotherIsCutOff, s.Status().CannotCommit)
		}
		if s.wait(timing.CutOffAfter); s.Status().CannotCommit == "" {
			t.Error("it goes on believing a peer that has gone")
		}
	}
}

// The chain is so slow that no heartbeat comes in time, and no handshake. Keepalives still do.
func TestAFollowerWhoseNewGatewaysAreSlowToConnectSendsNoClientAway(t *testing.T) {
	g := chaintest.New(10)
	for name, source := range map[string]wire.Contact{"a validator": {Key: g.Validators[0].Key}, "an upstream": {Key: chaintest.Key("f001").Public()}} {
		s := newSceneOn(t, vfs.NewMem(), g, asFollower, 2, func(c *replica.Config) {
			c.Contacts = []wire.Contact{source}
			for _, v := range g.Validators[1:] {
				c.Contacts = append(c.Contacts, wire.Contact{Key: v.Key})
			}
		})
		for _, v := range g.Validators {
			s.Disconnected(v.Key)
		}
		for !slices.ContainsFunc(s.dialed, func(c wire.Contact) bool { return c.Key == source.Key }) {
			s.wait(timing.IdleTick)
		}
		source.Name, s.hungUp = name, nil
		s.Connected(source)
		s.Receive(source.Key, &wire.Heartbeat{Lineage: []chain.PublicKey{source.Key}})
		s.wait(0)
		s.Receive(source.Key, &wire.FollowReply{Accepted: true})
		if s.wait(0); s.Status().Upstream != name {
			t.Fatalf("%s has not become its upstream", name)
		}
		for range 2 * (timing.LinkSilence + timing.CutOffAfter) / timing.IdleTick {
			if s.wait(timing.IdleTick); slices.Contains(s.hungUp, source.Key) {
				s.Disconnected(source.Key)
			}
		}
		if s.Status().CannotCommit != "" {
			t.Errorf("it has left %s, and says: %s", name, s.Status().CannotCommit)
		}
	}
}

func TestAFollowerHangsUpASourceThatItHasLeftOnceAnotherAnswers(t *testing.T) {
	s, source := newSceneWithLateGateway(t)
	if slices.Contains(s.hungUp, source) {
		t.Error("it has hung up its only source")
	}
	if s.hear(s.g.IndexOf(s.dialed[len(s.dialed)-1].Key), &wire.Heartbeat{}); !slices.Contains(s.hungUp, source) {
		t.Error("it keeps a session that it has no use for")
	}
}
