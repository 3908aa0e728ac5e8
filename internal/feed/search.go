package feed

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/wire"
)

const (
	// replyWait is how long a node may take to connect, and then to say whether it will feed us.
	replyWait = time.Second
	// searchEvery is how often a follower without an upstream starts a search.
	searchEvery = time.Second
	// maxLeads bounds what other nodes can make us remember.
	maxLeads = 8 * fanOut

	// maxPeeks bounds the dials of a wary search, as searchEvery does its time.
	maxPeeks = 24
	// waryRoots is how many trees it looks into. Those of its standbys may all be rotten at the top.
	waryRoots = standbys + 8
)

// searchState is how far the search for an upstream has come.
type searchState struct {
	leads []lead // that are left to ask
	peeks int    // that are left to take

	asking   *link // the one lead that is being asked, or nil
	depth    int   // its hops from a validator
	peeking  bool  // It is asked only whom it feeds.
	asked    bool  // It has connected, and the request is sent.
	deadline time.Time

	nextSearch time.Time
	climbWait  time.Duration // the mean pause before the climb after that
}

// lead is a node that might feed us.
type lead struct {
	*link
	depth    int // its hops from a validator
	repute   repute
	onlyPeek bool // It is a contact that is not a standby.
	witness  bool // It is worth a peek, since it could vouch for its upstream.
}

// repute is what peeking has shown of a lead.
type repute int

const (
	unseen   repute = iota
	unproven        // It has room, as one that withholds always does.
	vouched         // It has room, and another follower gets its blocks through it.
)

func leadOf(l *link) lead { return lead{link: l, depth: max(0, len(l.lineage)-1)} }

// comparePlaces puts first the upstream through which a block would come sooner.
func comparePlaces(a, b lead) int { return cmp.Or(falseFirst(a.far, b.far), a.depth-b.depth) }

// wary reports whether to look for a node that feeds somebody. Near the top honest
// nodes are full, so if some withhold, those are the ones that have room.
func (s *Seeker) wary(now time.Time) bool {
	if s.upstream == nil {
		return s.duped && s.starved.After(s.fed)
	}
	return !s.upstream.far && now.Sub(s.starved) < shunFor
}

func (s *Seeker) beginSearch(now time.Time) {
	memory := shunFor
	if s.upstream != nil && s.upstream.far {
		memory = disfavour // Every block is late meanwhile, so a neighbour gets another chance sooner.
	}
	maps.DeleteFunc(s.shunned, func(_ chain.PublicKey, since time.Time) bool { return now.Sub(since) > memory })
	s.leads, s.peeks = nil, 0
	for _, l := range s.answering(now) {
		s.leads = append(s.leads, leadOf(l))
	}
	if s.wary(now) {
		s.peeks = maxPeeks
	}
	// Only in the first search: if nobody has room, the validators must be spared.
	if s.peeks == 0 || s.upstream != nil || !s.nextSearch.IsZero() {
		return
	}
	for _, i := range s.rand.Perm(len(s.known)) {
		if l := s.known[i]; !l.far && !l.standby && len(s.leads) < waryRoots {
			s.leads = append(s.leads, lead{link: l, onlyPeek: true})
		}
	}
}

// search asks one lead after another, while the upstream, if there is one, goes on feeding us.
func (s *Seeker) search(now time.Time, tip uint64) {
	if s.upstream == nil && s.asking == nil && len(s.leads) == 0 && now.After(s.nextSearch) {
		if !s.nextSearch.IsZero() {
			s.roamed = time.Time{}
			s.Roam(now) // The last search failed: each standby may head a tree that is rotten at the top.
		}
		s.beginSearch(now)
		s.nextSearch = now.Add(searchEvery)
	}
	if s.asking == nil {
		if now.After(s.nextSearch) {
			s.peeks = 0
		}
		next, ok := s.takeLead(now)
		if !ok {
			return
		}
		l := cmp.Or(find(s.held, next.Key), find(s.known, next.Key), next.link)
		s.asking, s.depth, s.asked, s.deadline = s.hold(l, now), next.depth, false, now.Add(replyWait)
		if s.peeking = s.peeksAt(next); s.peeking {
			s.peeks--
		}
	}
	if !s.asked && s.asking.state == answering {
		s.asked, s.deadline = true, now.Add(replyWait)
		s.net.Send(&wire.Follow{Feed: !s.peeking, Peek: s.peeking, Height: tip}, s.asking.Key)
	}
}

// refused takes the children that a node has named instead of feeding us.
func (s *Seeker) refused(l *link, children []wire.Contact) {
	room := s.peeking && hasRoom(l.lineage, len(children), s.self.Key)
	if s.peeking {
		if len(l.lineage) == 0 {
			return // It is not fed, so neither are they.
		}
		// No node's word counts for itself.
		for i, above := range s.leads {
			if above.repute == unproven && slices.Contains(l.lineage, above.Key) && above.Key != l.Key {
				s.leads[i].repute = vouched
			}
		}
	}
	if room {
		s.leads = append(s.leads, lead{link: l, depth: s.depth, repute: unproven})
	}
	for _, i := range s.rand.Perm(len(children)) {
		if c := children[i]; c.Key != s.self.Key && len(s.leads) < maxLeads && s.depth < maxLineage {
			s.leads = append(s.leads, lead{link: s.newLink(c), depth: s.depth + 1, witness: room})
		}
	}
}

// takeLead picks, for a follower that is fed, the best place that beats its own.
// One that is not fed is in a hurry: after its standbys it goes straight down a
// tree, since there is always room at the bottom. So does one that is wary, which
// settles for a node that nobody vouches for only if it is unfed and has seen enough.
func (s *Seeker) takeLead(now time.Time) (lead, bool) {
	fed, wary := s.upstream != nil, s.wary(now)
	s.leads = slices.DeleteFunc(s.leads, func(l lead) bool {
		if l.onlyPeek && s.peeks == 0 {
			return true // Each may be down, and cost a second.
		}
		if !fed {
			return len(s.known) > 1 && now.Sub(s.shunned[l.Key]) < pardonAfter
		}
		if l.witness {
			l.depth-- // It stands for its upstream.
		}
		return !s.shunned[l.Key].IsZero() || l.Key == s.upstream.Key || comparePlaces(l, leadOf(s.upstream)) >= 0
	})
	if len(s.leads) == 0 {
		return lead{}, false
	}
	slices.SortStableFunc(s.leads, func(a, b lead) int {
		if fed && !wary {
			return comparePlaces(a, b)
		}
		return cmp.Or(s.shunned[a.Key].Compare(s.shunned[b.Key]), falseFirst(a.far, b.far), s.stage(a)-s.stage(b), b.depth-a.depth)
	})
	next := s.leads[0]
	if s.leads = s.leads[1:]; fed && wary && next.repute != vouched && !s.peeksAt(next) {
		s.leads = nil
		return lead{}, false
	}
	return next, true
}

func (s *Seeker) peeksAt(l lead) bool { return s.peeks > 0 && l.repute == unseen }

// stage says how early in a search a lead is tried.
func (s *Seeker) stage(l lead) int {
	switch {
	case l.repute == vouched:
		return 0
	case l.repute == unseen && l.standby:
		return 1
	case l.repute == unseen || s.peeks == 0:
		return 2
	}
	return 3
}
