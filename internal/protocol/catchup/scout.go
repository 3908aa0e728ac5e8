package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// visitsAtOnce is how many of the validators among its contacts a node visits together.
	visitsAtOnce = 8
	// manyMisses is how often a repair is asked of the usual peers in vain before the other contacts are tried.
	manyMisses = 6
)

// Scout looks among a node's contacts for blocks that its usual peers do not have: those
// that have expired and that it is to keep, and damaged ones that it cannot get.
//
// The operator lists a follower for a reason, so those are all dialed for as long as
// the search lasts. The validators are many, and are visited on tours, a few at a time.
type Scout struct {
	followers, validators []*contact
	mustVote              bool // this node is a validator

	began  time.Time // of the tour under way, or of the next; zero while nothing is sought
	rest   limit.Backoff
	toured bool // a tour of this search has ended
	visits []chain.PublicKey
}

type contact struct {
	wire.Contact
	answered bool      // It has said where its blocks begin, or that it has none of use.
	gaveAt   time.Time // when it last sent a block during a visit
	twin     bool      // The operator says that it keeps what this node is to keep.
	dueUntil time.Time // It has sent expired blocks, and is waited for until then.
}

// NewScout gives a Syncer the node's contacts, among which a validator may find itself.
func NewScout(s *Syncer, self chain.PublicKey, contacts []wire.Contact) *Scout {
	scout := s.rebase.scout
	scout.mustVote = s.g.IndexOf(self) >= 0
	for _, c := range contacts {
		switch {
		case c.Key == self:
		case s.g.IndexOf(c.Key) >= 0:
			scout.validators = append(scout.validators, &contact{Contact: c})
		default:
			scout.followers = append(scout.followers, &contact{Contact: c})
		}
	}
	return scout
}

// Await names the contacts that keep what this node is to keep. They are waited for without end.
func (s *Scout) Await(twins []chain.PublicKey) {
	for _, c := range slices.Concat(s.followers, s.validators) {
		c.twin = slices.Contains(twins, c.Key)
	}
}

// Visits returns the contacts to be connected to, as of the last [Syncer.Step]. A validator is connected to all of them anyway.
func (s *Scout) Visits() []chain.PublicKey { return s.visits }

func (s *Scout) find(key chain.PublicKey) *contact {
	for _, contacts := range [][]*contact{s.followers, s.validators} {
		if i := slices.IndexFunc(contacts, func(c *contact) bool { return c.Key == key }); i >= 0 {
			return contacts[i]
		}
	}
	return nil
}

// note takes what a reply says of its sender. One that rebuilds its index shows no block, and may hold them all.
func (s *Scout) note(r *request, reply Checked, now time.Time) {
	switch c := s.find(r.peer.key); {
	case c == nil:
	case !reply.pruned && len(reply.blocks) > 0:
		if slices.Contains(s.visits, c.Key) {
			c.gaveAt = now
		}
	case r.purpose == forBlocks && (len(reply.blocks) > 0 || reply.height < r.first && !reply.rebuilding):
		c.answered = true
	}
}

// forgetAnswers begins a new search, for which the contacts have a whole tour again.
func (s *Scout) forgetAnswers() {
	s.began, s.toured = time.Time{}, false
	for _, c := range slices.Concat(s.followers, s.validators) {
		c.answered = false
	}
}

// awaited returns a contact that may have older blocks than any that has answered, or nil.
// A third of the validators may never answer, so they get one tour. So do a validator's
// followers, since the chain may need its vote and must depend on no follower.
// A contact that is known to have such blocks is another matter, since a jump is final.
func (s *Scout) awaited(now time.Time) *contact {
	for i, c := range slices.Concat(s.followers, s.validators) {
		if !c.answered && (!s.toured || c.hasOlder(now) || i < len(s.followers) && !s.mustVote) {
			return c
		}
	}
	return nil
}

func (c *contact) hasOlder(now time.Time) bool { return c.twin || now.Before(c.dueUntil) }

// step chooses the visits. A contact that has sent blocks is kept for as long as it does.
func (s *Scout) step(clock *alarm, seeking bool) {
	if !seeking {
		s.began, s.rest, s.toured = time.Time{}, limit.Backoff{}, false
		if len(s.visits) == 0 {
			return
		}
	}
	var due []*contact
	if s.visits = nil; seeking {
		due = slices.Concat(s.followers, s.tour(clock))
	}
	for _, c := range slices.Concat(s.followers, s.validators) {
		if !clock.due(c.gaveAt.Add(timing.Visit)) || slices.Contains(due, c) || seeking && c.hasOlder(clock.now) {
			s.visits = append(s.visits, c.Key)
			clock.wakeAt(clock.now.Add(timing.Visit)) // This very Step may bring the last block that is sought.
		}
	}
}

// tour returns the validators whose turn it is. Blocks may be lost for good, so tours become rare.
func (s *Scout) tour(clock *alarm) []*contact {
	if s.began.IsZero() {
		s.began = clock.now
	}
	if !clock.due(s.began) {
		return nil
	}
	turn := int(clock.now.Sub(s.began) / timing.Visit)
	if rest := s.validators[min(turn*visitsAtOnce, len(s.validators)):]; len(rest) > 0 {
		clock.wakeAt(s.began.Add(time.Duration(turn+1) * timing.Visit))
		return rest[:min(visitsAtOnce, len(rest))]
	}
	s.began, s.toured = clock.now.Add(s.rest.Next(timing.Visit, timing.LongestTourRest)), true
	clock.wakeAt(s.began)
	return nil
}
