package follow

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// gateways is how many of its contacts a follower stays connected to. They
// announce each commit, take posts, show slices and name neighbours. One of them is its upstream.
const gateways = 3

// compareGateways puts the better gateway first: one that has not lately failed us, then a near one, then a contact.
func compareGateways(a, b *link, now time.Time) int {
	left := func(l *link) time.Duration { return max(0, l.failed.Add(timing.GatewayDisfavour).Sub(now)) }
	return cmp.Or(cmp.Compare(left(a), left(b)), falseFirst(a.far, b.far), falseFirst(a.standsFor != nil, b.standsFor != nil))
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// Outlets returns the peers to hand posts to, the best first, and how many of the first are near and in
// favour.
// Stand-ins are drawn from whoever came first, and may all be Byzantine nodes. So if no gateway is a contact, the reserve and the upstream come last.
func (s *Seeker) Outlets(now time.Time) (keys []chain.PublicKey, near int) {
	links := s.links.answering(now)
	for _, l := range links {
		if keys = append(keys, l.Key); !l.far && now.Sub(l.failed) >= timing.GatewayDisfavour {
			near++
		}
	}
	if !hasContact(links) {
		for _, l := range []*link{s.links.reserve, s.upstream} {
			if l != nil && l.state == answering && !slices.Contains(keys, l.Key) {
				keys = append(keys, l.Key)
			}
		}
	}
	return keys, near
}

// Lag returns how many blocks the furthest gateway says that it has beyond a tip, up to [timing.MaxLag].
func (s *Seeker) Lag(now time.Time, tip uint64) int {
	furthest := tip
	for _, l := range s.links.answering(now) {
		furthest = max(furthest, l.height)
	}
	return int(min(furthest-tip, timing.MaxLag))
}

// Distrust is for a follower that gets too few blocks, or whose posts come to nothing. It has the oldest gateway replaced. If all are near,
// the new one is from another region and stays for a while, since all the validators of one region may be behind, cut off or Byzantine nodes.
func (s *Seeker) Distrust(now time.Time) {
	links := &s.links
	if now.Sub(links.roamed) <= timing.RoamEvery {
		return
	}
	links.disfavourOldest(now)
	far := links.spare(func(a, b *link) int { return falseFirst(!a.far, !b.far) })
	if far != nil && far.far && !slices.ContainsFunc(links.answering(now), func(l *link) bool { return l.far }) {
		links.dial(far, now).gateway = true
		links.roamed, links.distrusted = now, now
	}
}

// Pardon is for a follower that has learned that no gateway could have served it since some time, because the chain had no block.
// It would otherwise leave them all, for far ones, just when they are needed for the backlog.
func (s *Seeker) Pardon(since time.Time) { s.links.pardon(since) }

func (s *linkSet) pardon(since time.Time) {
	for _, l := range slices.Concat(s.known, s.standIns) {
		if !l.failed.Before(since) {
			l.failed = time.Time{}
		}
	}
	if !s.distrusted.Before(since) {
		s.distrusted = time.Time{}
	}
}

// Roam is for a follower that finds no upstream: its few links may be alive and yet
// lack or withhold what it needs. It has the oldest gateway replaced.
func (s *Seeker) Roam(now time.Time) {
	if now.Sub(s.links.roamed) > timing.RoamEvery {
		s.links.disfavourOldest(now)
	}
}

// Pace is told before each step whether the follower is behind and gains too little on the chain. The gateways may be what is slow,
// so they are replaced in turn. That happens ever more seldom, since its own link may be, and each change loses a reply that is under way.
func (s *Seeker) Pace(crawls bool, now time.Time) {
	switch c := &s.crawl; {
	case crawls && now.After(c.nextDistrust):
		s.links.roamed, c.nextDistrust = time.Time{}, now.Add(c.distrusts.Next(timing.RoamEvery, timing.GatewayDisfavour))
		s.Distrust(now)
	case !crawls && now.Sub(c.nextDistrust) > timing.GatewayDisfavour:
		*c = crawl{}
	}
}

type crawl struct {
	distrusts    limit.Backoff
	nextDistrust time.Time
}

// Probe keeps some contacts connected besides the gateways, until it is called without them.
func (s *Seeker) Probe(keys []chain.PublicKey, now time.Time) {
	for _, l := range s.links.known {
		if l.probed = slices.Contains(keys, l.Key); l.probed {
			s.links.dial(l, now)
		}
	}
}

func (s *linkSet) disfavourOldest(now time.Time) {
	if links := s.answering(now); len(links) > 0 {
		slices.MinFunc(links, func(a, b *link) int { return a.dialed.Compare(b.dialed) }).failed = now
	}
}

// answering returns the gateways that can be relied on, the best first.
func (s *linkSet) answering(now time.Time) (links []*link) {
	for _, l := range s.active {
		if l.gateway && l.state == answering {
			links = append(links, l)
		}
	}
	slices.SortStableFunc(links, func(a, b *link) int { return compareGateways(a, b, now) })
	return links
}

// keepGateways dials contacts that would be better than a gateway, and gives
// that one up only when they answer.
func (s *linkSet) keepGateways(now time.Time) {
	links := s.answering(now)
	for len(links) > gateways {
		last := links[len(links)-1]
		if last.gateway, links = false, links[:len(links)-1]; last.standsFor == nil {
			s.reserve = last
		}
	}
	if hasContact(links) {
		s.reserve = nil
	}
	if len(links) == gateways || s.scouted.IsZero() {
		s.scouted = now
	}
	// Byzantine gateways cannot keep the other contacts from answering, so it is then our own link that has failed.
	if len(links) == 0 && !s.answered.IsZero() && now.Sub(s.answered) > 2*timing.LinkSilence {
		s.pardon(s.answered)
	}
	switch {
	case len(links) < gateways:
		for s.dialBetter(now) {
		}
		if now.Sub(s.scouted) > timing.ScoutEvery(len(links)) {
			s.scout(now)
		}
	case now.Sub(links[gateways-1].failed) < timing.GatewayDisfavour:
		// Under overload every follower distrusts its gateways, so this must be slow.
		if now.Sub(s.roamed) > timing.RoamEvery {
			s.dialBetter(now)
			s.roamed = now
		}
	case links[gateways-2].far || links[gateways-1].far && now.Sub(s.distrusted) > timing.ShunFor || links[gateways-1].standsFor != nil:
		s.dialBetter(now)
	}
}

// dialBetter dials the best other contact, unless enough gateways are as good.
func (s *linkSet) dialBetter(now time.Time) bool {
	best := s.spare(func(a, b *link) int { return compareGateways(a, b, now) })
	if best == nil {
		return false
	}
	asGood := 0
	for _, l := range s.active {
		if l.gateway && l.state != quiet && compareGateways(l, best, now) <= 0 {
			asGood++
		}
	}
	if asGood < gateways {
		s.dial(best, now).gateway = true
	}
	return best.gateway
}

func (s *linkSet) scout(now time.Time) {
	for _, far := range []bool{false, true} {
		if l := s.spare(func(a, b *link) int { return falseFirst(a.far != far, b.far != far) }); l != nil {
			s.dial(l, now).gateway = true
		}
	}
	s.scouted = now
}

// spare returns the first in some order of the contacts and stand-ins that are not gateways,
// or nil. Equals take turns, beginning with those whose sessions have outlasted a change of the charter.
func (s *linkSet) spare(order func(a, b *link) int) (first *link) {
	lacksSession := func(l *link) bool { _, has := s.sessions[l.Key]; return !has }
	for _, links := range [][]*link{s.known, s.standIns} {
		for _, l := range links {
			if !l.gateway && (first == nil || cmp.Or(order(l, first), falseFirst(l.silent, first.silent), l.dialed.Compare(first.dialed), falseFirst(lacksSession(l), lacksSession(first))) < 0) {
				first = l
			}
		}
	}
	return first
}
