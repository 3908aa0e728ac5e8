package posts

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// Outlets chooses the peer to which a follower hands a post.
type Outlets interface {
	// Outlet returns the best one, if there is any.
	Outlet(now time.Time) (chain.PublicKey, bool)
	// Disappointed notes that a post handed to a peer came to nothing.
	Disappointed(peer chain.PublicKey, now time.Time)
}

// Forwarder hands a follower's posts to validators.
type Forwarder struct {
	env     *host.Env
	intake  *Intake
	pool    *pool.Pool
	outlets Outlets
}

// NewForwarder returns the Forwarder for the posts of an Intake.
func NewForwarder(in *Intake, outlets Outlets) *Forwarder {
	return &Forwarder{env: in.env, intake: in, pool: in.pool, outlets: outlets}
}

// Forward sends the posts that are due, a block's worth at a time, so that
// a wait for an answer measures the validator and not our own backlog.
func (f *Forwarder) Forward() {
	if f.intake.mustWait() {
		return
	}
	now, unanswered := f.env.Now(), 0
	for _, post := range f.pool.Posts() {
		if f.env.DueOrWake(post.Due()) && unanswered < f.env.Genesis.MaxBlobs {
			f.outlets.Disappointed(post.Attempt.Via, now)
			outlet, ok := f.outlets.Outlet(now)
			if !ok {
				return
			}
			post.Try(outlet, now)
			f.env.Send(&wire.Post{Namespace: post.Namespace, Blobs: post.PendingBlobs()}, outlet)
			f.env.WakeAt(post.Due())
		}
		if !post.Attempt.Accepted && !post.Attempt.Refused {
			unanswered += len(post.Blobs)
		}
	}
}

// OnReply takes a peer's answer to a post. A refusal reaches the client, unless the post was accepted before.
func (f *Forwarder) OnReply(p *peers.Peer, m *wire.PostReply) {
	for _, post := range slices.Clone(f.pool.Posts()) {
		switch {
		case post.Attempt.ID != m.ID || post.Attempt.Via != p.Key:
		case m.Accepted:
			post.Attempt.Accepted, post.Promised = true, true
		case !post.Promised:
			if !f.pool.Crowds(post.Namespace) {
				f.outlets.Disappointed(p.Key, f.env.Now())
			}
			f.pool.Fail(post, ErrOverloaded)
		default:
			post.Attempt.Refused = true // It must not hold up the posts behind it.
		}
	}
}

// Withdraw makes due again the posts that were handed to a peer that has stopped answering.
func (f *Forwarder) Withdraw(peer chain.PublicKey) { f.pool.Withdraw(peer) }
