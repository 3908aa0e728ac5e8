package posts

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// signedPerBlob bounds the memory of signatures that also name blobs which are committed.
const signedPerBlob = 8

// mostSigned bounds the blobs that all proofs together have signed, at about 50 MB. A flood that is not proved by then keeps its ledger.
const mostSigned = 1 << 17

// unsaved has for each namespace with a share the posts that its writers have lately signed, and that are not
// committed, whether this node took them or not. Only they can prove a flood: no node's word or clock is needed.
type unsaved struct {
	of     map[chain.Namespace]*backlog
	signed int // blobs, over all of them
}

func newUnsaved() *unsaved { return &unsaved{of: map[chain.Namespace]*backlog{}} }

type backlog struct {
	posts  []*exhibit // in the order of their numbers
	blobs  map[chain.Hash]exhibited
	weight int // of those
	signed int // blobs, over all the posts
	last   int // number
}

// exhibit is a post that stands for some blobs of a backlog.
type exhibit struct {
	chain.SignedPost
	number, blobs int
}

type exhibited struct {
	*exhibit
	weight int
}

// isRecent reports whether a post was signed so lately that it counts, and that a commit of it would still be known.
// It may be dated as far ahead as a node accepts.
func isRecent(w *world, post chain.SignedPost) bool {
	charter := w.env.Charter
	age := charter.ElapsedAt(w.Tip(), w.Clock()) - post.Time
	return age >= -charter.PostLead() && age <= min(timing.LongestBacklog, charter.Genesis.RetryWindow())
}

// counts reports whether a post is recent, and by a writer of a namespace with a share.
func counts(w *world, post chain.SignedPost) bool {
	r, _ := w.Registry().Lookup(post.Refs[0].Namespace)
	return r.Share > 0 && r.HasWriter(post.Author) && !w.Registry().IsRevoked(post.Author) && isRecent(w, post)
}

// slack returns how much more weight of a namespace with a share are kept than prove a flood. A proof must stay one
// between two claims, while blocks take some of it, and while the largest backlog of a young chain grows.
func slack(w *world, name chain.Namespace) int {
	r, _ := w.Registry().Lookup(name)
	return 4*w.env.Charter.MaxBlockBytes() + order.Earned(w.env.Charter, r.Share, 4*timing.ClaimFloodsEvery)
}

// adds reports whether a post that counts would add to a backlog.
func (u *unsaved) adds(w *world, post chain.SignedPost) bool {
	name := post.Refs[0].Namespace
	b, most := u.of[name], w.shares.LargestBacklog(name, w.Clock())+slack(w, name)
	if u.signed >= mostSigned {
		return false
	}
	return b == nil || b.signed < signedPerBlob*most/w.env.Charter.Weight(1) && slices.ContainsFunc(post.Refs, func(ref chain.BlobRef) bool {
		known := b.blobs[ref.Commitment]
		return known.exhibit == nil && b.weight < most || known.exhibit != nil && known.Time < post.Time-w.env.Charter.PostLifetime()
	})
}

// note takes a post, and marks its namespace if that is now proved to be a flood.
func (u *unsaved) note(w *world, post chain.VerifiedPost) {
	if !counts(w, post.Signed()) || !w.Available() || !u.adds(w, post.Signed()) {
		return
	}
	name := post.Namespace()
	if u.of[name] == nil {
		u.of[name] = &backlog{blobs: map[chain.Hash]exhibited{}}
	}
	b, added := u.of[name], &exhibit{SignedPost: post.Signed()}
	for _, ref := range pool.Uncommitted(w, post) {
		b.remove(ref)
		b.blobs[ref.Commitment], b.weight = exhibited{added, w.env.Charter.Weight(ref.Size)}, b.weight+w.env.Charter.Weight(ref.Size)
		added.blobs++
	}
	if added.blobs > 0 {
		b.last, u.signed = b.last+1, u.signed+len(added.Refs)
		added.number, b.posts, b.signed = b.last, append(b.posts, added), b.signed+len(added.Refs)
	}
	if u.exceeds(w, name, 0) {
		w.shares.NoteFlood(name)
	}
}

// exceeds reports whether a namespace has more unsaved weight than any backlog within its share, by some margin.
func (u *unsaved) exceeds(w *world, name chain.Namespace, margin int) bool {
	r, _ := w.Registry().Lookup(name)
	return r.Share > 0 && u.weight(name) > w.shares.LargestBacklog(name, w.Clock())+margin
}

func (u *unsaved) weight(name chain.Namespace) int {
	if u.of[name] == nil {
		return 0
	}
	return u.of[name].weight
}

func (b *backlog) remove(ref chain.BlobRef) {
	if post := b.blobs[ref.Commitment]; post.exhibit != nil {
		post.blobs, b.weight = post.blobs-1, b.weight-post.weight
		delete(b.blobs, ref.Commitment)
	}
}

// commit takes a block's blobs out.
func (u *unsaved) commit(h *chain.Header) {
	for _, ref := range h.Blobs {
		if b := u.of[ref.Namespace]; b != nil {
			b.remove(ref)
		}
	}
}

// review must be called after new blocks. It drops the posts that no longer count, and renews the marks that the rest still prove.
func (u *unsaved) review(w *world) {
	for name, b := range u.of {
		b.posts = slices.DeleteFunc(b.posts, func(post *exhibit) bool {
			if post.blobs > 0 && counts(w, post.SignedPost) {
				return false
			}
			for _, ref := range post.Refs {
				if b.blobs[ref.Commitment].exhibit == post {
					b.remove(ref)
				}
			}
			b.signed, u.signed = b.signed-len(post.Refs), u.signed-len(post.Refs)
			return true
		})
		if len(b.posts) == 0 {
			delete(u.of, name)
		} else if u.exceeds(w, name, 0) {
			w.shares.NoteFlood(name)
		}
	}
}
