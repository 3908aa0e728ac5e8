package catchup

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// backlog is the missing heights below the tip. The store takes them at any time, so nothing waits for them.
// A height stays until it has come or this node has pruned it, even if no peer has it, because an archive may connect later.
type backlog struct {
	syncer *Syncer

	damaged   heights   // on disk
	urgent    heights   // those of them for which a reader may be waiting
	damagedAt time.Time // since when any has been

	news    news
	inquiry inquiry

	older  span    // the store's; see [store.Bounds]
	gaps   heights // skipped in jumps, although the node is to keep them; until they are listed, all of older
	listed bool
	stale  bool      // The node has jumped, and the store has not been asked since.
	gaveAt time.Time // when a peer last filled a gap

	debt    debt
	storing storing

	renewedAt time.Time // when the last contact answered after [Syncer.RenewSearch]

	adopting
}

// adopting is what an [adopter] has told the backlog.
type adopting struct {
	adoptions int     // that are under way; see [store.Adoption]
	unplaced  heights // of which an adoption has left blobs in the files that are set aside
	unread    heights // of which it may have, since it has failed
}

// sweep is how far a peer has been asked for the backlog, from the oldest height upward, since those are pruned first.
// Its word that it lacks a run counts for that peer alone.
type sweep struct {
	asked     heights // in vain, since the sweep began
	lacks     heights // those of which it has said, in any sweep, that it does not hold them
	search    uint32  // its word that it is looking for some of them itself; see [backlog.search]
	movedAt   time.Time
	repeats   int  // sweeps in a row that have brought nothing new
	isEvasive bool // In this sweep it has neither given nor denied some block.
	isOwed    bool // since [Syncer.RenewSearch], until it has been asked for every gap
}

// Repair asks for a block that is damaged, or lacking below a base, to be fetched before any others, since a reader may be waiting for it.
//
// No block is turned away, or old damage that nobody can repair would shut out new damage that
// anybody can. The oldest single block makes room instead, and comes back if the store has found it damaged.
func (s *Syncer) Repair(height uint64) {
	if d := &s.backlog.debt; d.owes(height) || s.backlog.storing.heights.has(height) {
		if d.owes(height) && !d.Unplaced().Has(height) && len(d.wanted) < maxRepairs {
			d.wanted.add(span{height, height})
			s.clock.changed = true
		}
		return
	}
	if b := s.backlog; len(b.urgent) >= maxRepairs && !b.urgent.has(height) {
		if oldest := b.urgent[0]; slices.Contains(b.damaged, oldest) {
			b.damaged.remove(oldest)
			b.news.hasDropped = true
		}
		b.urgent = b.urgent[1:]
	}
	s.RepairRun(height, height)
	s.backlog.urgent.add(span{height, height})
}

// RepairRun asks for the blocks from first through last to be fetched again.
func (s *Syncer) RepairRun(first, last uint64) {
	s.backlog.news.unrecorded.add(span{first, last})
	s.backlog.listRepair(span{first, last})
}

func (b *backlog) listRepair(run span) {
	s := b.syncer
	for _, fresh := range (heights{run}).without(s.backlog.damaged) {
		for _, p := range s.peers {
			p.sweep.asked.remove(fresh)
			p.sweep.lacks.remove(fresh)
			p.sweep.repeats = 0
		}
		s.backlog.inquiry.forget(fresh)
		s.backlog.damaged.add(fresh)
		s.backlog.inquiry.hasNews = true // A node without peers needs nobody's word.
	}
	s.clock.changed = true
}

// prune drops the damaged blocks below a height, which this node no longer keeps.
func (b *backlog) prune(below uint64) {
	b.damaged.remove(span{0, below - 1})
	b.urgent.remove(span{0, below - 1})
	b.inquiry.lost.remove(span{0, below - 1})
	b.debt.wanted.remove(span{0, b.debt.earliest - 1})
}

// skipped takes the store's older blocks. It returns true if they include new ones, whose gaps must then be passed to [backlog.list].
func (b *backlog) skipped(older store.Span) bool {
	fresh := older.High != b.older.last || older.Low < b.older.first
	if fresh {
		b.gaps, b.listed, b.gaveAt = nil, false, time.Time{}
		b.gaps.add(span{older.Low, older.High})
		for _, p := range b.syncer.byKey {
			p.sweep = sweep{}
		}
		b.syncer.fastForward.scout.restart()
	}
	b.gaps.remove(span{0, older.Low - 1})
	b.older, b.stale = span{older.Low, older.High}, false
	return fresh
}

// list takes the gaps among the older blocks that end at a height. It does nothing if the node has jumped again since.
func (b *backlog) list(through uint64, gaps []store.Span) {
	if through == b.older.last {
		b.gaps, b.listed, b.syncer.clock.changed = nil, true, true
		for _, gap := range gaps {
			b.gaps.add(span{max(gap.Low, b.older.first), gap.High})
		}
		b.gaps = b.gaps.without(b.storing.heights)
	}
}

// needs has a second peer asked soon if the first is not proven.
func (b *backlog) needs() (all []need) {
	s := b.syncer
	if len(b.damaged) == 0 {
		b.damagedAt = time.Time{}
	} else if b.damagedAt.IsZero() {
		b.damagedAt = s.clock.now
	}
	add := func(h heights, window time.Duration, pick func(*peer, heights) uint64, room func() bool) {
		h.remove(span{b.debt.Unplaced().Low, b.debt.Unplaced().High})
		for _, r := range s.pipeline.requests {
			if r.optional && r.isUnderWay() && (r.answered || s.Chooser.standingOf(r.peer) == proven || !s.clock.due(r.sent.Add(timing.SyncHedge))) {
				h.remove(r.span)
			}
		}
		for _, c := range s.Collector.blocks {
			h.remove(c.span)
		}
		all = append(all, need{heights: b.storable(h), terms: terms{partial: true, optional: true, window: window}, pick: pick, room: room})
	}
	if len(b.debt.wanted) > 0 { // It goes on top of the requests that fill the pipeline.
		add(slices.Clone(b.debt.wanted), 0, b.pick, func() bool { return s.pipeline.countOptional() < maxDepth+backlogDepth && !b.isWriterBusy() })
	}
	if len(b.damaged) > 0 {
		add(slices.Clone(b.urgent), 0, b.pick, b.hasRoom)
		add(b.damaged.without(b.urgent), 0, b.pick, b.hasRoom)
	}
	if b.debt.IsFilling() && !b.debt.isPutOff() {
		if b.debt.needsHeaders() {
			all = append(all, b.debt.descent.need(s, b.debt.Unlinked.Low-1))
		}
		add(b.debt.owed().without(b.debt.wanted), 0, b.debt.pick, b.debt.hasRoom)
	}
	if b.listed && s.fastForward.archive {
		add(b.expired(), math.MaxInt64, b.pick, b.hasRoom)
	} else if b.listed {
		add(b.expired(), s.fastForward.window, b.pick, b.hasRoom)
	}
	return all
}

// expired returns the gaps that are no part of the [debt], and that only a node which keeps more may have.
func (b *backlog) expired() heights {
	return b.gaps.without(heights{{cmp.Or(b.debt.earliest, endless), endless}})
}

func (b *backlog) hasRoom() bool {
	collecting, _ := b.syncer.Collector.find(b.syncer.tip + 1)
	return collecting < backlogDepth && b.syncer.pipeline.hasSpareRoom() && !b.isWriterBusy()
}

func (b *backlog) pick(p *peer, h heights) uint64 {
	if !b.mayAsk(p) {
		return 0
	} else if height := h.outside(p.sweep.asked); height > 0 {
		return height
	}
	return b.inquiry.undenied(p, h)
}

// mayAsk reports whether a peer may get another request. It begins the next sweep if that is due.
func (b *backlog) mayAsk(p *peer) bool {
	switch load := b.syncer.pipeline.load(p); {
	case load > 0 && b.syncer.Chooser.standingOf(p) != proven:
		return false
	case load == 0 && len(p.sweep.asked) > 0 && b.isDue(p.sweep):
		p.sweep.asked, p.sweep.repeats, p.sweep.isEvasive = nil, p.sweep.repeats+1, false
	}
	return true
}

// isDue reports whether the rest after a sweep is over, which doubles each time. It stays short while the peer may hold a block that is damaged or owed,
// and while it is searching, since readers wait for that search to end, and word of its end moves by one hop a sweep.
func (b *backlog) isDue(w sweep) bool {
	first, longest := 2*timing.Probe, timing.LongestTourRest
	if b.damaged.outside(w.lacks) > 0 || b.debt.Lacks > 0 {
		first, longest = timing.SyncHedge, max(timing.SyncTimeout, timing.SyncHedge*time.Duration(len(b.syncer.peers)))
	}
	if w.search > 0 {
		first, longest = min(first, timing.Probe/5), min(longest, 2*timing.Probe)
	}
	return b.syncer.clock.due(w.movedAt.Add(min(first<<min(w.repeats, 16), longest)))
}

// refused takes a reply without the first block that was asked for. If the peer lacks that, it has shown the next that it has.
func (b *backlog) refused(r *request, reply Checked) {
	w, run := &r.peer.sweep, span{r.first, r.first}
	if r.window > 0 && (reply.search > 0 || !w.asked.has(b.gaps.from(1))) && reply.search != w.search {
		w.search, w.repeats = reply.search, 0 // Word that goes round a ring must die out soon.
		if c := b.syncer.fastForward.scout.find(r.peer.key); c != nil {
			c.isSearching = w.search > 0
		}
	}
	edge := min(max(reply.first, reply.edge), endless)
	switch {
	case r.form == asRows: // See [Collector.settle].
	case reply.withholds && !reply.owes, reply.isUnjudged:
		w.isEvasive = true
	case reply.pruned && edge > 0:
		if b.inquiry.deny(r.peer, span{r.first, edge - 1}); reply.search == 0 {
			r.peer.denials.pruned.add(span{r.first, edge - 1})
		}
	case reply.height < r.first:
		b.inquiry.deny(r.peer, r.span)
	default:
		b.inquiry.deny(r.peer, run)
	}
	switch {
	case reply.withholds && b.debt.owes(r.first): // It may be filling too, and have the blocks below.
		w.lacks, run = nil, r.span
	case reply.withholds: // It shows no block, and may hold them all.
		w.lacks = nil
		return
	case reply.pruned && edge > 0:
		run.last = edge - 1
		w.lacks.add(run)
	case reply.height < r.first:
		run.last = b.syncer.tip
		w.lacks.add(span{r.first, b.older.last})
	case r.form == asBlocks:
		run.last += b.stride(r.first)
	}
	b.pass(r.peer, run)
}

// stride returns how many heights to pass over after one that is damaged at a peer. It grows with the length of the run
// so far, so that blocks which nobody has do not hide those behind them, and is drawn by lot, so that later sweeps find the rest.
func (b *backlog) stride(height uint64) uint64 {
	for _, h := range []heights{b.damaged, b.gaps} {
		if i := h.index(height); h.has(height) && height < h[i].last {
			return min(b.syncer.Chooser.Rand.Uint64N(height-h[i].first+1), h[i].last-height-1)
		}
	}
	return 0
}

func (b *backlog) pass(p *peer, run span) {
	p.sweep.asked.add(run)
	p.sweep.movedAt = b.syncer.clock.now
	if p.sweep.isOwed && b.gaps.outside(p.sweep.asked) == 0 {
		p.sweep.isOwed, b.renewedAt = false, b.syncer.clock.now
	}
}

// take has a verified block below the tip stored, if it is missing.
func (b *backlog) take(from *peer, block chain.Block) {
	s, height := b.syncer, block.Header().Height
	switch {
	case b.debt.Unplaced().Has(height):
		return
	case b.gaps.has(height) && b.listed:
		s.out.Older = append(s.out.Older, block)
		b.debt.took(block)
	case b.damaged.has(height):
		s.out.Repairs = append(s.out.Repairs, block)
	default:
		return
	}
	if from.sweep.lacks.has(height) { // It has come by more.
		from.sweep.lacks = nil
	}
	if from.denials.heights.has(height) {
		from.denials = denials{}
	}
	from.sweep.movedAt, from.sweep.repeats = s.clock.now, 0
	b.remove(height)
}

// repaired takes a height whose blobs have come without their certificate. A peer that was passed over for that may have the next ones too.
func (b *backlog) repaired(height uint64) {
	for _, p := range b.syncer.peers {
		if w := &p.sweep; w.asked.has(height) && !w.lacks.has(height) {
			w.asked.remove(span{height + 1, height + 1})
			w.repeats = 0
			b.syncer.fastForward.scout.gave(p.key, b.syncer.clock.now)
		}
	}
	b.remove(height)
}

func (b *backlog) remove(height uint64) {
	if b.gaps.has(height) {
		b.gaveAt = b.syncer.clock.now
	}
	for _, h := range []*heights{&b.gaps, &b.damaged, &b.urgent, &b.news.unrecorded, &b.debt.wanted} {
		h.remove(span{height, height})
	}
	b.syncer.clock.changed = true
}

// sample returns the urgent blocks, and up to limit other damaged ones from a height on.
// It also returns the height at which to go on, which is zero if no others are left.
func (b *backlog) sample(from uint64, limit int) (some heights, next uint64) {
	some, others := slices.Clone(b.urgent), b.damaged.without(b.urgent)
	for next = others.from(from); next > 0 && limit > 0; next, limit = others.from(next+1), limit-1 {
		some.add(span{next, next})
	}
	return some, next
}

// unavailable counts the damaged blocks that every connected peer has pruned.
func (b *backlog) unavailable() int {
	if len(b.damaged) == 0 || len(b.syncer.peers) == 0 {
		return 0
	}
	gone := b.damaged
	for _, p := range b.syncer.peers {
		gone = gone.without(heights{{1, endless}}.without(p.sweep.lacks))
	}
	return gone.count()
}
