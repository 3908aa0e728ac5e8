package forks

import "github.com/barge-chain/barge/chain"

// isUnderRefusedOrder reports whether a commit is of the era of an order that was too deep for this node. Retired keys alone
// cannot make one, since the present operator has signed that order. So the chain may well have left this node's blocks.
func (g *Guard) isUnderRefusedOrder(commit chain.Proof) bool {
	return g.watch.refused > g.believed && commit.Certificate.Era == g.watch.refused
}

// Refused returns the era of the last signed order that was too deep, or zero.
func (g *Guard) Refused() chain.Era { return g.watch.refused }

// Certify verifies a peer's commit for [Guard.Accept]. One from under a refused order is of other charters than this node's.
func (g *Guard) Certify(commit chain.Proof) (chain.Certified, error) {
	if g.isUnderRefusedOrder(commit) {
		return g.env.Charter.CertifyOnItsBranch(commit)
	}
	return g.env.Charter.CertifyCommit(commit)
}
