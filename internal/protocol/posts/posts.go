// Package posts sees a post through from its arrival to its receipt.
//
// On every node an [Intake] takes posts on and keeps them, in a pool, until they
// are committed. On a follower a [Forwarder] hands them to a validator. On a
// validator an [Offerer] announces them to all the others, and keeps the queue
// from which proposers fill their blocks.
package posts

import (
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Why a post has no receipts. After the first two nothing of it has left this node, so it is
// never committed through that request. After the others it may be.
var (
	ErrInvalid     = errors.New("a post is one block's worth of different blobs at most, in one namespace")
	ErrOverloaded  = errors.New("the queue of posts, or this namespace's share of it, is full")
	ErrTurnedAway  = errors.New("the validators that were handed the post had no room for it")
	ErrUnavailable = errors.New("this node is catching up")
)

// queueView is what a node knows of the validators' queue: an [Offerer] has a copy, and a [Forwarder] has reports.
type queueView interface {
	// admit reports whether there is room for blobs, which a follower may have taken on already.
	admit(ns chain.Namespace, blobs int, forwarded bool) bool
	// waiting returns what to tell followers.
	waiting() []wire.Waiting
}

// Intake is the posts that this node is answerable for.
type Intake struct {
	env       *host.Env
	heights   *pending.Heights
	pool      *pool.Pool
	queue     queueView
	resumedAt time.Time // when a commit last ended a long silence
}

// NewIntake returns an Intake with no posts. It must be given to [NewOfferer] or [NewForwarder] before it takes any.
func NewIntake(env *host.Env, heights *pending.Heights) *Intake {
	return &Intake{env: env, heights: heights, pool: pool.New(env.Genesis)}
}

// Blobs returns how many blobs the posts have.
func (in *Intake) Blobs() int { return in.pool.Blobs() }

// Blob returns one of them.
func (in *Intake) Blob(commitment chain.Hash) (chain.Blob, bool) { return in.pool.Blob(commitment) }

// Added counts the posts that were ever taken on.
func (in *Intake) Added() uint64 { return in.pool.Added() }

// Waiting returns what this node's heartbeats say of the validators' queue.
func (in *Intake) Waiting() []wire.Waiting { return in.queue.waiting() }

// Post takes on blobs that must share a block, and calls done once, perhaps
// before it returns. forget cancels that call but not the post.
func (in *Intake) Post(ns chain.Namespace, blobs []chain.Blob, done func([]chain.Receipt, error)) (forget func()) {
	post, receipts, err := in.take(ns, blobs, false)
	if post == nil {
		done(receipts, err)
		return func() {}
	}
	return post.Wait(done)
}

// OnPost takes on a post for a follower, which learns the outcome from the chain.
func (in *Intake) OnPost(p *peers.Peer, m *wire.Post) error {
	if in.heights.Behind() {
		return nil // Silence sends it to another node; a refusal would say that the queue is full.
	}
	refs := pool.Refs(m.Namespace, m.Blobs)
	if !isPost(in.env.Genesis, refs) {
		return ErrInvalid
	}
	reply := &wire.PostReply{ID: queue.ID(refs), Accepted: true}
	// A post with a blob that is already committed is acknowledged but not taken on. That
	// blob may be new to the sender, who would then find its batch split. It sends the
	// rest again once it has seen that block, or all again once the retry window has ended.
	if !slices.ContainsFunc(refs, func(ref chain.BlobRef) bool { return in.earlierReceipt(ref).Height != 0 }) {
		post, _, err := in.take(m.Namespace, m.Blobs, true)
		if errors.Is(err, ErrUnavailable) {
			return nil
		}
		if reply.Accepted = err == nil; post != nil {
			post.Promised = true
		}
	}
	in.env.Send(reply, p.Key)
	return nil
}

// take returns a post in the pool, or its receipts if it is a repeat, or why it is neither.
func (in *Intake) take(ns chain.Namespace, blobs []chain.Blob, forwarded bool) (*pool.Post, []chain.Receipt, error) {
	refs := pool.Refs(ns, blobs)
	if !isPost(in.env.Genesis, refs) {
		return nil, nil, ErrInvalid
	}
	if in.env.Err() != nil || in.heights.FarBehind() || in.heights.Rebuilding() || !in.heights.Registries().IsCurrent() {
		return nil, nil, ErrUnavailable
	}
	if err := in.checkChange(ns, blobs); err != nil {
		return nil, nil, err
	}
	receipts, uncommitted := make([]chain.Receipt, len(refs)), 0
	for i, ref := range refs {
		if receipts[i] = in.earlierReceipt(ref); receipts[i].Height == 0 {
			uncommitted++
		}
	}
	admits := in.pool.Admits
	if forwarded {
		admits = in.pool.AdmitsForwarded
	}
	switch post := in.pool.Find(queue.ID(refs)); {
	case in.env.Err() != nil:
		return nil, nil, ErrUnavailable
	case uncommitted == 0:
		return nil, receipts, nil
	case post != nil:
		post.Renew(receipts, in.env.Now())
		return post, nil, nil
	case !admits(ns, len(blobs)) || !in.queue.admit(ns, uncommitted, forwarded):
		return nil, nil, ErrOverloaded
	}
	for _, ref := range refs {
		in.heights.Notify(host.Posted, ref.Commitment)
	}
	return in.pool.Add(ns, blobs, receipts, in.env.Now()), nil, nil
}

// TipMoved must be called before the new blocks are given to [Intake.Committed].
// silence is how long the tip had stood still.
func (in *Intake) TipMoved(how pending.Arrival, silence time.Duration) {
	if silence > max(in.halfWindow(), timing.StaleAfter(in.env.Genesis.BlockInterval.Duration)) {
		in.resumedAt = in.env.Now()
	}
	if how == pending.ByRebase {
		// A post may be owed the receipt of a block that we crossed, which we cannot give.
		for _, post := range slices.Clone(in.pool.Posts()) {
			in.pool.Fail(post, ErrUnavailable)
		}
	}
}

// Committed hands out the receipts of a durable block.
func (in *Intake) Committed(h *chain.Header) {
	in.pool.Commit(h, in.env.Clock(), in.heights.CommittedAt())
}

// Recheck answers the posts that have needed several attempts, if they turn out to be
// repeats, and the changes to the registry that have become stale.
func (in *Intake) Recheck() {
	in.pool.Recheck(in.earlierReceipt)
	in.failStaleChanges()
}

// earlierReceipt returns the receipt that answers a repeated post, or a zero one.
func (in *Intake) earlierReceipt(ref chain.BlobRef) chain.Receipt {
	// The window must be open by our clock too, or a stale tip would hand out a receipt that has expired.
	place, ok := Repeats(in.env, ref, in.env.Genesis.ElapsedAt(in.heights.Tip(), in.env.Clock()))
	// The block must be one that we store: a rebase leaves headers of blocks that this node never committed.
	if ok && place.Height >= in.env.Store.Bounds().Earliest {
		if header, err := in.env.Store.Header(place.Height); in.env.Check(err) {
			return in.env.Genesis.Receipt(header, place.Index)
		}
	}
	return chain.Receipt{}
}

// mustWait reports whether posts must not be sent on, because we may lack a block whose retry window
// is ending. A post that repeats it would then take a second slot, although that block will answer it.
//
// That takes both an old tip and a second sign of being behind, because a tip also looks old
// to a clock that is fast. The signs are a certificate from further on, a long time without a commit,
// and the time just after such a silence, when the blocks may be old ones from a stale peer.
func (in *Intake) mustWait() bool {
	now, long := in.env.Now(), in.halfWindow()
	doubt := in.heights.Behind() || now.Sub(in.heights.CommittedAt()) > long || now.Sub(in.resumedAt) <= long
	return doubt && in.env.Clock().Sub(in.heights.Tip().Time) > long
}

// halfWindow leaves the other half of the retry window for a post's way to a proposer.
func (in *Intake) halfWindow() time.Duration { return in.env.Genesis.RetryWindow() / 2 }

// isPost reports whether some blobs could share a block as one post.
func isPost(g *chain.Genesis, refs []chain.BlobRef) bool {
	if len(refs) == 0 || len(refs) > g.MaxBlobs || !refs[0].Namespace.CanHoldBlobs() || refs[0].IsRegistry() && len(refs) > 1 {
		return false
	}
	for i, ref := range refs {
		if ref.Size == 0 || ref.Namespace != refs[0].Namespace || slices.ContainsFunc(refs[:i], ref.Repeats) {
			return false
		}
	}
	return true
}

// Repeats finds the commit that a blob would repeat in a block with that [chain.Header.Elapsed].
func Repeats(env *host.Env, ref chain.BlobRef, elapsed time.Duration) (store.Placement, bool) {
	place, found, err := env.Store.NewestIn(ref.Namespace, ref.Commitment)
	return place, env.Check(err) && found && elapsed-place.Elapsed < env.Genesis.RetryWindow()
}
