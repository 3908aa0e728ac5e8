package catchup

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// A peer's region and height are its own word, and any number of followers may lie. So its word only gets it
// a trial, and from then on it has one score: how long its replies take. A node asks the proven peer with the best.
//
// What Byzantine nodes can cost does not grow with their number:
//   - While a proven peer has the height, trials that go badly take at most a fifth of the time.
//   - While requests fail or the best peer is slow, a validator is drawn by lot every two [timing.SyncTimeout], and
//     for every other request if no proven peer is left. Two thirds of them are honest, whatever anybody claims.

// quicker is how many times faster a busy peer must be to be waited for. Its [peerDepth] requests
// then bring more than the whole window of the others, which moves once for each of their replies.
const quicker = maxDepth / peerDepth

// standing is the state of a peer. Each lasts for a [timing.SyncTrial] after the reply that earned it.
type standing uint8

const (
	untried  standing = iota // It gets minDepth requests, in the order of its cost, if no proven peer is free.
	proven                   // It has sent all that it was asked for. It gets peerDepth requests, in the order of its score.
	declined                 // It has promptly said that it withholds, or has sent too little of what exists. It counts as failed, but for shared blocks.
	failed                   // It was silent, or sent less than it had claimed. After a rest it gets one request, if nobody better has the height.
)

// record is what a [Chooser] has seen of a peer.
type record struct {
	standing standing
	since    time.Time
	score    time.Duration // how long a full reply takes, while it is proven
	missedAt time.Time     // when it last brought nothing or too little, whatever its excuse
	misses   int
	rest     limit.Backoff
	restEnds time.Time // Failures must not spin.
}

// Chooser is the part of a [Syncer] that says whom to ask and when, and judges what comes of it.
type Chooser struct {
	// Rand draws the lots and the IDs of requests. A node replaces it with one that no peer can foresee, and that differs from run to run.
	Rand *rand.Rand

	// Patience is added to the time that live traffic has to bring the next height, and that a peer then has to send it.
	Patience time.Duration

	// Fed says that the node has an upstream.
	Fed bool

	// LinkIsFull says that the node's downlink has no room, so that live traffic most likely waits there.
	LinkIsFull bool

	syncer *Syncer
	fedAt  time.Time // see [Syncer.Fed]
	reach  uint64    // see [Chooser.LeaveToSwarm]

	missedAt  time.Time // when a request last came to nothing
	waryUntil time.Time // Two have within a trial. One honest peer may fail at any time.
	trialAt   time.Time // when an untried peer may next be asked beside a proven one
	lotAt     time.Time // when a validator may next be drawn beside a proven peer
	drew      bool      // The last choice was by lot.
}

// offer is a peer that may be asked for a height.
type offer struct {
	*peer
	height uint64
	rank   standing      // failed unless it has said that it has the height
	wait   time.Duration // for its reply, by its score and its other requests, and weighed by its cost
	free   bool
}

func (c *Chooser) standingOf(p *peer) standing {
	if c.syncer.clock.now.Sub(p.since) > timing.SyncTrial {
		return untried
	}
	return p.standing
}

func (c *Chooser) offers(n need) (offers []offer) {
	s, quickest := c.syncer, timing.SyncReplyLifetime
	for _, p := range s.peers {
		height := n.pick(p, n.heights)
		if height == 0 {
			continue
		}
		o, load := offer{peer: p, height: height, rank: c.standingOf(p)}, s.pipeline.load(p)
		switch {
		case o.rank >= declined, !n.optional && !p.claims(height) && !(n.shared && p.has(height)):
			o.rank, o.free = failed, load == 0 && s.clock.due(p.restEnds)
		case o.rank == untried:
			o.free = load < minDepth
		default:
			o.wait, o.free = p.score*time.Duration((load+1)*(2+p.cost)), load < peerDepth || n.form == asRows && load < 2*peerDepth
			if n.form == asRows && p.isValidator { // Large blocks need its uplink.
				o.wait *= quicker
			}
			quickest = min(quickest, p.score)
		}
		offers = append(offers, o)
	}
	return slices.DeleteFunc(offers, func(o offer) bool { return o.rank == proven && o.score > max(quicker*quickest, timing.SyncBeat) })
}

// choose returns the peer to ask for some of a need's heights, or false to wait.
func (c *Chooser) choose(n need) (offer, bool) {
	now, offers := c.syncer.clock.now, c.offers(n)
	wary, hopeful := now.Before(c.waryUntil), slices.ContainsFunc(offers, func(o offer) bool { return o.rank != failed })
	var best, next offer // among the proven peers, and among the others
	var lots []offer
	for _, o := range offers {
		if o.free && o.isValidator {
			lots = append(lots, o)
		}
		switch {
		case o.rank == proven:
			if best.peer == nil || o.free && !best.free || o.free == best.free && o.wait < best.wait {
				best = o
			}
		case !o.free || hopeful && o.rank == failed:
		case next.peer == nil || (wary || !hopeful) && o.missedAt.Before(next.missedAt): // They take turns, since only one may have the block.
			next = o
		}
	}
	if best.peer != nil || slices.ContainsFunc(lots, func(o offer) bool { return o.rank != failed }) {
		lots = slices.DeleteFunc(lots, func(o offer) bool { return o.rank == failed })
	}
	looks := best.peer != nil && (wary || best.score > timing.SyncHedge) && !now.Before(c.lotAt)
	if looks {
		c.lotAt = now.Add(2 * timing.SyncTimeout)
	}
	switch c.drew = len(lots) > 0 && (looks || best.peer == nil && wary && !c.drew); {
	case c.drew:
		return lots[c.Rand.IntN(len(lots))], true
	case next.peer != nil && (looks || best.peer == nil || c.isTaken(best, n) && !now.Before(c.trialAt)):
		return next, true
	}
	return best, best.free
}

// isTaken reports whether another peer is worth a trial beside a proven one. A validator has little room for rows, so those go to many.
func (c *Chooser) isTaken(o offer, n need) bool {
	return !o.free || n.form == asRows && c.syncer.pipeline.load(o.peer) > 0
}

// judge gives a peer the standing that its reply has earned.
func (c *Chooser) judge(r *request, reply Checked) {
	p, s, got := r.peer, c.syncer, reply.count()
	owed, exist := r.len(), min(r.len(), span{r.first, max(r.first, s.Target())}.len())
	if r.has(r.claim) {
		owed = span{r.first, r.claim}.len()
	}
	if reply.bytes > frameBytes-replyBytes { // The next block may not have fitted.
		got = r.len()
	}
	if h := reply.left.Header; h != nil && r.first > s.tip && (len(reply.left.Blobs) == len(h.Blobs) || reply.large.header != nil) {
		got = r.len() // A peer sends only one block without its certificate.
	}
	switch {
	case r.misses != p.misses: // Requests that were under way together count once.
	case (reply.pruned || got == 0) && r.optional && !reply.withholds && !r.isSlow():
	case reply.pruned && got > 0 && s.fastForward.isFreshEdge(reply.lowest.Header.Anchor()):
	case (reply.withholds || r.shared) && got == 0 && !r.isSlow():
		c.demote(p, declined)
	case got == 0 && r.claim < r.first && !r.optional && !r.shared && !r.isSlow(): // It lacks what it never claimed.
		c.rest(p)
	case reply.pruned || got < owed:
		c.giveUp(r)
	case got >= exist:
		c.prove(p, r.took)
	case r.took*time.Duration(exist/got) < timing.SyncTimeout:
		c.prove(p, r.took*time.Duration(exist/got))
	default: // It is behind too, or dribbles.
		p.standing, p.since, p.missedAt = declined, s.clock.now, s.clock.now
		c.miss()
	}
}

// prove notes how long a full reply has taken. A trial that a proven peer would have beaten by far puts the next one off.
func (c *Chooser) prove(p *peer, took time.Duration) {
	now := c.syncer.clock.now
	if c.standingOf(p) == proven {
		took = (took + p.score) / 2
	} else if took > timing.SyncHedge && slices.ContainsFunc(c.syncer.peers, func(q *peer) bool { return c.standingOf(q) == proven && q.score < took/quicker }) {
		c.trialAt = now.Add(4 * min(took, timing.SyncTimeout))
	}
	p.record = record{standing: proven, since: now, score: took, missedAt: p.missedAt, misses: p.misses}
}

// giveUp holds a request against its peer, and against all untried ones unless it was shared.
func (c *Chooser) giveUp(r *request) {
	if r.misses != r.peer.misses {
		return
	}
	if c.demote(r.peer, failed); !r.shared {
		c.miss()
	}
}

func (c *Chooser) demote(p *peer, to standing) {
	p.standing, p.since = to, c.syncer.clock.now
	c.rest(p)
}

func (c *Chooser) rest(p *peer) {
	now := c.syncer.clock.now
	if now.Sub(p.missedAt) > timing.SyncReplyLifetime {
		p.rest = limit.Backoff{}
	}
	p.misses, p.missedAt, p.restEnds = p.misses+1, now, now.Add(p.rest.Next(timing.SyncBeat, timing.SyncTimeout))
}

// miss notes that a request has cost this node up to a timeout.
func (c *Chooser) miss() {
	now := c.syncer.clock.now
	if now.Sub(c.missedAt) <= timing.SyncTrial+timing.SyncTimeout {
		c.waryUntil, c.trialAt = now.Add(timing.SyncTrial), now.Add(4*timing.SyncTimeout)
	}
	c.missedAt = now
}

// Owes reports whether a peer has yet to answer a request for blocks above the tip, however late it is.
func (c *Chooser) Owes(key chain.PublicKey) bool {
	return c.syncer.pipeline.count(func(r *request) bool { return r.peer.key == key && !r.answered && !r.optional && !r.needless }) > 0
}

// UseDownlink has requests fit a link that somebody samples.
func (c *Chooser) UseDownlink(link *timing.Downlink) { c.syncer.pipeline.link = link }

// LeaveToSwarm has no committed block above a height asked for, because neighbours are expected to bring those.
func (c *Chooser) LeaveToSwarm(above uint64) {
	c.syncer.clock.changed, c.reach = c.syncer.clock.changed || above > c.reach, above
}

// liveHadItsChance holds back a request for a height that has only just been
// decided. In a healthy network it arrives by itself, and sync sends nothing.
func (c *Chooser) liveHadItsChance(p *peer, height uint64) bool {
	s := c.syncer
	switch {
	case height > c.reach && height <= s.target.height:
		return false
	case c.streamDelay() > 0 && s.target.height <= s.tip+timing.MaxLag/2 && !s.clock.due(c.fedAt.Add(c.streamDelay())):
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

// streamDelay returns how long a tight link may keep live traffic from bringing its next row, or zero if the link is not tight.
// A full link shows that before any reply has, and so spares the first needless copy, which would bring on the others.
func (c *Chooser) streamDelay() time.Duration {
	switch {
	case c.LinkIsFull:
		return c.syncer.charter.BlockInterval.Duration * 3 / 2
	case c.LinkDelay() > 0:
		return timing.SyncGrace + c.LinkDelay()
	}
	return 0
}

// LinkDelay returns how long the last replies say that a block takes over this node's link, or zero if that is too short to matter.
func (c *Chooser) LinkDelay() time.Duration {
	if quickest := slices.Min(c.syncer.pipeline.replyTimes[:]); quickest > timing.SyncHedge {
		return min(quickest, c.syncer.charter.BlockInterval.Duration)
	}
	return 0
}
