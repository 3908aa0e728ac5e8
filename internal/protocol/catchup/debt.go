package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// debt is the part of the [backlog] that lies below a base. Its blocks are those of the backlog's gaps that have not expired.
// Every full node has them, so they are fetched newest first, as fast as the link allows, and the search for them never ends.
//
// Their headers go ahead of them, by a descent. Those of expired blocks wait until the window is whole.
type debt struct {
	syncer *Syncer
	store.Debt
	earliest uint64 // the start of the window, as far as it is known

	descent *descent  // nil unless headers are missing
	asks    bool      // The store has no copy of the next of those, so peers are asked.
	wanted  heights   // blocks for which a reader may be waiting
	blockAt time.Time // when the last block came
	movedAt time.Time // when a block or a header last came, or the debt was first seen

	paid          meter // counts blocks, and then headers
	blocks, bytes uint64
}

// Filling says how far a node is from holding all that lies below its base.
type Filling struct {
	Blocks, Bytes uint64        // of the window that are left; estimates
	Headers       uint64        // that are left, of expired blocks too
	Remaining     time.Duration // until the window is whole, or after that until the headers are here; zero while there is no estimate
}

// follow takes the store's bounds. It reports whether the descent must begin anew, from the header above the missing ones.
func (d *debt) follow(b store.Bounds) (isAstray bool) {
	if d.Debt != b.Debt && d.IsFilling() {
		d.movedAt = d.syncer.clock.now
	}
	d.syncer.clock.changed = d.syncer.clock.changed || d.Debt != b.Debt
	if d.Debt, d.earliest = b.Debt, b.Earliest; b.Unlinked.High == 0 {
		d.descent = nil
		return false
	}
	return d.descent == nil || d.descent.next != b.Unlinked.High && d.syncer.backlog.storing.headers == 0
}

func (d *debt) descendFrom(lowest *chain.Brief) {
	d.descent, d.syncer.clock.changed = newDescent(chain.Proof{Header: lowest.Header()}), true
}

// step hands over the headers that have come, a reply at a time, since commits wait while the store takes them.
func (d *debt) step() {
	s := d.syncer
	if !d.IsFilling() {
		d.movedAt, d.wanted = time.Time{}, nil
		return
	}
	if d.movedAt.IsZero() {
		d.movedAt, d.blockAt = s.clock.now, s.clock.now
	}
	if d.descent != nil && s.backlog.storing.headers < 2 {
		s.out.Linked = d.descent.link(s, d.Unlinked.Low-1, 1)
	}
	position := d.blocks
	if d.Lacks == 0 {
		position = -d.Unlinked.High // Only differences matter, and this one rises too.
	}
	if d.paid.sampledAt.IsZero() || d.paid.descending != (d.Lacks == 0) {
		d.paid = meter{descending: d.Lacks == 0, sampled: position, sampledAt: s.clock.now}
	}
	d.paid.advance(position, s.clock.now)
}

// owed returns the blocks that are still to be fetched.
func (d *debt) owed() heights {
	if b := d.syncer.backlog; b.listed && d.Lacks > 0 {
		return b.gaps.without(heights{{0, d.earliest - 1}})
	}
	return nil
}

func (d *debt) owes(height uint64) bool {
	b := d.syncer.backlog
	return d.Lacks > 0 && height >= d.earliest && b.listed && b.gaps.has(height)
}

// needsHeaders is false while only expired blocks lack theirs, and the window's blocks keep coming.
func (d *debt) needsHeaders() bool {
	return d.descent != nil && d.asks && (d.Lacks == 0 || d.Unplaced().High >= d.earliest || d.syncer.clock.due(d.blockAt.Add(timing.Probe)))
}

// isStuck reports whether the usual peers have brought nothing for a while.
func (d *debt) isStuck() bool {
	return d.IsFilling() && !d.movedAt.IsZero() && d.syncer.clock.due(d.movedAt.Add(timing.Probe))
}

// isPutOff reports whether the blocks above the tip need the link.
func (d *debt) isPutOff() bool {
	s := d.syncer
	return s.target.height > s.tip+timing.MaxLag && !s.meter.isStuck(s.clock.now)
}

// pick returns the start of the highest run that fits a reply, and that a peer has not been asked for in vain.
func (d *debt) pick(p *peer, h heights) uint64 {
	s := d.syncer
	if !s.backlog.mayAsk(p) {
		return 0
	}
	unasked := h.without(p.sweep.asked)
	if len(unasked) == 0 {
		return s.backlog.inquiry.undenied(p, h)
	}
	run := unasked[len(unasked)-1]
	return run.last + 1 - min(uint64(run.len()), s.pipeline.fitting(s.pipeline.blockBytes, maxBlocks))
}

func (d *debt) hasRoom() bool {
	s := d.syncer
	collecting, _ := s.Collector.find(s.tip + 1)
	return collecting+s.pipeline.countOptional() < max(s.pipeline.depth, backlogDepth) && !s.backlog.isWriterBusy()
}

// took counts a block that has come.
func (d *debt) took(b chain.Block) {
	if now := d.syncer.clock.now; b.Header().Height >= d.earliest {
		d.blocks, d.bytes, d.blockAt, d.movedAt = d.blocks+1, d.bytes+uint64(chain.SizeOf(b.Header().Blobs)), now, now
	}
}

func (d *debt) progress() (f Filling) {
	if !d.IsFilling() {
		return f
	}
	s, left := d.syncer, slices.Clone(d.syncer.backlog.gaps)
	left.remove(span{0, d.earliest - 1})
	if d.Unlinked.High > 0 {
		f.Headers = d.Unlinked.High + 1 - d.Unlinked.Low
	}
	if tip := s.anchor; d.Unlinked.High >= d.earliest && tip.Elapsed > s.charter.Retention.Duration { // The start of the window is not known yet.
		left.remove(span{0, min(d.Unlinked.High, uint64(float64(tip.Height)*(1-s.charter.Retention.Seconds()/tip.Elapsed.Seconds())))})
	}
	if f.Blocks = uint64(left.count()); d.blocks > 0 {
		f.Bytes = uint64(float64(f.Blocks) * float64(d.bytes) / float64(d.blocks))
	}
	if d.paid.rate > 0 {
		f.Remaining = time.Duration(min(float64(cmp.Or(f.Blocks, f.Headers))/d.paid.rate, 1e9) * float64(time.Second))
	}
	return f
}
