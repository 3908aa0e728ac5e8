package followtree

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// maxLeads bounds what other nodes can make us remember.
const maxLeads = 8 * fanOut

// lead is a node that might feed us.
type lead struct {
	*link
	depth    int // its hops from a validator
	standing standing
	peekOnly bool // It is a contact that is not a standby.
	canVouch bool // Its upstream has room, so it is worth a peek.
}

// standing is what peeking has shown of a lead.
type standing int

const (
	unseen   standing = iota
	unproven          // It has room, as one that withholds always does.
	vouched           // It has room, and another follower gets its blocks through it.
)

func leadOf(l *link) lead { return lead{link: l, depth: max(0, len(l.lineage)-1)} }

// comparePlaces puts first the upstream through which a block would come sooner.
func comparePlaces(a, b lead) int { return cmp.Or(falseFirst(a.far, b.far), a.depth-b.depth) }

// takeLead picks, for a follower that is fed, the best place that beats its own.
// One that is not fed is in a hurry: after its standbys it goes straight down a
// tree, since there is always room at the bottom. So does one that is wary, which
// settles for a node that nobody vouches for only if it is unfed and has seen enough.
func (s *Seeker) takeLead(now time.Time) (lead, bool) {
	s.leads = slices.DeleteFunc(s.leads, func(l lead) bool { return !s.isWorthAsking(l, now) })
	if len(s.leads) == 0 {
		return lead{}, false
	}
	fed, wary := s.upstream != nil, s.wary(now)
	if fed && !wary {
		slices.SortStableFunc(s.leads, comparePlaces)
	} else {
		slices.SortStableFunc(s.leads, s.compareDownward)
	}
	next := s.leads[0]
	if fed && wary && next.standing != vouched && !s.peeksAt(next) {
		s.leads = nil
		return lead{}, false
	}
	s.leads = s.leads[1:]
	return next, true
}

func (s *Seeker) isWorthAsking(l lead, now time.Time) bool {
	if l.peekOnly && s.peeks == 0 {
		return false // Each may be down, and cost a second.
	}
	if s.upstream == nil {
		return len(s.links.known) <= 1 || now.Sub(s.shunned[l.Key]) >= timing.PardonAfter
	}
	if l.canVouch {
		l.depth-- // It stands for its upstream.
	}
	return s.shunned[l.Key].IsZero() && l.Key != s.upstream.Key && comparePlaces(l, leadOf(s.upstream)) < 0
}

// compareDownward puts first the lead that has not failed us, then a near one,
// then one of an earlier stage, and then the deepest.
func (s *Seeker) compareDownward(a, b lead) int {
	return cmp.Or(s.shunned[a.Key].Compare(s.shunned[b.Key]), falseFirst(a.far, b.far), s.stage(a)-s.stage(b), b.depth-a.depth)
}

// stage says how early in a search a lead is tried.
func (s *Seeker) stage(l lead) int {
	switch {
	case l.standing == vouched:
		return 0
	case l.standing == unseen && l.standby:
		return 1
	case l.standing == unseen || s.peeks == 0:
		return 2
	}
	return 3 // It is unproven, and a peek at another may yet vouch for it.
}

func (s *Seeker) peeksAt(l lead) bool { return s.peeks > 0 && l.standing == unseen }
