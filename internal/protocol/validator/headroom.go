package validator

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

// isExcess reports whether a post is beyond its share, and is owed nothing for an outage.
func isExcess(pick queue.Pick) bool { return pick.Spare && !pick.IsOwed }

// paidAt returns from when a child of some parent, of some weight, leaves the pace its [order.Headroom].
func (p *proposer) paidAt(parent chain.Anchor, weight int) chain.Time {
	parent.Slot = parent.Slot.Add(order.Headroom(p.env.Charter, p.heights.Registry()))
	return p.env.Charter.Earliest(parent, weight)
}

// affordable returns the picks for a block that has named some blobs. One that has a post within a rollup's share, or is due in any case,
// takes the excess only as far as the headroom stays. A batch that does not fit keeps out the excess behind it too, so that the credit for it adds up.
func (p *proposer) affordable(named []chain.BlobRef, picks []queue.Pick) []queue.Pick {
	registry, weight := p.heights.Registry(), p.env.Charter.WeightOf(named)
	if order.Headroom(p.env.Charter, registry) == 0 ||
		!order.HasRollups(registry, named) && !slices.ContainsFunc(picks, queue.Pick.Reserved) && !p.isDueOrWake(weight, nil) {
		return picks
	}
	weight += p.weightOf(slices.DeleteFunc(slices.Clone(picks), isExcess))
	isCut := false
	return queue.Without(picks, func(pick queue.Pick) bool {
		if !isExcess(pick) {
			return isCut && pick.Refs[0].Manifest // Its pieces may be among those that are left out.
		}
		weight += pick.Weight
		isCut = isCut || !p.env.ClockDueOrWake(p.paidAt(p.heights.Tip(), weight))
		return isCut
	})
}
