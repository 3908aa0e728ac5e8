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

// maxAges bounds [ages]. It is over 20 minutes of posts at three a second.
const maxAges = 4096

// ages remembers when each post first came that this node has sent away in a stall, or whose signature has ended.
// If its client makes it again it keeps that age, so after an outage the oldest go first.
type ages map[chain.Hash]age

type age struct {
	since time.Time
	until time.Time // when it is forgotten; zero until the next block
}

func (a ages) remember(id chain.Hash, since time.Time) {
	if _, known := a[id]; known || len(a) < maxAges {
		a[id] = age{since: since}
	}
}

func (a ages) nextBlock(now time.Time) {
	for id, post := range a {
		if post.until.IsZero() {
			a[id] = age{post.since, now.Add(timing.RememberAgesFor)}
		} else if !now.Before(post.until) {
			delete(a, id)
		}
	}
}

// Dismiss answers every waiting client with [ErrStalled], and holds their posts.
func (p *Pool) Dismiss() {
	p.stalled = true
	for _, post := range p.posts {
		if len(post.waiters) > 0 {
			p.ages.remember(post.id, post.since)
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
