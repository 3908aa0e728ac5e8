package posts

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

// Outlets chooses the peer to which a follower hands a post.
type Outlets interface {
	// Outlet returns the best one, if there is any.
	Outlet(now time.Time) (chain.PublicKey, bool)
	// Disappointed notes that a post handed to a peer came to nothing.
	Disappointed(peer chain.PublicKey, now time.Time)
	// Roam replaces one of the peers that it chooses from, unless it has lately done so.
	Roam(now time.Time)
}

// Forwarder hands a follower's posts to validators.
type Forwarder struct {
	env     *host.Env
	intake  *Intake
	pool    *pool.Pool
	outlets Outlets
	outlook *queue.Outlook
}

// NewForwarder returns the Forwarder for the posts of an Intake.
func NewForwarder(in *Intake, outlets Outlets) *Forwarder {
	f := &Forwarder{env: in.env, intake: in, pool: in.pool, outlets: outlets, outlook: queue.NewOutlook(in.env.Genesis)}
	in.queue = f
	return f
}

// OnHeartbeat takes what a validator says of its queue.
func (f *Forwarder) OnHeartbeat(p *peers.Peer, m *wire.Heartbeat) {
	if p.IsValidator() {
		f.outlook.Report(p.Key, m.Waiting, f.env.Now())
	}
}

// admit judges only this follower's own clients, since no later refusal could be final for another's.
func (f *Forwarder) admit(ns chain.Namespace, blobs int, forwarded bool) bool {
	if forwarded || f.outlook.Take(ns, blobs, f.env.Now()) {
		return true
	}
	// If our own posts do not explain a full queue, those who report it may all be liars.
	if f.pool.Blobs() <= queue.FIFOBlocks*f.env.Genesis.MaxBlobs {
		f.outlets.Roam(f.env.Now())
	}
	return false
}

func (*Forwarder) waiting() []wire.Waiting { return nil }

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

// OnReply takes a peer's answer to a post. A refusal is never final for the client: the post
// has left, so this peer or an earlier one may commit it all the same.
func (f *Forwarder) OnReply(p *peers.Peer, m *wire.PostReply) {
	for _, post := range slices.Clone(f.pool.Posts()) {
		switch {
		case post.Attempt.ID != m.ID || post.Attempt.Via != p.Key:
		case m.Accepted:
			post.Attempt.Accepted, post.Promised = true, true
		case f.pool.Refuse(post, p.Key):
			f.pool.Fail(post, ErrTurnedAway)
		}
	}
}

// Withdraw makes due again the posts that were handed to a peer that has stopped answering.
func (f *Forwarder) Withdraw(peer chain.PublicKey) { f.pool.Withdraw(peer) }
