package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/pool"
	"github.com/barge-chain/barge/internal/protocol/queue"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Why a post was not taken on.
var (
	ErrInvalid     = errors.New("a post is one block's worth of different blobs at most, in one namespace")
	ErrOverloaded  = errors.New("the queue of posts, or this namespace's share of it, is full")
	ErrUnavailable = errors.New("this node is catching up")
)

// Post takes on blobs that must share a block, and calls done once, perhaps
// before it returns. forget cancels that call but not the post.
func (r *Replica) Post(ns chain.Namespace, blobs []chain.Blob, done func([]chain.Receipt, error)) (forget func()) {
	post, receipts, err := r.take(ns, blobs)
	if post == nil {
		done(receipts, err)
		return func() {}
	}
	return post.Wait(done)
}

// onPost takes on a post for a follower, which learns the outcome from the chain.
func (r *Replica) onPost(p *peer, m *wire.Post) error {
	if r.behind() {
		return nil // Silence sends it to another node; a refusal would reach the client.
	}
	refs := pool.Refs(m.Namespace, m.Blobs)
	if !r.isPost(refs) {
		return ErrInvalid
	}
	reply := &wire.PostReply{ID: queue.ID(refs), Accepted: true}
	// What is a repeat here may be new to the sender, who would then find its
	// batch split. It sends the rest again once one of us has changed its mind.
	if !slices.ContainsFunc(refs, func(ref chain.BlobRef) bool { return r.earlierReceipt(ref).Height != 0 }) {
		post, _, err := r.take(m.Namespace, m.Blobs)
		if errors.Is(err, ErrUnavailable) {
			return nil
		}
		if reply.Accepted = err == nil; post != nil {
			post.Promised = true
		}
	}
	r.host.Send(reply, p.Key)
	return nil
}

// take returns a post in the pool, or its receipts if it is a repeat, or why it is neither.
func (r *Replica) take(ns chain.Namespace, blobs []chain.Blob) (*pool.Post, []chain.Receipt, error) {
	refs := pool.Refs(ns, blobs)
	if !r.isPost(refs) {
		return nil, nil, ErrInvalid
	}
	if r.err != nil || r.farBehind() {
		return nil, nil, ErrUnavailable
	}
	receipts, pending := make([]chain.Receipt, len(refs)), 0
	for i, ref := range refs {
		if receipts[i] = r.earlierReceipt(ref); receipts[i].Height == 0 {
			pending++
		}
	}
	switch post := r.pool.Find(queue.ID(refs)); {
	case r.err != nil:
		return nil, nil, ErrUnavailable
	case pending == 0:
		return nil, receipts, nil
	case post != nil:
		post.Renew(receipts, r.host.Now())
		return post, nil, nil
	case !r.pool.Admits(ns, len(blobs)) || !r.role.admits(ns, pending):
		return nil, nil, ErrOverloaded
	}
	for _, ref := range refs {
		r.notify(Posted, ref.Commitment)
	}
	r.gained++
	return r.pool.Add(ns, blobs, receipts, r.host.Now()), nil, nil
}

// earlierReceipt returns the receipt that answers a repeated post, or a zero one.
func (r *Replica) earlierReceipt(ref chain.BlobRef) chain.Receipt {
	// By our clock too, or a stale tip would hand out a receipt that has expired.
	place, ok := r.repeats(ref, max(r.tip.Time, r.host.Clock()))
	// A rebase leaves headers of blocks that this node never committed.
	if ok && place.Height >= r.store.Bounds().Earliest {
		if header, err := r.store.Header(place.Height); r.ok(err) {
			return r.genesis.Receipt(header, place.Index)
		}
	}
	return chain.Receipt{}
}

// holdsPostsBack reports whether we may lack a block whose retry window is ending. A post that
// repeats it would then take a second slot, although that block will answer it.
func (r *Replica) holdsPostsBack() bool {
	now, long := r.host.Now(), r.halfWindow()
	// An old tip alone may be a fast clock. The first blocks after a silence may be old ones from a stale peer.
	doubt := r.behind() || now.Sub(r.committedAt) > long || now.Sub(r.resumedAt) <= long
	return doubt && r.host.Clock().Sub(r.tip.Time) > long
}

// halfWindow leaves the other half of the retry window for a post's way to a proposer.
func (r *Replica) halfWindow() time.Duration { return r.genesis.RetryWindow() / 2 }

// isPost reports whether some blobs could share a block as one post.
func (r *Replica) isPost(refs []chain.BlobRef) bool {
	if len(refs) == 0 || len(refs) > r.genesis.MaxBlobs || refs[0].Namespace.Validate() != nil {
		return false
	}
	for i, ref := range refs {
		if ref.Size == 0 || ref.Namespace != refs[0].Namespace || slices.ContainsFunc(refs[:i], ref.Repeats) {
			return false
		}
	}
	return true
}

// repeats finds the commit that a blob would repeat in a block of a given time.
func (r *Replica) repeats(ref chain.BlobRef, at chain.Time) (store.Placement, bool) {
	place, found, err := r.store.NewestIn(ref.Namespace, ref.Commitment)
	return place, r.ok(err) && found && at.Sub(place.Time) < r.genesis.RetryWindow()
}
