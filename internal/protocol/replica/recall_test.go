package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// A validator starts on an empty disk, with the order to recover. The only
// fellow that holds its last vote is running, but is the last to connect.
func TestARecoveryWaitsForAFellowThatIsStillConnecting(t *testing.T) {
	self := bystander(1)
	s := newScene(t, self)
	sign := func(height uint64) chain.Statement {
		return wideNetwork.SignStatement(wideNetwork.Keys[self], chain.Position{Height: height, Step: chain.Prevote}, chain.Hash{})
	}
	answer := func(from int, last chain.Statement) {
		for _, m := range slices.Backward(s.sent[wideNetwork.Validators[from].Key]) {
			if question, ok := m.(*wire.Recall); ok {
				s.hear(from, &wire.Recollection{Nonce: question.Nonce, Own: []chain.Statement{last}})
				return
			}
		}
		t.Fatalf("%d was not asked", from)
	}
	near, far, forgotten := s.others[:2], s.others[2], sign(2)
	s.Disconnected(wideNetwork.Validators[far].Key)
	s.Recover()
	s.wait(3 * time.Second) // The patience counts from the quorum, however late that comes.
	first, _, _ := propose(wideNetwork.Anchor(), 0)
	s.hear(near[0], commitOf(first))
	for _, other := range near {
		answer(other, sign(1))
	}
	second, _, stream := propose(first.Anchor(), 0)
	s.wait(second.Time.Sub(s.at) - 400*time.Millisecond)
	for _, m := range stream {
		s.hear(near[0], m)
	}
	s.Connected(wire.Contact{Key: wideNetwork.Validators[far].Key})
	answer(far, forgotten)
	s.wait(time.Second)

	for _, m := range s.sent[wideNetwork.Validators[near[0]].Key] {
		if slices.ContainsFunc(wire.Statements(m), forgotten.Conflicts) {
			t.Fatalf("it signed %s twice", forgotten.Position)
		}
	}
	if status := s.Status(); !status.Voting {
		t.Errorf("it did not recover: %+v", status)
	}
}
