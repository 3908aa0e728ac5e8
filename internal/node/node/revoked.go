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
		n.log.Warn("cannot read the revoked tickets, so their followers are admitted until this node learns of them again", "error", err)
	}
	if n.revocations = &n.home.Genesis.FirstRegistry; kept != nil {
		n.revocations = kept
	}
	n.network.SetRegistry(n.revocations)
}

// admitBy has a registry say whose tickets are void, unless this node has seen a later one.
func (n *node) admitBy(r *chain.Registry) {
	if r.Sequence < n.revocations.Sequence {
		return
	}
	n.network.SetRegistry(r)
	if slices.Equal(r.Revoked, n.revocations.Revoked) {
		return
	}
	if err := n.home.KeepRevocations(r); err != nil {
		n.log.Warn("cannot keep the revoked tickets, so this node would forget them with its data", "error", err)
	}
	n.revocations = r
}
