package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// need is a part of the missing heights, and how to ask for it. Each Step works the needs out
// afresh from what is held and under way, so a short, lost or late reply needs no record of a retry.
type need struct {
	heights
	terms
	pick   func(*peer, heights) uint64 // the height that a peer may be asked for, if any
	room   func() bool                 // for another request
	urgent uint64                      // is asked for even without room, since all else waits for it
}

// terms say what a request asks for, and what its peer owes.
type terms struct {
	form     form
	partial  bool          // Blobs without the rest of their block are of use, or headers with their references.
	window   time.Duration // Blocks that are well past it count as pruned.
	optional bool          // An honest peer may lack these blocks whatever its height, so it may refuse.
	below    bool          // It is for the headers below a base.
	shared   bool          // It is for a single block, among nodes that are behind together.
}

type form uint8

const (
	asBlocks form = iota
	asHeaders
	asRows
)

// fetcher is the part of a [Syncer] that turns the missing heights into requests.
type fetcher struct{ syncer *Syncer }

// request asks for all that is missing, the most pressing first.
func (f fetcher) request() {
	s := f.syncer
	s.pipeline.clogged = !s.Chooser.Fed && s.target.height > s.tip+2 && !s.clock.due(s.Chooser.fedAt.Add(timing.SyncTimeout))
	s.pipeline.expire(&s.clock, s.tip, s.Chooser.giveUp)
	var all []need
	if s.descent != nil {
		all = append(all, s.descent.need(s, s.tip))
	}
	all = append(all, s.fastForward.bridge.need(), s.fastForward.reserve.need())
	switch {
	case s.descent != nil && !s.descent.aside, s.fastForward.bridge.offeredBy != nil:
	case s.descent == nil && s.fastForward.bridge.first == 0 && s.Sharer.shares():
		all = append(all, s.Sharer.needs()...)
	default:
		all = append(all, f.ahead())
	}
	for _, n := range slices.Concat(all, s.Collector.needs(), s.backlog.needs()) {
		f.fetch(n)
	}
}

// fetch is the one loop that makes requests: while there is room, it asks the best peer that may have any of the heights.
func (f fetcher) fetch(n need) {
	s := f.syncer
	for len(n.heights) > 0 {
		if !n.room() {
			if !n.has(n.urgent) {
				return
			} else if n.heights = (heights{n.heights[n.index(n.urgent)]}); n.shared || n.form == asRows {
				n.heights[0].last = n.urgent
			}
		}
		o, found := s.Chooser.choose(n)
		if !found {
			return
		}
		r := f.portion(n, o)
		if f.send(r); r.form != asRows || !s.Collector.hasUnasked(r.part.block) {
			n.remove(r.span)
		}
		if r.has(n.urgent) {
			n.urgent = 0
		}
	}
}

// ahead returns the blocks above the tip. The next is always worth a request, which tests a claim. The others must be known to exist.
func (f fetcher) ahead() need {
	s := f.syncer
	next := s.next()
	n := need{heights: f.missing(span{next, endless}), terms: terms{window: s.fastForward.askedWindow()}, urgent: next}
	n.room = func() bool {
		return s.descent == nil && s.fastForward.bridge.first == 0 && s.pipeline.hasRoom(asBlocks, s.pipeline.chunks.bytes()+s.Collector.bytesAhead())
	}
	n.pick = func(p *peer, h heights) uint64 {
		if height := h[0].first; (height == next || height <= s.target.height) && !s.Collector.isSending(p, height) {
			return f.mayServe(p, height)
		}
		return 0
	}
	return n
}

// missing returns those of some heights above the tip that are neither held nor under way.
func (f fetcher) missing(bounds span) heights {
	s := f.syncer
	h := s.pipeline.unasked(s.pipeline.chunks.absent(bounds), asBlocks)
	for _, c := range s.Collector.blocks {
		if !c.certified.IsZero() {
			h.remove(c.span)
		}
	}
	return h
}

// mayServe returns a height above the tip if a peer may be asked for it now, and otherwise zero.
func (f fetcher) mayServe(p *peer, height uint64) uint64 {
	s := f.syncer
	if p.pruned < s.next() && (p.claims(height) || height <= s.target.height) && s.Chooser.liveHadItsChance(p, height) {
		return height
	}
	return 0
}

// portion returns the request for as much as fits a reply, from the height of an offer on. Headers go downward from it.
func (f fetcher) portion(n need, o offer) *request {
	s, run := f.syncer, n.heights[n.index(o.height)]
	r := &request{span: span{o.height, o.height}, terms: n.terms, peer: o.peer, timeout: timing.SyncTimeout}
	nearTip := s.target.height <= s.tip+2 && n.form != asHeaders && !n.optional && !n.shared
	if nearTip {
		r.timeout = timing.SyncHedge + s.Chooser.Patience
	}
	switch {
	case n.form == asRows:
		r.part = s.Collector.portion(o.height)
	case n.form == asHeaders:
		r.first = o.height + 1 - min(o.height+1-run.first, s.pipeline.fitting(s.pipeline.headerBytes, maxHeaders))
	case n.shared:
		if !o.isFar() {
			s.Sharer.swapped.add(r.span)
		}
	case n.optional:
		r.last = min(run.last, o.height+s.pipeline.fitting(s.pipeline.blockBytes, maxBlocks)-1)
	default:
		reach := s.target.height
		if claim := min(o.claim, endless); claim > s.tip+1 {
			// The peer will have more by the time that it is asked. A node that got only
			// what it had heard of would trail a fast chain by a round trip for good.
			reach = claim + overshoot
		} else if o.claims(o.height) {
			reach = claim
		}
		r.last = min(run.last, max(reach, o.height), o.height+s.pipeline.fitting(s.pipeline.blockBytes, maxBlocks)-1)
	}
	return r
}

func (f fetcher) send(r *request) {
	s := f.syncer
	r.id, r.claim, r.misses, r.sent = s.Chooser.Rand.Uint64(), r.peer.claim, r.peer.misses, s.clock.now
	s.pipeline.requests = append(s.pipeline.requests, r)
	if s.clock.wakeAt(s.pipeline.deadline(r)); r.optional {
		s.clock.wakeAt(r.sent.Add(timing.SyncHedge)) // See [backlog.needs].
	}
	s.out.Requests = append(s.out.Requests, Request{r.peer.key, &wire.SyncRequest{
		ID: r.id, From: r.first, Count: r.len(), Rows: r.part.rows, HeadersOnly: r.form == asHeaders,
		WantTip: r.claim > max(s.target.height, r.last, s.tip+1), Window: r.window, Partial: r.partial,
	}})
}

// Request is a message to send.
type Request struct {
	To      chain.PublicKey
	Message *wire.SyncRequest
}
