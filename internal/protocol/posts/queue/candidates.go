package queue

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// candidates is the offered posts as one plan sees them.
type candidates struct {
	queue   *Queue
	charter *chain.Charter
	world   World
	checker *checker
	turn    Turn
	now     time.Time
	elapsed time.Duration // of a block that was sealed now
	offers  [][]*offer    // for each post, by its [order.Post.Index]; those with the fewest repeats first
	taken   order.Taken
	cursor  *chain.Cursor // after those; nil if the positions are not known
	carried map[chain.Hash]chain.Blob
}

func (q *Queue) candidatesFor(w World, t Turn) *candidates {
	elapsed := q.charter.ElapsedAt(w.Tip(), w.Clock())
	return &candidates{
		queue: q, charter: q.charter, world: w, checker: &checker{queue: q, world: w},
		turn: t, now: w.Now(), elapsed: elapsed, taken: order.NewTaken(t.Taken), cursor: cursorAfter(w, t),
	}
}

// gather makes one post of all the offers of it, and leaves out those that the block could not hold.
// It returns apart the manifests that lack pieces, which take no token and no room.
func (p *candidates) gather(t Turn, expected int) (posts, manifests []*order.Post) {
	byID := make(map[chain.Hash]*order.Post, expected)
	p.carried = make(map[chain.Hash]chain.Blob, expected)
	opens := p.elapsed + p.delay()
	for _, ingress := range p.queue.ingresses {
		for _, o := range ingress.offers {
			isChange := o.refs[0].IsDocument()
			if o.void || isChange && ingress.voidChange || !isChange && t.ChangesOnly || !timing.Lasts(p.charter, o.signed.Time, opens) || p.taken.Overlaps(o.refs) || pool.IsVoid(p.cursor, o.refs[0]) {
				continue
			}
			for _, blob := range o.blobs {
				p.carried[blob.Commitment()] = blob
			}
			post := byID[o.id]
			if post == nil {
				post = &order.Post{Author: o.signed.Author, Refs: o.refs, Index: len(posts)}
				byID[o.id], posts, p.offers = post, append(posts, post), append(p.offers, nil)
			}
			p.offers[post.Index] = append(p.offers[post.Index], o)
		}
	}
	for _, post := range posts {
		slices.SortStableFunc(p.offers[post.Index], func(a, b *offer) int { return a.repeats() - b.repeats() })
		post.Waited = p.ageOf(p.offers[post.Index])
	}
	posts = slices.DeleteFunc(posts, func(post *order.Post) bool {
		waits := post.Refs[0].Manifest && !p.isComplete(post)
		if waits {
			manifests = append(manifests, post)
		}
		return waits
	})
	return posts, manifests
}

// delay returns how much later a turn above the current height may open: after the heights before it where those are sealed at once, and later than usual on a slow network.
// A post that is dealt ahead and ends meanwhile has cost every validator its shards, and the turn its slot.
func (p *candidates) delay() (delay time.Duration) {
	current, interval := p.world.Tip().Height+1, p.charter.BlockInterval.Duration
	if p.turn.Height <= current {
		return 0
	}
	if order.SealsAtOnce(p.charter) {
		delay = time.Duration(min(p.turn.Height-current, 2)) * p.world.Shares().Recent().Pace
	}
	if p.turn.Stage == Near {
		delay = max(delay, p.turn.Slowness.Stretch(interval)-interval)
	}
	return min(delay, p.charter.PostLifetime()*2/5)
}

// ageOf returns how long a post has waited. Anybody can copy an offer, so a claim that it is older than its signature bears out counts only
// if its author makes it. If the author has signed no first try, it also counts as far as every ingress validator makes it: an outage leaves such posts.
// A copy can be forged too, so a signature is checked if it makes the post older than the others do.
func (p *candidates) ageOf(offers []*offer) time.Duration {
	age, borneOut := p.now.Sub(offers[0].since), offers[0].signed.SignedAge(p.elapsed)
	for _, o := range offers {
		age, borneOut = min(age, p.now.Sub(o.since)), min(borneOut, o.signed.SignedAge(p.elapsed))
		if o.signed.FirstTry.Stated {
			age = min(age, max(0, o.signed.SignedAge(p.elapsed)))
		}
	}
	for _, o := range offers {
		claimed := p.now.Sub(o.since)
		if o.signed.Author == p.charter.Validators[o.ingress].Key {
			age = max(age, claimed)
			continue
		}
		age = max(age, min(claimed, borneOut))
		if claimed = min(claimed, o.signed.SignedAge(p.elapsed)); claimed > age && p.checker.verify(o) {
			age = claimed
		}
	}
	return age
}

// isComplete reports whether all the pieces of a manifest are committed, or will be before it.
func (p *candidates) isComplete(post *order.Post) bool {
	ready, _ := pool.CheckPieces(post.Refs[0], p.carried[post.Refs[0].Commitment], func(piece chain.BlobRef) int {
		if size := cmp.Or(p.taken.SizeOf(piece), p.queue.committed[piece]); size > 0 {
			return size
		}
		size := pool.PieceSize(p.charter, p.world, piece)
		if size > 0 {
			p.queue.committed[piece] = size
		}
		return size
	})
	return ready
}

func (p *candidates) isGiven(post *order.Post) bool {
	return slices.ContainsFunc(p.offers[post.Index], func(o *offer) bool { return o.given })
}

func (p *candidates) blob(ref chain.BlobRef) (chain.Blob, bool) {
	blob, ok := p.queue.fetched[ref.Commitment]
	if !ok {
		blob, ok = p.carried[ref.Commitment]
	}
	if !ok {
		blob, ok = p.world.Blob(ref.Commitment)
	}
	return blob, ok && ref.Matches(blob)
}

func (p *candidates) holds(refs []chain.BlobRef) bool {
	return !slices.ContainsFunc(refs, func(ref chain.BlobRef) bool { _, ok := p.blob(ref); return !ok })
}
