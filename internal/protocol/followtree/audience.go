package followtree

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// audience is the followers that have a session with this node. Whenever
// it must single some out, it draws lots, because Byzantine nodes would win any race.
type audience struct {
	members   []member
	since     time.Time        // since when most have been unfed, or when the last successor was drawn
	successor *chain.PublicKey // who may take the place of a validator's child
}

type member struct {
	wire.Contact
	fed bool // as of its last heartbeat
}

func (a *audience) note(m member) {
	a.members = append(slices.DeleteFunc(a.members, func(old member) bool { return old.Key == m.Key }), m)
}

// isFed reports whether a member has last said so.
func (a *audience) isFed(key chain.PublicKey) bool {
	return slices.ContainsFunc(a.members, func(m member) bool { return m.Key == key && m.fed })
}

// draw returns the members that meet a condition, in a random order.
func (a *audience) draw(random *rand.Rand, ok func(member) bool) (drawn []wire.Contact) {
	for _, i := range random.Perm(len(a.members)) {
		if ok(a.members[i]) {
			drawn = append(drawn, a.members[i].Contact)
		}
	}
	return drawn
}

// Sample returns some other followers of an asker's region, to be its neighbours.
func (a *audience) Sample(asker wire.Contact, random *rand.Rand) []wire.Contact {
	drawn := a.draw(random, func(m member) bool { return m.Region == asker.Region && m.Key != asker.Key })
	return drawn[:min(len(drawn), neighbours)]
}

// Review is for a validator to call at each commit. It cannot see whether its child withholds, so it goes by how the others fare.
// If most have been unfed for too long, one of those may take the child's place. It takes most, or any Byzantine node could oust an honest child.
func (a *audience) Review(now time.Time, random *rand.Rand) {
	switch unfed := a.draw(random, func(m member) bool { return !m.fed }); {
	case 2*len(unfed) <= len(a.members):
		a.since, a.successor = time.Time{}, nil
	case a.since.IsZero():
		a.since = now // Not the last commit's time: the chain may have stalled since.
	case now.Sub(a.since) >= timing.RepairWithin:
		a.since, a.successor = now, &unfed[0].Key
	}
}
