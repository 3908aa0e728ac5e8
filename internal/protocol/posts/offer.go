package posts

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
	"github.com/barge-chain/barge/internal/protocol/timing"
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
	watch      watch
	reviewed   time.Time
}

// NewOfferer returns the Offerer for the posts of an Intake, which from now on takes only what the queue has room for.
func NewOfferer(in *Intake, validators *peers.Validators, inventory *blobs.Inventory, spreader *blobs.Spreader) *Offerer {
	o := &Offerer{env: in.env, heights: in.heights, intake: in, pool: in.pool, validators: validators, inventory: inventory, spreader: spreader}
	o.ResetQueue()
	in.queue = o
	return o
}

func (o *Offerer) admit(a queue.Account, count int, leeway queue.Leeway) bool {
	return o.queue.Fits(a, count, leeway)
}

func (o *Offerer) waiting() []wire.Waiting { return o.queue.Waiting() }

// Queue returns the queue, for a proposer to choose from. It is valid until [Offerer.ResetQueue].
func (o *Offerer) Queue() *queue.Queue { return o.queue }

// ResetQueue empties the queue.
func (o *Offerer) ResetQueue() {
	o.queue, o.watch = queue.New(o.intake.shares, o.inventory.Has), watch{}
}

func (o *Offerer) queued(set map[chain.Hash]bool) {
	for _, e := range o.queue.Order() {
		if o.moves(e) {
			set[e.ID()] = true
		}
	}
	for _, id := range slices.Concat(o.watch.committed...) {
		set[id] = true // The follower is about to see that block.
	}
}

// moves reports whether an entry can be expected to reach a block with no more help.
func (o *Offerer) moves(e *queue.Entry) bool {
	return o.heights.Tip().Elapsed <= e.Post.End() && !o.watch.overlooked(e)
}

// Committed removes from the queue the blobs of a block, and the posts that can no longer be committed.
func (o *Offerer) Committed(h *chain.Header) {
	// An entry outlasts its signature by a block and a little, so that a new signature keeps its place.
	ended := o.watch.elapsed - timing.OverlookedAfter
	o.watch.note(o.env, h, o.queue.Order())
	o.queue.Commit(h.Blobs, o.env.Now())
	o.queue.Drop(func(e *queue.Entry) bool {
		return e.Post.End() < ended || o.heights.Registry().Authorise(e.Post) != nil || o.isVoidChange(e)
	})
}

// Connected offers all our posts to a validator that may have missed them.
func (o *Offerer) Connected(p *peers.Peer) {
	for _, post := range o.intake.sendable() {
		o.env.Send(offerOf(post), p.Key)
	}
}

func offerOf(post *pool.Post) *wire.Offer {
	offer, pending := &wire.Offer{Signed: post.Signed.Signed()}, post.Pending()
	for i, ref := range offer.Signed.Refs {
		if !slices.Contains(pending, ref) {
			offer.Committed.Add(i)
		}
	}
	return offer
}

// Review keeps the queue up with the bytes that have arrived. It looks at every offer, so it does so at a bounded rate.
func (o *Offerer) Review() {
	if now := o.env.Now(); o.queue.IsEmpty() || o.env.DueOrWake(o.reviewed.Add(timing.ReviewEvery)) {
		o.reviewed = now
		o.queue.Drop(o.isVoidChange)
		if o.queue.Review(now) {
			o.env.WakeAt(now) // We may be the proposer.
		}
	}
}

// Offer announces the posts that are due. A validator is its own only standby, and its queue confirms a post.
func (o *Offerer) Offer() {
	if len(o.pool.Posts()) == 0 || o.heights.Behind() {
		return
	}
	now, self := o.env.Now(), o.env.Self.Key
	moving := func(e *queue.Entry) bool { return o.moves(e) && slices.Contains(e.Origins, o.env.Index) }
	for _, post := range o.intake.sendable() {
		refs := post.Pending()
		if post.Deliveries.Begun() && slices.ContainsFunc(o.queue.Find(refs[0]), moving) {
			post.Deliveries.Confirm(self, now)
		} else if o.env.DueOrWake(post.Deliveries.Due(self)) {
			post.Deliveries.Send(self, now)
			post.Spread = false
			o.validators.Broadcast(offerOf(post))
			o.enqueue(o.env.Index, post.Signed, refs)
			o.watch.forgive(post.PendingID())
			for _, ref := range refs {
				o.heights.Notify(host.Offered, ref.Commitment)
			}
			o.env.WakeAt(now) // We may be the proposer.
		}
	}
}

// OnOffer queues another validator's post.
//
// It ignores an offer that counts a committed blob as pending. To queue the rest would
// split a batch, if that block turns out to be too old to answer the origin's client.
func (o *Offerer) OnOffer(p *peers.Peer, m *wire.Offer) error {
	return o.intake.verify(p, m.Signed, func(signed chain.VerifiedPost) bool {
		refs := uncommitted(o.env, signed)
		for i, ref := range signed.Refs() {
			if !m.Committed.Has(i) && !slices.Contains(refs, ref) {
				return false
			}
		}
		return o.enqueue(p.Index(), signed, refs)
	})
}

// enqueue takes the uncommitted blobs of a post, unless no block could hold it now. Each later
// commit removes its own blobs, so the queue never has one that would make a block invalid.
// It reports whether the offer was new.
func (o *Offerer) enqueue(origin int, signed chain.VerifiedPost, refs []chain.BlobRef) bool {
	now := o.elapsedAt(o.env.Clock())
	if len(refs) == 0 || o.intake.isEarly(signed) || signed.End() < o.heights.Tip().Elapsed || o.heights.Registry().Authorise(signed) != nil {
		return false
	}
	e, added := o.queue.Add(origin, signed, refs, o.env.Now())
	// A signature that is still good is kept, since a later one may not be valid yet.
	if e != nil && e.Post.End() < signed.End() && e.Post.End() < now+o.margin() {
		e.Post = signed
	}
	return added
}

func (o *Offerer) elapsedAt(date chain.Time) time.Duration {
	return o.env.Genesis.ElapsedAt(o.heights.Tip(), date)
}

// Spread sends the bytes of our posts that have neared the front of the queue, or that we have proposed
// or polled about. A proposer can take a post of its own from further back, when those ahead lack their bytes.
func (o *Offerer) Spread(proposed func() []chain.BlobRef) {
	if len(o.pool.Posts()) == 0 || len(o.validators.All()) == 0 {
		return
	}
	var front []chain.BlobRef
	for _, e := range o.queue.Front() {
		if slices.Contains(e.Origins, o.env.Index) {
			front = append(front, e.Refs...)
		}
	}
	front = append(front, proposed()...)
	for _, post := range o.pool.Posts() {
		if post.Spread || !post.Deliveries.Begun() {
			continue
		}
		for i, ref := range post.Refs {
			if slices.Contains(front, ref) {
				post.Spread = true
				o.spreader.Spread(post.Blobs[i])
			}
		}
	}
}
