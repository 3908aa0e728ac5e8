package replica

import (
	"math"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Confirm calls done once this node's head has reached every block that has been committed anywhere by now. Its charter and
// its registry are then those in force, but a follower may still lack the blocks above its tip: see [Replica.Early].
// If that cannot be shown within the patience it never does. The nonce must be secret and new.
func (r *Replica) Confirm(nonce chain.Hash, patience time.Duration, done func(chain.Testimony)) {
	stop := r.early.follower.Seek(math.MaxUint64, patience)
	r.requester.Confirm(nonce, patience, func(t chain.Testimony) {
		stop()
		done(t)
	})
}

// askingReadIndex is the replica as a [readindex.Node].
type askingReadIndex struct{ r *Replica }

func (n askingReadIndex) Reached() uint64 {
	if !n.r.heights.Registries().IsCurrent() || !n.r.heights.IsGoverned() {
		return 0
	}
	return n.r.heights.Ahead.Settled()
}

func (n askingReadIndex) Era() chain.Era { return n.r.guard.Believed() }

func (n askingReadIndex) Head() (uint64, bool) {
	if n.r.validator == nil || n.r.heights.Rebuilding() || !n.r.heights.IsGoverned() {
		return 0, false
	}
	return n.r.validator.Head()
}

func (n askingReadIndex) SignHeads(head chain.Head, digests ...chain.Hash) []chain.Head {
	return n.r.validator.SignHeads(head, digests...)
}

func (n askingReadIndex) Patience() (uint64, time.Duration, bool) {
	return n.r.heights.Tip().Height, n.r.stall.patience(), n.r.stall.waitsOn()
}

// Sources returns the validators that the node has sessions with. A follower's may all be Byzantine nodes, so if they fail
// it while blocks come, it has one replaced. Of the followers it asks only its upstream, so that no question goes in circles.
func (n askingReadIndex) Sources(overdue bool) (keys []chain.PublicKey) {
	r := n.r
	for _, p := range r.peers.All() {
		if p.IsValidator() {
			keys = append(keys, p.Key)
		}
	}
	if r.follower == nil {
		return keys
	}
	if upstream, ok := r.follower.seeker.Upstream(); ok && (overdue || keys == nil) && r.env.Charter.IndexOf(upstream.Key) < 0 {
		keys = append(keys, upstream.Key)
	}
	if now := r.env.Now(); overdue && !r.heights.Behind() && now.Sub(r.heights.CommittedAt()) < timing.StaleAfter(r.env.Charter.BlockInterval.Duration) {
		r.follower.seeker.Distrust(now)
	}
	return keys
}
