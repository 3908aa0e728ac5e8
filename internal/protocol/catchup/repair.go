package catchup

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// repairs lists the committed blocks that must be fetched again, as runs of heights.
// A block stays listed until it has been fetched or this node has pruned it, even
// if no peer has it, because an archive may connect later.
//
// Repairs go round the peers by themselves and bench nobody, so a block that is
// lost everywhere cannot slow down the fetching of new ones.
type repairs []repair // in the order in which they are asked for

type repair struct {
	span
	turn    int // picks the peer to ask next
	misses  int // requests since the start of the run last moved
	retryAt time.Time
	single  bool // it came from [Syncer.Repair]
	inRun   bool // and its block is in a listed run as well
}

// Repair asks for a damaged block to be fetched again before any others, since a reader may be waiting for it.
//
// No block is turned away, or old damage that nobody can mend would shut out new damage that
// anybody can. The oldest single block makes room instead, and its run or the scrub still has it.
func (s *Syncer) Repair(height uint64) {
	if height == 0 {
		return
	}
	r := repair{span: span{height, height}, single: true}
	if i := slices.IndexFunc(s.repairs, func(q repair) bool { return q.span == r.span }); i >= 0 {
		r = s.repairs[i]
		s.repairs = slices.Delete(s.repairs, i, i+1)
	} else {
		s.repairs.makeRoom()
		r.inRun = s.repairs.has(height)
	}
	s.repairs, s.clock.changed = slices.Insert(s.repairs, 0, r), true
}

func (l *repairs) makeRoom() {
	singles, oldest := 0, -1
	for i, r := range *l {
		if !r.single {
			continue
		}
		if singles++; oldest < 0 || r.first < (*l)[oldest].first {
			oldest = i
		}
	}
	if singles >= maxRepairs {
		*l = slices.Delete(*l, oldest, oldest+1)
	}
}

// RepairRun asks for the blocks from first through last to be fetched again. Those that are already listed keep their place.
func (s *Syncer) RepairRun(first, last uint64) {
	fresh := repairs{{span: span{first, last}}}
	for _, r := range s.repairs {
		fresh.remove(r.span)
	}
	s.repairs, s.clock.changed = append(s.repairs, fresh...), true
}

// Pruned reports that this node no longer keeps the blocks below a height, so that they need no repair.
func (s *Syncer) Pruned(below uint64) { s.repairs.remove(span{0, below - 1}) }

func (s *Syncer) requestRepairs() {
	if len(s.repairs) == 0 {
		return
	}
	gone := prunedEverywhere(s.peers)
	for busy := len(s.pipeline.underWay(forRepair, s.tip)); busy < repairDepth && len(s.peers) > 0; busy++ {
		i := slices.IndexFunc(s.repairs, func(r repair) bool { return r.last > gone && s.clock.due(r.retryAt) })
		if i < 0 {
			return
		}
		r := s.repairs[i]
		holders := slices.DeleteFunc(slices.Clone(s.peers), func(p *peer) bool { return p.pruned.forRepair >= r.last })
		for _, p := range s.Chooser.forRepair(holders, r) {
			s.send(p, forRepair, r.portion(p, fitting(s.pipeline.blockBytes, maxBlocks)), timing.SyncTimeout)
		}
		r.turn, r.misses = r.turn+1, r.misses+1
		r.retryAt = s.clock.now.Add(min(timing.SyncHedge*time.Duration(r.misses), timing.SyncTimeout))
		s.repairs = append(slices.Delete(s.repairs, i, i+1), r)
		s.clock.wakeAt(r.retryAt)
	}
}

// portion returns the heights to ask a peer for. The oldest go first, because peers prune them first.
// After a miss it starts a half, a quarter, three quarters and so on of the way through the
// run, so that blocks which nobody has do not hide the ones behind them.
func (r repair) portion(p *peer, limit uint64) span {
	first := max(r.first, p.pruned.forRepair+1)
	skipped, _ := bits.Mul64(r.last-first+1, bits.Reverse64(uint64(r.misses)))
	return span{first + skipped, min(r.last, first+skipped+limit-1)}
}

func (l repairs) has(height uint64) bool {
	return slices.ContainsFunc(l, func(r repair) bool { return r.has(height) })
}

// sample returns the single blocks, for which readers may be waiting, and up to limit others from a height on.
// It also returns the height at which to go on, which is zero if no others are left.
func (l repairs) sample(from uint64, limit int) (heights []uint64, next uint64) {
	for _, r := range slices.SortedFunc(slices.Values(l), func(a, b repair) int { return cmp.Compare(a.first, b.first) }) {
		if r.single {
			heights = append(heights, r.first)
			continue
		}
		for height := max(from, r.first); height <= r.last && next == 0; height++ {
			if limit--; limit < 0 {
				next = height
			} else {
				heights = append(heights, height)
			}
		}
	}
	return heights, next
}

// needOthers reports whether a listed block has expired, or has often been asked for in vain.
// One peer's proof is enough, so that no other can put off the search by its silence.
func (l repairs) needOthers(peers []*peer) bool {
	if len(l) == 0 {
		return false
	}
	var expired uint64
	for _, p := range peers {
		expired = max(expired, p.pruned.forRepair)
	}
	return slices.ContainsFunc(l, func(r repair) bool { return r.first <= expired || r.misses >= manyMisses })
}

// receive returns the blocks of a reply that were still listed, and takes them off the list.
func (l *repairs) receive(reply Checked) (wanted []chain.Block) {
	for _, b := range reply.blocks {
		if l.has(b.Header().Height) {
			wanted = append(wanted, b)
		}
	}
	if len(wanted) > 0 {
		l.remove(reply.chunk(nil).span)
	}
	return wanted
}

// askAgain has the peer that has just proved a height pruned asked at once for later ones of its run.
// So a few requests find the edge of its window, however long the run is.
func (l repairs) askAgain(pruned uint64) {
	if i := slices.IndexFunc(l, func(r repair) bool { return r.has(pruned) }); i >= 0 {
		l[i].turn, l[i].retryAt = max(0, l[i].turn-1), time.Time{}
	}
}

// remove takes heights off the list. What is left of their runs is due at once, and the part that follows them is asked for from its start.
func (l *repairs) remove(gone span) {
	overlaps := func(r repair) bool { return r.first <= gone.last && gone.first <= r.last }
	for i := slices.IndexFunc(*l, overlaps); i >= 0; i = slices.IndexFunc(*l, overlaps) {
		r, rest := (*l)[i], repairs(nil)
		if r.first < gone.first {
			rest = append(rest, repair{span: span{r.first, gone.first - 1}, turn: r.turn, misses: r.misses})
		}
		if r.last > gone.last {
			rest = append(rest, repair{span: span{gone.last + 1, r.last}, turn: r.turn})
		}
		*l = slices.Replace(*l, i, i+1, rest...)
	}
}

// count returns how many of the listed blocks a peer may still have, and how many every peer has pruned.
func (l repairs) count(peers []*peer) (pending, unavailable int) {
	if len(l) == 0 {
		return 0, 0
	}
	gone := prunedEverywhere(peers)
	for _, r := range l {
		if r.inRun {
			continue
		}
		if r.first <= gone {
			unavailable += span{r.first, min(r.last, gone)}.len()
		}
		pending += r.len()
	}
	return pending - unavailable, unavailable
}

// prunedEverywhere returns the height through which all peers have proved that they hold no block, or zero without peers.
func prunedEverywhere(peers []*peer) uint64 {
	if len(peers) == 0 {
		return 0
	}
	return slices.MinFunc(peers, func(a, b *peer) int { return cmp.Compare(a.pruned.forRepair, b.pruned.forRepair) }).pruned.forRepair
}
