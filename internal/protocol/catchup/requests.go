package catchup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// span is the heights from first to last, both included.
type span struct{ first, last uint64 }

func (s span) has(height uint64) bool { return s.first <= height && height <= s.last }
func (s span) len() int               { return int(s.last - s.first + 1) }

type purpose uint8

const (
	forBlocks purpose = iota
	forHeaders
	forRepair
)

type request struct {
	span
	id       uint64
	purpose  purpose
	peer     *peer
	claim    uint64 // the peer's, when it was asked
	sent     time.Time
	slowAt   time.Time
	deadline time.Time
	slow     bool // it was unanswered for longer than is prompt; checking the reply does not count
	overdue  bool // its heights may be asked of others, but a reply is still welcome
	answered bool // the reply is being checked
}

// chunk is a reply that waits for its turn. It holds blocks or headers.
type chunk struct {
	span
	peer    *peer
	blocks  []chain.Block
	headers []*chain.Header
	bytes   int
}

func (s *Syncer) send(p *peer, why purpose, heights span, timeout time.Duration) {
	s.lastID++
	began := s.now
	if why != forHeaders {
		began = began.Add(transit(max(s.blockBytes, s.target.bytes)))
	}
	s.requests = append(s.requests, &request{
		span: heights, id: s.lastID, purpose: why, peer: p, claim: p.claim,
		sent: s.now, slowAt: began.Add(timing.SyncPrompt), deadline: began.Add(timeout),
	})
	s.wakeAt(began.Add(min(timeout, timing.SyncPrompt)))
	s.out.Requests = append(s.out.Requests, Request{p.key, &wire.SyncRequest{
		ID: s.lastID, From: heights.first, Count: heights.len(), HeadersOnly: why == forHeaders,
		WantTip: p.claim > max(s.target.height, heights.last, s.tip+1),
	}})
}

func (s *Syncer) expireRequests() {
	for _, r := range s.requests {
		if r.answered {
			continue
		}
		r.slow = s.due(r.slowAt)
		if !r.overdue && s.due(r.deadline) {
			if r.overdue = true; r.purpose != forRepair {
				s.strike(r)
			}
		}
	}
	s.requests = slices.DeleteFunc(s.requests, func(r *request) bool {
		return !r.answered && s.now.Sub(r.sent) > timing.SyncReplyLifetime
	})
}

// underWay returns the heights of the requests that are still counted on.
func (s *Syncer) underWay(why purpose) []span {
	var spans []span
	for _, r := range s.requests {
		if r.purpose == why && (r.answered || !r.overdue) && (why == forRepair || r.last > s.tip) {
			spans = append(spans, r.span)
		}
	}
	return spans
}

// covered returns the heights that are held or under way, and whether the
// pipeline has room for more.
func (s *Syncer) covered(why purpose) (spans []span, room bool) {
	spans = s.underWay(why)
	each := replyBytes
	if why == forBlocks {
		each = max(each, s.blockBytes)
	}
	pending, bytes := len(spans), len(spans)*each
	for _, c := range s.chunks {
		spans = append(spans, c.span)
		bytes += max(c.bytes, replyBytes/8) // The floor bounds their number too.
	}
	return spans, pending < s.depth && bytes < max(windowBytes, peerDepth*each)
}

func (s *Syncer) find(from chain.PublicKey, id uint64) int {
	return slices.IndexFunc(s.requests, func(r *request) bool { return r.id == id && r.peer.key == from })
}

// Expects reports whether a reply is worth checking. It says so once for each
// request, and then the caller must pass the result of [Check] to [Syncer.Receive].
func (s *Syncer) Expects(from chain.PublicKey, reply *wire.SyncReply) bool {
	i := s.find(from, reply.ID)
	if i < 0 || s.requests[i].answered {
		return false
	}
	r := s.requests[i]
	if r.overdue && r.purpose != forRepair && r.last <= s.tip {
		s.requests = slices.Delete(s.requests, i, i+1) // Somebody else was quicker.
		return false
	}
	r.answered, s.changed = true, true
	return true
}

// Receive takes in a reply that was expected and has been checked.
func (s *Syncer) Receive(from chain.PublicKey, reply Checked, now time.Time) {
	i := s.find(from, reply.id)
	if i < 0 {
		return
	}
	r := s.requests[i]
	s.requests = slices.Delete(s.requests, i, i+1)
	s.now, s.changed = now, true
	if err := errors.Join(reply.err, r.mismatch(reply)); err != nil {
		s.ban(r.peer, fmt.Errorf("bad sync reply: %w", err))
		return
	}

	s.Certified(reply.tip)
	if n := len(reply.blocks); n > 0 {
		s.Certified(reply.blocks[n-1].Certified)
	}
	if r.peer.claim == r.claim {
		r.peer.claim = min(r.claim, reply.height) // Unless a newer hint has overtaken the reply.
	}
	s.Hint(from, reply.height, now)

	switch {
	case reply.pruned:
		s.receivePruned(r, reply)
	case r.purpose == forRepair:
		s.receiveRepair(reply)
	default:
		s.rate(r, reply)
		s.keep(r, reply)
	}
}

// mismatch says how a reply fails to be an answer to r.
func (r *request) mismatch(reply Checked) error {
	switch {
	case reply.count() > r.len() && !reply.pruned:
		return fmt.Errorf("%d heights, when %d were asked for", reply.count(), r.len())
	case r.purpose == forHeaders && (reply.pruned || len(reply.blocks) > 0),
		r.purpose != forHeaders && len(reply.headers) > 0:
		return errors.New("not the kind that was asked for")
	case reply.count() == 0:
		return nil
	case reply.pruned && reply.first <= r.first:
		return fmt.Errorf("height %d is called pruned, but the window starts at %d", r.first, reply.first)
	case !reply.pruned && reply.first != r.first:
		return fmt.Errorf("starts at height %d, not %d", reply.first, r.first)
	}
	return nil
}

// owed returns how many of the heights asked for the peer had claimed to have, or all if none.
func (r *request) owed() int {
	if r.has(r.claim) {
		return span{r.first, r.claim}.len()
	}
	return r.len()
}

// rate adapts the pipeline and the peer's standing to how a request went.
func (s *Syncer) rate(r *request, reply Checked) {
	switch {
	case reply.count() < r.owed() && reply.bytes < replyBytes:
		s.strike(r) // Behind, damaged or dribbling: others may do better.
	case r.slow && s.depth > minDepth:
		s.depth--
	case r.slow:
		s.strike(r) // It is not our own requests that are in the way.
	case !r.overdue:
		s.depth = min(s.depth+1, maxDepth)
		if r.sent.After(r.peer.struckAt) {
			r.peer.benchedUntil = time.Time{}
		}
	}
}

// keep holds a reply until its turn, if it brings anything new.
func (s *Syncer) keep(r *request, reply Checked) {
	n := reply.count()
	if n == 0 || (r.purpose == forHeaders) != (s.descent != nil) {
		return
	}
	c := reply.chunk(r.peer)
	if slices.ContainsFunc(s.chunks, func(held chunk) bool { return held.has(c.first) && held.has(c.last) }) {
		return
	}
	if s.chunks = append(s.chunks, c); r.purpose == forHeaders {
		s.headerBytes = reply.bytes / n
	} else {
		s.blockBytes = reply.bytes / n
	}
}

// take removes and returns a chunk that holds a height.
func (s *Syncer) take(height uint64) (chunk, bool) {
	i := slices.IndexFunc(s.chunks, func(c chunk) bool { return c.has(height) })
	if i < 0 {
		return chunk{}, false
	}
	c := s.chunks[i]
	s.chunks = slices.Delete(s.chunks, i, i+1)
	return c, true
}
