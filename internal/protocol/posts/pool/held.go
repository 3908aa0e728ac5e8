package pool

import (
	"slices"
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

// A namespace with a share has room of its own in [ages], for what the share earns in ownAges, so no other's flood
// makes a node forget its posts. All others have sharedAges between them, which is over 20 minutes of posts at three a second.
const (
	ownAges     = 20 * time.Minute
	sharedAges  = 4096
	mostOwnAges = 1 << 16 // is more posts than a pool holds
)

// ages remembers when each post first came that this node has sent away in a stall, or whose signature has ended. If its client
// makes it again it keeps that age, so after an outage the oldest go first. The empty name has the posts that are without a share.
type ages map[chain.Namespace]map[chain.Hash]age

// firstTry is when a post was first made. Only what this node has itself seen of that is a reason to give it room.
type firstTry struct {
	since    time.Time // when it reached its entry node, perhaps by a client's or a follower's word
	came     time.Time // when it reached this one
	inOutage bool      // the post has waited here in a stall
}

type age struct {
	firstTry
	until time.Time // when it is forgotten; zero until the next block
}

// roomOf returns under which name a post is remembered, and how many can be.
func roomOf(w World, post *Post) (chain.Namespace, int) {
	if r, _ := w.Registry().Lookup(post.source.namespace); r.Share > 0 {
		return r.Name, min(1+int(ownAges/r.Share.Period()), mostOwnAges)
	}
	return "", sharedAges
}

func (a ages) recall(w World, post *Post) (firstTry, bool) {
	name, _ := roomOf(w, post)
	first, known := a[name][post.id]
	return first.firstTry, known
}

// remember leaves out a follower's post, which says its age each time that it is handed over.
func (a ages) remember(w World, post *Post) {
	name, room := roomOf(w, post)
	if _, known := a[name][post.id]; !known && (post.adopted || len(a[name]) >= room) {
		return
	}
	if a[name] == nil {
		a[name] = map[chain.Hash]age{}
	}
	a[name][post.id] = age{firstTry: post.firstTry}
}

func (a ages) nextBlock(now time.Time) {
	for name, posts := range a {
		for id, post := range posts {
			if post.until.IsZero() {
				posts[id] = age{post.firstTry, now.Add(timing.RememberAgesFor)}
			} else if !now.Before(post.until) {
				delete(posts, id)
			}
		}
		if len(posts) == 0 {
			delete(a, name)
		}
	}
}

// stateAge replaces a signature that this node has just made, if the post has turned out to be noticeably older than that says.
// A proposer believes no more of any other ingress validator.
func stateAge(w World, post *Post) {
	waited := w.Now().Sub(post.since)
	isOwn := slices.ContainsFunc(post.waiters, func(w waiter) bool { return w.end == renewable })
	if !isOwn || waited < timing.IdleTick || post.signed.Time() != w.Tip().Elapsed {
		return
	}
	if signed, err := w.Sign(post.signed.Refs(), waited); err == nil {
		post.signed = signed
	}
}

// Dismiss answers every waiting client with [ErrStalled], and holds their posts.
func (p *Pool) Dismiss(w World) {
	p.stalled = true
	for _, post := range p.in.posts {
		if len(post.waiters) > 0 {
			post.inOutage = true
			p.ages.remember(w, post)
			post.hold = hold{held: !post.adopted} // A follower still relies on a post that it has handed over.
			p.desk.answer(post, ErrStalled, func(waiter) bool { return true })
		}
	}
}

// staysHere reports whether a post must not be sent on yet.
func (p *Post) staysHere() bool { return p.held && p.state == Fresh }

// keepsHold is called after each new block, and reports whether a post's clients still have time to return. When
// they have not, a post that never left is given up, so that it takes no room from those whose clients wait.
func (p *Post) keepsHold(charter *chain.Charter, now time.Time) bool {
	if !p.held {
		return false
	}
	if p.heldUntil.IsZero() {
		p.heldUntil = now.Add(timing.StaleAfter(charter.BlockInterval.Duration))
	}
	if now.Before(p.heldUntil) {
		return true
	}
	if p.staysHere() {
		p.become(Spent)
	}
	p.hold = hold{}
	return false
}
