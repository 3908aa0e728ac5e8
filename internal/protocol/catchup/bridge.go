package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// bridge gets a node past blocks whose certificates every peer has lost, above its tip or at the edge of the window.
//
// One peer at a time is asked for a certified block above them, and for the headers down from that, which it proves.
// Then the blobs of one block after another go to the store, until a block comes with its certificate, and all are
// committed with that one. The usual requests go on meanwhile, and these bench nobody.
type bridge struct {
	syncer *Syncer

	height  uint64 // the last next block that a peer could not send although it was past it
	retryAt time.Time
	retry   limit.Backoff
	tries   int
	run     lostRun
	attempt attempt
}

// lostRun is the blocks whose headers have been linked. It outlasts an attempt, so a liar cannot undo what another peer has sent.
type lostRun struct {
	first, next uint64      // The store has the blobs of the heights from first to just below next. Both are zero if there is no run.
	end         chain.Block // the lowest above them that has come with its certificate
}

type attempt struct {
	peer    *peer     // nil unless one is under way
	endsAt  time.Time // zero until it asks for the blobs of a run
	asked   *request  // until its reply has been taken in
	offered bool      // The store has yet to say whether the last blobs were right.
	survey  *survey   // nil unless it is finding a new run
	found   bool      // It has begun a survey, which it may do once.
}

// survey proves the headers of a new run.
type survey struct {
	first  uint64
	reach  uint64 // how far above that the next request looks for a certificate
	top    chain.Block
	want   store.Link
	linked []chain.Outline // for the next Step to hand over
}

// Bridged is a certified block, and the first of those below it whose blobs the store has taken without
// their certificates. The heights between the tip and that one have expired.
type Bridged struct {
	First uint64
	End   chain.Block
}

// noteRefusal has an attempt begin unless the block comes within a trial, in which the other peers are asked for it whole.
func (b *bridge) noteRefusal(r *request, reply Checked) {
	s := b.syncer
	if r.first == s.tip+1 && r.first != b.height && reply.height > r.first && len(reply.blocks) == 0 && !reply.withholds && (!reply.pruned || reply.edge > 0) {
		*b = bridge{syncer: s, height: r.first, retryAt: s.clock.now.Add(timing.SyncTrial)}
	}
}

func (b *bridge) step(tip chain.Anchor) {
	s, a := b.syncer, &b.attempt
	switch {
	case b.height != s.tip+1:
		*b = bridge{syncer: s}
	case s.descent != nil, a.offered:
	case b.run.first > 0 && b.run.next == b.run.end.Header().Height:
		s.out.Bridged, s.tip = &Bridged{b.run.first, b.run.end}, b.run.next
		if b.run.first < b.run.next {
			s.RepairRun(b.run.first, b.run.next-1) // A peer that has the certificates may yet come.
		}
		if b.run.first > b.height {
			s.rebase.backlog.stale = true
			s.askAgain()
		}
		*b = bridge{syncer: s}
	case a.peer == nil:
		if s.clock.due(b.retryAt) {
			b.begin()
		}
	case !slices.Contains(s.peers, a.peer), !a.endsAt.IsZero() && s.clock.due(a.endsAt),
		a.asked != nil && (a.asked.overdue || !slices.Contains(s.pipeline.requests, a.asked)):
		b.giveUp()
	case a.survey != nil && a.survey.linked != nil:
		b.handOver(tip)
	case a.asked == nil:
		b.ask()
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
	b.attempt = attempt{peer: ahead[s.Chooser.Rand.IntN(len(ahead))]}
	b.ask()
}

func (b *bridge) giveUp() {
	clock := &b.syncer.clock
	b.attempt, b.retryAt = attempt{}, clock.now.Add(b.retry.Next(timing.SyncTimeout, timing.LongestBench))
	clock.wakeAt(b.retryAt)
}

// ask sends the attempt's next request. A peer has a limited time for blobs, since it
// could keep back every certificate and drip them. Headers come in full replies or not at all.
func (b *bridge) ask() {
	s, a := b.syncer, &b.attempt
	height := max(b.height, b.run.next)
	switch v := a.survey; {
	case v == nil:
		if a.endsAt.IsZero() {
			a.endsAt = s.clock.now.Add(timing.SyncReplyLifetime)
		}
	case v.top.IsZero():
		height = max(v.first+1, min(v.first+v.reach, a.peer.claim))
	default:
		count := min(v.want.Height-v.first+1, fitting(headerSize(s.charter.MaxBlobs), maxHeaders))
		a.asked = s.send(a.peer, forBridgeHeaders, span{v.want.Height - count + 1, v.want.Height}, timing.SyncTimeout)
		return
	}
	a.asked = s.send(a.peer, forBridge, span{height, height}, timing.SyncTimeout)
}

// handOver has linked headers stored. With the lowest of them the run begins, if it follows the tip or an expired block.
func (b *bridge) handOver(tip chain.Anchor) {
	s, v := b.syncer, b.attempt.survey
	lowest := v.linked[0]
	s.out.Backfill, s.out.Edge, v.linked = v.linked, v.top.Proof(), nil
	s.clock.wakeAt(s.clock.now)
	switch jumps := v.first > b.height; {
	case lowest.Height > v.first:
		return
	case jumps && s.rebase.followsExpired(s.charter, lowest.Anchor(), s.target):
		traceBelow(s, lowest.Brief, new(v.top.Proof()))
	case jumps || lowest.Parent != tip.Hash:
		b.giveUp()
		return
	}
	b.run, b.attempt.survey = lostRun{v.first, v.first, v.top}, nil
}

func (b *bridge) receive(r *request, reply Checked) {
	s, a := b.syncer, &b.attempt
	if r != a.asked {
		return
	}
	switch a.asked = nil; {
	case a.survey != nil:
		if !a.survey.receive(r, reply) {
			b.giveUp()
		}
	case reply.edge > 0 && reply.edge < s.target.height && !a.found && s.rebase.mayJump(s.tip): // The edge is the peer's word, so it must be a height that exists.
		a.beginSurvey(reply.edge)
	case reply.pruned, reply.withholds:
		b.giveUp()
	case len(reply.blocks) > 0 && r.first == b.height:
		if s.descent == nil {
			s.pipeline.keep(r, reply)
		}
		b.giveUp()
	case len(reply.blocks) > 0:
		b.run.end = reply.blocks[0]
	case b.run.first == 0:
		a.beginSurvey(b.height)
	default:
		s.out.Shelve, a.offered = append(s.out.Shelve, reply.salvage(r.first)), true
	}
}

func (a *attempt) beginSurvey(first uint64) {
	a.survey, a.found, a.endsAt = &survey{first: first, reach: 1}, true, time.Time{}
}

// receive reports whether the peer is worth asking further.
func (v *survey) receive(r *request, reply Checked) bool {
	switch n := len(reply.headers); {
	case r.purpose == forBridgeHeaders:
		if n < r.len() || reply.headers[n-1].Hash() != v.want.Hash {
			return false
		}
		v.linked, v.want = reply.headers, store.Link{Height: r.first - 1, Hash: reply.headers[0].Parent}
	case reply.pruned:
		return false
	case len(reply.blocks) > 0:
		v.top, v.want = reply.blocks[0], store.Link{Height: r.first - 1, Hash: reply.blocks[0].Header().Parent}
	default: // A peer's tip always has its certificate.
		v.reach *= 2
		return reply.height > r.first && v.reach < 1<<32
	}
	return true
}

func (b *bridge) shelved(height uint64, taken bool) {
	if height != b.run.next {
		return
	}
	if b.attempt.offered = false; taken {
		b.run.next++
	} else {
		b.giveUp()
	}
}
