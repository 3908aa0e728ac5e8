package queue

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// mostChecked is how many signatures a worker gets at once.
const mostChecked = 512

// signature is an offer's, and what is known of it.
type signature struct {
	signed   chain.SignedPost
	verified chain.VerifiedPost // zero until it is needed
	checking bool               // a worker has it
	isFalse  bool
	isJudged bool // against the committed blocks
}

// Checks is signatures for a worker to check together.
type Checks struct {
	charter  *chain.Charter
	offers   []*offer
	signed   []chain.SignedPost
	verified []chain.VerifiedPost // zero for a false one
}

// Run checks them. It may be called on any goroutine.
func (c *Checks) Run() { c.verified = pool.VerifyEach(c.charter, c.signed) }

// Checked takes the outcome of checks that have been run, for this queue or for one that it has absorbed.
func (q *Queue) Checked(c *Checks) {
	for i, o := range c.offers {
		o.checking, o.verified, o.isFalse = false, c.verified[i], c.verified[i].IsZero()
	}
	q.version++
}

// checker checks signatures for one plan.
type checker struct {
	queue   *Queue
	world   World
	forgers []int
	checks  *Checks
}

// signature returns one of a post's signatures that a block can use now, or else the zero one.
func (p *candidates) signature(post *order.Post) chain.VerifiedPost {
	for _, o := range p.offers[post.Index] {
		if p.checker.verify(o) && o.signed.Time <= p.elapsed {
			return o.verified
		}
		if p.checker.isUnchecked(o) {
			break // Nearly always the others have the same signature.
		}
	}
	return chain.VerifiedPost{}
}

// countOn notes that the plan relies on a signature of a post, and reports whether it has one that is sure to last until the seal.
func (p *candidates) countOn(post *order.Post) (lasts bool) {
	if post.Account.IsDocument() {
		return false
	}
	for _, o := range p.offers[post.Index] {
		if timing.Outlasts(p.charter, o.signed.Time, p.elapsed) && p.checker.verify(o) && o.signed.Time <= p.elapsed {
			o.counted, o.binding = true, o.binding || !post.Reserved() && p.world.Registry().Reserved() > 0
			return true
		}
		if p.checker.isUnchecked(o) {
			break
		}
	}
	return false
}

// isUnchecked reports whether an offer's signature has yet to come back from a worker, or to be given to one.
func (c *checker) isUnchecked(o *offer) bool {
	return !o.void && o.verified.IsZero() && (o.checking || c.queue.checked >= order.ProfileOf(c.queue.charter).CheckedInPlace)
}

// check has an offer's signature checked, now or by a worker.
func (c *checker) check(o *offer) {
	switch {
	case !o.verified.IsZero() || o.isFalse || o.checking:
	case !c.isUnchecked(o):
		verified, err := c.queue.charter.VerifyPost(o.signed)
		o.verified, o.isFalse, c.queue.checked = verified, err != nil, c.queue.checked+1
	case c.checks == nil:
		c.checks = &Checks{charter: c.queue.charter}
		fallthrough
	case len(c.checks.offers) < mostChecked:
		o.checking, c.checks.offers, c.checks.signed = true, append(c.checks.offers, o), append(c.checks.signed, o.signed)
	}
}

// verify reports whether an offer is known to be good, and voids a bad one. One that counts other blobs
// as pending than this node does would split a batch or repeat a blob. Its ingress validator is behind, or ahead.
func (c *checker) verify(o *offer) bool {
	if o.void {
		return false
	}
	if c.check(o); o.isFalse {
		c.forgers = append(c.forgers, o.ingress)
		c.queue.release(o)
		c.queue.Forget(o.ingress)
	}
	if o.verified.IsZero() {
		return false
	}
	if !o.isJudged {
		o.isJudged, o.void = true, !slices.Equal(pool.Uncommitted(c.world, o.verified), o.refs)
	}
	if o.void = o.void || c.world.Registry().Authorise(o.verified) != nil || c.queue.charter.WasRevoked(o.verified.Author()); o.void {
		c.queue.version++ // It has held a place in the order.
	}
	return !o.void
}
