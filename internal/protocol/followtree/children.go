// Package followtree arranges followers into shallow trees under the validators.
//
// A follower takes the proposal stream from one upstream, which [Seeker]
// chooses. An upstream feeds at most a few [Children] and points the rest at
// those, so a validator's load does not grow with the number of followers and
// nobody needs a list of them all.
//
// The trees repair as Plumtree's do. Each follower also has a few neighbours, which its gateways
// have drawn by lot. It fetches from them the blocks that its upstream fails to send, and asks the
// one that delivers to be its upstream. No node's word about another is needed for that.
package followtree

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// fanOut is how many followers a follower feeds, and bulkFanOut how many on a chain with large blocks.
	// There a further copy on its uplink costs more time than a further hop: see journal/lighter-followers.md.
	fanOut, bulkFanOut = 4, 2
	// rootFanOut is how many a validator does. Shards and votes would queue
	// behind each further copy of a block on its uplink.
	rootFanOut = 1
	// maxLineage is how many nodes a lineage names. Of a longer line it names the validator and the last followers.
	maxLineage = 10
	// maxSent bounds what is remembered of a height that has very many rounds.
	maxSent = 8 * 255
)

// child is a follower that this node feeds.
type child struct {
	wire.Contact
	height   uint64
	without  uint8        // the thirds of the rows that it gets elsewhere
	rowsOnly bool         // It gets the stream elsewhere too.
	sent     map[any]bool // messages and rows, at the current height
}

// Children is the followers that this node feeds. The zero value has none.
type Children struct {
	// LargeBlocks says that the chain [timing.HasLargeBlocks].
	LargeBlocks bool
	// Mates are the others of a validator's crew.
	Mates []wire.Contact
	// Busy says that this node needs its uplink for its own posts, or its place for its crew's tree. It then takes only followers that nobody feeds, since there may be no other place.
	Busy bool

	all    []*child
	served limit.Bucket // of the rows that followers ask for
	audience
}

// Request answers a follower that wants to be fed. lineage is this node's own.
func (cs *Children) Request(from wire.Contact, m *wire.Follow, lineage []chain.PublicKey) *wire.FollowReply {
	if cs.Drop(from.Key); cs.successor != nil && *cs.successor == from.Key {
		cs.all, cs.successor, cs.since = nil, nil, time.Time{}
	}
	if cs.Busy && cs.isFed(from.Key) && !m.RowsOnly {
		// It names no child that is about to move. Two that moved into each other's trees would form a ring.
		return refusalBy(slices.DeleteFunc(slices.Clone(cs.all), func(c *child) bool { return !c.rowsOnly }))
	}
	if len(cs.all) >= cs.places(lineage) || len(lineage) == 0 || slices.Contains(lineage, from.Key) {
		return cs.refusal()
	}
	cs.all = append(cs.all, &child{Contact: from, height: m.Height, without: m.Without, rowsOnly: m.RowsOnly, sent: map[any]bool{}})
	if m.RowsOnly {
		return &wire.FollowReply{Accepted: true}
	}
	return &wire.FollowReply{Accepted: true, Mates: cs.Mates}
}

// Amend changes which rows a child is sent.
func (cs *Children) Amend(key chain.PublicKey, m *wire.Follow) {
	for _, c := range cs.all {
		if c.Key == key {
			c.without = m.Without
		}
	}
}

func (cs *Children) refusal() *wire.FollowReply { return refusalBy(cs.all) }

func refusalBy(children []*child) *wire.FollowReply {
	refusal := &wire.FollowReply{}
	for _, c := range children {
		refusal.Others = append(refusal.Others, c.Contact)
	}
	return refusal
}

// places returns how many children a node with a lineage may have.
func (cs *Children) places(lineage []chain.PublicKey) int {
	switch {
	case len(lineage) == 1:
		return rootFanOut
	case cs.LargeBlocks:
		return bulkFanOut
	}
	return fanOut
}

// Has reports whether a follower is fed by this node.
func (cs *Children) Has(key chain.PublicKey) bool {
	return slices.ContainsFunc(cs.all, func(c *child) bool { return c.Key == key })
}

// Remove forgets a peer whose session has ended.
func (cs *Children) Remove(key chain.PublicKey) {
	cs.Drop(key)
	cs.members = slices.DeleteFunc(cs.members, func(m member) bool { return m.Key == key })
}

// Drop stops feeding a follower.
func (cs *Children) Drop(key chain.PublicKey) {
	cs.all = slices.DeleteFunc(cs.all, func(c *child) bool { return c.Key == key })
}

// Heard notes how far a follower's chain goes, and whether it is fed.
func (cs *Children) Heard(from wire.Contact, m *wire.Heartbeat) {
	cs.note(member{from, len(m.Lineage) > 0})
	for _, c := range cs.all {
		if c.Key == from.Key {
			c.height = m.Height
		}
	}
}

// Lacking returns the children that have yet to be sent an item of a height's
// stream, a message or a row, and assumes that they now will be. Only those count that want it, if wants is not nil.
func (cs *Children) Lacking(height uint64, item any, wants func(*child) bool) (keys []chain.PublicKey) {
	for _, c := range cs.all {
		if c.height >= height || height-c.height > timing.MaxLag || c.sent[item] || wants != nil && !wants(c) {
			continue
		}
		if len(c.sent) > maxSent {
			clear(c.sent)
		}
		c.sent[item] = true
		keys = append(keys, c.Key)
	}
	return keys
}

// NextHeight forgets what was sent.
func (cs *Children) NextHeight() {
	for _, c := range cs.all {
		clear(c.sent)
	}
}
