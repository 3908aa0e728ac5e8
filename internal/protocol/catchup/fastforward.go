package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// fastForward decides whether, and where, a node may skip expired blocks, and links their headers.
//
// A node jumps to the freshest edge, which is the furthest from the pruners, whatever it is to keep: the
// store gives up nothing that is inside its own window, and the [backlog] gets what was skipped.
type fastForward struct {
	syncer   *Syncer
	archive  bool          // its window has no end
	window   time.Duration // this node's own window, if that is longer than the chain's
	earliest uint64        // The operator vouches that the blocks below it have expired, having given up the tip that proved it.

	waitBegan time.Time // of an archive whose next block has expired
	lost      uint64    // the block for which it has stopped waiting

	edge      chain.Proof // of a block whose parent has provably expired: a place to jump to
	edgeSince time.Time   // when the search for a better one began

	reserve reserve
	bridge  bridge
	joiner  joiner
	scout   *Scout
}

func (j *fastForward) keepsMore() bool {
	return j.archive || j.window > j.syncer.charter.Retention.Duration
}

// mayJump is false for an archive, unless it has stopped waiting for its next block.
func (j *fastForward) mayJump() bool { return !j.archive || j.lost == j.syncer.tip+1 }

// askedWindow has a peer that keeps more offer the edge of the chain's window, unless this node is an archive.
func (j *fastForward) askedWindow() time.Duration {
	if j.archive {
		return 0
	}
	return j.syncer.charter.Retention.Duration
}

// followsExpired reports whether the parent of a block is known to have expired.
func (j *fastForward) followsExpired(next chain.Anchor) bool {
	return j.earliest > 0 && next.Height <= j.earliest || j.syncer.charter.Expired(next, j.syncer.target.anchor())
}

// isInGrace reports whether peers should still hold the parent of a block.
func (j *fastForward) isInGrace(next chain.Anchor) bool {
	s, window := j.syncer, j.syncer.charter.Retention.Duration
	return s.charter.WindowLeft(window+store.Grace(s.charter.Genesis, window), next, s.target.anchor()) >= 0
}

// isFreshEdge is false for a block far below the window, with which a Byzantine node could have a node cross the expired heights in many small jumps.
func (j *fastForward) isFreshEdge(edge chain.Anchor) bool {
	return j.followsExpired(edge) && j.isInGrace(edge)
}

// refused takes a reply without the first block that was asked for, and reports whether its blocks are those of a better edge.
// It believes a claim of pruning only if certified headers or the operator bear it out. A peer that cannot prove it may be honest, if it has only just jumped itself.
func (j *fastForward) refused(r *request, reply Checked) bool {
	s, p := j.syncer, r.peer
	if reply.withholds || r.form == asRows || j.joiner.isJoining() {
		return false
	}
	if reply.left.Header != nil {
		s.takeBlobs(p, reply.left)
		return false
	}
	c := j.scout.find(p.key)
	if c != nil && !r.optional && (reply.pruned || r.first == s.tip+1) {
		c.lacks, c.leftAt, c.pruned = r.first, time.Time{}, reply.pruned && reply.search == 0
		c.passed = reply.height >= r.first && (reply.archive || c.always && !reply.pruned)
	}
	switch {
	case r.partial:
		p.blobsOf = 0
	case r.optional:
		p.refused = r.first
	case r.first == s.next() && reply.height > r.first:
		if p.refused, p.blobsOf = r.first, max(r.first, reply.edge); j.bridge.refusedAt.IsZero() {
			j.bridge.refusedAt = s.clock.now
		}
	}
	if r.optional || reply.count() == 0 || !j.followsExpired(reply.lowest.Header.Anchor()) {
		return false
	}
	if p.pruned, p.blobsOf = max(p.pruned, r.first), 0; !j.mayJump() && s.tip == 0 && reply.archive && c != nil {
		j.stopWaiting() // An empty archive has no range to keep whole, and begins late at once if another does.
	}
	switch known := j.edge.Header; {
	case !j.mayJump(), s.descent != nil && !s.descent.aside, reply.first <= s.next(), known != nil && reply.first <= known.Height:
		return false
	case known == nil:
		j.edgeSince = s.clock.now
	default:
		s.dropAhead(known.Height)
	}
	j.edge = reply.lowest
	return true
}

// awaitExpired ends an archive's wait for an expired block once all its followers and twins lack it. The [backlog] goes on asking for it.
// An empty archive has nothing to serve meanwhile, so it also waits until a contact that is to keep the block has gone on without it, or all have pruned it.
// Neither wait outlasts [timing.ArchivePatience], or the [reserve], since the blocks that it could still get keep expiring.
// A contact that it has not reached since it started is waited for only so long that it still catches up within a minute.
//
// Any validator may be an archive, so the wait lasts for a whole tour without progress. That counts only
// from a contact's first answer and while a peer is connected, since a tour on which nobody is reached shows nothing.
func (j *fastForward) awaitExpired(expired bool) {
	s, contacts := j.syncer, j.scout.contacts
	if expired && !j.mayJump() && j.reserve.runsOut() {
		j.stopWaiting()
	}
	lacks := func(c *contact) bool { return c.lacksNext(s.tip, s.clock.now) }
	if !expired || j.mayJump() || len(s.peers) == 0 || !slices.ContainsFunc(contacts, lacks) {
		j.waitBegan = time.Time{}
		return
	}
	if j.waitBegan.IsZero() {
		j.waitBegan = s.clock.now
	}
	waited := func(d time.Duration) bool { return s.clock.due(j.waitBegan.Add(d)) }
	mayHaveIt := func(c *contact) bool {
		return c.always && !lacks(c) && (s.byKey[c.Key] != nil || !waited(4*timing.SyncTrial))
	}
	allPruned := !slices.ContainsFunc(contacts, func(c *contact) bool { return !c.retired && !(lacks(c) && c.pruned) })
	answered := !slices.ContainsFunc(contacts, mayHaveIt) && (s.tip > 0 || allPruned || slices.ContainsFunc(contacts, func(c *contact) bool { return lacks(c) && c.passed }))
	if waited(j.scout.fullTour()) && (answered || waited(timing.ArchivePatience)) {
		j.stopWaiting()
	}
}

// wantsExpired reports whether an archive's next block has expired, or the archive stands still before one that expires within a tour.
// Its wait begins that early, since the peers prune the blocks after it in the meantime.
func (j *fastForward) wantsExpired() bool {
	s := j.syncer
	return j.archive && s.target.height > s.tip && (j.followsExpired(s.anchor) ||
		s.meter.isStuck(s.clock.now) && s.charter.WindowLeft(s.charter.Retention.Duration, s.anchor, s.target.anchor()) < j.scout.fullTour())
}

// standsStill reports whether a node has long been waiting for a block that a peer is past and cannot send, or an archive for one that has expired.
func (j *fastForward) standsStill(now time.Time) bool {
	return j.syncer.meter.isStuck(now) && (!j.waitBegan.IsZero() || j.bridge.isNeeded(now))
}

func (j *fastForward) stopWaiting() {
	j.lost = j.syncer.tip + 1
	j.askAgain()
}

// askAgain has every peer asked for an edge again.
func (j *fastForward) askAgain() {
	for _, p := range j.syncer.peers {
		p.pruned = 0
	}
}

// Trace has all headers between a commit and the tip backfilled before any more blocks are
// fetched. What waits to be committed is dropped, since it may not lead to that commit. A base has no need of this.
func (s *Syncer) Trace(commit *chain.Proof) {
	if !s.fastForward.joiner.isJoining() {
		s.descendFrom(*commit)
	}
}

// noteTip ends the waits and the bridge if the tip has moved, and a jump if the tip has got there by other means.
func (j *fastForward) noteTip() {
	s := j.syncer
	if j.bridge.tip == s.tip {
		return
	}
	j.bridge, j.waitBegan = bridge{syncer: s, tip: s.tip}, time.Time{}
	if j.edge.Header != nil && j.edge.Header.Height <= s.tip+1 {
		j.edge, s.descent = chain.Proof{}, nil
	} else if s.descent != nil && s.descent.aside {
		s.descent = nil
	}
}

// descend starts a descent from the edge once the peers have been asked for theirs, and links what has come.
// Progress does not put the jump off, since a peer may send expired blocks as slowly as it likes.
func (j *fastForward) descend() {
	s := j.syncer
	if j.edge.Header != nil && (s.descent == nil || s.descent.aside) && j.bridge.offeredBy == nil {
		_, held := s.pipeline.chunks.find(s.next())
		if !held && !slices.ContainsFunc(s.peers, j.isWorthWaitingFor) || s.clock.due(j.edgeSince.Add(timing.SyncTimeout)) {
			s.descent = newDescent(j.edge)
		}
	}
	d := s.descent
	if d == nil {
		return
	}
	if j.link(); d.next > s.tip && !d.suffices {
		return
	}
	if j.bridge.linked, s.descent = d.top.Header.Height, nil; !d.traced && !d.aside {
		j.bridge.first, j.bridge.next, j.edge = j.bridge.linked, j.bridge.linked, chain.Proof{}
	}
	j.askAgain()
}

// isWorthWaitingFor excludes a peer that has just said that it lacks the next block.
// With a short window, the edge would expire while we waited for it.
func (j *fastForward) isWorthWaitingFor(p *peer) bool {
	s := j.syncer
	return p.pruned < s.next() && s.Chooser.standingOf(p) < declined && (p.claims(s.next()) || s.clock.now.Sub(p.missedAt) > timing.SyncTrial)
}

// Backfilled reports the highest header that the store still lacks below the
// last [Actions.Backfill], or height 0 if it lacks none. So those that were
// stored before a crash are not fetched again.
func (s *Syncer) Backfilled(missing uint64, hash chain.Hash) {
	if s.descent != nil && missing < s.descent.next {
		s.descent.next, s.descent.hash, s.clock.changed = missing, hash, true
	}
}

// link hands over the headers above the tip that the hash chain now reaches.
func (j *fastForward) link() {
	s := j.syncer
	s.out.Edge, s.out.Backfill = s.descent.top, s.descent.link(s, s.tip, batchBytes)
}
