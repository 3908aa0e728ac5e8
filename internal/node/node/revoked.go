package node

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/p2p"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/revocations"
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
	n.revocations = revocations.NewGossip(n.home.Genesis, n.order.Era, kept, n.home.NetworkKeyUnder, n.network.Send)
	n.refuseRevoked()
}

// refuseRevoked must follow each new revocation, and each charter, which may list a key that a given-up block had revoked.
func (n *node) refuseRevoked() {
	n.network.SetRegistry(&chain.Registry{Revoked: n.home.Genesis.Revocations()})
}

// revoke adds a registry's revocations to all that this node has seen.
func (n *node) revoke(r *chain.Registry) {
	if n.home.Genesis.NoteRevocations(r) {
		if err := n.home.KeepRevocations(r); err != nil {
			n.log.Warn("cannot keep the revoked tickets, so this node would forget them with its data", "error", err.Error())
		}
	}
	n.refuseRevoked()
}

// admitBy takes the latest registry of the chain.
func (n *node) admitBy(r *chain.Registry, live bool) {
	n.revoke(r)
	n.revocations.Follow(r)
	if lacking := slices.DeleteFunc(n.home.Genesis.Revocations(), r.IsRevoked); live && len(lacking) > 0 {
		n.log.Warn("this node refuses revoked keys that the registry no longer lists: 'barge ticket revoke' lists them again", "keys", lacking)
	}
}

// hearRevocations sees each event of the network, and reports whether it is a message for package revocations alone.
func (n *node) hearRevocations(e p2p.Event) (taken bool) {
	switch e.Kind {
	case p2p.Connected:
		n.revocations.Connected(e.Peer.Key)
	case p2p.Disconnected:
		n.revocations.Disconnected(e.Peer.Key)
	}
	switch m := e.Message.(type) {
	case *wire.Standing:
		n.revocations.OnStanding(e.Peer.Key, m)
	case *wire.Revocations:
		if n.revocations.Receive(e.Peer.Key, m) {
			n.log.Warn("a peer has passed on revocations from before the operator's order", "peer", e.Peer.Name, "keys", m.Registry.Revoked)
			n.revoke(m.Registry)
		}
		return true
	}
	return false
}
