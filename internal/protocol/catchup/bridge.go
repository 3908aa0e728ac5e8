package catchup

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// bridge takes the tip to a block that is not its child: over heights that have expired, over blocks whose certificates every peer has lost, or both.
//
// A descent first links their headers. The blobs of the blocks without certificates then go to the store one after
// another, until a block comes with its certificate, and all are committed with that one. It begins anew whenever the tip moves.
type bridge struct {
	syncer *Syncer
	tip    uint64

	refusedAt   time.Time // when a peer that is past the next block first could not send it
	linked      uint64    // The store has the headers between the tip and this height.
	first, next uint64    // The heights below first have expired, and the store has the blobs from there to just below next. Both are zero until that is so.
	offeredBy   *peer     // whose blobs the store has yet to judge
}

// Bridged is a certified block, and the first of those below it whose blobs the store has taken without
// their certificates, if any. The heights between the tip and that one have expired, unless it is a base.
type Bridged struct {
	First  uint64
	End    chain.Block
	IsBase bool
}

// isNeeded reports whether the other peers have had a trial to send the next block whole.
func (b *bridge) isNeeded(now time.Time) bool {
	return !b.refusedAt.IsZero() && now.Sub(b.refusedAt) >= timing.SyncTrial
}

// need asks one peer at a time for the blobs of the block that it could not send.
func (b *bridge) need() need {
	s := b.syncer
	if !b.isNeeded(s.clock.now) || s.descent != nil || b.offeredBy != nil {
		return need{}
	}
	n := need{heights: s.fetcher.missing(span{s.next(), s.Target() - 1}), terms: terms{partial: true, optional: true}}
	for _, c := range s.Collector.blocks {
		n.remove(c.span)
	}
	if s.fastForward.mayJump() {
		n.window = s.charter.Retention.Duration
	}
	n.room = func() bool {
		return s.pipeline.count(func(r *request) bool { return r.partial && r.first > s.tip && r.isUnderWay() }) == 0
	}
	n.pick = func(p *peer, h heights) uint64 {
		if h.has(p.blobsOf) && (p.blobsOf == s.next() || s.fastForward.mayJump()) {
			return p.blobsOf
		}
		return 0
	}
	return n
}

// offer has the store judge a block without its certificate, if that follows the tip, the last one, or an expired one.
func (b *bridge) offer(from *peer, left Salvage) {
	s, h := b.syncer, left.Header
	follows := h.Height == b.next || h.Height == s.next() && h.Parent == s.anchor.Hash
	jumps := h.Height > s.next() && s.fastForward.mayJump() && s.fastForward.followsExpired(h.Anchor())
	switch from.blobsOf = 0; {
	case len(left.Blobs) != len(h.Blobs) || !follows && !jumps || h.Height >= s.target.height:
		s.Chooser.demote(from, failed)
	case s.descent != nil || b.offeredBy != nil:
	case h.Height >= b.linked:
		from.blobsOf, s.descent = h.Height, newDescent(s.target.proof)
		s.descent.aside = true
	default:
		s.out.Shelve, b.offeredBy = append(s.out.Shelve, left), from
	}
}

func (b *bridge) shelved(height uint64, taken bool) {
	switch p := b.offeredBy; {
	case p == nil:
	case !taken:
		b.syncer.Chooser.demote(p, failed)
	case height != b.next:
		b.first = height
		fallthrough
	default:
		b.next, p.blobsOf = height+1, height+1
	}
	b.offeredBy = nil
}

// cross ends the bridge if its next block has come with its certificate.
func (b *bridge) cross() {
	s := b.syncer
	if c, found := s.pipeline.chunks.find(b.next); found && b.tip == s.tip {
		s.out.Bridged, s.tip = &Bridged{b.first, c.blocks[b.next-c.first], s.fastForward.joiner.isJoining()}, b.next
		s.fastForward.joiner.base = chain.Proof{}
		if b.first < b.next {
			s.RepairRun(b.first, b.next-1) // A peer that has the certificates may yet come.
		}
		s.backlog.stale = b.first > b.tip+1
	}
}
