package replica

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// tendRegistry fetches the registries and the positions that are missing, and drops the followers that a new one revokes.
func (r *Replica) tendRegistry() {
	keeper := r.heights.Registries()
	var goal chain.Proof
	if r.heights.Behind() {
		goal = r.sync.syncer.Goal()
	}
	keeper.Foresee(goal)
	keeper.Fetch(r.peers.All())
	r.heights.Ahead.Positions.Fetch(r.peers.All())
	if keeper.TakeChange() {
		r.heights.Notify(RegistryChanged, keeper.InForce().Hash())
	}
	if !keeper.TakeLatest() && (!r.clerk.asksRemoved || r.heights.CommittedAt().IsZero()) {
		return
	}
	r.clerk.asksRemoved = false
	for _, p := range slices.Clone(r.peers.All()) {
		r.DropIfRevoked(p.Key)
	}
}

// DropIfRevoked ends the session with a follower whose ticket is void, and reports whether it is.
// A validator's earlier key is left to the host, which lets no more through than an order that makes it good again.
// So is a removed validator's, until this node has a new block: it may have been down during such an order, and know no other node.
func (r *Replica) DropIfRevoked(key chain.PublicKey) bool {
	if !r.heights.Registries().Latest().IsRevoked(key) || r.env.Charter.LastKey(key) != key {
		return false
	} else if r.env.Charter.HasRemoved(key) && r.heights.CommittedAt().IsZero() {
		r.clerk.asksRemoved = true
		return false
	}
	r.Disconnected(key)
	r.env.Hangup(key)
	return true
}
