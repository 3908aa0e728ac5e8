package posts

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Sorting costs about a tenth of this for each post of a pool, or each offer, beyond the first few.
const freePosts, restPerPost, restPerOffer = 64, 25 * time.Microsecond, 10 * time.Microsecond

// restFactor is how many times its own length a review is followed by no other, unless the situation changes.
const restFactor = 6

// rest returns the least time between two reviews of so many posts. On a wide chain, and behind two large blocks, it is four times as long while that stays short.
func rest(charter *chain.Charter, posts int, each time.Duration) time.Duration {
	needed := time.Duration(posts-freePosts) * each
	if order.IsWide(charter) || order.HasBulk(charter) && posts > 2*charter.MaxBlobs {
		needed = max(min(4*needed, 2*timing.Jitter), needed)
	}
	if order.IsWide(charter) {
		return max(timing.Jitter/3, needed)
	}
	return needed
}

// review says when a part is to sort its posts again, which it does at once in a new situation. Each new post
// could change the order too, but a backlog is sorted less often than posts come, and takes a tenth of the time at most.
type review[Situation comparable] struct {
	situation Situation
	version   uint64        // of the posts
	at        time.Time     // of the last review; zero to have one at once
	took      time.Duration // that one, on a wide chain
	wanted    time.Time     // when that one asked for the next, or zero
	roomAt    time.Time     // when to look whether a queue that was full in that one has room, or zero
}

// isDueOrWake reports whether to sort the posts now, and then counts that as done. rest is the least time between two reviews.
func (r *review[Situation]) isDueOrWake(env *host.Env, s Situation, version uint64, rest time.Duration) bool {
	due := r.at.Add(timing.IdleTick) // A signature that is dated ahead may have become valid by then.
	rested := r.at.Add(max(rest, min(restFactor*r.took, r.took+timing.IdleTick)))
	switch {
	case version != r.version || !r.roomAt.IsZero() && r.roomAt.Before(rested):
		due = rested
	case !r.roomAt.IsZero():
		due = r.roomAt
	case !r.wanted.IsZero() && r.wanted.Before(due):
		due = r.wanted
	}
	if s == r.situation && !env.DueOrWake(due) {
		return false
	}
	*r = review[Situation]{situation: s, version: version, at: env.Now()}
	return true
}

// end must be called when a review is over. On a processor that is slower than [rest] assumes, reviews would otherwise leave no time for votes.
func (r *review[Situation]) end(env *host.Env) {
	if order.IsWide(env.Charter) && !r.at.IsZero() {
		r.took = env.Now().Sub(r.at)
	}
}

// againAt asks for the next review by some time, unless that is zero.
func (r *review[Situation]) againAt(env *host.Env, t time.Time) {
	if r.wanted = t; !t.IsZero() {
		env.WakeAt(t)
	}
}

// canSend reports whether a peer's queue has room for a message. If not, the posts are reviewed again in a moment.
func (r *review[Situation]) canSend(env *host.Env, kind wire.Kind, to chain.PublicKey) bool {
	if env.CanSend(kind, to) {
		return true
	}
	r.roomAt = env.Now().Add(timing.RoomLook)
	env.WakeAt(r.roomAt)
	return false
}
