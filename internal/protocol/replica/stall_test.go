package replica_test

import (
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestAValidatorThatStartsInAnOutageTellsItsFollowersSo(t *testing.T) {
	s, follower := newScene(t, 0), chaintest.Key("f001").Public()
	saysCutOff := func() bool {
		s.wait(0)
		beats := take[*wire.Heartbeat](s, follower)
		return beats[len(beats)-1].CutOff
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
