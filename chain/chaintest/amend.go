package chaintest

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Amend has the block at a height announce a charter, and returns the network of that. It shares its history with n.
// The keys of a newcomer must be Key(name).
func (n *Network) Amend(height uint64, edit func(*chain.Motion)) *Network {
	motion := n.Propose(n.Era)
	edit(&motion)
	change := must((&chain.Change{Announces: true, Era: n.Era, Proposal: &motion}).Blob())
	h := n.Header(n.AnchorAt(height-1), chain.CharterNamespace, change).Announcing(change.Commitment())
	link, _ := n.Commit(h, change).Link()
	next := &Network{Charter: must(n.Learn(link)), OperatorKey: n.OperatorKey, Era: n.Era}
	for _, v := range next.Validators {
		key := Key(v.Name)
		if i := slices.IndexFunc(n.Keys, func(k chain.PrivateKey) bool { return k.Public() == v.VotingKey }); i >= 0 {
			key = n.Keys[i]
		}
		next.Keys = append(next.Keys, key)
	}
	return next
}

// Newcomer returns a member for [Network.Amend].
func Newcomer(name string) chain.Member {
	return chain.Member{Name: name, Key: Key(name).Public(), VotingKey: Key(name).Public(), Power: 1}
}

// AnchorAt returns one at a height, for a header whose ancestors do not matter.
func (n *Network) AnchorAt(height uint64) chain.Anchor {
	anchor := n.Anchor()
	anchor.Height = height
	return anchor
}

// CommitAt returns the commit of such a header.
func (n *Network) CommitAt(height uint64) *chain.Proof {
	h := n.Header(n.AnchorAt(height-1), "")
	return &chain.Proof{Header: h, Certificate: n.Certificate(h, 0, chain.Precommit)}
}
