package replica

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
)

// hasTurn reports whether a validator's leaving would cost a round: it is the proposer of a height whose order is
// known, and the others can go on without it. If they cannot, one moment to leave is as bad as another.
func hasTurn(env *host.Env, heights *pending.Heights, table *peers.Table) bool {
	if heights.Behind() || !slices.ContainsFunc([]*pending.Height{heights.Current(), heights.Next(), heights.Later()}, func(h *pending.Height) bool {
		return h != nil && h.Proposer() == env.Index
	}) {
		return false
	}
	var others chain.Set
	for _, p := range table.All() {
		if p.IsValidator() {
			others.Add(p.Index())
		}
	}
	return env.Charter.IsQuorum(env.Charter.Power(others))
}
