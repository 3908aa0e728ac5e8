package catchup

import (
	"math/rand/v2"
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

// Chooser is the part of a [Syncer] that says whom to ask and when, and judges what comes of it.
type Chooser struct {
	// Rand draws the lots and the IDs of requests. A node replaces it with one that no peer can foresee, and that differs from run to run.
	Rand *rand.Rand

	// Patience is added to the time that live traffic has to bring the next height, and that a peer then has to send it.
	Patience time.Duration

	// Fed says that the node has an upstream.
	Fed bool

	syncer *Syncer
	fedAt  time.Time // see [Syncer.Fed]

	waryUntil     time.Time
	chargedUntil  time.Time // Requests that were under way together count once.
	followersTurn bool      // A validator has failed since a follower was last tried.

	pace   stint
	crawls bool
	race   race
}

// deeds is what a [Chooser] has seen of a peer.
type deeds struct {
	proven   bool          // It has delivered while this node was wary, and has not failed since.
	failedAt time.Time     // when it last let this node down, with or without a strike
	took     time.Duration // its last full reply; zero if it has sent none, or has failed since
}

func (c *Chooser) isWary() bool { return c.syncer.clock.now.Before(c.waryUntil) }

// letDown notes that a peer has not delivered in full and promptly what it was asked for at some time, whatever its excuse.
// The first [timing.SyncTimeout] is free, since one honest peer may fail at any time.
func (c *Chooser) letDown(p *peer, asked time.Time) {
	now := c.syncer.clock.now
	lost := min(now.Sub(asked), now.Sub(c.chargedUntil), timing.ShareLinger)
	owed := max(c.waryUntil.Sub(now), -lossWeight*timing.SyncTimeout) + lossWeight*lost
	c.waryUntil, c.chargedUntil = now.Add(min(owed, timing.LongestBench)), now
	c.followersTurn = p.isValidator
	p.deeds = deeds{failedAt: now}
}

// giveUp holds a request that was not answered in time against its peer.
func (c *Chooser) giveUp(r *request) {
	if r.strike(c.syncer.clock.now); !r.shared && !r.purpose.isAside() {
		c.letDown(r.peer, r.sent)
	}
}

// judge notes how a reply to a request for a run of heights has served this node.
func (c *Chooser) judge(r *request, reply Checked) {
	if !r.shared && !r.purpose.isAside() && reply.large.header == nil {
		c.time(r, reply)
	}
	switch short := reply.count() < r.wanted && reply.bytes < replyBytes; {
	case r.shared || r.purpose.isAside() || r.overdue:
	case short || r.slow || r.lagging || reply.pruned:
		c.letDown(r.peer, r.sent)
	case r.wary && r.sent.After(r.peer.failedAt): // At other times its word got it asked, so every liar could earn this.
		r.peer.proven = true
	}
}

// choose returns the peer to ask for a run of blocks or headers that has a height, or nil to wait.
func (c *Chooser) choose(height uint64, candidate func(*peer) bool) *peer {
	candidate, trial := c.quickest(height, candidate)
	if trial != nil {
		return trial
	}
	if c.isWary() {
		return c.byDeeds(height, candidate)
	}
	return c.byWord(height, peerDepth, (*peer).claims, candidate)
}

// byWord lets each peer have depth requests under way. If any candidate has the height and
// is not benched, it takes the cheapest of those, or waits for one. Otherwise the rest take turns.
func (c *Chooser) byWord(height uint64, depth int, has func(*peer, uint64) bool, candidate func(*peer) bool) *peer {
	s := c.syncer
	var fallback *peer
	wait := false
	for _, p := range s.peers {
		switch {
		case !candidate(p) || (!has(p, height) && s.target.height < height):
		case has(p, height) && !p.benched(s.clock.now):
			if s.pipeline.load(p) < depth && c.liveHadItsChance(p, height) {
				return p
			}
			wait = true
		case c.mayTry(p, height):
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

// byDeeds takes a peer that has delivered, and otherwise draws a validator. Only a follower may have
// the block, as an archive does, so after each validator that fails one of those is tried. They take turns.
func (c *Chooser) byDeeds(height uint64, candidate func(*peer) bool) *peer {
	s := c.syncer
	var validators []*peer
	var follower *peer
	served := false // by a peer that has delivered, once it is free
	for _, p := range s.peers {
		switch {
		case !candidate(p) || (!p.claims(height) && s.target.height < height):
		case p.proven && p.claims(height):
			if s.pipeline.load(p) < peerDepth && c.liveHadItsChance(p, height) {
				return p
			}
			served = true
		case !c.mayTry(p, height):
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
	if len(validators) == 0 || follower != nil && c.followersTurn {
		c.followersTurn = c.followersTurn && follower == nil
		return follower
	}
	return validators[c.Rand.IntN(len(validators))]
}

// forRepair returns the peers to ask for a repair. They take turns, the cheapest first.
// Liars can fill the head of that line, so after two misses a validator is drawn as well.
func (c *Chooser) forRepair(holders []*peer, r repair) []*peer {
	next := holders[r.turn%len(holders)]
	validators := slices.DeleteFunc(slices.Clone(holders), func(p *peer) bool { return !p.isValidator || p == next })
	if r.misses < 2 || len(validators) == 0 {
		return []*peer{next}
	}
	return []*peer{next, validators[c.Rand.IntN(len(validators))]}
}

// goesBefore puts first the follower that claims a height, and then the one that failed longest ago.
func (p *peer) goesBefore(q *peer, height uint64) bool {
	if p.claims(height) != q.claims(height) {
		return p.claims(height)
	}
	return p.failedAt.Before(q.failedAt)
}

// mayTry reports whether a peer that is not relied on may be sent a request now. It gets one at a time.
func (c *Chooser) mayTry(p *peer, height uint64) bool {
	return c.syncer.pipeline.load(p) == 0 && c.syncer.clock.due(p.restingUntil) && c.liveHadItsChance(p, height)
}

// liveHadItsChance holds back a request for a height that has only just been
// decided. In a healthy network it arrives by itself, and sync sends nothing.
func (c *Chooser) liveHadItsChance(p *peer, height uint64) bool {
	s := c.syncer
	switch {
	case c.Fed && c.LinkDelay() > 0 && s.target.height <= s.tip+timing.MaxLag/2 && !s.clock.due(c.fedAt.Add(timing.SyncGrace+c.LinkDelay())):
		return false // The stream is late because the link is tight, and a second copy would make it later.
	case max(p.claim, s.target.height) > s.tip+1:
		return true
	case p.claim == height:
		return s.clock.due(c.graceEnds(p.claimedAt))
	default:
		return s.clock.due(c.graceEnds(s.target.since))
	}
}

// graceEnds lets a large block take longer, for as long as its blobs keep coming.
func (c *Chooser) graceEnds(decided time.Time) time.Time {
	return decided.Add(timing.SyncGrace + c.Patience + min(max(0, c.fedAt.Sub(decided)), transit(c.syncer.charter.MaxBlockBytes())))
}

// Crawls reports whether the node has lately been behind, and has gained little or nothing on the chain.
func (c *Chooser) Crawls() bool { return c.crawls }

func (c *Chooser) watchPace() {
	s := c.syncer
	if s.target.height <= s.tip+1 || s.descent != nil {
		c.pace, c.crawls = stint{}, false
	} else if risen, over := c.pace.ends(&s.clock, s.tip, timing.SyncTrial); over {
		c.crawls = !outruns(s.charter, risen, timing.SyncTrial)
		waitedFor := slices.IndexFunc(s.pipeline.requests, func(r *request) bool {
			return r.has(s.tip+1) && !r.shared && !r.overdue && !r.purpose.isAside()
		})
		if c.crawls && risen > 0 && waitedFor >= 0 {
			c.doubt(s.pipeline.requests[waitedFor].peer)
		}
	}
}

// doubt makes a node that crawls wary for the next trial, and has the peer that its window waits for prove itself anew.
// A peer that is only just prompt never lets it down, and yet the window moves only once for each of its replies.
func (c *Chooser) doubt(p *peer) {
	now := c.syncer.clock.now
	if until := now.Add(timing.SyncTrial); until.After(c.waryUntil) {
		c.waryUntil = until
	}
	p.proven, p.failedAt = false, now
}

// LinkDelay returns how long the last replies say that a block takes over this node's link, or zero if that is too short to matter.
func (c *Chooser) LinkDelay() time.Duration {
	if quickest := slices.Min(c.syncer.pipeline.replyTimes[:]); quickest > timing.SyncHedge {
		return min(quickest, c.syncer.charter.BlockInterval.Duration)
	}
	return 0
}
