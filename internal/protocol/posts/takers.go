package posts

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// hurry tells an eager turn, once, that posts wait for a later one.
func (o *Offerer) hurry(t *turn) {
	if !t.isHurried && o.intake.env.Charter.Pace == chain.Eager {
		t.isHurried = true
		o.send(t, &wire.Offer{Height: t.height})
	}
}

// give hands some posts to one turn each. open is the turns of the current and the next height that can still name any.
func (o *Offerer) give(posts []pool.Ranked, open []*turn, hasBacklog bool) {
	charter := o.intake.env.Charter
	if posts = slices.DeleteFunc(posts, o.giveFar); len(posts) == 0 {
		return
	}
	hasBacklog = hasBacklog && order.SealsAtOnce(charter)
	isPressed := (hasBacklog || order.SealsAtOnce(charter) && o.intake.Shares().Recent().IsBusy) && o.giver.isQuick()
	turns, first := o.takers(open, isPressed)
	if isPressed {
		posts = o.giveOvertaken(turns, posts)
	}
	for i := first; i < len(turns); i++ {
		posts = o.giveTo(turns[i], turns[:i], posts, o.giver.allowance, func(r pool.Ranked) bool {
			switch {
			case !order.SealsAtOnce(charter):
				return true
			case hasBacklog && r.Pooled.IsShared():
				return hasParity(r, turns[i])
			case o.needsSecondTurn(&turns[first].given, r, hasBacklog, isPressed):
				return i == first+1
			}
			return i == first
		})
	}
	if len(posts) > 0 && len(turns) > 0 && hasBacklog {
		o.hurry(turns[0])
	}
}

// hasParity reports whether a post may go to a turn. If several gateways have it, they get it at different times, and must not give it to two turns in a row.
func hasParity(r pool.Ranked, t *turn) bool {
	return !r.Pooled.IsShared() || (uint64(r.Pooled.ID()[0])+t.height)%2 == 1
}

// shortNotice returns how many bytes an ingress validator gives a turn that has little time to fetch them.
func shortNotice(charter *chain.Charter) int {
	return max(order.TurnBytes(charter)/10, order.LeastGiven)
}

// needsSecondTurn reports whether a post is for the turn after the first that could have it, which has been given so much.
//
// A large payload is divided between two blocks, since small posts wait for all the bytes of their block and of its parent.
// On a busy chain the sessions to another region need that further height for anything but a little.
func (o *Offerer) needsSecondTurn(first *given, r pool.Ranked, hasBacklog, isPressed bool) bool {
	in := o.intake
	isFresh := r.Pooled.IsPieces() && r.Waited < in.env.Now().Sub(in.heights.CommittedAt())
	return (isFresh && !hasBacklog || isPressed) && first.bytes >= shortNotice(in.env.Charter)
}

// giveOvertaken hands the nearest turns a few posts that later ones have passed, beyond the allowance, and returns the others.
// Those have missed a turn, here or at another gateway. A follower is about to send copies of such pieces, or has, so they wait to see what the current block takes.
func (o *Offerer) giveOvertaken(turns []*turn, posts []pool.Ranked) []pool.Ranked {
	charter, newest := o.intake.env.Charter, map[chain.Namespace]time.Time{}
	for _, t := range turns {
		for _, post := range t.posts {
			if name := post.refs[0].Namespace; post.since.After(newest[name]) {
				newest[name] = post.since
			}
		}
	}
	isOvertaken := func(r pool.Ranked) bool {
		if r.Pooled.IsPieces() {
			return r.Pooled.Since().Before(newest[r.Refs[0].Namespace])
		}
		return r.Pooled.IsOffered()
	}
	if !o.review.situation.closed {
		return slices.DeleteFunc(posts, isOvertaken)
	}
	for i, t := range turns {
		if t.height > o.intake.heights.Next().Number() {
			before := t.bytes
			posts = o.giveTo(t, turns[:i], posts, t.bytes+2*shortNotice(charter)-t.overtaken, func(r pool.Ranked) bool { return isOvertaken(r) && hasParity(r, t) })
			t.overtaken += t.bytes - before
		}
	}
	return posts
}

// giftLead is how long before its seal a turn must be given a post: for the offer, the request, the bytes, and the dealing of those.
const giftLead = 4 * timing.Crossing

// takers returns the turns that can be given posts, and which is the first that is sure to have the time to fetch them.
// A steady height waits for its tick, so any has. An eager one seals when its parent is committed, and on a busy chain waits for nothing.
func (o *Offerer) takers(open []*turn, isPressed bool) (turns []*turn, first int) {
	env, heights := o.intake.env, o.intake.heights
	add := func(t *turn) {
		if o.canTake(t) {
			turns = append(turns, t)
		}
	}
	for _, t := range open {
		add(t)
	}
	later := heights.Later()
	if later != nil {
		add(o.turn(later, 0))
	}
	if env.Charter.Pace == chain.Eager {
		first = max(0, len(turns)-1)
	}
	if later == nil || !order.SealsAtOnce(env.Charter) || !o.giver.isQuick() {
		return turns, first
	}
	known := len(turns)
	for height := later.Number() + 1; height < heights.Tip().Height+givenHeights; height++ {
		add(o.turnOf(height, 0, heights.Likely(height)))
	}
	if isPressed && first < known && known < len(turns) {
		sealed := heights.CommittedAt().Add(time.Duration(turns[first].height-heights.Current().Number()) * o.giver.pace)
		if closes := sealed.Add(-giftLead); env.Now().Before(closes) {
			o.review.againAt(env, closes)
		} else {
			first++
		}
	}
	return turns, first
}

// giveTo hands a turn the posts that suit it, as far as it can take them, and returns the others. The earlier turns are then not to wait.
func (o *Offerer) giveTo(t *turn, earlier []*turn, posts []pool.Ranked, allowance int, suits func(pool.Ranked) bool) (left []pool.Ranked) {
	charter, offer, isOpen := o.intake.env.Charter, &wire.Offer{Height: t.height}, true
	for _, r := range posts {
		if !isOpen || !suits(r) {
			left = append(left, r)
			continue
		}
		if isOpen = (len(offer.Posts) > 0 || o.hasRoom(t)) && t.add(charter, r, allowance); !isOpen {
			left = append(left, r)
			continue
		}
		o.noteOffered(r)
		if offer.Posts = append(offer.Posts, offeredOf(r)); len(offer.Posts) == postsPerOffer || blobsIn(offer) >= charter.MaxBlobs {
			o.send(t, offer)
			offer = &wire.Offer{Height: t.height}
		}
	}
	if len(offer.Posts) > 0 {
		o.send(t, offer)
	}
	if len(left) < len(posts) {
		for _, e := range earlier {
			o.hurry(e)
		}
	}
	return left
}

// canTake reports whether a turn's proposer can be reached, and will still be one at that height.
func (o *Offerer) canTake(t *turn) bool {
	return o.intake.env.Charter.Governs(t.height) && isExpected(o.intake.env, o.validators, t.proposer)
}

// giveFar gives a batch that has missed a turn to a far one, unless another batch has such a turn, and reports whether it has.
func (o *Offerer) giveFar(r pool.Ranked) bool {
	env, tip := o.intake.env, o.intake.world.Tip().Height
	travel, lead := o.giver.lead(env.Charter, r)
	if lead == 0 || slices.ContainsFunc(o.turns, func(t *turn) bool { return t.height >= tip+leastFar && len(t.posts) > 0 && !t.farUntil.IsZero() }) {
		return false
	}
	t := o.turnOf(tip+lead, 0, o.intake.heights.Likely(tip+lead))
	if !o.canTake(t) || !o.hasRoom(t) || !t.add(env.Charter, r, o.giver.allowance) {
		return false
	}
	t.farUntil = env.Now().Add(2*travel + env.Charter.LongestGap())
	o.send(t, &wire.Offer{Height: t.height, Posts: []wire.Offered{offeredOf(r)}})
	return true
}
