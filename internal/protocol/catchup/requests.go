package catchup

import (
	"errors"
	"fmt"
	"math"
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
	forOlder
	forReserve
	forBridge
	forBridgeHeaders
	forRows
	forSendersRows
)

// isAside reports whether a request is outside the usual run of those above the tip, and for what no peer need have.
func (p purpose) isAside() bool { return p != forBlocks && p != forHeaders && p != forRows }

func (p purpose) takesDamaged() bool { return p == forRepair || p == forOlder || p == forBridge }

func (p purpose) isForHeaders() bool { return p == forHeaders || p == forBridgeHeaders }

type request struct {
	span
	id       uint64 // random, or a late reply to an earlier run of this node could pass for a false one to this
	purpose  purpose
	peer     *peer
	claim    uint64 // the peer's, when it was asked
	wanted   int    // how many heights a peer that is not behind would send
	wary     bool   // this node was
	shared   bool   // it is for a single block, among nodes that are behind together
	part     part
	sent     time.Time
	deadline time.Time
	slow     bool // it was unanswered for longer than is prompt; checking the reply does not count
	lagging  bool // the window was full of later blocks from others, and waited for it
	overdue  bool // its heights may be asked of others, but a reply is still welcome
	answered bool // the reply is being checked
}

// part is some rows of a block.
type part struct {
	block *collection // nil unless the request is for rows
	rows  chain.Set
	bytes int // of their blobs
}

// slowAt returns when an answer stops being prompt.
func (r *request) slowAt() time.Time { return r.sent.Add(transit(r.part.bytes) + timing.SyncPrompt) }

func (s *Syncer) send(p *peer, why purpose, heights span, timeout time.Duration) *request {
	r := &request{span: heights, purpose: why, peer: p}
	r.dispatch(s, timeout)
	return r
}

// dispatch sends a request that says what is asked of whom.
func (r *request) dispatch(s *Syncer, timeout time.Duration) {
	p, why, heights := r.peer, r.purpose, r.span
	r.id, r.claim, r.wanted, r.wary = s.Chooser.Rand.Uint64(), p.claim, heights.len(), s.Chooser.isWary()
	r.sent, r.deadline = s.clock.now, s.clock.now.Add(transit(r.part.bytes)+timeout)
	s.pipeline.requests = append(s.pipeline.requests, r)
	s.clock.wakeAt(r.deadline)
	s.clock.wakeAt(r.slowAt())
	var window time.Duration
	switch {
	case why == forBlocks && !s.rebase.archive, why == forBridge && s.rebase.mayJump(s.tip):
		window = s.charter.Retention.Duration
	case why == forOlder && !s.rebase.archive:
		window = s.rebase.window
	case why == forOlder:
		window = math.MaxInt64
	}
	s.out.Requests = append(s.out.Requests, Request{p.key, &wire.SyncRequest{
		ID: r.id, From: heights.first, Count: heights.len(), Rows: r.part.rows, HeadersOnly: why.isForHeaders(),
		WantTip: p.claim > max(s.target.height, heights.last, s.tip+1), Window: window, Partial: why.takesDamaged() || why == forHeaders && s.descent != nil && s.descent.whole,
	}})
}

// bringsBlobs reports whether a reply's time says anything of this node's link.
func bringsBlobs(reply *wire.SyncReply, r *request) bool {
	return len(reply.Blocks) > 0 && !isBare(reply.Blocks[len(reply.Blocks)-1]) || r.part.block != nil && len(reply.Intact) > 0
}

// Expects reports whether a reply is worth checking. It says so once for each
// request, and then the caller must pass the result of [Check] to [Syncer.Receive].
func (s *Syncer) Expects(from chain.PublicKey, reply *wire.SyncReply) bool {
	i := s.pipeline.find(from, reply.ID)
	if i < 0 || s.pipeline.requests[i].answered {
		return false
	}
	r := s.pipeline.requests[i]
	if bringsBlobs(reply, r) && !r.shared {
		s.pipeline.noteTime(s.clock.seen.Sub(r.sent))
	}
	if r.overdue && !r.purpose.isAside() && r.last <= s.tip {
		s.pipeline.requests = slices.Delete(s.pipeline.requests, i, i+1) // Somebody else was quicker.
		return false
	}
	r.answered, s.clock.changed = true, true
	return true
}

// Receive takes in a reply that was expected and has been checked.
func (s *Syncer) Receive(from chain.PublicKey, reply Checked, now time.Time) {
	i := s.pipeline.find(from, reply.id)
	if i < 0 {
		return
	}
	r := s.pipeline.requests[i]
	s.pipeline.requests = slices.Delete(s.pipeline.requests, i, i+1)
	s.clock.now, s.clock.changed = now, true
	if err := errors.Join(reply.err, r.mismatch(reply)); err != nil {
		s.ban(r.peer, fmt.Errorf("bad sync reply: %w", err))
		return
	}

	s.Certified(reply.tip)
	if n := len(reply.blocks); n > 0 {
		s.Certified(reply.blocks[n-1].Certified)
	}
	s.Certified(reply.large.certified)
	if r.peer.claim == r.claim {
		r.peer.claim = min(r.claim, reply.height) // Unless a newer hint has overtaken the reply.
	}
	s.Hint(from, reply.height, now)
	switch {
	case r.part.block != nil:
		if err := s.Collector.receive(r, reply); err != nil {
			s.ban(r.peer, fmt.Errorf("bad sync reply: %w", err))
		}
	case reply.large.header != nil:
		s.Chooser.judge(r, reply)
		s.Collector.park(r, reply)
	default:
		s.Chooser.judge(r, reply)
		r.deliver(s, reply)
	}
}

// deliver gives a reply whose blocks are whole to the job that asked for it.
func (r *request) deliver(s *Syncer, reply Checked) {
	now := s.clock.now
	if !reply.pruned && len(reply.blocks) > 0 {
		s.rebase.scout.gave(r.peer.key, now)
	}
	if r.purpose == forBlocks {
		s.noteLack(r, reply)
		s.rebase.bridge.noteRefusal(r, reply)
		s.rebase.reserve.noteRefusal(r, reply)
	}
	switch {
	case r.purpose == forOlder:
		s.rebase.backlog.receive(r, reply)
	case r.purpose == forReserve:
		s.rebase.reserve.receive(r, reply)
	case r.purpose == forBridge || r.purpose == forBridgeHeaders:
		s.rebase.bridge.receive(r, reply)
	case reply.pruned:
		s.receivePruned(r, reply)
	case r.purpose == forRepair:
		s.out.Repairs = append(s.out.Repairs, s.repairs.receive(reply)...)
		s.pipeline.noteSizes(reply)
		if len(reply.left.Blobs) > 0 && s.repairs.has(r.first) {
			s.out.Salvaged = append(s.out.Salvaged, reply.salvage(r.first))
		}
	default:
		s.pipeline.rate(r, reply, now)
		if (r.purpose == forHeaders) == (s.descent != nil) {
			s.pipeline.keep(r, reply)
			s.Sharer.noteBlocks(reply)
		}
	}
}

// mismatch says how a reply fails to be an answer to r.
func (r *request) mismatch(reply Checked) error {
	switch {
	case r.part.block != nil && (reply.count() > 0 || reply.pruned || reply.large.header != nil):
		return errors.New("more than the rows that were asked for")
	case reply.left.Header != nil && (reply.left.Header.Height != r.first || reply.count() > 0 || reply.pruned || !r.purpose.takesDamaged()):
		return errors.New("a damaged block that was not asked for")
	case reply.count() > r.len() && !reply.pruned:
		return fmt.Errorf("%d heights, when %d were asked for", reply.count(), r.len())
	case r.purpose.isForHeaders() && (reply.pruned || len(reply.blocks) > 0 || reply.large.header != nil),
		!r.purpose.isForHeaders() && len(reply.headers) > 0:
		return errors.New("not the kind that was asked for")
	case reply.edge > 0 && reply.edge <= r.first:
		return fmt.Errorf("height %d is called pruned, but the window starts at %d", r.first, reply.edge)
	case reply.count() == 0:
		return nil
	case reply.pruned && reply.first <= r.first:
		return fmt.Errorf("height %d is called pruned, but the window starts at %d", r.first, reply.first)
	case r.purpose.isForHeaders() && reply.withholds && r.has(reply.first) && r.has(reply.first+uint64(reply.count())-1):
		return nil // A peer that rebuilds its index may lack the lower ones.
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
