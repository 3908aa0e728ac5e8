package node

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// recallRevocations refuses the followers that this node has once seen revoked, whatever its store has lost since.
// A file that cannot be read stops no node, since the chain has all that it says.
func (n *node) recallRevocations() {
	kept, err := n.home.Revocations()
	if err != nil {
		n.log.Warn("cannot read the revoked tickets, so their followers are admitted until this node learns of them again", "error", err.Error())
	}
	if n.revocations = &n.home.Genesis.FirstRegistry; kept != nil {
		n.revocations = kept
	}
	n.network.SetRegistry(n.revocations)
}

// admitBy has a registry say whose tickets are void, unless this node has seen a later one.
//
// A higher number is not later if the node is live and its registry revokes a follower whom the kept one admits.
// The kept one is then of blocks that were given up, and must not keep the chain's revocations out.
func (n *node) admitBy(r *chain.Registry, live bool) {
	revokesMore := slices.ContainsFunc(r.Revoked, func(key chain.PublicKey) bool { return !n.revocations.IsRevoked(key) })
	if r.Sequence < n.revocations.Sequence && !(live && revokesMore) {
		return
	}
	n.network.SetRegistry(r)
	if slices.Equal(r.Revoked, n.revocations.Revoked) {
		return
	}
	if err := n.home.KeepRevocations(r); err != nil {
		n.log.Warn("cannot keep the revoked tickets, so this node would forget them with its data", "error", err.Error())
	}
	n.revocations = r
}
