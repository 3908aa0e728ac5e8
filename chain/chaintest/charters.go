package chaintest

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Newcomer returns the member whose one key is Key(name).
func Newcomer(name string) chain.Member {
	return chain.Member{Name: name, Key: Key(name).Public(), VotingKey: Key(name).Public(), Power: 1}
}

// Approved returns the announcement of a proposal that the operator has signed and all validators have approved. Its newcomers, of [Newcomer], have signed a tip.
func (n *Network) Approved(draft chain.Motion, tip chain.Anchor) *chain.Change {
	c := &chain.Change{Announces: true, Era: draft.Era, Proposal: n.SignMotion(n.OperatorKey, draft)}
	for _, key := range n.Keys {
		c.Approvals = append(c.Approvals, n.Approve(key, c.Proposal))
	}
	for _, v := range draft.Newcomers() {
		c.Ready = append(c.Ready, Ready(n.Genesis, v, Key(v.Name), Key(v.Name), tip))
	}
	return c
}

// Ready is [chain.Genesis.SignReadiness] for a member that need not have a BLS key.
func Ready(g *chain.Genesis, v chain.Member, network, voting chain.PrivateKey, tip chain.Anchor) chain.Readiness {
	r := chain.Readiness{Member: v, Height: tip.Height, Hash: tip.Hash}
	r.ByKey = g.Sign(network, chain.ReadyPurpose, r.Claim())
	return g.Countersign(voting, r)
}

// Announce commits the child of parent with an announcement, and has the genesis learn it. It also returns the
// network under the new charter. That finds its voting keys among the old ones, some others and those of [Newcomer].
func (n *Network) Announce(parent chain.Anchor, c *chain.Change, others ...chain.PrivateKey) (chain.Block, *Network) {
	blob := must(c.Blob())
	block := n.Commit(n.Header(parent, chain.CharterNamespace, blob).Announcing(blob.Commitment()), blob)
	link, _ := block.Link()
	next := &Network{Charter: must(n.Learn(link)), OperatorKey: n.OperatorKey, Era: n.Era, Positions: n.Positions}
	for _, v := range next.Validators {
		keys := slices.Concat(n.Keys, others, []chain.PrivateKey{Key(v.Name)})
		next.Keys = append(next.Keys, keys[slices.IndexFunc(keys, func(key chain.PrivateKey) bool { return key.Public() == v.VotingKey })])
	}
	return block, next
}

// Amend is [Network.Announce] for a proposal that edit makes. It returns every block through the last of the old charter.
func (n *Network) Amend(parent chain.Anchor, edit func(*chain.Motion)) ([]chain.Block, *Network) {
	draft := n.Propose(n.Era)
	edit(&draft)
	announcing, next := n.Announce(parent, n.Approved(draft, parent))
	blocks := []chain.Block{announcing}
	for range chain.CharterDelay - 1 {
		blocks = append(blocks, n.Block(blocks[len(blocks)-1].Header().Anchor(), ""))
	}
	return blocks, next
}

// ReplaceAll returns the edit that makes some newcomers the only validators.
func ReplaceAll(names ...string) func(*chain.Motion) {
	return func(m *chain.Motion) {
		m.Validators = nil
		for _, name := range names {
			m.Validators = append(m.Validators, Newcomer(name))
		}
	}
}
