package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// The window moves once for each reply of the slowest peer that has a part of it, and peers that are only just prompt never
// let a node down. So a node that is far behind compares them. This node's own link or core slows all peers alike, and so favours none.

// quicker is how many times faster a peer must be to replace the others. Its [peerDepth] requests then bring more than their whole window.
const quicker = maxDepth / peerDepth

// race is what a [Chooser] has found by comparing the times of full replies.
type race struct {
	within  time.Duration // A peer whose last full reply took no longer is quick.
	slowAt  time.Time     // when the last slow reply came; for a trial from then, only quick peers are asked
	scoutAt time.Time     // when to try a peer that is not in use, if there is no quick one
	rest    limit.Backoff
}

// time notes how long a reply took that had about as much as a reply can.
func (c *Chooser) time(r *request, reply Checked) {
	now := c.syncer.clock.now
	if reply.bytes < replyBytes/2 {
		return
	}
	took := max(1, now.Sub(r.sent))
	if r.peer.took = took; took <= timing.SyncHedge {
		return
	}
	if now.Sub(c.race.slowAt) > timing.SyncTrial {
		c.race.rest, c.race.scoutAt = limit.Backoff{}, now.Add(timing.SyncTimeout)
	}
	c.race.within, c.race.slowAt = took/quicker, now
}

// quickest narrows the candidates for a height to the quick ones, if others have lately been slow.
// If none is known, it now and then returns a peer to try.
func (c *Chooser) quickest(height uint64, candidate func(*peer) bool) (narrowed func(*peer) bool, trial *peer) {
	s, now := c.syncer, c.syncer.clock.now
	if now.Sub(c.race.slowAt) > timing.SyncTrial || s.target.height <= s.tip+timing.MaxLag {
		return candidate, nil
	}
	fit := func(p *peer) bool { return candidate(p) && p.claims(height) && !p.benched(now) }
	quick := func(p *peer) bool { return p.took > 0 && p.took <= c.race.within && fit(p) }
	if slices.ContainsFunc(s.peers, quick) {
		return quick, nil
	}
	if now.Before(c.race.scoutAt) {
		return candidate, nil
	}
	c.race.scoutAt = now.Add(c.race.rest.Next(timing.SyncTimeout, timing.LongestBench))
	idle := slices.DeleteFunc(slices.Clone(s.peers), func(p *peer) bool { return !fit(p) || !c.mayTry(p, height) })
	if slices.ContainsFunc(idle, func(p *peer) bool { return p.isValidator }) { // Any number of followers may lie.
		idle = slices.DeleteFunc(idle, func(p *peer) bool { return !p.isValidator })
	}
	if len(idle) == 0 {
		return candidate, nil
	}
	return candidate, idle[c.Rand.IntN(len(idle))]
}
