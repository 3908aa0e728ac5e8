package replica_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestAValidatorsHeadCoversItsPrecommit(t *testing.T) {
	v := newTarget(t, false, false)
	head := func() uint64 {
		v.hear(v.honest, &wire.ReadIndexRequest{})
		return take[*wire.Testimony](v.scene, v.g.Validators[v.honest].Key)[0].Heads[0].Height
	}
	if v.stream(); head() != 1 {
		t.Error("a prevote has moved its head")
	}
	for _, voter := range []int{v.proposer, v.honest} {
		v.hear(voter, votesOf(signAt(voter, 2, 0, chain.Prevote, v.block.Hash())))
	}
	if v.wait(100 * time.Millisecond); head() != 2 || v.Status().Height != 1 {
		t.Error("its head leaves out a block that the others may have committed")
	}
}

func TestAValidatorThatMayHaveForgottenNamesNoHead(t *testing.T) {
	s := newScene(t, 0)
	s.hear(1, &wire.ReadIndexRequest{})
	if s.wait(timing.ReadIndexEvery); len(take[*wire.Testimony](s, s.g.Validators[1].Key)) > 0 {
		t.Error("it answers before a quorum has confirmed its record")
	}
}
