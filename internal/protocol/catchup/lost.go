package catchup

import (
	"time"

	"github.com/barge-chain/barge/chain"
)

// A block that is damaged or owed keeps a node from being whole, however long it takes to come. The one exception is a block that is lost:
// every validator, every contact and every connected peer has lately said that it cannot give it, and what they had of it has been stored.
// A peer that is down, silent or withholding may have the only copy, so it keeps the question open. The search goes on either way.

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
}

// deny takes a peer's word that it has nothing more of some blocks.
func (q *inquiry) deny(p *peer, run span) {
	if q.deniedBy(p) == nil {
		p.denials.since = q.syncer.clock.now
	}
	p.denials.heights.add(run)
	q.hasNews = true
}

// deniedBy forgets a peer's word once a tour could have renewed it. The peer may have fetched the blocks since, from one that has then lost them.
func (q *inquiry) deniedBy(p *peer) heights {
	if len(p.denials.heights) == 0 || q.syncer.clock.now.Sub(p.denials.since) > searchLasts+q.syncer.fastForward.scout.fullTour() {
		p.denials = denials{}
	}
	return p.denials.heights
}

// forget has every peer's word on some blocks count for nothing.
func (q *inquiry) forget(run span) {
	for _, p := range q.syncer.byKey {
		p.denials.heights.remove(run)
	}
}

// mustDeny returns the nodes that may have a block, other than this one.
func (q *inquiry) mustDeny(self chain.PublicKey) (keys []chain.PublicKey) {
	s := q.syncer
	for _, v := range s.charter.Validators {
		if v.Key != self {
			keys = append(keys, v.Key)
		}
	}
	for _, c := range s.fastForward.scout.contacts {
		if c.always {
			keys = append(keys, c.Key)
		}
	}
	for _, p := range s.peers {
		keys = append(keys, p.key)
	}
	return keys
}

// newlyLost returns the blocks that all have denied, and that are not on record as lost.
func (q *inquiry) newlyLost(self chain.PublicKey) heights {
	b := q.syncer.backlog
	if len(b.damaged) == 0 && b.debt.Lacks == 0 {
		return nil
	}
	var denied []heights
	for _, key := range q.mustDeny(self) {
		p := q.syncer.byKey[key]
		if p == nil || q.deniedBy(p) == nil {
			return nil
		}
		denied = append(denied, p.denials.heights)
	}
	lost := b.debt.owed()
	for _, run := range b.damaged {
		lost.add(run)
	}
	lost.remove(span{b.debt.Unplaced().Low, b.debt.Unplaced().High})
	for _, h := range denied {
		lost = lost.without(heights{{1, endless}}.without(h))
	}
	return lost.without(q.lost)
}

// undenied returns the first of some blocks that a peer has been passed over for. A sweep strides over many, and until a block
// is lost that does no harm. From then on each needs every peer's word, or the node would not be whole for hours.
func (q *inquiry) undenied(p *peer, h heights) uint64 {
	if len(q.lost) == 0 || p.sweep.isEvasive {
		return 0
	}
	return h.without(q.lost).without(q.syncer.backlog.expired()).outside(q.deniedBy(p))
}
