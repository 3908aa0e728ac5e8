package handover_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestANodeAsksForTheProposalsThatItLacksAndBelievesOnlySignatures(t *testing.T) {
	n := chaintest.New(4)
	f := start(t, n)
	beat := &wire.Heartbeat{Lineage: []chain.PublicKey{n.Validators[0].Key, f.honest}}
	f.mustHear(f.honest, beat)
	f.mustHear(f.honest, &wire.FollowReply{Accepted: true})
	f.mustHear(f.honest, &wire.Quorum{Proof: n.Block(n.Anchor(), "").Proof()})
	if f.mustHear(f.honest, beat); f.Status().State != replica.Live {
		t.Fatalf("it is %s: %s", f.Status().State, f.Status().Reason)
	}
	answer := func(signer chain.PrivateKey) *wire.Charters {
		draft := n.Propose(0)
		draft.MaxBlobs++
		return &wire.Charters{Proposals: []*chain.Change{{Proposal: n.SignMotion(signer, draft)}, {}}}
	}
	expect := func(when string, proposals int, isIncomplete bool) {
		t.Helper()
		if state := f.Status().Charters; len(state.Agenda) != proposals || state.IsIncomplete != isIncomplete {
			t.Fatalf("%s it has %d proposals, and doubts that: %t", when, len(state.Agenda), state.IsIncomplete)
		}
	}

	f.mustHear(f.liar, answer(n.OperatorKey))
	expect("after an answer to no question", 0, false)
	f.mustHear(f.liar, &wire.Standing{Proposals: 9})
	f.mustHear(f.honest, &wire.Standing{Proposals: 1})
	f.mustHear(f.liar, answer(chaintest.Key("liar")))
	expect("after a forged answer", 0, true)
	if count[*wire.CharterQuery](f.Take(f.honest)) != 1 {
		t.Fatal("the honest peer is not asked")
	}
	f.mustHear(f.honest, answer(n.OperatorKey))
	expect("after a true answer", 1, false)
	for range 4 {
		f.Time = f.Time.Add(timing.LastRetry)
		f.mustHear(f.honest, beat)
		f.mustHear(f.liar, &wire.Standing{Proposals: 9})
	}
	expect("amid endless claims", 1, false)
}
