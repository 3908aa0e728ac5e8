// Package pool keeps the posts that this node has taken on, with their bytes,
// until they are committed. It says when each is due to be sent on, or sent again.
package pool

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Post is blobs of one namespace that must share a block.
type Post struct {
	ID        chain.Hash
	Namespace chain.Namespace
	Blobs     []chain.Blob
	Refs      []chain.BlobRef
	// Promised means that somebody was told that the post is queued, so a
	// refusal further on must not drop it.
	Promised bool
	Attempt  Attempt

	request   // the latest, which needs the most
	attempts  int
	refusedBy chain.PublicKey // the first peer that had no room for it
	waiters   []*waiter
}

// request is one time that a post was made. Each has its own retry window, so
// two requests for the same bytes can be owed different receipts.
type request struct {
	arrived  time.Time       // by the monotonic clock: the wall clock may have been wrong then
	receipts []chain.Receipt // one for each blob; Height is zero until committed
}

// waiter is a request whose sender is told once how it ended.
type waiter struct {
	request
	done func([]chain.Receipt, error)
}

// Attempt is the latest try at getting a post committed. At is zero if another is due.
type Attempt struct {
	At       time.Time
	ID       chain.Hash      // of the blobs that were pending then
	Via      chain.PublicKey // who was handed the post; on a validator, itself
	Accepted bool
	Refused  bool
	Spread   bool

	advanced time.Time         // when a post that was handed to Via before it was last committed
	passed   []chain.Namespace // of the blobs committed since its own namespace was last served
}

// collect keeps what the request lacks of some receipts, and reports whether it now has all.
func (r *request) collect(receipts []chain.Receipt) (answered bool) {
	answered = true
	for i := range r.receipts {
		if r.receipts[i].Height == 0 {
			r.receipts[i] = receipts[i]
		}
		answered = answered && r.receipts[i].Height != 0
	}
	return answered
}

// Pending returns the post's blobs that are not yet committed.
func (p *Post) Pending() (refs []chain.BlobRef) {
	for i, ref := range p.Refs {
		if p.receipts[i].Height == 0 {
			refs = append(refs, ref)
		}
	}
	return refs
}

// PendingBlobs returns their bytes.
func (p *Post) PendingBlobs() (blobs []chain.Blob) {
	for i, blob := range p.Blobs {
		if p.receipts[i].Height == 0 {
			blobs = append(blobs, blob)
		}
	}
	return blobs
}

// Renew records another request for the post. A block that was an answer for
// an earlier one may have grown too old, whether it is committed here or still to come.
func (p *Post) Renew(receipts []chain.Receipt, now time.Time) {
	p.arrived = now
	if !slices.Equal(p.receipts, receipts) {
		p.receipts, p.Attempt = receipts, Attempt{}
	}
}

// Wait has done called once, with the answer to the latest request. forget cancels that.
func (p *Post) Wait(done func([]chain.Receipt, error)) (forget func()) {
	w := &waiter{request{p.arrived, slices.Clone(p.receipts)}, done}
	p.waiters = append(p.waiters, w)
	return func() { p.forget(w) }
}

func (p *Post) forget(w *waiter) {
	p.waiters = slices.DeleteFunc(p.waiters, func(other *waiter) bool { return other == w })
}

// deliver gives receipts to the requests that arrived before a deadline, and answers the waiters that then have all.
func (p *Post) deliver(receipts []chain.Receipt, deadline time.Time) {
	if p.arrived.Before(deadline) {
		p.collect(receipts)
	}
	for _, w := range slices.Clone(p.waiters) {
		if w.arrived.Before(deadline) && w.collect(receipts) {
			p.forget(w)
			w.done(w.receipts, nil)
		}
	}
}

// Try records a new attempt.
func (p *Post) Try(via chain.PublicKey, now time.Time) {
	p.Attempt = Attempt{At: now, ID: queue.ID(p.Pending()), Via: via, advanced: now}
	p.attempts++
}

// Due returns when the next attempt should be made.
func (p *Post) Due() time.Time {
	switch {
	case p.Attempt.At.IsZero():
		return time.Time{}
	case !p.Attempt.Accepted:
		return p.Attempt.At.Add(p.stretch(timing.PostAckWait))
	}
	return p.Attempt.At.Add(min(p.Attempt.advanced.Sub(p.Attempt.At)+p.stretch(timing.PostStuckWait), p.stretch(timing.PostLongestWait)))
}

// stretch doubles a wait from the third attempt on, up to eight times its length.
// The first failure is more often the validator's than the network's.
func (p *Post) stretch(wait time.Duration) time.Duration { return wait << min(max(p.attempts-2, 0), 3) }

// Pool is a bounded set of posts.
type Pool struct {
	genesis *chain.Genesis
	posts   []*Post // oldest first
	load    queue.Load
	blobs   map[chain.Hash]sharedBlob
	added   uint64
}

// sharedBlob is bytes that several posts may have.
type sharedBlob struct {
	chain.Blob
	posts int
}

// New returns an empty pool.
func New(g *chain.Genesis) *Pool {
	return &Pool{genesis: g, load: queue.NewLoad(g), blobs: map[chain.Hash]sharedBlob{}}
}

// Posts returns the posts, oldest first.
func (p *Pool) Posts() []*Post { return p.posts }

// Blobs returns how many blobs the posts have.
func (p *Pool) Blobs() int { return p.load.Total() }

// Added counts the posts that were ever added, so that a caller can tell when there is a new one.
func (p *Pool) Added() uint64 { return p.added }

// Blob returns one of the posts' blobs.
func (p *Pool) Blob(commitment chain.Hash) (chain.Blob, bool) {
	blob, ok := p.blobs[commitment]
	return blob.Blob, ok
}

// Find returns a post by its ID, or nil.
func (p *Pool) Find(id chain.Hash) *Post {
	if i := slices.IndexFunc(p.posts, func(post *Post) bool { return post.ID == id }); i >= 0 {
		return p.posts[i]
	}
	return nil
}

// Admits reports whether there is room for more blobs of a namespace.
func (p *Pool) Admits(ns chain.Namespace, blobs int) bool {
	return p.load.Total()+blobs <= p.load.Limit() && p.load.Fair(ns, blobs)
}

// AdmitsForwarded is [Pool.Admits] for blobs that a follower has already taken on.
func (p *Pool) AdmitsForwarded(ns chain.Namespace, blobs int) bool {
	return p.load.Total()+blobs <= p.load.Limit() && p.load.FairForwarded(ns, blobs)
}

// Crowds reports whether a namespace has more than its share here, which gives any validator cause to refuse it.
func (p *Pool) Crowds(ns chain.Namespace) bool { return p.load.Crowds(ns) }

// Refuse records that the peer of a post's latest attempt has no room, and reports whether to
// give the post up. One peer may lie, so its word is enough only if the namespace crowds this
// pool too. Otherwise the post is due at once for another peer, whose refusal is believed.
func (p *Pool) Refuse(post *Post, by chain.PublicKey) (giveUp bool) {
	post.Attempt.Refused = true // It must not hold up the posts behind it.
	switch {
	case post.Promised:
		return false
	case p.Crowds(post.Namespace):
		return true
	case post.refusedBy == chain.PublicKey{}:
		post.refusedBy, post.Attempt.At = by, time.Time{}
	}
	return post.refusedBy != by
}

// Add takes on a post. receipts has an element for each blob, which is zero
// unless that blob is already committed.
func (p *Pool) Add(ns chain.Namespace, blobs []chain.Blob, receipts []chain.Receipt, now time.Time) *Post {
	post := &Post{Namespace: ns, Blobs: blobs, Refs: Refs(ns, blobs), request: request{now, receipts}}
	post.ID = queue.ID(post.Refs)
	p.posts = append(p.posts, post)
	p.count(post, 1)
	p.added++
	return post
}

// Refs describes blobs as posted to a namespace.
func Refs(ns chain.Namespace, blobs []chain.Blob) (refs []chain.BlobRef) {
	for _, blob := range blobs {
		refs = append(refs, blob.Ref(ns))
	}
	return refs
}

// Commit hands out the receipts of a durable block, and makes due again the
// posts that it should have had but left out.
func (p *Pool) Commit(h *chain.Header, clock chain.Time, now time.Time) {
	sealed := now.Add(-max(0, clock.Sub(h.Time)))
	// A node that is catching up may meet the same bytes in a block from
	// long before a request, whose window is no answer to it.
	windowEnds := now.Add(h.Time.Add(p.genesis.RetryWindow()).Sub(clock))
	for _, post := range slices.Clone(p.posts) {
		before := len(post.Pending())
		post.deliver(p.receiptsIn(h, post), windowEnds)
		switch pending := len(post.Pending()); {
		case pending == 0:
			p.finish(post)
			p.advanceBehind(post.Attempt, now)
		case pending < before:
			post.Attempt = Attempt{} // Whoever had this block first ignored the post, and is not to blame.
		case !sealed.After(post.Attempt.At.Add(post.stretch(timing.PostOverlookedAfter))):
		case len(h.Blobs)+pending <= p.genesis.MaxBlobs:
			post.Attempt.At = time.Time{}
		case p.passesOver(h, post):
			p.Withdraw(post.Attempt.Via) // It took long to tell, and the others may be lost too.
		}
	}
}

// receiptsIn returns a receipt for each blob of a post, which is zero unless the block has that blob.
func (p *Pool) receiptsIn(h *chain.Header, post *Post) []chain.Receipt {
	receipts := make([]chain.Receipt, len(post.Refs))
	for i, ref := range post.Refs {
		if index := slices.IndexFunc(h.Blobs, ref.Repeats); index >= 0 {
			receipts[i] = p.genesis.Receipt(h, index)
		}
	}
	return receipts
}

// advanceBehind credits a validator with an attempt that has succeeded: the posts
// that it was handed later are in a queue that moves.
func (p *Pool) advanceBehind(done Attempt, now time.Time) {
	for _, post := range p.posts {
		if a := &post.Attempt; a.Via == done.Via && !done.At.IsZero() && !a.At.Before(done.At) {
			a.advanced = now
		}
	}
}

// passesOver reports whether full blocks, this one last, show that a post is not
// in the validators' queue: a short queue is soon through, and in a long one no
// namespace is served twice while another waits.
func (p *Pool) passesOver(h *chain.Header, post *Post) bool {
	a, twice := &post.Attempt, false
	before := a.passed
	for _, ref := range h.Blobs {
		if ref.Namespace == post.Namespace {
			a.passed = nil
			return false
		}
		twice = twice || slices.Contains(before, ref.Namespace)
		a.passed = append(a.passed, ref.Namespace)
	}
	return twice && len(a.passed) >= queue.FIFOBlocks*p.genesis.MaxBlobs
}

// Recheck asks again whether posts that have needed several attempts are
// repeats. A wall clock that was wrong for a moment can have hidden that, and
// no validator would then ever commit them.
func (p *Pool) Recheck(receipt func(chain.BlobRef) chain.Receipt) {
	for _, post := range slices.Clone(p.posts) {
		if post.attempts < 2 {
			continue
		}
		for i, ref := range post.Refs {
			if post.receipts[i].Height == 0 {
				post.receipts[i] = receipt(ref)
			}
		}
		if len(post.Pending()) == 0 {
			p.finish(post)
		}
	}
}

// Withdraw makes due again the posts that were handed to a peer that has failed.
func (p *Pool) Withdraw(via chain.PublicKey) {
	for _, post := range p.posts {
		if post.Attempt.Via == via {
			post.Attempt.At = time.Time{}
		}
	}
}

// Fail drops a post and tells its waiters why.
func (p *Pool) Fail(post *Post, err error) {
	p.remove(post)
	for _, w := range slices.Clone(post.waiters) {
		w.done(nil, err)
	}
}

// finish drops a post whose latest request has all its receipts. What is new
// enough for that one is new enough for any that still waits.
func (p *Pool) finish(post *Post) {
	p.remove(post)
	for _, w := range slices.Clone(post.waiters) {
		w.collect(post.receipts)
		w.done(w.receipts, nil)
	}
}

func (p *Pool) remove(post *Post) {
	p.posts = slices.DeleteFunc(p.posts, func(other *Post) bool { return other == post })
	p.count(post, -1)
}

// count counts a post's blobs in, with a sign of 1, or out, with -1.
func (p *Pool) count(post *Post, sign int) {
	p.load.Add(post.Namespace, sign*len(post.Blobs))
	for _, blob := range post.Blobs {
		if posts := p.blobs[blob.Commitment()].posts + sign; posts > 0 {
			p.blobs[blob.Commitment()] = sharedBlob{blob, posts}
		} else {
			delete(p.blobs, blob.Commitment())
		}
	}
}
