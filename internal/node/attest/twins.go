package attest

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/internal/net/wire"
)

// twin is a contact that may keep attestations which all other peers have pruned. A page does not wait for it, since it may be down for long.
type twin struct {
	wire.Contact
	owes uint64 // the first page that was left incomplete without its answer, or zero
}

func (t *twin) is(p *peer) bool { return p.key == t.Key || p.name == t.Name && t.Name != "" }

// leaveIncomplete notes the twins that have not answered for the page at hand.
func (s *sweeper) leaveIncomplete() {
	for _, t := range s.twins {
		if !slices.ContainsFunc(s.answered, t.is) {
			t.owes = min(cmp.Or(t.owes, s.next), s.next)
		}
	}
}

// endSweep goes back for a twin that can now be asked. Otherwise it makes the copies durable.
func (a *Attester) endSweep(s *sweeper) {
	s.isThrough = true
	isOver := true
	for _, t := range s.twins {
		if t.owes > 0 && slices.ContainsFunc(a.peers, func(p *peer) bool { return t.is(p) && !p.hasLied }) {
			s.turnTo(min(s.next, t.owes))
			t.owes, isOver = 0, false
		}
	}
	s.isSettled = isOver && (s.isSettled || a.Slots.Flush() == nil)
}

// progress says why the node may still lack attestations that a peer or a twin has, or nothing.
func (p *pager) progress() string { return cmp.Or(p.sweeper.progress(), p.older.progress()) }

func (s *sweeper) progress() string {
	if !s.isThrough || !s.isSettled {
		return fmt.Sprintf("attestations, from block %d on", max(s.next, 1))
	}
	for _, t := range s.twins {
		if t.owes > 0 {
			return fmt.Sprintf("attestations that its contact %s may have, from block %d on", t.Name, t.owes)
		}
	}
	return ""
}
