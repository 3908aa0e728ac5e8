package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/store"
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
			if question, ok := m.(*wire.RecoveryRequest); ok {
				s.hear(from, &wire.RecoveryResponse{Nonce: question.Nonce, Own: []chain.Statement{last}})
				return
			}
		}
		t.Fatalf("%d was not asked", from)
	}
	near, far, forgotten := s.others[:2], s.others[2], sign(2)
	s.Disconnected(wideNetwork.Validators[far].Key)
	s.Recover(nil, true)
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

// diskWithoutIndex returns a disk whose store has committed up to a height, and has then lost its index.
func diskWithoutIndex(t *testing.T, height uint64) vfs.FS {
	disk := vfs.NewMem()
	blocks, err := store.Open(disk, "store", wideNetwork.Genesis, store.Options{})
	for err == nil && blocks.Bounds().Tip.Height < height {
		err = blocks.Commit(wideNetwork.Block(blocks.Bounds().Tip, "demo"))
	}
	if err := errors.Join(err, blocks.Close(), store.DiscardIndex(disk, "store")); err != nil {
		t.Fatal(err)
	}
	return disk
}

// A wiped validator may have signed two heights above the chain's last commit. Its floor covers
// that only if those who answer it tell their last commit, also while they rebuild their index.
func TestTheAnswerOfARebuildingValidatorSetsTheFloor(t *testing.T) {
	const committed = 9
	wiped, rebuilding := newScene(t, 0), newSceneOn(t, diskWithoutIndex(t, committed), wideNetwork, 1, 2)
	key := func(index int) chain.PublicKey { return wideNetwork.Validators[index].Key }
	rebuilding.Receive(key(0), take[*wire.RecoveryRequest](wiped, key(1))[0])
	wiped.hear(1, take[*wire.RecoveryResponse](rebuilding, key(0))[0])
	// The third of the quorum is far behind, or lies.
	question := take[*wire.RecoveryRequest](wiped, key(2))[0]
	wiped.hear(2, &wire.RecoveryResponse{Nonce: question.Nonce, Own: []chain.Statement{signAt(0, 1, 0, chain.Prevote, chain.Hash{})}})
	if floor := wiped.Status().Floor; floor != committed+2 {
		t.Errorf("the floor is %d, although the validator may have signed at height %d", floor, committed+2)
	}
}
