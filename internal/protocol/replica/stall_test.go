package replica_test

import (
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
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

// On a slow chain a follower gives up its standbys, whose heartbeats are late, before others have answered.
func TestAFollowerThatIsChangingItsStandbysSendsNoClientAway(t *testing.T) {
	for _, anotherIsCutOff := range []bool{false, true} {
		s := newScene(t, asFollower)
		s.hear(0, &wire.Heartbeat{})
		s.wait(2 * timing.CutOffAfter)
		if s.Disconnected(s.g.Validators[0].Key); anotherIsCutOff {
			s.hear(1, &wire.Heartbeat{CutOff: true})
		}
		if s.wait(timing.CutOffAfter / 2); (s.Status().CannotCommit != "") != anotherIsCutOff {
			t.Errorf("another standby says that it is cut off: %t, and the follower says %q", anotherIsCutOff, s.Status().CannotCommit)
		}
		if s.wait(timing.CutOffAfter); s.Status().CannotCommit == "" {
			t.Error("it goes on believing a peer that has gone")
		}
	}
}

// The chain is only slow, as a neighbour says. The follower has left its sources, and its new handshakes take over three seconds.
func TestAFollowerWhoseNewStandbysAreSlowToConnectSendsNoClientAway(t *testing.T) {
	if known.Open(t, 50, "no peer can be reached") {
		return
	}
	s, neighbour := newScene(t, asFollower), chaintest.Key("f001").Public()
	s.Connected(wire.Contact{Key: neighbour})
	s.Receive(neighbour, &wire.Heartbeat{Height: 1})
	s.hear(0, &wire.Heartbeat{})
	for _, v := range s.g.Validators {
		s.Disconnected(v.Key)
	}
	if s.wait(timing.CutOffAfter + timing.HeartbeatEvery); s.Status().CannotCommit != "" {
		t.Error(s.Status().CannotCommit)
	}
}
