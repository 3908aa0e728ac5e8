package pool

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// hold is the state of a post whose clients were sent away during a stall, until one of them asks again.
//
// A held post keeps its room and its age, so the posts that have waited longest go first once the stall is over. If it has
// not left the node, it stays there: its client tries several nodes during a stall, and only the one that it returns to should send the bytes.
type hold struct {
	held      bool
	heldUntil time.Time // zero until the first block after the stall
}

// maxArrivals bounds [arrivals]. It is over 20 minutes of posts at three a second.
const maxArrivals = 4096

// arrivals remembers when each post first came to this node during a stall, also if there was no room to hold it.
// A client behind a load balancer may return to any node that it has tried, and later than a hold lasts.
type arrivals struct {
	stalled bool
	first   map[chain.Hash]time.Time
	until   time.Time // when they are forgotten, once the stall is over
}

// note returns the age with which a post begins, given the one that it would have otherwise.
func (a *arrivals) note(id chain.Hash, since time.Time) time.Time {
	if first, ok := a.first[id]; ok {
		return first
	}
	if a.stalled && len(a.first) < maxArrivals {
		if a.first == nil {
			a.first = map[chain.Hash]time.Time{}
		}
		a.first[id] = since
	}
	return since
}

func (a *arrivals) nextBlock(now time.Time) {
	if a.stalled {
		a.stalled, a.until = false, now.Add(timing.RememberArrivalsFor)
	} else if !now.Before(a.until) {
		a.first = nil
	}
}

// Dismiss answers every waiting client with [ErrStalled], and holds their posts.
func (p *Pool) Dismiss() {
	p.arrivals.stalled = true
	for _, post := range p.posts {
		if len(post.waiters) > 0 {
			p.arrivals.note(post.id, post.since)
			post.hold = hold{held: !post.adopted} // A follower still relies on a post that it has handed over.
			p.answer(post, ErrStalled, func(waiter) bool { return true })
		}
	}
}

// staysHere reports whether a post must not be sent on yet.
func (p *Post) staysHere() bool { return p.held && p.state == Fresh }

// keepsHold is called after each new block, and reports whether a post's clients still have time to return. When
// they have not, a post that never left is given up, so that it takes no room from those whose clients wait.
func (p *Pool) keepsHold(post *Post, now time.Time) bool {
	if !post.held {
		return false
	}
	if post.heldUntil.IsZero() {
		post.heldUntil = now.Add(timing.StaleAfter(p.genesis.BlockInterval.Duration))
	}
	if now.Before(post.heldUntil) {
		return true
	}
	if post.staysHere() {
		post.become(Spent)
	}
	post.hold = hold{}
	return false
}
