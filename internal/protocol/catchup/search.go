package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// maxHops is how far word of a search is passed on. In a ring of twins it comes back with a hop more each time, and so dies out.
const maxHops = 8

// Older says how far a node is from holding all that it skipped and is to keep.
type Older struct {
	From, Through uint64 // the part of its window before its last jump
	Missing       uint64 // of those blocks
	Newest        uint64 // of the missing ones
	Search        string // why the missing ones may yet come; empty once every contact has said that it lacks them, and has ended its own search
	Stale         bool   // Search is empty, but the contacts have not all said so lately; see [Syncer.RenewSearch]
}

// searchLasts is how long the contacts' word that they lack blocks counts as current.
const searchLasts = time.Minute

// RenewSearch has every contact asked again for the missing older blocks, unless that is under way or has just been done.
// Otherwise they are asked ever more rarely.
func (s *Syncer) RenewSearch() {
	b := s.backlog
	if !b.progress().Stale || b.isRenewing() {
		return
	}
	for _, c := range s.fastForward.scout.contacts {
		if p := s.byKey[c.Key]; p != nil {
			p.sweep.asked, p.sweep.repeats, p.sweep.isOwed = nil, 0, true
		}
	}
	s.fastForward.scout.restart()
	b.renewedAt, s.clock.changed = s.clock.now, true
}

func (b *backlog) isRenewing() bool {
	return slices.ContainsFunc(b.syncer.fastForward.scout.contacts, func(c *contact) bool { return b.sweepOf(c).isOwed && b.waitsFor(c) })
}

// waitsFor reports whether a search needs a contact's answer.
func (b *backlog) waitsFor(c *contact) bool {
	return !c.retired || slices.Contains(b.syncer.peers, b.syncer.byKey[c.Key])
}

// filled returns the height at which the older blocks end if none of them is lacking, and otherwise zero.
func (b *backlog) filled() uint64 {
	if len(b.gaps)+len(b.storing.heights) > 0 {
		return 0
	}
	return b.older.last
}

// hasUnplaced reports whether a missing block from a height on has blobs on this node's own disk, so that it must not be called gone.
func (b *backlog) hasUnplaced(from uint64) bool {
	return b.hasGapIn(b.unplaced, from) || b.hasGapIn(b.unread, from)
}

func (b *backlog) hasGapIn(some heights, from uint64) bool {
	return slices.ContainsFunc(some, func(run span) bool {
		first := b.gaps.from(max(from, run.first))
		return first > 0 && first <= run.last
	})
}

func (b *backlog) sweepOf(c *contact) sweep {
	if p := b.syncer.byKey[c.Key]; p != nil {
		return p.sweep
	}
	return sweep{}
}

// needsContacts reports whether the usual peers have left damage unrepaired or a debt unpaid for a while, or a sweep of any contact for the gaps is due or under way.
func (b *backlog) needsContacts() bool {
	return len(b.damaged) > 0 && !b.damagedAt.IsZero() && b.syncer.clock.due(b.damagedAt.Add(timing.SyncTimeout)) ||
		b.debt.isStuck() || b.listed && len(b.expired()) > 0 && slices.ContainsFunc(b.syncer.fastForward.scout.contacts, func(c *contact) bool {
		return b.gaps.outside(b.sweepOf(c).asked) > 0 || b.isDue(b.sweepOf(c))
	})
}

// awaited returns the contact, other than one, through which the gaps may soonest be filled, and how many hops away the node is that has yet to answer.
func (b *backlog) awaited(except chain.PublicKey) (nearest *contact, hops uint32) {
	for _, c := range b.syncer.fastForward.scout.contacts {
		switch w := b.sweepOf(c); {
		case c.Key == except, !b.waitsFor(c):
		case b.gaps.outside(w.lacks) > 0:
			return c, 1
		case w.search > 0 && (hops == 0 || w.search < hops):
			nearest, hops = c, min(w.search, maxHops)+1
		}
	}
	return nearest, hops
}

// search returns what an asker is told of this node's own search for the blocks from a height on: see SyncReply in package wire.
// What the node waits for from the asker, or through it, does not count, or two twins would keep each other waiting.
func (b *backlog) search(asker chain.PublicKey, from uint64) uint32 {
	s := b.syncer
	switch {
	case !s.fastForward.keepsMore():
		return 0
	case from > s.tip && slices.ContainsFunc(s.fastForward.scout.contacts, func(c *contact) bool { return c.Key != asker && (s.fastForward.mayJump() || c.lacks <= s.tip) }):
		return 1 // It has yet to fetch those blocks, or to jump and begin its search.
	case b.stale || b.adoptions > 0 || b.hasUnplaced(from) || b.isReceiving():
		return 1 // The gaps may not be those of the store.
	}
	if _, hops := b.awaited(asker); b.gaps.from(from) > 0 && hops <= maxHops {
		return hops
	}
	return 0
}

// isReceiving reports whether a peer has just filled a gap, or the store has yet to take the block.
func (b *backlog) isReceiving() bool {
	return b.syncer.clock.now.Sub(b.gaveAt) < timing.Probe || len(b.storing.heights) > 0
}

func (b *backlog) progress() Older {
	gaps := b.expired()
	for _, run := range b.storing.heights {
		gaps.add(span{run.first, min(run.last, b.debt.earliest-1)})
	}
	if len(gaps) == 0 {
		return Older{}
	}
	o := Older{From: b.older.first, Through: b.older.last, Missing: uint64(gaps.count()), Newest: gaps[len(gaps)-1].last}
	switch c, hops := b.awaited(chain.PublicKey{}); {
	case !b.listed:
		o.Search = "it is still counting those that it holds"
	case b.adoptions > 0:
		o.Search = "it is reading the blobs that it has set aside"
	case b.isReceiving():
		o.Search = "a peer is sending them"
	case b.hasUnplaced(1):
		o.Search = "it has set aside blobs that it cannot place yet, so keep the folders named unclaimed"
	case hops == 1:
		o.Search = "its contact " + c.Name + " may have them"
	case hops > 1:
		o.Search = "its contact " + c.Name + " is still looking for them"
	default:
		o.Stale = b.isRenewing() || b.syncer.clock.now.Sub(b.renewedAt) > searchLasts
	}
	return o
}
