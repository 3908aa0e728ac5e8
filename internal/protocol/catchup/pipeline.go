package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// pipeline holds what has been asked for and what has arrived but cannot be
// stored yet. It decides how much of that there may be.
type pipeline struct {
	requests []*request // oldest first
	depth    int        // how many requests may be under way
	chunks   []chunk    // replies that wait for their turn

	blockBytes, headerBytes int // the mean size in the latest reply

	sharedTime time.Duration    // the mean time that the last few shared requests took
	replyTimes [3]time.Duration // of the last other replies with blocks, the newest first
}

// chunk is a reply that waits for its turn. It holds blocks or headers.
type chunk struct {
	span
	peer    *peer
	blocks  []chain.Block
	headers []chain.Outline
	bytes   int
}

// expire marks the requests that are slow or overdue, and forgets those that nobody will answer.
func (l *pipeline) expire(clock *alarm, giveUp func(*request)) {
	for _, r := range l.requests {
		if r.answered {
			continue
		}
		r.slow = clock.due(r.slowAt())
		if !r.overdue && clock.due(r.deadline) && clock.due(r.sent.Add(l.patienceFor(r))) {
			if r.overdue = true; !r.purpose.isAside() {
				giveUp(r)
			}
		}
	}
	l.requests = slices.DeleteFunc(l.requests, func(r *request) bool {
		return !r.answered && clock.now.Sub(r.sent) > timing.SyncReplyLifetime
	})
}

// patience returns how long a shared request may take at least. Where links or cores are slow all replies are, and
// to ask twice would make them slower still. Liars can drag the mean after them, which [Sharer.pays] bounds.
func (l *pipeline) patience() time.Duration { return min(2*l.sharedTime, timing.ShareLinger) }

// noteTime takes how long a reply with blocks took to arrive, whether or not it is of any use.
func (l *pipeline) noteTime(took time.Duration) {
	copy(l.replyTimes[1:], l.replyTimes[:])
	l.replyTimes[0] = took
}

// linkPatience is the same for other blocks. It goes by the quickest of the last
// replies, since our own link slows all of them, and a liar can slow only its own.
func (l *pipeline) linkPatience() time.Duration {
	return min(3*slices.Min(l.replyTimes[:]), timing.ShareLinger)
}

func (l *pipeline) patienceFor(r *request) time.Duration {
	if r.shared {
		return l.patience()
	}
	return l.linkPatience()
}

// underWay returns the heights of the requests that are still counted on.
func (l *pipeline) underWay(why purpose, tip uint64) []span {
	var spans []span
	for _, r := range l.requests {
		if r.purpose == why && (r.answered || !r.overdue) && (why.isAside() || r.last > tip) {
			spans = append(spans, r.span)
		}
	}
	return spans
}

// covered returns the heights that are held or under way, and whether the
// pipeline has room for more.
func (l *pipeline) covered(why purpose, tip uint64) (spans []span, room bool) {
	spans = l.underWay(why, tip)
	each := replyBytes
	if why == forBlocks {
		each = max(each, l.blockBytes)
	}
	pending, bytes := len(spans), len(spans)*each
	for _, c := range l.chunks {
		spans = append(spans, c.span)
		bytes += max(c.bytes, replyBytes/8) // The floor bounds their number too.
	}
	return spans, pending < l.depth && bytes < max(windowBytes, min(maxDepth*(each-replyBytes), largeWindowBytes))
}

// noteLagging marks the request for the next height if other peers have filled half the window meanwhile, and
// nothing else is awaited from them. Our own link would have slowed them too, so its peer alone holds the node back.
func (l *pipeline) noteLagging(clock *alarm, tip uint64) {
	isAwaited := func(r *request) bool {
		return r.purpose == forBlocks && !r.shared && !r.answered && !r.overdue && r.last > tip
	}
	i := slices.IndexFunc(l.requests, func(r *request) bool { return isAwaited(r) && r.has(tip+1) })
	if i < 0 {
		return
	}
	next, others := l.requests[i], 0
	for _, c := range l.chunks {
		if c.peer != next.peer {
			others += c.bytes
		}
	}
	if others >= windowBytes/2 && !slices.ContainsFunc(l.requests, func(r *request) bool { return isAwaited(r) && r.peer != next.peer }) {
		next.lagging = next.lagging || clock.due(next.sent.Add(timing.SyncHedge))
	}
}

// load counts the replies that are expected from p in time. Two of rows count as one, so that a few far peers can fill a fast link.
func (l *pipeline) load(p *peer) int {
	halves := 0
	for _, r := range l.requests {
		if r.peer != p || r.answered || r.overdue {
			continue
		}
		if halves++; r.part.block == nil {
			halves++
		}
	}
	return (halves + 1) / 2
}

func (l *pipeline) forget(unwanted func(*request) bool) {
	l.requests = slices.DeleteFunc(l.requests, unwanted)
}

func (l *pipeline) find(from chain.PublicKey, id uint64) int {
	return slices.IndexFunc(l.requests, func(r *request) bool { return r.id == id && r.peer.key == from })
}

// rate adapts the pipeline and the peer's standing to how a request went.
func (l *pipeline) rate(r *request, reply Checked, now time.Time) {
	switch {
	case reply.count() < r.owed() && reply.bytes < replyBytes:
		r.strike(now) // Behind, damaged or dribbling: others may do better.
	case r.shared: // It waited for a new connection or for other askers, which says nothing about our link.
		l.sharedTime += (now.Sub(r.sent) - l.sharedTime) / 4
	case r.slow && l.depth > minDepth:
		l.depth--
	case r.slow:
		r.strike(now) // It is not our own requests that are in the way.
	case !r.overdue:
		l.depth = min(l.depth+1, maxDepth)
		if r.sent.After(r.peer.struckAt) {
			r.peer.benchedUntil = time.Time{}
		}
	}
}

// keep holds a reply until its turn, if it brings anything new.
func (l *pipeline) keep(r *request, reply Checked) {
	if reply.count() == 0 {
		return
	}
	c := reply.chunk(r.peer)
	if slices.ContainsFunc(l.chunks, func(held chunk) bool { return held.has(c.first) && held.has(c.last) }) {
		return
	}
	l.chunks = append(l.chunks, c)
	l.noteSizes(reply)
}

// noteSizes has the next requests ask for as many heights as would have filled this reply.
func (l *pipeline) noteSizes(reply Checked) {
	if n := len(reply.headers); n > 0 {
		l.headerBytes = reply.bytes / n
	} else if n := len(reply.blocks); n > 0 {
		l.blockBytes = reply.bytes / n
	}
}

// take removes and returns a chunk that holds a height.
func (l *pipeline) take(height uint64) (chunk, bool) {
	i := slices.IndexFunc(l.chunks, func(c chunk) bool { return c.has(height) })
	if i < 0 {
		return chunk{}, false
	}
	c := l.chunks[i]
	l.chunks = slices.Delete(l.chunks, i, i+1)
	return c, true
}
