package posts

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Of its stale small posts an ingress validator offers a turn one in trickledPart, or its part of trickledOffers if that is more.
const trickledPart, trickledOffers = 8, 4096

// trickle returns some posts without those small ones that are too far back in a backlog, as after an outage.
//
// Small posts travel in their offers, from three gateways each. If all ingress validators offered all that they have, each coming
// proposer would be sent the whole backlog three times, for a block that takes a small part of it.
// Fresh posts always go, so only the backlog waits for this. So do those within a registered share, and all while blocks have room, since no block may pass those over.
func trickle(charter *chain.Charter, shares *order.Shares, posts []pool.Ranked) []pool.Ranked {
	least := trickledOffers / len(charter.Validators)
	if !order.SealsAtOnce(charter) || !shares.HasBacklog() || len(posts) <= least {
		return posts
	}
	isStale := func(r pool.Ranked) bool {
		first := r.Refs[0]
		return !r.Reserved() && r.Waited > timing.StaleAfter(charter.BlockInterval.Duration) && order.IsCarried(charter, r.Refs) && !first.Manifest && !first.IsOrdered() && !first.IsDocument()
	}
	stale := 0
	for _, r := range posts {
		if isStale(r) {
			stale++
		}
	}
	left := max(least, stale/trickledPart)
	return slices.DeleteFunc(slices.Clone(posts), func(r pool.Ranked) bool {
		if !isStale(r) {
			return false
		}
		left--
		return left < 0
	})
}
