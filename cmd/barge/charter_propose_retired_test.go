package main

import (
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
)

func TestALeaverIsNotProposedAgainWithAVotingKeyThatItRetired(t *testing.T) {
	n, network, old, first, second := chaintest.New(4), chaintest.Key("network"), chaintest.Key("v000"), chaintest.Key("first"), chaintest.Key("second")
	for i, voting := range []chain.PrivateKey{first, second} {
		parent := n.AnchorAt(uint64(i) * 2000)
		rotation := n.SignRotation(old, n.SignReadiness("v000", network, voting, parent))
		_, n = n.Announce(parent, &chain.Change{Announces: true, Rotations: []chain.Rotation{rotation}}, voting)
		old = voting
	}
	n.Amend(n.AnchorAt(4000), func(m *chain.Motion) { m.Validators = m.Validators[1:] })
	for _, voting := range []chain.PrivateKey{first, second} {
		file := filepath.Join(t.TempDir(), home.ContactFile)
		contact := home.Contact{Key: network.Public(), Name: "v000", Region: "local", Address: "127.0.0.1:7000"}
		if err := home.WriteJSON(file, home.Candidate{Contact: contact, VotingKey: voting.Public()}); err != nil {
			t.Fatal(err)
		}
		err := (&proposeFlags{add: []string{file}}).edit(n.NewestCharter(), &chain.Motion{Operator: n.Operator})
		if isRetired := voting.Public() == first.Public(); (err != nil) != isRetired {
			t.Errorf("with a voting key that is retired (%v): %v", isRetired, err)
		}
	}
}
