package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

const (
	// standbys is how many of its contacts a follower stays connected to. They
	// announce each commit, take posts, and are the first asked to feed it.
	standbys = 3
	// overdue is how long a link may go without a heartbeat and still be relied on.
	overdue = 1500 * time.Millisecond
	// silence is how long it may do so, or take to connect, and still be kept.
	silence = 3 * time.Second
	// A standby that commits within maxDelay after us stays in favour.
	maxDelay = 500 * time.Millisecond
	// disfavour is how long a contact that failed us is the last resort.
	disfavour = 30 * time.Second
	// roamEvery is how often a standby that is alive may be swapped for having failed us.
	roamEvery = 5 * time.Second
)

// scoutEvery is how often a follower tries one more near contact and a far one,
// by how many standbys answer. Its whole region may be down, and waiting for
// each neighbour in turn would take half a minute.
var scoutEvery = [standbys]time.Duration{500 * time.Millisecond, 2 * time.Second, 4 * time.Second}

// compareStandbys puts the better standby first: one that has not lately failed us, then a near one.
func compareStandbys(a, b *link, now time.Time) int {
	left := func(l *link) time.Duration { return max(0, l.failed.Add(disfavour).Sub(now)) }
	return cmp.Or(cmp.Compare(left(a), left(b)), falseFirst(a.far, b.far))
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

// Outlet returns the best peer to hand a post to. A standby is usually a
// validator, and so a hop closer than an upstream deep in a tree.
func (s *Seeker) Outlet(now time.Time) (chain.PublicKey, bool) {
	if links := s.answering(now); len(links) > 0 {
		return links[0].Key, true
	}
	if l := s.upstream; l != nil && l.state == answering {
		return l.Key, true
	}
	return chain.PublicKey{}, false
}

// Disappointed notes that a post handed to a peer came to nothing.
func (s *Seeker) Disappointed(key chain.PublicKey, now time.Time) {
	if l := find(s.held, key); l != nil {
		l.failed = now
	}
}

// Roam is for a follower that gets nowhere: its few links may be alive and yet
// lack or withhold what it needs. It has the oldest standby replaced.
func (s *Seeker) Roam(now time.Time) {
	if links := s.answering(now); len(links) > 0 && now.Sub(s.roamed) > roamEvery {
		slices.MinFunc(links, func(a, b *link) int { return a.dialed.Compare(b.dialed) }).failed = now
	}
}

// answering returns the standbys that can be relied on, the best first.
func (s *Seeker) answering(now time.Time) (links []*link) {
	for _, l := range s.held {
		if l.standby && l.state == answering {
			links = append(links, l)
		}
	}
	slices.SortStableFunc(links, func(a, b *link) int { return compareStandbys(a, b, now) })
	return links
}

// keepStandbys dials contacts that would be better than a standby, and gives
// that one up only when they answer.
func (s *Seeker) keepStandbys(now time.Time) {
	links := s.answering(now)
	for len(links) > standbys {
		links[len(links)-1].standby, links = false, links[:len(links)-1]
	}
	if len(links) == standbys || s.scouted.IsZero() {
		s.scouted = now
	}
	switch {
	case len(links) < standbys:
		for s.dialBetter(now) {
		}
		if now.Sub(s.scouted) > scoutEvery[len(links)] {
			s.scout(now)
		}
	case now.Sub(links[standbys-1].failed) < disfavour:
		// Under overload every validator refuses posts, so this must be slow.
		if now.Sub(s.roamed) > roamEvery {
			s.dialBetter(now)
			s.roamed = now
		}
	case links[standbys-1].far:
		s.dialBetter(now)
	}
}

// dialBetter dials the best other contact, unless enough standbys are as good.
func (s *Seeker) dialBetter(now time.Time) bool {
	best := s.spare(func(a, b *link) int { return compareStandbys(a, b, now) })
	if best == nil {
		return false
	}
	asGood := 0
	for _, l := range s.held {
		if l.standby && l.state != quiet && compareStandbys(l, best, now) <= 0 {
			asGood++
		}
	}
	if asGood < standbys {
		s.hold(best, now).standby = true
	}
	return best.standby
}

func (s *Seeker) scout(now time.Time) {
	for _, far := range []bool{false, true} {
		if l := s.spare(func(a, b *link) int { return falseFirst(a.far != far, b.far != far) }); l != nil {
			s.hold(l, now).standby = true
		}
	}
	s.scouted = now
}

// spare returns the first in some order of the contacts that are not standbys,
// or nil. Equals take turns.
func (s *Seeker) spare(order func(a, b *link) int) (first *link) {
	for _, l := range s.known {
		if !l.standby && (first == nil || cmp.Or(order(l, first), l.dialed.Compare(first.dialed)) < 0) {
			first = l
		}
	}
	return first
}
