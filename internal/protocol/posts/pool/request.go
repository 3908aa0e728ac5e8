package pool

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// Request is a client's post with all its attributes. It goes from the API to the pool as one value.
type Request struct {
	Namespace chain.Namespace
	// Blobs must share a block.
	Blobs []chain.Blob
	// Signed is the author's signature over all the blobs. If it is zero this node is the author, and signs again for as long as the client waits.
	Signed chain.VerifiedPost
	// Waited is how long the client says that the post has waited at other nodes.
	Waited time.Duration
	// Pieces says that the blobs are pieces of a payload.
	Pieces bool

	// Released, if not nil, is called once when the pool no longer holds the post for this request. That can be long after the
	// client has stopped waiting. A later request of the same Sender for the same post takes an earlier one's place, and so releases it.
	Released func()
	Sender   string
}

// SignedRequest returns the request for all the blobs of a post that its author has signed.
func SignedRequest(signed chain.VerifiedPost, blobs []chain.Blob) Request {
	return Request{Namespace: signed.Namespace(), Blobs: blobs, Signed: signed}
}

// Release calls Released, if there is one. It is for a request that never reaches a pool.
func (r Request) Release() {
	if r.Released != nil {
		r.Released()
	}
}

// Submit takes a client's request. [Pool.Answers] says how it has ended, and [Pool.Released] when its post has left the pool.
func (p *Pool) Submit(w World, client Client, r Request) {
	post := p.admit(w, client, r)
	if r.Released != nil {
		p.desk.watch(post, watcher{r.Sender, client})
	}
	if post == nil {
		return
	}
	// A post that another client waits for too, or that a follower has handed over, is not taken for pieces on this one's word.
	if !post.adopted {
		post.pieces = r.Pieces && len(post.waiters) == 1 && !post.isManifest() && order.IsBulk(p.charter, post.refs, true)
	}
	since := w.Now().Add(-r.Waited)
	isOlder := r.Waited > 0 && since.Before(post.since)
	if isOlder {
		post.since = since
	}
	if isOlder || r.Signed.IsZero() {
		stateAge(w, post)
	}
}

// admit returns the post for which a client now waits, or nil if it has been answered.
func (p *Pool) admit(w World, client Client, r Request) *Post {
	signed, end, refs := r.Signed, renewable, Refs(r.Namespace, r.Blobs)
	var err error
	if signed.IsZero() {
		signed, err = w.Sign(refs, 0)
	} else if end = signed.End(); !slices.Equal(signed.Refs(), refs) {
		err = ErrInvalid
	}
	var post *Post
	var receipts []chain.Receipt
	if err == nil {
		p.shed(w)
		post, receipts, err = p.take(w, signed, r.Blobs, false)
	}
	if post == nil {
		p.desk.answers = append(p.desk.answers, Answer{client, receipts, err})
		return nil
	}
	post.waiters, p.desk.clients[client] = append(post.waiters, waiter{request{w.Now(), receipts}, client, end}), post
	return post
}
