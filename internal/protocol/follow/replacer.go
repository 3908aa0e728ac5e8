package follow

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// redrawsInARow is how many new sets of gateways a follower may try without a pause. One set in 27 has only Byzantine nodes.
	redrawsInARow = 3
	// leastForRedraw is how many contacts it takes to have another set.
	leastForRedraw = 2 * gateways
)

// Replacer is the part of a [Seeker] that replaces the gateways which the blocks show to be of no use for posts.
type Replacer struct {
	links   *linkSet
	redraws limit.Bucket
}

// Offer adds the contacts that are new, in a random order, and takes the addresses and regions of the others.
func (r *Replacer) Offer(contacts []wire.Contact, random *rand.Rand) {
	for _, i := range random.Perm(len(contacts)) {
		l := r.links.linkTo(contacts[i])
		if !slices.Contains(r.links.known, l) {
			r.links.dismiss(l)
			r.links.known = append(r.links.known, l)
		}
		l.Contact, l.far = contacts[i], contacts[i].Region != r.links.self.Region
	}
}

// Redraw is for a follower none of whose gateways has got a post to a proposer that had room for it. It dials a new set at once.
// Blocks can pass a post over for other reasons, so it does that seldom.
func (r *Replacer) Redraw(now time.Time) {
	const cost = 2 * timing.GatewayDisfavour
	links := r.links
	if len(links.known) < leastForRedraw || !r.redraws.Take(now, cost, redrawsInARow*cost) {
		return
	}
	for _, l := range links.answering(now) {
		l.failed = now
	}
	for links.dialBetter(now) {
	}
}

// Disfavour has those gateways replaced that meet a condition, one after another. They may answer us, but they get no post to a proposer.
// A new gateway is given time, since a validator that has just come back is not yet in the headers.
func (r *Replacer) Disfavour(hasFailed func(chain.PublicKey) bool, now time.Time) {
	for _, l := range r.links.answering(now) {
		if hasFailed(l.Key) && now.Sub(l.dialed) > timing.RoamEvery {
			l.failed = now
		}
	}
}

// Avoid is told after each block which validators the chain does not hear. None of those is chosen while another is as good,
// and those that are gateways are replaced. If all the gateways are, that is done at once, before a post is lost to them.
func (r *Replacer) Avoid(isSilent func(chain.PublicKey) bool, now time.Time) {
	for _, l := range r.links.known {
		l.silent = isSilent(l.Key)
	}
	r.Disfavour(isSilent, now)
	if !slices.ContainsFunc(r.links.active, func(l *link) bool { return l.gateway && !l.silent }) {
		r.Redraw(now)
	}
}
