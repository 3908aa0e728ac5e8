package signer

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestARetiredVotingKeySignsNoReadiness(t *testing.T) {
	n := chaintest.New(4)
	network, old, voting := n.Keys[0], n.Keys[0], chaintest.Key("voting")
	rotation := n.SignRotation(old, n.SignReadiness("v000", chaintest.Key("network"), voting, n.Anchor()))
	_, rotated := n.Announce(n.Anchor(), &chain.Change{Announces: true, Rotations: []chain.Rotation{rotation}}, voting)
	rotated.Amend(rotated.AnchorAt(2000), func(m *chain.Motion) { m.Validators = m.Validators[1:] })
	for _, key := range []chain.PrivateKey{old, voting} {
		member := chain.Member{Name: "v000", Key: network.Public(), VotingKey: key.Public(), Power: 1}
		_, err := Keep(nil, nil, old, voting).SignReadiness(n.Genesis, chain.Readiness{Member: member})
		if isRetired := key.Public() == old.Public(); (err != nil) != isRetired {
			t.Errorf("with a key that is retired (%v): %v", isRetired, err)
		}
	}
}
