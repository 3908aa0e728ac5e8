package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// probesAtOnce is how many of the validators among its contacts a node probes together. A tour of 120 then takes under a minute.
const probesAtOnce = 16

// Scout looks among a node's contacts for blocks that its usual peers do not have: those
// that have expired and that it is to keep, and damaged ones that it cannot get.
//
// The operator lists a follower or names a twin for a reason, so those are all dialed for as long as
// the search lasts. The other validators are many, and are probed on tours, a few at a time.
type Scout struct {
	// NeedsTwins, if not nil, keeps the followers and twins dialed although no block is sought.
	NeedsTwins func() bool

	contacts   []*contact
	validators []*contact // those of them that are toured

	began  time.Time // of the tour under way, or of the next; zero while nothing is sought
	rest   limit.Backoff
	probes []chain.PublicKey
}

type contact struct {
	wire.Contact
	gaveAt  time.Time // when it last sent a block during a probe
	always  bool      // It is a follower or a twin.
	retired bool      // It has ceased to validate, and may be gone for good. It is asked if it is reached, but not waited for.
	lacks   uint64    // the block above this node's tip that it last could not give
	passed  bool      // It is past that block, and should have kept it.
	pruned  bool      // It has given that block up, so it is not about to fetch it.
	leftAt  time.Time // when a follower's or twin's session ended after it had said that, if one has

	isSearching bool // for older blocks, by its last word. This node's own search waits for that to end.
}

// lacksNext reports whether a contact has said that it lacks the block after a tip. The word of a follower or twin
// outlasts its session only by the time to dial it again, since it may come by the block while it is out of reach.
func (c *contact) lacksNext(tip uint64, now time.Time) bool {
	return c.lacks > tip && (c.leftAt.IsZero() || now.Sub(c.leftAt) < timing.Probe)
}

// MayBeTwin reports whether a contact is a follower, or is named as a twin.
func MayBeTwin(charter *chain.Charter, key chain.PublicKey, twins []chain.PublicKey) bool {
	_, hasValidated := charter.NameOf(key)
	return !hasValidated || slices.Contains(twins, key)
}

// NewScout gives a Syncer the node's contacts, among which a validator may find itself. Twins are those that keep what it is to keep.
func NewScout(s *Syncer, self chain.PublicKey, contacts []wire.Contact, twins []chain.PublicKey) *Scout {
	for _, listed := range contacts {
		if listed.Key == self {
			continue
		}
		c := &contact{Contact: listed, always: MayBeTwin(s.charter, listed.Key, twins)}
		c.retired = !c.always && s.charter.IndexOf(listed.Key) < 0
		if s.fastForward.scout.contacts = append(s.fastForward.scout.contacts, c); !c.always {
			s.fastForward.scout.validators = append(s.fastForward.scout.validators, c)
		}
	}
	return s.fastForward.scout
}

// Probes returns the contacts to be connected to, as of the last [Syncer.Step]. A validator is connected to all of them anyway.
func (s *Scout) Probes() []chain.PublicKey { return s.probes }

func (s *Scout) find(key chain.PublicKey) *contact {
	if i := slices.IndexFunc(s.contacts, func(c *contact) bool { return c.Key == key }); i >= 0 {
		return s.contacts[i]
	}
	return nil
}

// gave notes that a peer has sent blocks.
func (s *Scout) gave(key chain.PublicKey, now time.Time) {
	if slices.Contains(s.probes, key) {
		s.find(key).gaveAt = now
	}
}

// restart has the next tour begin at once.
func (s *Scout) restart() { s.began, s.rest = time.Time{}, limit.Backoff{} }

// step chooses the probes. A contact that has sent blocks is kept for as long as it does, and so is one that is searching itself.
func (s *Scout) step(clock *alarm, seeking bool) {
	needsTwins := seeking || s.NeedsTwins != nil && s.NeedsTwins()
	if !seeking {
		if s.restart(); len(s.probes) == 0 && !needsTwins {
			return
		}
	}
	var due []*contact
	if s.probes = nil; seeking {
		due = s.tour(clock)
	}
	for _, c := range s.contacts {
		if !clock.due(c.gaveAt.Add(timing.Probe)) || needsTwins && c.always || seeking && c.isSearching || slices.Contains(due, c) {
			s.probes = append(s.probes, c.Key)
			clock.wakeAt(clock.now.Add(timing.Probe)) // This very Step may bring the last block that is sought.
		}
	}
}

// fullTour is how long it takes to probe every validator, with two probes to spare.
func (s *Scout) fullTour() time.Duration {
	return time.Duration((len(s.validators)+probesAtOnce-1)/probesAtOnce+2) * timing.Probe
}

// tour returns the validators whose turn it is. Blocks may be lost for good, so tours become rare.
func (s *Scout) tour(clock *alarm) []*contact {
	if s.began.IsZero() {
		s.began = clock.now
	}
	if !clock.due(s.began) {
		return nil
	}
	turn := int(clock.now.Sub(s.began) / timing.Probe)
	if rest := s.validators[min(turn*probesAtOnce, len(s.validators)):]; len(rest) > 0 {
		clock.wakeAt(s.began.Add(time.Duration(turn+1) * timing.Probe))
		return rest[:min(probesAtOnce, len(rest))]
	}
	s.began = clock.now.Add(s.rest.Next(timing.Probe, timing.LongestTourRest))
	clock.wakeAt(s.began)
	return nil
}
