package chain_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestACommitAloneMakesNoCharter(t *testing.T) {
	stranger := chaintest.Key("stranger")
	for name, forge := range map[string]func(*chaintest.Network, *chain.Change){
		"too few approvals": func(_ *chaintest.Network, c *chain.Change) { c.Approvals = c.Approvals[:2] },
		"a repeated approval": func(_ *chaintest.Network, c *chain.Change) {
			c.Approvals[2], c.Approvals[3] = c.Approvals[1], c.Approvals[1]
		},
		"a false approval":      func(_ *chaintest.Network, c *chain.Change) { c.Approvals[0].Signature[0]++ },
		"another operator":      func(n *chaintest.Network, c *chain.Change) { c.Proposal = n.SignMotion(stranger, *c.Proposal) },
		"no operator":           func(_ *chaintest.Network, c *chain.Change) { c.Proposal.Signature = chain.Signature{} },
		"one of an earlier era": func(n *chaintest.Network, _ *chain.Change) { n.Era++ },
		"a stranger's rotation": func(n *chaintest.Network, c *chain.Change) {
			member := chain.Member{Name: n.Validators[0].Name, Key: stranger.Public(), VotingKey: stranger.Public()}
			*c = chain.Change{Announces: true, Rotations: []chain.Rotation{n.SignRotation(stranger, chaintest.Ready(n.Genesis, member, stranger, stranger, n.Anchor()))}}
		},
	} {
		n := chaintest.New(4)
		draft := n.Propose(0)
		draft.Validators[0].Power++
		change := n.Approved(draft, n.Anchor())
		forge(n, change)
		blob, err := change.Blob()
		if err != nil {
			t.Fatal(name, err)
		}
		link, _ := n.Commit(n.Header(n.Anchor(), chain.CharterNamespace, blob).Announcing(blob.Commitment()), blob).Link()
		if _, err := n.Learn(link); err == nil || n.Copy().Remember(link) == nil {
			t.Errorf("%s makes a charter", name)
		}
	}
}
