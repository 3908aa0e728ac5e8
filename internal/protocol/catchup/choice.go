package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// A peer's region and height are its own word, and any number of followers may lie. So that word is taken on credit.
//
// A node asks the cheapest peer that claims a height, until requests that came to nothing have taken a fifth of its time.
// It is then wary, and asks the peers that have delivered. It finds those by lot among the validators, of which
// two thirds are honest whatever anybody claims. What liars cost therefore does not grow with their number.

// lossWeight is how many times its length a wait in vain counts for.
const lossWeight = 5

// credit is what is left of a node's trust in the word of its peers.
type credit struct {
	waryUntil     time.Time
	chargedUntil  time.Time // Requests that were under way together count once.
	followersTurn bool      // A validator has failed since a follower was last tried.
}

func (s *Syncer) isWary() bool { return s.clock.now.Before(s.credit.waryUntil) }

// letDown notes that a peer has not delivered in full and promptly what it was asked for at some time, whatever its excuse.
// The first [timing.SyncTimeout] is free, since one honest peer may fail at any time.
func (s *Syncer) letDown(p *peer, asked time.Time) {
	c, now := &s.credit, s.clock.now
	lost := min(now.Sub(asked), now.Sub(c.chargedUntil), timing.SyncTimeout)
	owed := max(c.waryUntil.Sub(now), -lossWeight*timing.SyncTimeout) + lossWeight*lost
	c.waryUntil, c.chargedUntil = now.Add(min(owed, timing.LongestBench)), now
	c.followersTurn = p.isValidator
	p.proven, p.failedAt = false, now
}

// judge notes how a reply to a request for a run of heights has served this node.
func (s *Syncer) judge(r *request, reply Checked) {
	switch short := reply.count() < r.wanted && reply.bytes < replyBytes; {
	case r.shared || r.purpose == forRepair || r.overdue:
	case short || r.slow || reply.pruned:
		s.letDown(r.peer, r.sent)
	case r.wary && r.sent.After(r.peer.failedAt): // At other times its word got it asked, so every liar could earn this.
		r.peer.proven = true
	}
}

// choose returns the peer to ask for a run of blocks or headers that has a height, or nil to wait.
func (s *Syncer) choose(height uint64, candidate func(*peer) bool) *peer {
	if s.isWary() {
		return s.chooseByDeeds(height, candidate)
	}
	return s.chooseByWord(height, peerDepth, (*peer).claims, candidate)
}

// chooseByWord lets each peer have depth requests under way. If any candidate has the height and
// is not benched, it takes the cheapest of those, or waits for one. Otherwise the rest take turns.
func (s *Syncer) chooseByWord(height uint64, depth int, has func(*peer, uint64) bool, candidate func(*peer) bool) *peer {
	var fallback *peer
	wait := false
	for _, p := range s.peers {
		switch {
		case !candidate(p) || (!has(p, height) && s.target.height < height):
		case has(p, height) && !p.benched(s.clock.now):
			if s.pipeline.load(p) < depth && s.liveHadItsChance(p, height) {
				return p
			}
			wait = true
		case s.mayTry(p, height):
			if fallback == nil || p.struckAt.Before(fallback.struckAt) {
				fallback = p
			}
		}
	}
	if wait {
		return nil
	}
	return fallback
}

// chooseByDeeds takes a peer that has delivered, and otherwise draws a validator. Only a follower may have
// the block, as an archive does, so after each validator that fails one of those is tried. They take turns.
func (s *Syncer) chooseByDeeds(height uint64, candidate func(*peer) bool) *peer {
	var validators []*peer
	var follower *peer
	served := false // by a peer that has delivered, once it is free
	for _, p := range s.peers {
		switch {
		case !candidate(p) || (!p.claims(height) && s.target.height < height):
		case p.proven && p.claims(height):
			if s.pipeline.load(p) < peerDepth && s.liveHadItsChance(p, height) {
				return p
			}
			served = true
		case !s.mayTry(p, height):
		case p.isValidator:
			validators = append(validators, p)
		case follower == nil || p.goesBefore(follower, height):
			follower = p
		}
	}
	if served {
		follower = nil
		validators = slices.DeleteFunc(validators, func(p *peer) bool { return p.benched(s.clock.now) || !p.claims(height) })
	}
	if len(validators) == 0 || follower != nil && s.credit.followersTurn {
		s.credit.followersTurn = s.credit.followersTurn && follower == nil
		return follower
	}
	return validators[s.Rand.IntN(len(validators))]
}

// goesBefore puts first the follower that claims a height, and then the one that failed longest ago.
func (p *peer) goesBefore(q *peer, height uint64) bool {
	if p.claims(height) != q.claims(height) {
		return p.claims(height)
	}
	return p.failedAt.Before(q.failedAt)
}

// mayTry reports whether a peer that is not relied on may be sent a request now. It gets one at a time.
func (s *Syncer) mayTry(p *peer, height uint64) bool {
	return s.pipeline.load(p) == 0 && s.clock.due(p.restingUntil) && s.liveHadItsChance(p, height)
}

// liveHadItsChance holds back a request for a height that has only just been
// decided. In a healthy network it arrives by itself, and sync sends nothing.
func (s *Syncer) liveHadItsChance(p *peer, height uint64) bool {
	switch {
	case max(p.claim, s.target.height) > s.tip+1:
		return true
	case p.claim == height:
		return s.clock.due(s.graceEnds(p.claimedAt))
	default:
		return s.clock.due(s.graceEnds(s.target.since))
	}
}

// graceEnds lets a large block take longer, for as long as its blobs keep coming.
func (s *Syncer) graceEnds(decided time.Time) time.Time {
	return decided.Add(timing.SyncGrace + s.Patience + min(max(0, s.fedAt.Sub(decided)), transit(s.g.MaxBlockBytes())))
}
