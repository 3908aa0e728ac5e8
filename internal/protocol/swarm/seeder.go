package swarm

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// maxCopies is how many copies of the rows a gateway sends beside its votes and shards, whatever its followers say.
	maxCopies = 2
	// maxCredit bounds [seeder.credit].
	maxCredit = 32 * wire.SliceBytes
	// maxShows is to how many followers a slice is shown so that they pass it on. Each wait is twice as long as the last.
	maxShows = 5
	// witnesses is how many followers must have a slice before it counts as spreading. The first may withhold it.
	witnesses = 2
	// firstsAmong is for how many of a region's validators one shows each slice at once. Then a slow follower seldom holds a slice up.
	firstsAmong = 12
	// earlyTurns is how many validators go by the clock alone, so that each makes up for another whose uplink is busy.
	earlyTurns = 3
)

// audience is a part of a gateway's followers that is shown each slice by itself.
type audience int

const (
	// nearby followers pass slices to each other, so the region's validators divide the seeding among themselves.
	nearby audience = iota
	// distant followers are in other regions, which no validator may be seeding. One is shown each slice at once, and others until all have it.
	distant
	// starved followers have no neighbour that delivers. All are shown each slice, one soon after another, so that those which have each other can share. See starved.go.
	starved
	audiences
)

// client is a member as one of this gateway's followers.
type client struct {
	shownAt   time.Time
	slowUntil time.Time // A slice that it was shown did not spread in time.
}

func (m *member) audience() audience {
	switch {
	case m.theirs.Starved:
		return starved
	case !m.Near():
		return distant
	}
	return nearby
}

// seed is what a gateway has done for one slice.
type seed struct {
	row     *row
	index   int
	heldAt  time.Time
	holders int  // among the nearby followers, by their word
	sends   int  // to followers that are not starved
	isOpen  bool // It is in [seeder.seeds].
	to      [audiences]showing
}

type showing struct {
	shown           []*member
	shownAt, nextAt time.Time
	yields          time.Duration // the wait that ends at nextAt, if it begins anew while earlier slices spread
	isEnded         bool
}

// forget lets go of a follower whose session has ended, since a row stays for as long as the chain stands still.
// A show to it still counts towards maxShows.
func (s *seed) forget(m *member) {
	for a := range audiences {
		to := &s.to[a]
		if i := slices.Index(to.shown, m); i >= 0 && a == starved {
			to.shown = slices.Delete(to.shown, i, i+1)
		} else if i >= 0 {
			to.shown[i] = &member{}
		}
	}
}

// seeder shows slices to the followers that have this node as a gateway.
type seeder struct {
	env     *host.Env
	heights *pending.Heights
	members *members
	seeds   []*seed // that may have to be shown to more followers
	dueAt   time.Time
	credit  int           // bytes that are left of [maxCopies]. A slice's first copy may overdraw it.
	usual   time.Duration // from showing a slice to a near follower until it says that it has it
}

// wait returns how long a slice needs to reach a follower and its first neighbours. On slow or full links that is longer, and more copies would not help.
func (sd *seeder) wait(s *seed) time.Duration {
	return max(timing.SliceWait(sliceSize(s.row.ref)), min(5*sd.usual/2, timing.SearchEvery))
}

// confirmed times the slices that a follower was the last to be shown. Quick answers weigh more, so that slow followers do not set the pace.
func (sd *seeder) confirmed(m *member, r *row, held wire.Slices) {
	for i := range r.seeds {
		if s := &r.seeds[i]; held.Has(i) && m.audience() == nearby && !m.theirs.Full {
			if s.holders++; s.holders == witnesses {
				sd.noteSpreading(r)
			}
		}
		to := &r.seeds[i].to[nearby]
		if !held.Has(i) || len(to.shown) == 0 || to.shown[len(to.shown)-1] != m {
			continue
		}
		if took := min(sd.env.Now().Sub(to.shownAt), sd.wait(&r.seeds[i])); took < sd.usual {
			sd.usual += (took - sd.usual) / 4
		} else {
			sd.usual += (took - sd.usual) / 8
		}
	}
}

// noteSpreading begins the waits anew for a row's slices and all later ones. Followers that are busy with it have no use for more copies of those.
func (sd *seeder) noteSpreading(r *row) {
	for _, s := range sd.seeds {
		if to := &s.to[nearby]; to.yields > 0 && s.row.compare(r) >= 0 {
			to.nextAt = sd.env.Now().Add(to.yields)
		}
	}
}

// open has some slices shown, or looked at again for a new follower.
func (sd *seeder) open(r *row, held wire.Slices) {
	for i := range r.seeds {
		s := &r.seeds[i]
		if !held.Has(i) {
			continue
		}
		if s.row == nil {
			s.row, s.index, s.heldAt = r, i, sd.env.Now()
			sd.credit = min(sd.credit+maxCopies*sliceSize(r.ref), maxCredit)
		}
		for a := range audiences {
			s.to[a].isEnded = false
		}
		if !s.isOpen {
			s.isOpen, sd.seeds = true, append(sd.seeds, s)
		}
	}
	sd.dueAt = time.Time{}
}

func (sd *seeder) clients() (clients [audiences][]*member) {
	for _, m := range sd.members.all {
		if m.isClient() {
			clients[m.audience()] = append(clients[m.audience()], m)
		}
	}
	return clients
}

// show shows the slices that are due.
func (sd *seeder) show() {
	if len(sd.seeds) == 0 || !sd.env.DueOrWake(sd.dueAt) {
		return
	}
	clients := sd.clients()
	rank, validators := sd.rank()
	sd.dueAt = sd.env.Now().Add(timing.LinkSilence)
	sd.seeds = slices.DeleteFunc(sd.seeds, func(s *seed) bool {
		if to := &s.to[nearby]; to.nextAt.IsZero() {
			delay, isLate := sd.delay(s, rank, validators, len(clients[nearby]))
			if to.nextAt = s.heldAt.Add(delay); isLate {
				to.yields = delay
			}
		}
		s.isOpen = false
		for a := range audiences {
			to := &s.to[a]
			if a != nearby && len(to.shown) == 0 { // A proposer leaves these to their other gateways too, but holds up no decided block.
				if to.nextAt = s.heldAt; rank == noPlace && s.row.movedAt.IsZero() && len(clients[a]) > 0 {
					to.nextAt = s.heldAt.Add(2 * sd.wait(s))
				}
			}
			if !to.isEnded && !sd.env.Now().Before(to.nextAt) {
				if to.isEnded = !sd.showNext(s, a, clients[a]); validators > earlyTurns {
					to.yields = to.nextAt.Sub(to.shownAt)
				}
			}
			if !to.isEnded && to.nextAt.Before(sd.dueAt) {
				sd.dueAt = to.nextAt
			}
			s.isOpen = s.isOpen || !s.to[a].isEnded
		}
		return !s.isOpen
	})
	sd.env.WakeAt(sd.dueAt)
}

// rank returns this node's place among the validators of its region, and their number. A follower has no such fellows.
// The proposers of the open heights need their uplinks for shards, so they are left out, and have no place.
func (sd *seeder) rank() (rank, validators int) {
	if !sd.env.IsValidator() {
		return 0, 1
	}
	deals := func(index int) bool {
		return index == sd.heights.Current().Proposer() || index == sd.heights.Next().Proposer()
	}
	for _, p := range sd.members.table.All() {
		if p.IsValidator() && p.Near() && !deals(p.Index()) {
			if validators++; p.Index() < sd.env.Index {
				rank++
			}
		}
	}
	if validators > 0 && deals(sd.env.Index) {
		return noPlace, validators
	}
	return rank, validators + 1
}

const noPlace = -1

// delay returns how long a validator leaves a slice to the others of its region. They go first in turns, and the later ones
// find that it is spreading, so nobody needs to know who is up or has followers. To show all to a single follower costs a third of a copy.
//
// A turn comes a step after the last, in which that one's copy can spread. After the early ones, each step has twice as many validators.
func (sd *seeder) delay(s *seed, rank, validators, followers int) (_ time.Duration, isLate bool) {
	turn := (rank + int(s.row.ref.Root[0])<<8 + int(s.row.ref.Root[1]) + s.index) % validators
	if rank == noPlace {
		turn = validators
	}
	steps := float64(max(0, turn-(validators-1)/firstsAmong))
	if steps > 2 {
		steps = 1 + math.Log2(steps)
	}
	early := time.Duration(min(validators, earlyTurns))
	return time.Duration(steps*float64(2*sd.wait(s))) * time.Duration(max(0, followers-1)) / (early * time.Duration(max(1, followers))), turn >= earlyTurns
}

// showNext shows a slice to one more follower of an audience, unless that is of no use, and reports whether it did.
// Followers take turns, so those that lie get no more than their share.
func (sd *seeder) showNext(s *seed, a audience, clients []*member) bool {
	to, now, holders := &s.to[a], sd.env.Now(), 0
	var lacking []*member
	for _, m := range clients {
		if isHeld := m.claims.of(s.row.ref).Has(s.index); isHeld && !m.theirs.Full {
			holders++
		} else if !isHeld && m.needs(s.row) && !slices.Contains(to.shown, m) {
			lacking = append(lacking, m)
		}
	}
	isFirst := to.nextAt.Equal(s.heldAt) // The validator whose turn it is believes no claim, or two liars could keep a slice from the region.
	// One that has shown it wants to see it at most of its followers, since the witnesses may be those whom other validators have tried in vain.
	if len(lacking) == 0 || a == nearby && holders >= witnesses && !isFirst && (len(to.shown) == 0 || holders >= len(lacking)) {
		return false
	}
	if len(to.shown) > 0 && a == nearby {
		to.shown[len(to.shown)-1].slowUntil = now.Add(timing.RoamEvery)
	}
	if a != starved && (len(to.shown) == maxShows || !sd.hasCopy(s)) {
		return false
	}
	isSlow := func(m *member) bool { return a == nearby && (now.Before(m.slowUntil) || m.Height()+3 < s.row.height) }
	m := slices.MinFunc(lacking, func(a, b *member) int {
		return cmp.Or(falseFirst(a.theirs.Full, b.theirs.Full), falseFirst(isSlow(a), isSlow(b)), a.shownAt.Compare(b.shownAt))
	})
	wait := sd.wait(s)
	if !m.Near() {
		wait += 2 * timing.Crossing
	}
	if wait <<= min(len(to.shown), maxShows); a == starved {
		wait = sd.wait(s) / time.Duration(max(4, len(clients)))
	}
	m.shownAt, to.shownAt, to.nextAt, to.shown = now, now, now.Add(wait), append(to.shown, m)
	sd.env.Send(&wire.Has{Rows: []wire.Held{{Row: s.row.ref, Slices: 1 << s.index}}}, m.Key)
	return true
}

// hasCopy reports whether a slice may be sent to one more follower that is not starved.
func (sd *seeder) hasCopy(s *seed) bool {
	return s.sends == 0 || s.sends < maxCopies && sd.credit > 0
}

// grant reports whether a follower has been shown a slice so that it passes it on, and may have it. It counts that copy.
func (sd *seeder) grant(m *member, r *row, index int) bool {
	s := &r.seeds[index]
	if !sd.hasCopy(s) || !slices.Contains(s.to[nearby].shown, m) && !slices.Contains(s.to[distant].shown, m) {
		return false
	}
	s.sends, sd.credit = s.sends+1, sd.credit-sliceSize(r.ref)
	return true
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
