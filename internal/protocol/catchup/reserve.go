package catchup

import (
	"cmp"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// reserveReach is how many blocks in a row that a peer cannot send a [reserve] passes over.
const reserveReach = 16

// reserve is the blocks that follow one which peers cannot send, for a node that keeps more than the chain does.
// It can jump over that block only once it has expired, and peers prune the next ones a grace later, which may be too soon to fetch them.
// The store holds them meanwhile, and fills them in after the jump: see [store.Store.Reserve].
type reserve struct {
	syncer *Syncer
	blocks []reserved // above the tip, in order
	bytes  int        // of all of them
}

type reserved struct {
	chain.Anchor
	bytes int // of its blobs and proof
}

// RestoreReserve tells a Syncer of blocks that the store has in its reserve. It may know of some already.
func (s *Syncer) RestoreReserve(blocks []store.WholeBlock) {
	for _, b := range blocks {
		s.clock.changed = s.fastForward.reserve.add(b.Proof) || s.clock.changed
	}
}

// add reports whether a block is new.
func (v *reserve) add(p chain.Proof) bool {
	i, held := slices.BinarySearchFunc(v.blocks, p.Header.Height, func(b reserved, height uint64) int { return cmp.Compare(b.Height, height) })
	if !held {
		size := blockSize(wire.Block{Proof: p})
		v.blocks, v.bytes = slices.Insert(v.blocks, i, reserved{p.Header.Anchor(), size}), v.bytes+size
	}
	return !held
}

// hasRoom reports whether the reserve is to grow. A next block that is past the grace is pruned, not damaged,
// unless a reserve has been begun behind it, as before a restart.
func (v *reserve) hasRoom() bool {
	j := &v.syncer.fastForward
	return j.keepsMore() && !j.bridge.refusedAt.IsZero() && v.bytes < windowBytes && (len(v.blocks) > 0 || j.isInGrace(v.syncer.anchor))
}

// need asks each peer that could not send a block for those after it.
func (v *reserve) need() need {
	s := v.syncer
	if !v.hasRoom() || s.descent != nil && s.descent.traced {
		return need{}
	}
	n := need{heights: s.fetcher.missing(span{s.next() + 1, endless}), terms: terms{optional: true}, room: s.pipeline.hasSpareRoom}
	for _, b := range v.blocks {
		n.remove(span{b.Height, b.Height})
	}
	n.pick = func(p *peer, h heights) uint64 {
		if height := h.from(p.refused + 1); p.refused > s.tip && height <= min(p.claim, v.top().Height+reserveReach) && s.pipeline.load(p) == 0 {
			return height
		}
		return 0
	}
	return n
}

// settle forgets the blocks that the tip has passed, and has the store hold those that have come.
func (v *reserve) settle() {
	s := v.syncer
	for len(v.blocks) > 0 && v.blocks[0].Height <= s.tip {
		v.blocks, v.bytes = v.blocks[1:], v.bytes-v.blocks[0].bytes
	}
	for i := 0; i < len(s.pipeline.chunks) && v.hasRoom(); i++ {
		for _, b := range s.pipeline.chunks[i].blocks {
			if b.Header().Height > s.next() && v.add(b.Proof()) {
				s.out.Reserve = append(s.out.Reserve, b)
			}
		}
	}
}

// top returns the highest block that is held, or else the tip.
func (v *reserve) top() chain.Anchor {
	if len(v.blocks) == 0 {
		return v.syncer.anchor
	}
	return v.blocks[len(v.blocks)-1].Anchor
}

// runsOut reports whether the blocks that follow it are about to expire, so that to stand still any longer would lose them.
// It takes the chain to have gone on, since a node that asks nobody may hear of no later commit.
func (v *reserve) runsOut() bool {
	s := v.syncer
	if len(v.blocks) == 0 {
		return false
	}
	left := s.charter.WindowLeft(s.charter.Retention.Duration, v.top(), s.target.anchor())
	return s.clock.due(s.target.since.Add(left-timing.SyncTrial)) && s.meter.isStuck(s.clock.now)
}
