package catchup

import (
	"cmp"
	"slices"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// commitBlocks hands over the blocks that follow the tip, a batch at a time.
func (s *Syncer) commitBlocks() {
	for bytes := 0; ; {
		if bytes >= batchBytes || len(s.out.Commit) >= maxBlocks { // The store makes several copies of each certificate.
			s.clock.wakeAt(s.clock.now)
			break
		}
		c, ok := s.pipeline.take(s.tip + 1)
		if !ok {
			break
		}
		s.out.Commit = append(s.out.Commit, c.blocks[s.tip+1-c.first:]...)
		s.tip, bytes = c.last, bytes+c.bytes
		if c.peer != nil {
			s.out.From = c.peer.key
		}
	}
	s.pipeline.chunks = slices.DeleteFunc(s.pipeline.chunks, func(c chunk) bool { return c.last <= s.tip })
}

// requestBlocks fills the pipeline, lowest heights first. Nothing records what
// needs a retry: whatever is neither held nor under way is asked for.
func (s *Syncer) requestBlocks() {
	for {
		covered, room := s.pipeline.covered(forBlocks, s.tip)
		want := lowestGap(covered, span{s.tip + 1, s.tip + 1<<32})
		if !room {
			s.pipeline.noteLagging(&s.clock, s.tip)
		}
		// The next height is always worth a request: it unblocks all that is held,
		// and tests a claim. The others must be known to exist.
		if want.first > s.tip+1 && (!room || want.first > s.target.height) {
			return
		}
		p := s.Chooser.choose(want.first, s.mayHoldNext)
		if p == nil {
			return
		}
		reach := s.target.height
		if p.claim >= want.first {
			reach = p.claim
		}
		timeout := timing.SyncTimeout
		if s.target.height <= s.tip+2 {
			reach, timeout = min(reach, s.tip+2), timing.SyncHedge+s.Chooser.Patience
		}
		if p.claim > s.tip+1 {
			// The peer will have more by the time that it is asked. A node that got only
			// what it had heard of would trail a fast chain by a round trip for good.
			reach = max(reach, p.claim+overshoot)
		}
		upTo := func(last uint64) span {
			return span{want.first, min(want.last, max(last, want.first), want.first+fitting(s.pipeline.blockBytes, maxBlocks)-1)}
		}
		s.send(p, forBlocks, upTo(reach), timeout).wanted = upTo(s.target.height).len()
	}
}

func (s *Syncer) mayHoldNext(p *peer) bool { return p.pruned.forBlocks <= s.tip }

// lowestGap returns the first run of heights within bounds that no span covers.
func lowestGap(spans []span, bounds span) span {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	for _, s := range spans {
		if s.first > bounds.first {
			return span{bounds.first, min(bounds.last, s.first-1)}
		}
		bounds.first = max(bounds.first, s.last+1)
	}
	return bounds
}
