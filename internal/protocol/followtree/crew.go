package followtree

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// With large blocks a whole copy for a tree would take a third of a validator's uplink. So the validators of a
// region form crews of three. The first leads a tree, and each of the other two sends its root a third of the rows.
//
// A validator still has one place. Those that do not lead say that they are busy, so a follower
// that had found no other place moves to a leader's tree, and leaves the place to that tree's root.
const (
	crewSize  = 3
	allThirds = 1<<crewSize - 1
)

// thirdOf returns the bit of the third that a row belongs to, by its place in its block. A lone rollup's rows
// come in every third block, since its posts are given two heights ahead. So the first row's third must not repeat with that period.
func thirdOf(height uint64, row int) uint8 {
	return 1 << ((height + height/crewSize + height/(crewSize*crewSize) + uint64(row)) % crewSize)
}

// CrewOf returns the other members of a validator's crew, and whether it is the leader. One that is left over in its region has none, and does not lead.
func CrewOf(self wire.Contact, validators []wire.Contact) (mates []wire.Contact, leads bool) {
	near := slices.DeleteFunc(slices.Clone(validators), func(c wire.Contact) bool { return c.Region != self.Region || c.Key == self.Key })
	near = append(near, self)
	slices.SortFunc(near, func(a, b wire.Contact) int { return slices.Compare(a.Key[:], b.Key[:]) })
	rank := slices.Index(near, self)
	first := rank - rank%crewSize
	if first > 0 && first+crewSize > len(near) {
		return nil, false
	}
	return slices.Delete(near[first:min(first+crewSize, len(near))], rank-first, rank-first+1), rank == first
}

// crew is the mates of a root's upstream, from which it takes a third of the rows each.
type crew struct {
	mates []*mate
	told  uint8 // the thirds that the upstream has been told to leave out
}

type mate struct {
	*link
	third    uint8
	helps    bool
	asked    time.Time     // when it was dialed for a request that is still open, or zero
	sent     bool          // that request
	rests    time.Time     // until when it is not asked
	lateness limit.Backoff // gives that time after its rows were late
}

func (c *crew) mate(key chain.PublicKey) *mate {
	if i := slices.IndexFunc(c.mates, func(m *mate) bool { return m.Key == key }); i >= 0 {
		return c.mates[i]
	}
	return nil
}

// thirds returns those that the mates send.
func (c *crew) thirds() (thirds uint8) {
	for _, m := range c.mates {
		if m.helps {
			thirds |= m.third
		}
	}
	return thirds
}

// engaged returns the links of the mates that help or are being asked.
func (c *crew) engaged() (links []*link) {
	for _, m := range c.mates {
		if m.helps || !m.asked.IsZero() {
			links = append(links, m.link)
		}
	}
	return links
}

// replace dismisses the mates, and takes those that a new upstream has named.
func (c *crew) replace(links *linkSet, named []wire.Contact) {
	for _, m := range c.mates {
		m.dismiss(links, time.Time{})
	}
	*c = crew{}
	for i, contact := range named[:min(len(named), crewSize-1)] {
		if contact.Key != links.self.Key && c.mate(contact.Key) == nil {
			c.mates = append(c.mates, &mate{link: links.linkTo(contact), third: 2 << i})
		}
	}
}

func (m *mate) dismiss(links *linkSet, until time.Time) {
	if m.helps || m.sent {
		links.net.Send(&wire.Follow{}, m.Key)
	}
	m.helps, m.asked, m.sent, m.rests = false, time.Time{}, false, until
}

// tend asks the mates that do not help, unless a search is under way, and tells the upstream what it need not send.
func (c *crew) tend(links *linkSet, upstream *link, searching bool, tip uint64, now time.Time) {
	for _, m := range c.mates {
		switch {
		case m.link == upstream:
		case m.helps && (m.state != answering || m.height+timing.MaxLag < tip), !m.asked.IsZero() && now.Sub(m.asked) > 2*timing.SearchEvery:
			m.dismiss(links, now.Add(timing.RoamEvery))
		case m.asked.IsZero() && !m.helps && !searching && now.After(m.rests):
			m.link, m.asked = links.dial(links.linkTo(m.Contact), now), now
		}
		if !m.asked.IsZero() && !m.sent && m.state == answering {
			m.sent, m.height = true, max(m.height, tip)
			links.net.Send(&wire.Follow{Feed: true, Height: tip, Without: allThirds &^ m.third, RowsOnly: true}, m.Key)
		}
	}
	if thirds := c.thirds(); thirds != c.told {
		c.told = thirds
		links.net.Send(&wire.Follow{Feed: true, Height: tip, Without: thirds, Amends: true}, upstream.Key)
	}
}

// answered takes a mate's reply, and reports whether it was one.
func (c *crew) answered(links *linkSet, from chain.PublicKey, accepted bool, now time.Time) bool {
	m := c.mate(from)
	if m == nil || !m.sent {
		return false
	}
	if m.asked, m.sent, m.helps = (time.Time{}), false, accepted; !accepted {
		m.rests = now.Add(timing.RoamEvery)
	}
	return true
}
