package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// pipeline holds what has been asked for and what has arrived but cannot be
// stored yet. It decides how much of that there may be, and how long a reply may take.
type pipeline struct {
	requests []*request // oldest first
	depth    int        // how many may be under way
	link     *timing.Downlink
	chunks   chunks // of verified blocks above the tip

	blockBytes, headerBytes int // the mean size in the latest reply

	sharedTime  time.Duration    // the mean time that the last few shared requests took
	replyTimes  [3]time.Duration // of the last other replies with blobs, the newest first
	headerTimes [3]time.Duration // of the last with headers, likewise
	clogged     bool             // Live traffic for old heights is still arriving, as after a pause, and replies wait behind it.
}

type request struct {
	span
	terms
	part    part
	id      uint64 // random, or a late reply to an earlier run of this node could pass for a false one to this
	peer    *peer
	claim   uint64 // the peer's, when it was asked
	misses  int    // and so is this
	sent    time.Time
	timeout time.Duration
	took    time.Duration // until the reply arrived; checking it does not count

	answered bool // The reply is being checked.
	overdue  bool // Its heights may be asked of others, but a reply is still welcome.
	needless bool // The tip has passed its heights, and it takes no room.
}

// isAwaited reports whether the peer is still counted on to answer.
func (r *request) isAwaited() bool { return !r.answered && !r.overdue }

func (r *request) isUnderWay() bool { return (r.answered || !r.overdue) && !r.needless }

// isSlow reports whether the reply took half the time allowed, or more.
func (r *request) isSlow() bool { return r.took >= transit(r.part.bytes)+timing.SyncTimeout/2 }

// deadline returns when a request's heights are asked of another peer. Where links or cores are slow all replies are, and to ask twice would make them slower still.
// This node's own link slows all of the last replies, and a Byzantine node only its own. Byzantine nodes can drag the mean of shared ones after them, but the node then fetches alone.
func (l *pipeline) deadline(r *request) time.Time {
	patience := 3 * slices.Min(l.replyTimes[:])
	if r.form == asBlocks { // Even a single block may be more than fits a tight link.
		patience = max(patience, l.link.Transit(2*minDepth*l.blockBytes))
	} else if r.form == asHeaders && l.link.IsTight() { // On the wire they take up to twice their estimate.
		patience = max(patience, l.link.Transit(4*minDepth*r.len()*l.headerBytes), 3*slices.Min(l.headerTimes[:]))
	}
	if r.shared {
		patience = 2 * l.sharedTime
	} else if l.clogged {
		patience = timing.SyncTrial
	}
	return r.sent.Add(max(r.timeout+transit(r.part.bytes), min(patience, timing.SyncTrial-timing.SyncTimeout)))
}

// expire gives up on the requests that are overdue, and forgets those that nobody will answer.
func (l *pipeline) expire(clock *alarm, tip uint64, giveUp func(*request)) {
	for _, r := range l.requests {
		if r.needless = !r.optional && !r.below && r.last <= tip && (!l.clogged || r.overdue); r.isAwaited() && clock.due(l.deadline(r)) {
			if r.overdue = true; r.timeout >= timing.SyncTimeout && !r.shared { // It may still be arriving.
				l.link.NoteLate()
			}
			giveUp(r)
		}
	}
	l.forget(func(r *request) bool { return !r.answered && clock.now.Sub(r.sent) > timing.SyncReplyLifetime })
}

func (l *pipeline) forget(unwanted func(*request) bool) {
	l.requests = slices.DeleteFunc(l.requests, unwanted)
}

func (l *pipeline) find(from chain.PublicKey, id uint64) int {
	return slices.IndexFunc(l.requests, func(r *request) bool { return r.id == id && r.peer.key == from })
}

func (l *pipeline) count(match func(*request) bool) (n int) {
	for _, r := range l.requests {
		if match(r) {
			n++
		}
	}
	return n
}

// load counts the replies that are expected from a peer in time.
func (l *pipeline) load(p *peer) int {
	return l.count(func(r *request) bool { return r.peer == p && r.isAwaited() && !r.needless })
}

// unasked removes the heights that are under way in a form.
func (l *pipeline) unasked(h heights, f form) heights {
	for _, r := range l.requests {
		if r.form == f && r.isUnderWay() {
			h.remove(r.span)
		}
	}
	return h
}

// hasRoom reports whether another request of a form fits the depth, and the window beside so many bytes that are held.
// The window grows for large blocks, whose rows have been counted with their headers.
func (l *pipeline) hasRoom(f form, held int) bool {
	asked, each := l.count(func(r *request) bool { return r.form == f && r.isUnderWay() && (!r.optional || f == asRows) }), replyBytes
	if f == asBlocks {
		each = max(each, l.blockBytes)
	}
	return asked < l.depth && (f == asRows || held+asked*each < max(windowBytes, min(largeAhead*(each-replyBytes), largeWindowBytes)))
}

// hasSpareRoom reports whether another request may be made for blocks that no peer need have.
func (l *pipeline) hasSpareRoom() bool { return l.countOptional() < backlogDepth }

func (l *pipeline) countOptional() int {
	return l.count(func(r *request) bool { return r.optional && r.form == asBlocks && r.isUnderWay() })
}

// time adapts the depth and the waits to a reply that has just arrived, whether or not it is of any use.
func (l *pipeline) time(r *request, reply *wire.SyncReply) {
	hasBlobs := len(reply.Blocks) > 0 && !isBare(reply.Blocks[len(reply.Blocks)-1]) || r.form == asRows && len(reply.Intact) > 0
	switch {
	case !hasBlobs && len(reply.Blocks)+len(reply.Headers) == 0:
	case r.shared: // It waited for a new connection or for other askers, which says nothing about our link.
		l.sharedTime += (r.took - l.sharedTime) / 4
	case r.isSlow():
		l.depth = max(l.depth-1, minDepth)
		l.link.NoteLate()
	case !r.overdue && !l.link.IsTight():
		l.depth = min(l.depth+1, maxDepth)
	}
	if hasBlobs && !r.shared {
		l.replyTimes = [...]time.Duration{r.took, l.replyTimes[0], l.replyTimes[1]}
	} else if r.form == asHeaders && len(reply.Headers) > 0 {
		l.headerTimes = [...]time.Duration{r.took, l.headerTimes[0], l.headerTimes[1]}
	}
}

// fitting returns how many items of about that size to ask for. It aims a little
// low, since a short reply leaves a remainder that needs a request of its own.
func (l *pipeline) fitting(size, limit int) uint64 {
	return uint64(min(limit, 1+l.link.Fit(replyBytes)*3/4/size))
}

// noteSizes has the next requests ask for as many heights as would have filled a reply.
func (l *pipeline) noteSizes(reply Checked) {
	if n := len(reply.headers); n > 0 {
		l.headerBytes = reply.bytes / n
	} else if n := reply.count(); n > 0 {
		l.blockBytes = reply.bytes / n
	}
}

// chunk is a reply that waits for its turn. It holds blocks or headers.
type chunk struct {
	span
	peer    *peer
	blocks  []chain.Block
	headers []chain.Outline
	bytes   int
}

type chunks []chunk

// keep holds a chunk if it brings anything new.
func (all *chunks) keep(c chunk) {
	if !slices.ContainsFunc(*all, func(held chunk) bool { return held.has(c.first) && held.has(c.last) }) {
		*all = append(*all, c)
	}
}

func (all *chunks) drop(unwanted func(chunk) bool) { *all = slices.DeleteFunc(*all, unwanted) }

func (all chunks) find(height uint64) (chunk, bool) {
	if i := slices.IndexFunc(all, func(c chunk) bool { return c.has(height) }); i >= 0 {
		return all[i], true
	}
	return chunk{}, false
}

// absent returns the heights within some bounds that no chunk has.
func (all chunks) absent(bounds span) (h heights) {
	h.add(bounds)
	for _, c := range all {
		h.remove(c.span)
	}
	return h
}

// bytes counts each chunk as at least a small part of a reply, which bounds their number too.
func (all chunks) bytes() (n int) {
	for _, c := range all {
		n += max(c.bytes, replyBytes/8)
	}
	return n
}
