// Package followtree arranges followers into shallow trees under the validators.
//
// A follower takes the proposal stream from one upstream, which [Seeker]
// chooses. An upstream feeds at most a few [Children] and points the rest at
// those, so a validator's load does not grow with the number of followers and
// nobody needs a list of them all.
//
// The trees mend as Plumtree's do. Each follower also has a few neighbours, which its standbys
// have drawn by lot. It fetches from them the blocks that its upstream fails to send, and asks the
// one that delivers to be its upstream. No node's word about another is needed for that.
package followtree

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// fanOut is how many followers a follower feeds.
	fanOut = 4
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
	height uint64
	sent   map[any]bool // messages, and commitments of blobs, at the current height
}

// Children is the followers that this node feeds. The zero value has none.
type Children struct {
	all []*child
	audience
}

// Request answers a follower that wants to be fed. lineage is this node's own.
func (cs *Children) Request(from wire.Contact, height uint64, lineage []chain.PublicKey) *wire.FollowReply {
	if cs.Drop(from.Key); cs.successor != nil && *cs.successor == from.Key {
		cs.all, cs.successor, cs.since = nil, nil, time.Time{}
	}
	if len(cs.all) >= places(lineage) || len(lineage) == 0 || slices.Contains(lineage, from.Key) {
		return cs.refusal()
	}
	cs.all = append(cs.all, &child{Contact: from, height: height, sent: map[any]bool{}})
	return &wire.FollowReply{Accepted: true}
}

func (cs *Children) refusal() *wire.FollowReply {
	refusal := &wire.FollowReply{}
	for _, c := range cs.all {
		refusal.Others = append(refusal.Others, c.Contact)
	}
	return refusal
}

// places returns how many children a node with a lineage may have.
func places(lineage []chain.PublicKey) int {
	if len(lineage) == 1 {
		return rootFanOut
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
// stream, a message or a blob's commitment, and assumes that they now will be.
func (cs *Children) Lacking(height uint64, item any) (keys []chain.PublicKey) {
	for _, c := range cs.all {
		if c.height >= height || height-c.height > timing.MaxLag || c.sent[item] {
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
