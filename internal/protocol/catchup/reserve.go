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

// reserve fetches the blocks that follow one which peers cannot send, for a node that keeps more than the chain does.
// It can jump over that block only once it has expired, and peers prune the next ones a grace later, which may be too soon to fetch them.
// The store holds them meanwhile, and fills them in after the jump: see [store.Store.Reserve].
//
// Each peer that cannot send the next block is asked for those after it. These requests bench nobody.
type reserve struct {
	syncer *Syncer
	tip    chain.Anchor // the store's, when it was last told
	blocks []reserved   // above the tip, in order
	bytes  int          // of all of them
}

type reserved struct {
	chain.Anchor
	bytes int // of its blobs and proof
}

// RestoreReserve tells a Syncer of blocks that the store has in its reserve. It may know of some already.
func RestoreReserve(s *Syncer, blocks []store.WholeBlock) {
	for _, b := range blocks {
		if s.rebase.reserve.add(wire.Block(b)) {
			s.clock.changed = true
		}
	}
}

// add reports whether a block is new.
func (v *reserve) add(b wire.Block) bool {
	i, held := v.find(b.Proof.Header.Height)
	if !held {
		v.blocks, v.bytes = slices.Insert(v.blocks, i, reserved{b.Proof.Header.Anchor(), blockSize(b)}), v.bytes+blockSize(b)
	}
	return !held
}

// noteRefusal takes a reply to a request for blocks. A next block that is past the grace is pruned, not damaged,
// unless a reserve has been begun behind it, as before a restart.
func (v *reserve) noteRefusal(r *request, reply Checked) {
	s, window := v.syncer, v.syncer.charter.Retention.Duration
	if s.rebase.keepsMore(s.charter) && r.first == s.tip+1 && (reply.pruned || len(reply.blocks) == 0) &&
		(len(v.blocks) > 0 || s.charter.WindowLeft(window+store.Grace(s.charter.Genesis, window), v.tip, s.target.anchor()) >= 0) {
		v.ask(r.peer, r.first+1, reply)
	}
}

func (v *reserve) receive(r *request, reply Checked) {
	if reply.pruned || len(reply.blocks) == 0 {
		v.ask(r.peer, r.first+1, reply)
		return
	}
	for _, b := range reply.blocks {
		if s := v.syncer; b.Header().Height > s.tip && v.bytes < windowBytes && v.add(wire.Block{Proof: b.Proof(), Blobs: b.Blobs()}) {
			s.out.Reserve = append(s.out.Reserve, b)
		}
	}
	v.ask(r.peer, r.first+uint64(len(reply.blocks)), reply)
}

// ask has a peer send what is not held from a height on, if its last reply says that it is that far.
func (v *reserve) ask(p *peer, from uint64, last Checked) {
	s := v.syncer
	for i, _ := v.find(from); i < len(v.blocks) && v.blocks[i].Height == from; i++ {
		from++
	}
	if last.withholds || from > last.height || from <= s.tip+1 || from > v.top().Height+reserveReach || v.bytes >= windowBytes ||
		!slices.Contains(s.peers, p) || len(s.pipeline.underWay(forReserve, s.tip)) >= backlogDepth ||
		slices.ContainsFunc(s.pipeline.requests, func(r *request) bool { return r.purpose == forReserve && r.peer == p && !r.overdue }) {
		return
	}
	s.send(p, forReserve, span{from, from + fitting(s.pipeline.blockBytes, maxBlocks) - 1}, timing.SyncTimeout)
}

func (v *reserve) find(height uint64) (index int, held bool) {
	return slices.BinarySearchFunc(v.blocks, height, func(b reserved, height uint64) int { return cmp.Compare(b.Height, height) })
}

// top returns the highest block that is held, or else the tip.
func (v *reserve) top() chain.Anchor {
	if len(v.blocks) == 0 {
		return v.tip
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

// settle ends a Step. It forgets the blocks that the tip has passed.
func (v *reserve) settle() {
	passed, _ := v.find(v.syncer.tip + 1)
	for _, b := range v.blocks[:passed] {
		v.bytes -= b.bytes
	}
	v.blocks = slices.Delete(v.blocks, 0, passed)
}
