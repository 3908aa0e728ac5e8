package node

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// recallRevocations refuses the keys that this node has once seen revoked, whatever its store has lost or an order has given up since.
// A file that cannot be read stops no node, since the chain usually has all that it says.
func (n *node) recallRevocations() {
	kept, err := n.home.Revocations()
	if err != nil {
		n.log.Warn("cannot read the revoked tickets, so their followers are admitted until this node learns of them again", "error", err.Error())
	}
	for _, r := range kept {
		n.home.Genesis.NoteRevocations(r)
	}
	n.refuseRevoked()
}

// refuseRevoked must follow each new revocation, and each charter, which may list a key that a given-up block had revoked.
func (n *node) refuseRevoked() {
	n.network.SetRegistry(&chain.Registry{Revoked: n.home.Genesis.Revocations()})
}

// admitBy adds a registry's revocations to all that this node has seen.
func (n *node) admitBy(r *chain.Registry, live bool) {
	g := n.home.Genesis
	if g.NoteRevocations(r) {
		if err := n.home.KeepRevocations(r); err != nil {
			n.log.Warn("cannot keep the revoked tickets, so this node would forget them with its data", "error", err.Error())
		}
	}
	n.refuseRevoked()
	if lacking := slices.DeleteFunc(g.Revocations(), r.IsRevoked); live && len(lacking) > 0 {
		n.log.Warn("this node refuses revoked keys that the registry no longer lists: repeat 'barge ticket revoke', so that all nodes do", "keys", lacking)
	}
}
