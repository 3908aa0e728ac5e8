package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// A block that is damaged or owed keeps a node from being whole, however long it takes to come. The one exception is a block that is lost:
// every validator, every contact and every connected peer has lately said that it cannot give it, and what they had of it has been stored.
// A peer that is down, silent or withholding may have the only copy, so it keeps the question open, unless it has been caught lying. The search goes on either way.
//
// Only a keeper has a block that has expired, and the operator names those as twins. So for such a block a quorum of the validators will do.
// Among many, one is always down, and a lone archive would never be live again after one flipped bit.

// inquiry is the part of the [backlog] that finds out which blocks are lost.
type inquiry struct {
	syncer  *Syncer
	lost    heights // those that are on record as such
	hasNews bool    // More may be.
}

// denials is a peer's recent word that it cannot give some blocks.
type denials struct {
	heights heights
	since   time.Time // when it said so of the first of them
	pruned  heights   // those of them that it has pruned, and does not seek. It is asked for these ever more rarely, so its word lasts.
}

// deny takes a peer's word that it has nothing more of some blocks.
func (q *inquiry) deny(p *peer, run span) {
	p.denials.heights = q.deniedBy(p)
	p.denials.heights.add(run)
	q.hasNews = true
}

// deniedBy forgets a peer's word once a tour could have renewed it. The peer may have fetched the blocks since, from one that has then lost them.
func (q *inquiry) deniedBy(p *peer) heights {
	if p == nil {
		return nil
	} else if len(p.denials.heights) == 0 || q.syncer.clock.now.Sub(p.denials.since) > searchLasts+q.syncer.fastForward.scout.fullTour() {
		p.denials.heights, p.denials.since = slices.Clone(p.denials.pruned), q.syncer.clock.now
	}
	return p.denials.heights
}

// forget has every peer's word on some blocks count for nothing.
func (q *inquiry) forget(run span) {
	for _, p := range q.syncer.byKey {
		p.denials.heights.remove(run)
		p.denials.pruned.remove(run)
	}
}

// newlyLost returns the blocks that are lost, and not on record as such. It is told those that are on record as damaged, and where the chain's window starts.
func (q *inquiry) newlyLost(self chain.PublicKey, recorded heights, windowStart func() uint64) heights {
	s, b := q.syncer, q.syncer.backlog
	if len(recorded) == 0 && b.debt.Lacks == 0 {
		return nil
	}
	asked := slices.Clone(s.peers)
	for _, c := range s.fastForward.scout.contacts {
		if c.always {
			asked = append(asked, s.byKey[c.Key])
		}
	}
	var heard chain.Set
	for i, v := range s.charter.Validators {
		if p := s.byKey[v.Key]; v.Key == self || hasLied(p) {
			heard.Add(i)
		} else if len(q.deniedBy(p)) > 0 {
			heard.Add(i)
			asked = append(asked, p)
		}
	}
	if asked = slices.DeleteFunc(asked, hasLied); !s.charter.IsQuorum(s.charter.Power(heard)) || slices.ContainsFunc(asked, func(p *peer) bool { return len(q.deniedBy(p)) == 0 }) {
		return nil
	}
	lost := b.debt.owed()
	for _, run := range recorded {
		lost.add(run)
	}
	lost.remove(span{b.debt.Unplaced().Low, b.debt.Unplaced().High})
	for _, p := range asked {
		lost = lost.without(heights{{1, endless}}.without(p.denials.heights))
	}
	if lost = lost.without(q.lost); len(lost) > 0 && heard.Len() < len(s.charter.Validators) {
		lost.remove(span{windowStart(), endless})
	}
	return lost
}

func hasLied(p *peer) bool { return p != nil && p.hasLied }

// undenied returns the first of some blocks that a peer has been passed over for. A sweep strides over many, and until a block
// is lost that does no harm. From then on each needs every peer's word, or the node would not be whole for hours.
func (q *inquiry) undenied(p *peer, h heights) uint64 {
	if len(q.lost) == 0 || p.sweep.isEvasive {
		return 0
	}
	return h.without(q.lost).without(q.syncer.backlog.expired()).outside(q.deniedBy(p))
}
