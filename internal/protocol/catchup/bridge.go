package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// bridge gets a node past blocks whose certificates every peer has lost. The next block that has one proves them by their hashes.
//
// It asks one peer for the headers above the tip, and then for one block after another as for a repair, until one comes whole.
// Nothing is proved before that, so all is held in memory. The usual requests go on meanwhile, and these bench nobody.
type bridge struct {
	syncer *Syncer

	height  uint64 // the last next block that a peer could not send although it was past it
	retryAt time.Time
	retry   limit.Backoff
	tries   int
	attempt attempt
}

type attempt struct {
	peer    *peer // nil unless one is under way
	endsAt  time.Time
	asked   *request // until its reply has been taken in
	headers []*chain.Header
	blocks  []store.Uncertified
	bytes   int
	end     chain.Block
}

// Bridged is a run of blocks without certificates that follows the tip, and the certified block that follows the run.
type Bridged struct {
	Blocks []store.Uncertified
	End    chain.Block
}

// noteRefusal has an attempt begin unless the block comes within a trial, in which the other peers are asked for it whole.
func (b *bridge) noteRefusal(r *request, reply Checked) {
	s := b.syncer
	if r.first == s.tip+1 && r.first != b.height && reply.height > r.first && len(reply.blocks) == 0 && !reply.pruned && !reply.withholds {
		*b = bridge{syncer: s, height: r.first, retryAt: s.clock.now.Add(timing.SyncTrial)}
	}
}

func (b *bridge) step(tip chain.Anchor) {
	s, a := b.syncer, &b.attempt
	switch {
	case b.height != s.tip+1 || s.descent != nil:
		*b = bridge{syncer: s}
	case a.peer == nil:
		if s.clock.due(b.retryAt) {
			b.begin()
		}
	case s.clock.due(a.endsAt), a.asked != nil && a.asked.overdue, !slices.Contains(s.peers, a.peer),
		len(a.headers) > 0 && a.headers[0].Parent != tip.Hash:
		b.giveUp()
	case !a.end.IsZero():
		s.out.Bridged, s.tip = &Bridged{a.blocks, a.end}, a.end.Header().Height
		s.RepairRun(b.height, s.tip-1) // A peer that has the certificates may yet come.
		*b = bridge{syncer: s}
	case a.asked == nil:
		next := b.height + uint64(len(a.blocks))
		a.asked = s.send(a.peer, forBridge, span{next, next}, timing.SyncTimeout)
	}
}

// begin draws a peer by lot. Every other one is a validator, since any number of followers may lie.
func (b *bridge) begin() {
	s := b.syncer
	b.tries++
	ahead := slices.DeleteFunc(slices.Clone(s.peers), func(p *peer) bool { return !p.claims(b.height+1) || !s.mayHoldNext(p) })
	if b.tries%2 == 1 && slices.ContainsFunc(ahead, func(p *peer) bool { return p.isValidator }) {
		ahead = slices.DeleteFunc(ahead, func(p *peer) bool { return !p.isValidator })
	}
	if len(ahead) == 0 {
		b.giveUp()
		return
	}
	p := ahead[s.Chooser.Rand.IntN(len(ahead))]
	heights := span{b.height, min(p.claim, s.tip+maxHeaders)}
	b.attempt = attempt{peer: p, endsAt: s.clock.now.Add(timing.SyncReplyLifetime), asked: s.send(p, forBridgeHeaders, heights, timing.SyncTimeout)}
}

func (b *bridge) giveUp() {
	clock := &b.syncer.clock
	b.attempt, b.retryAt = attempt{}, clock.now.Add(b.retry.Next(timing.SyncTimeout, timing.LongestBench))
	clock.wakeAt(b.retryAt)
}

func (b *bridge) receive(r *request, reply Checked) {
	a := &b.attempt
	if r != a.asked {
		return
	}
	if a.asked = nil; r.purpose == forBridgeHeaders {
		if a.headers = reply.headers; len(a.headers) == 0 || reply.first != b.height {
			b.giveUp()
		}
		return
	}
	h := a.headers[len(a.blocks)]
	a.bytes += chain.SizeOf(h.Blobs)
	switch whole := len(reply.blocks) > 0; {
	case reply.pruned, whole && reply.blocks[0].Hash() != h.Hash():
		b.giveUp()
	case whole && len(a.blocks) == 0:
		b.syncer.pipeline.keep(r, reply)
		b.giveUp()
	case whole:
		a.end = reply.blocks[0]
	case !slices.EqualFunc(h.Blobs, reply.intact, chain.BlobRef.Matches),
		len(a.blocks)+1 == len(a.headers), len(a.blocks) > 0 && a.bytes > windowBytes:
		b.giveUp()
	default:
		a.blocks = append(a.blocks, store.Uncertified{Header: h, Blobs: reply.intact})
	}
}
