package feed

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/wire"
)

const (
	// standbys is how many of its contacts a follower stays connected to. They
	// announce each commit, take posts, and are the first asked to feed it.
	standbys = 3
	// silence is how long a link may take to connect, or go without a heartbeat.
	silence = 3 * time.Second
	// replyWait is how long a request to be fed may go unanswered.
	replyWait = time.Second
	// askAgain is how soon a node that refused may be asked again.
	askAgain = 2 * time.Second
	// disfavour is how long a node that failed us is the last resort.
	disfavour = 30 * time.Second
	// roamEvery is how often a follower that gets nowhere tries another standby.
	roamEvery = 5 * time.Second
	// maxMisses is how many blocks in a row an upstream may leave us to fetch.
	maxMisses = 2
)

// Links is how a Seeker acts on the network.
type Links interface {
	Dial(wire.Contact)
	Hangup(chain.PublicKey)
	Send(m wire.Message, to ...chain.PublicKey)
}

// Seeker keeps a follower connected to an upstream and to standbys.
type Seeker struct {
	self  wire.Contact
	net   Links
	rand  *rand.Rand
	known []*link // the contacts, nearby ones first
	lead  *link   // a follower that we were pointed to, or nil
	leads []wire.Contact

	upstream *link
	asking   *link
	lineage  []chain.PublicKey // the upstream's
	misses   int
	roamed   time.Time
}

type link struct {
	wire.Contact
	dialed, connected bool
	heard             time.Time // or dialed
	asked             time.Time
	since             time.Time // when it was dialed
	failed            time.Time
}

// NewSeeker returns a Seeker that starts from some contacts, usually all the validators.
func NewSeeker(self wire.Contact, contacts []wire.Contact, net Links, random *rand.Rand) *Seeker {
	s := &Seeker{self: self, net: net, rand: random}
	for _, i := range random.Perm(len(contacts)) {
		s.known = append(s.known, &link{Contact: contacts[i]})
	}
	slices.SortStableFunc(s.known, func(a, b *link) int { return s.distance(a) - s.distance(b) })
	return s
}

func (s *Seeker) distance(l *link) int {
	if l.Region == s.self.Region {
		return 0
	}
	return 1
}

// Upstream returns who feeds us.
func (s *Seeker) Upstream() (wire.Contact, bool) {
	if s.upstream == nil {
		return wire.Contact{}, false
	}
	return s.upstream.Contact, true
}

// Lineage returns the nodes through which we are fed, and last ourselves; or nothing.
func (s *Seeker) Lineage() []chain.PublicKey {
	if s.upstream == nil || len(s.lineage) == 0 {
		return nil
	}
	return append(slices.Clone(s.lineage), s.self.Key)
}

// Outlet returns the best connected peer to hand a post to. A contact is
// usually a validator, and so a hop closer than an upstream deep in a tree.
func (s *Seeker) Outlet(now time.Time) (chain.PublicKey, bool) {
	if links := s.ranked(now, func(l *link) bool { return l.connected }); len(links) > 0 {
		return links[0].Key, true
	}
	upstream, ok := s.Upstream()
	return upstream.Key, ok
}

// ranked returns some of the contacts: those in favour first, the upstream before its equals.
func (s *Seeker) ranked(now time.Time, keep func(*link) bool) (links []*link) {
	for _, l := range s.known {
		if keep(l) {
			links = append(links, l)
		}
	}
	rank := func(l *link) time.Duration {
		left := max(0, l.failed.Add(disfavour).Sub(now))
		if left == 0 && l == s.upstream {
			return -1
		}
		return left
	}
	slices.SortStableFunc(links, func(a, b *link) int { return cmp.Compare(rank(a), rank(b)) })
	return links
}

func (s *Seeker) find(key chain.PublicKey) *link {
	if s.lead != nil && s.lead.Key == key {
		return s.lead
	}
	if i := slices.IndexFunc(s.known, func(l *link) bool { return l.Key == key }); i >= 0 {
		return s.known[i]
	}
	return nil
}

// Connected notes a new session.
func (s *Seeker) Connected(key chain.PublicKey, now time.Time) {
	if l := s.find(key); l != nil {
		l.connected, l.heard = true, now
	}
}

// Disconnected notes the end of a session.
func (s *Seeker) Disconnected(key chain.PublicKey, now time.Time) {
	if l := s.find(key); l != nil {
		l.connected = false
		s.leave(l, now)
	}
}

// Heartbeat notes a sign of life, and leaves an upstream that we turn out to feed.
func (s *Seeker) Heartbeat(from chain.PublicKey, m *wire.Heartbeat, now time.Time) {
	l := s.find(from)
	if l == nil {
		return
	}
	l.heard = now
	if l == s.upstream {
		s.lineage = m.Lineage
		if slices.Contains(m.Lineage, s.self.Key) || len(m.Lineage) >= maxLineage {
			s.leave(l, now)
		}
	}
}

// Reply takes the answer to a request to be fed.
func (s *Seeker) Reply(from chain.PublicKey, m *wire.FollowReply) {
	l := s.asking
	if l == nil || l.Key != from {
		return // We gave up on that request, and took it back.
	}
	s.asking = nil
	if m.Accepted {
		s.upstream, s.lineage, s.misses, s.leads = l, nil, 0, nil
		return
	}
	for _, other := range m.Others[:min(len(m.Others), fanOut)] {
		if other.Key != s.self.Key && s.find(other.Key) == nil && len(s.leads) < 4*fanOut {
			s.leads = append(s.leads, other)
		}
	}
}

// Committed notes whether a block near the tip came from the upstream or had to be fetched.
func (s *Seeker) Committed(fed bool, now time.Time) {
	if s.misses++; fed {
		s.misses = 0
	}
	if s.upstream != nil && s.misses >= maxMisses {
		s.leave(s.upstream, now)
	}
}

// Disappointed notes that a post handed to a peer came to nothing.
func (s *Seeker) Disappointed(key chain.PublicKey, now time.Time) {
	l := s.find(key)
	if l == nil {
		return
	}
	l.failed = now
	if !slices.ContainsFunc(s.known, func(l *link) bool { return l.dialed && now.Sub(l.failed) > disfavour }) {
		s.Roam(now) // They may all be liars, which feed us well and drop our posts.
	}
}

// Roam is for a follower that gets nowhere: its few links may be alive and yet
// lack or withhold what it needs. Now and then it gives up the oldest standby
// for the nearest contact that has not lately failed it.
func (s *Seeker) Roam(now time.Time) {
	if len(s.known) <= standbys || now.Sub(s.roamed) < roamEvery {
		return
	}
	spare := s.ranked(now, func(l *link) bool { return l.dialed && l != s.upstream && now.Sub(l.since) > roamEvery })
	if len(spare) == 0 {
		return
	}
	oldest := slices.MinFunc(spare, func(a, b *link) int { return a.since.Compare(b.since) })
	s.leave(oldest, now)
	s.net.Hangup(oldest.Key)
	oldest.dialed, s.roamed = false, now
}

// leave marks a link as failed and stops relying on it.
func (s *Seeker) leave(l *link, now time.Time) {
	l.failed = now
	if l != s.upstream && l != s.asking {
		return
	}
	s.upstream, s.asking = nil, nil
	if l.connected {
		s.net.Send(&wire.Follow{}, l.Key)
	}
}

// Step mends the links and looks for an upstream. It should be called after
// every event, and a few times a second.
func (s *Seeker) Step(now time.Time, tip uint64) {
	if s.asking != nil && now.Sub(s.asking.asked) > replyWait {
		s.leave(s.asking, now)
	}
	s.keepStandbys(now)
	if l := s.lead; l != nil && l.connected && now.Sub(l.heard) > silence {
		s.leave(l, now)
	}
	if l := s.lead; l != nil && l != s.upstream && l != s.asking && (s.upstream != nil || !l.asked.IsZero() || now.Sub(l.heard) > replyWait) {
		s.net.Hangup(l.Key)
		s.lead = nil
	}
	if s.upstream != nil || s.asking != nil {
		return
	}
	if l := s.nextToAsk(now); l != nil {
		s.asking, l.asked = l, now
		s.net.Send(&wire.Follow{Feed: true, Height: tip}, l.Key)
	}
}

// keepStandbys swaps links that have gone silent for the best of the other contacts.
func (s *Seeker) keepStandbys(now time.Time) {
	dialed := 0
	for _, l := range s.known {
		if l.dialed && now.Sub(l.heard) > silence {
			s.leave(l, now)
			if l.heard = now; len(s.known) > standbys {
				l.dialed = false
				s.net.Hangup(l.Key)
			}
		}
		if l.dialed {
			dialed++
		}
	}
	if dialed >= min(standbys, len(s.known)) {
		return
	}
	for _, l := range s.ranked(now, func(l *link) bool { return !l.dialed })[:min(standbys, len(s.known))-dialed] {
		l.dialed, l.heard, l.since = true, now, now
		s.net.Dial(l.Contact)
	}
}

// nextToAsk prefers a standby, which keeps the tree shallow; then a follower
// that a full node pointed to; and last a standby that has failed us.
func (s *Seeker) nextToAsk(now time.Time) *link {
	ready := s.ranked(now, func(l *link) bool { return l.connected && now.Sub(l.asked) > askAgain })
	switch {
	case len(ready) > 0 && now.Sub(ready[0].failed) > disfavour:
		return ready[0]
	case s.lead != nil && s.lead.connected:
		return s.lead
	case s.lead != nil:
		return nil
	case len(s.leads) > 0:
		// The earliest leads are the shallowest. A random pick among them spreads the load.
		i := s.rand.IntN(min(len(s.leads), fanOut))
		s.lead = &link{Contact: s.leads[i], heard: now}
		s.leads = slices.Delete(s.leads, i, i+1)
		s.net.Dial(s.lead.Contact)
		return nil
	case len(ready) > 0:
		return ready[0]
	}
	return nil
}
