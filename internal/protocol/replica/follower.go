package replica

import (
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/cargo"
	"github.com/barge-chain/barge/internal/protocol/feed"
)

// follower takes streams and certificates from an upstream, and hands its
// posts to a validator. If the upstream fails it, sync fills in from a standby.
type follower struct {
	*Replica
	seeker   *feed.Seeker
	upstream chain.PublicKey // as last reported
}

func newFollower(r *Replica, contacts []wire.Contact) *follower {
	return &follower{Replica: r, seeker: feed.NewSeeker(r.self, contacts, r.host, r.rand)}
}

func (f *follower) connected(p *peer) { f.seeker.Connected(p.Key, f.host.Now()) }

func (f *follower) disconnected(p *peer) { f.seeker.Disconnected(p.Key, f.host.Now()) }

func (f *follower) receive(p *peer, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Heartbeat:
		f.seeker.Heartbeat(p.Key, m, f.host.Now())
	case *wire.FollowReply:
		f.seeker.Reply(p.Key, m, f.host.Now())
	case *wire.PostReply:
		f.onPostReply(p, m)
	default:
		return fmt.Errorf("a follower has no use for a %T", m)
	}
	return nil
}

func (f *follower) distrusts(*wire.Seal) bool { return false }

// streamed follows the upstream from round to round, since a follower sees no votes.
func (f *follower) streamed(p *peer, h *height, s chain.Statement) {
	if upstream, _ := f.seeker.Upstream(); p.Key != upstream.Key || s.Round <= h.streams.Round() {
		return
	}
	if h == f.now {
		f.moveToRound(s.Round)
	} else {
		h.streams.MoveTo(s.Round)
	}
}

func (f *follower) moved(how arrival) {
	if f.behind() {
		f.seeker.Excuse(f.host.Now())
	} else {
		f.seeker.Committed(how == byStream, f.host.Now())
	}
}

func (f *follower) tend() {
	sync := f.syncer.Progress()
	if state, _ := f.state(sync); state == Stalled || state == Syncing && sync.Reason != "" {
		f.seeker.Roam(f.host.Now())
	}
	for _, lost := range f.seeker.Step(f.host.Now(), f.tip.Height) {
		f.pool.Withdraw(lost)
	}
	if upstream, ok := f.seeker.Upstream(); ok && upstream.Key != f.upstream {
		f.upstream = upstream.Key
		f.logger.Info("following", "upstream", upstream.Name)
		f.notify(UpstreamChanged, chain.Hash{})
	}
	f.handOnPosts()
}

// handOnPosts sends the posts that are due, a block's worth at a time, so that
// a wait for an answer measures the validator and not our own backlog.
func (f *follower) handOnPosts() {
	if f.holdsPostsBack() {
		return
	}
	now, unanswered := f.host.Now(), 0
	for _, post := range f.pool.Posts() {
		if f.reached(post.Due()) && unanswered < f.genesis.MaxBlobs {
			f.seeker.Disappointed(post.Attempt.Via, now)
			outlet, ok := f.seeker.Outlet(now)
			if !ok {
				return
			}
			post.Try(outlet, now)
			f.host.Send(&wire.Post{Namespace: post.Namespace, Blobs: post.PendingBlobs()}, outlet)
			f.reached(post.Due())
		}
		if !post.Attempt.Accepted && !post.Attempt.Refused {
			unanswered += len(post.Blobs)
		}
	}
}

func (f *follower) onPostReply(p *peer, m *wire.PostReply) {
	for _, post := range slices.Clone(f.pool.Posts()) {
		switch {
		case post.Attempt.ID != m.ID || post.Attempt.Via != p.Key:
		case m.Accepted:
			post.Attempt.Accepted, post.Promised = true, true
		case !post.Promised:
			if !f.pool.Crowds(post.Namespace) {
				f.seeker.Disappointed(p.Key, f.host.Now())
			}
			f.pool.Fail(post, ErrOverloaded)
		default:
			post.Attempt.Refused = true // It must not hold up the posts behind it.
		}
	}
}

func (f *follower) lineage() []chain.PublicKey { return f.seeker.Lineage(f.host.Now()) }

func (f *follower) describe(s *Status) {
	upstream, ok := f.seeker.Upstream()
	if s.Upstream = upstream.Name; !ok && s.State == Stalled {
		s.addReason("no upstream feeds this follower")
	}
}

// The rest of a role is about voting and the validators' queue.
func (*follower) decide()                          {}
func (*follower) committed(*chain.Header)          {}
func (*follower) admits(chain.Namespace, int) bool { return true }
func (*follower) rank(cargo.Ranks)                 {}
func (*follower) busy() bool                       { return false }
