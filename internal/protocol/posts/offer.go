package posts

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

// Offerer puts a validator's posts into the queue that all validators share,
// spreads their bytes when they near its front, and keeps this validator's copy of that queue.
type Offerer struct {
	env        *host.Env
	heights    *pending.Heights
	intake     *Intake
	pool       *pool.Pool
	validators *peers.Validators
	inventory  *blobs.Inventory
	spreader   *blobs.Spreader
	queue      *queue.Queue
}

// NewOfferer returns the Offerer for the posts of an Intake, which from now on takes only what the queue has room for.
func NewOfferer(in *Intake, validators *peers.Validators, inventory *blobs.Inventory, spreader *blobs.Spreader) *Offerer {
	o := &Offerer{env: in.env, heights: in.heights, intake: in, pool: in.pool, validators: validators, inventory: inventory, spreader: spreader}
	o.ResetQueue()
	in.queue = o
	return o
}

func (o *Offerer) admit(ns chain.Namespace, count int, forwarded bool) bool {
	if forwarded {
		return o.queue.AdmitsForwarded(ns, count, o.env.Now())
	}
	return o.queue.Admits(ns, count, o.env.Now())
}

func (o *Offerer) waiting() []wire.Waiting { return o.queue.Waiting(o.env.Now()) }

// Queue returns the queue, for a proposer to choose from. It is valid until [Offerer.ResetQueue].
func (o *Offerer) Queue() *queue.Queue { return o.queue }

// ResetQueue empties the queue.
func (o *Offerer) ResetQueue() { o.queue = queue.New(o.env.Genesis, o.inventory.Has) }

// Committed removes the blobs of a block from the queue, and the changes to the registry that are void.
func (o *Offerer) Committed(h *chain.Header) {
	o.queue.Commit(h.Blobs, o.env.Now())
	o.queue.Drop(o.isVoidChange)
}

// Connected offers all our posts to a validator that may have missed them.
func (o *Offerer) Connected(p *peers.Peer) {
	if o.intake.mustWait() {
		return
	}
	for _, post := range o.pool.Posts() {
		o.env.Send(&wire.Offer{Refs: post.Pending()}, p.Key)
	}
}

// Disconnected withdraws the offers of a validator whose bytes can no longer be expected.
func (o *Offerer) Disconnected(p *peers.Peer) { o.queue.Forget(p.Index()) }

// Offer announces the posts that are new, or that seem to have been lost.
func (o *Offerer) Offer() {
	for _, post := range o.pool.Posts() {
		if o.env.DueOrWake(post.Due()) && !o.heights.Behind() && !o.intake.mustWait() {
			post.Try(o.env.Self.Key, o.env.Now())
			post.Attempt.Accepted = true
			refs := post.Pending()
			o.validators.Broadcast(&wire.Offer{Refs: refs})
			o.enqueue(o.env.Index, refs)
			for _, ref := range refs {
				o.heights.Notify(host.Offered, ref.Commitment)
			}
			o.env.WakeAt(o.env.Now()) // We may be the proposer.
		}
	}
}

// OnOffer queues another validator's post.
func (o *Offerer) OnOffer(p *peers.Peer, m *wire.Offer) error {
	if !isPost(o.env.Genesis, m.Refs) {
		return ErrInvalid
	}
	o.enqueue(p.Index(), m.Refs)
	return nil
}

// enqueue ignores an offer with a blob that is already committed. Each later commit
// removes its own blobs, so the queue never has one that would make a block invalid.
// To queue the rest would split a batch whose origin has seen that blob's window end.
func (o *Offerer) enqueue(origin int, refs []chain.BlobRef) {
	for _, ref := range refs {
		if _, committed := Repeats(o.env, ref, o.heights.Tip().Elapsed); committed {
			return
		}
	}
	o.queue.Add(origin, refs, o.env.Now())
}

// Spread sends the bytes of our posts that have neared the front of the queue, or that we have
// proposed. A proposer can name a post of its own from further back, when those ahead lack their bytes.
func (o *Offerer) Spread(proposed func() []chain.BlobRef) {
	if len(o.pool.Posts()) == 0 || len(o.validators.All()) == 0 {
		return
	}
	var front []chain.BlobRef
	for _, e := range o.queue.Front(o.env.Now()) {
		if slices.Contains(e.Origins, o.env.Index) {
			front = append(front, e.Refs...)
		}
	}
	front = append(front, proposed()...)
	for _, post := range o.pool.Posts() {
		if post.Attempt.Spread {
			continue
		}
		for i, ref := range post.Refs {
			if slices.Contains(front, ref) {
				post.Attempt.Spread = true
				o.spreader.Spread(post.Blobs[i])
			}
		}
	}
}
