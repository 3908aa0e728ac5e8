package follow

import (
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Feeder passes each height's stream and commit on to this node's children, the followers whose upstream it is. It also tells its peers how far it has come.
type Feeder struct {
	// Restored is [wire.Heartbeat.Restored].
	Restored bool

	env       *host.Env
	heights   *pending.Heights
	peers     *peers.Table
	inventory *blobs.Inventory
	lineage   func() []chain.PublicKey

	children             []*child     // oldest first
	fedUpTo              blobs.Supply // zero if the children must be looked at again
	heartbeatAt          time.Time    // when the next is due
	cutOff, losingQuorum bool
	endsAt               time.Time
	route                []chain.PublicKey
	hops                 uint32
	says                 struct {
		lowDisk, noRoom, noShards bool
		abstainedAt               uint64 // the tip at which this validator last said that it abstains, or zero if it does not
	}
}

// NewFeeder returns a Feeder with no children. lineage returns the nodes through which this one is fed, itself last.
func NewFeeder(env *host.Env, heights *pending.Heights, table *peers.Table, inventory *blobs.Inventory, lineage func() []chain.PublicKey) *Feeder {
	return &Feeder{env: env, heights: heights, peers: table, inventory: inventory, lineage: lineage}
}

// child is a follower that this node feeds.
type child struct {
	*peers.Peer
	height uint64
	sent   map[wire.Message]bool // at the current height
}

// maxSent bounds what is remembered of a height that has very many rounds.
const maxSent = 8 * 255

// Feeds reports whether a follower is one of this node's children.
func (f *Feeder) Feeds(key chain.PublicKey) bool {
	return slices.ContainsFunc(f.children, func(c *child) bool { return c.Key == key })
}

// IsFirst reports whether it is the oldest of them.
func (f *Feeder) IsFirst(key chain.PublicKey) bool {
	return len(f.children) > 0 && f.children[0].Key == key
}

// Disconnected stops feeding a peer.
func (f *Feeder) Disconnected(p *peers.Peer) {
	f.children = slices.DeleteFunc(f.children, func(c *child) bool { return c.Key == p.Key })
}

// Heartbeat returns the message that says how far this node has come, and how it is fed.
func (f *Feeder) Heartbeat() *wire.Heartbeat {
	m := &wire.Heartbeat{Height: f.heights.Tip().Height, Lineage: f.lineage(), CutOff: f.cutOff, LosingQuorum: f.losingQuorum, Route: f.route, Hops: f.hops}
	m.LowDisk, m.NoRoom, m.NoShards = f.says.lowDisk, f.says.noRoom, f.says.noShards
	m.Abstains, m.Restored = f.says.abstainedAt > 0, f.Restored
	if !f.endsAt.IsZero() {
		m.EndsIn = max(time.Millisecond, f.endsAt.Sub(f.env.Now()).Truncate(time.Millisecond))
	}
	return m
}

// SetCutOff sets whether heartbeats say that this node is cut off, and whether that it may soon be. A change makes one due.
func (f *Feeder) SetCutOff(cutOff, losingQuorum bool) {
	if cutOff != f.cutOff || losingQuorum != f.losingQuorum {
		f.cutOff, f.losingQuorum, f.heartbeatAt = cutOff, losingQuorum, time.Time{}
	}
}

// SetRoom sets [wire.Heartbeat.LowDisk] and [wire.Heartbeat.NoRoom]. A change makes a heartbeat due.
// Validators get no regular heartbeats from each other, so they are sent one when this node's disk changes.
func (f *Feeder) SetRoom(lowDisk, noRoom bool) {
	diskChanged := lowDisk != f.says.lowDisk
	if diskChanged || noRoom != f.says.noRoom {
		f.says.lowDisk, f.says.noRoom, f.heartbeatAt = lowDisk, noRoom, time.Time{}
	}
	if diskChanged {
		f.tellValidators()
	}
}

// SetNoShards sets [wire.Heartbeat.NoShards], and tells the other validators of a change.
func (f *Feeder) SetNoShards(declines bool) {
	if declines != f.says.noShards {
		f.says.noShards = declines
		f.tellValidators()
	}
}

// SetAbstains sets [wire.Heartbeat.Abstains]. It tells the other validators of a change, and reminds them.
func (f *Feeder) SetAbstains(abstains bool) {
	switch tip := f.heights.Tip().Height; {
	case abstains && (f.says.abstainedAt == 0 || tip >= f.says.abstainedAt+timing.MaxLag && !f.heights.FarBehind()):
		f.says.abstainedAt = tip
	case !abstains && f.says.abstainedAt > 0:
		f.says.abstainedAt = 0
	default:
		return
	}
	f.tellValidators()
}

func (f *Feeder) tellValidators() {
	for _, p := range f.peers.All() {
		if f.env.IsValidator() && p.IsValidator() {
			f.env.Send(f.Heartbeat(), p.Key)
		}
	}
}

// SetEnd sets the time of [wire.Heartbeat.EndsIn], or zero for none. To name one or take it back makes a heartbeat due.
func (f *Feeder) SetEnd(at time.Time) {
	if at.IsZero() != f.endsAt.IsZero() {
		f.heartbeatAt = time.Time{}
	}
	f.endsAt = at
}

// SetRoute sets [wire.Heartbeat.Route] and its hops. A change makes a heartbeat due, unless nothing is left of it.
func (f *Feeder) SetRoute(route []chain.PublicKey, hops uint32) {
	if len(route) > 0 && (hops != f.hops || !slices.Equal(route, f.route)) {
		f.heartbeatAt = time.Time{}
	}
	f.route, f.hops = route, hops
}

// SendHeartbeats announces each commit, and otherwise shows that we are alive.
// Two validators need none: their votes say as much.
func (f *Feeder) SendHeartbeats() {
	if !f.env.DueOrWake(f.heartbeatAt) {
		return
	}
	f.heartbeatAt = f.env.Now().Add(timing.HeartbeatEvery)
	var to []chain.PublicKey
	for _, p := range f.peers.All() {
		if !f.env.IsValidator() || !p.IsValidator() {
			to = append(to, p.Key)
		}
	}
	f.env.Send(f.Heartbeat(), to...)
}

// OnHeartbeat notes how far a child has come.
func (f *Feeder) OnHeartbeat(p *peers.Peer, m *wire.Heartbeat) {
	for _, c := range f.children {
		if c.Key == p.Key {
			c.height, f.fedUpTo = m.Height, blobs.Supply{} // It may have come near enough to be fed.
		}
	}
}

// OnFollow answers a follower that wants to be fed, or takes note that it no longer does.
func (f *Feeder) OnFollow(p *peers.Peer, m *wire.Follow) error {
	if p.IsValidator() {
		return errors.New("a validator asked to be fed")
	}
	if m.Feed && !p.TakeFollow(f.env.Now()) {
		return nil
	}
	if f.Disconnected(p); !m.Feed {
		return nil
	}
	// A follower that is far ahead would leave a working upstream for one with nothing to feed it.
	lineage := f.lineage()
	accepts := m.Height <= f.heights.Tip().Height+timing.MaxLag && len(lineage) > 0 && !slices.Contains(lineage, p.Key)
	if accepts {
		f.children, f.fedUpTo = append(f.children, &child{p, m.Height, map[wire.Message]bool{}}), blobs.Supply{}
	}
	f.env.Send(&wire.FollowReply{Accepted: accepts}, p.Key)
	f.env.Send(f.Heartbeat(), p.Key)
	return nil
}

// Feed passes on what is new of the current height: its stream or its decision.
func (f *Feeder) Feed() {
	supply := f.inventory.Supply()
	if supply == f.fedUpTo || len(f.children) == 0 || !f.heights.Registries().IsCurrent() {
		return
	}
	f.fedUpTo = supply
	if h := f.heights.Current(); h.Decision() != nil {
		f.send(f.heights.Registry(), h.Number(), h.Decision().Message)
	} else {
		f.send(f.heights.Registry(), h.Number(), h.Stream().Messages()...)
	}
}

// Committing is called before a block is written: followers check everything themselves, so they need not wait for our disk.
// It passes on the commit of a fetched block, unless this node is far behind.
func (f *Feeder) Committing(how pending.Arrival, b chain.Block) {
	if how == pending.BySync && b.Header().Height+timing.MaxLag > f.heights.Target() && len(f.children) > 0 {
		f.send(f.heights.Admitting(b.Header()), b.Header().Height, &wire.Quorum{Proof: b.Proof()})
	}
	for _, c := range f.children {
		clear(c.sent)
	}
}

// TipMoved makes a heartbeat due. A node that is far behind commits dozens of times a second, and its peers' budgets do not allow for as many.
func (f *Feeder) TipMoved() {
	if !f.heights.FarBehind() {
		f.heartbeatAt = time.Time{}
	}
}

// send sends each message once to the children that are near its height. It leaves out those that the height's registry revokes, and all if that is not here.
func (f *Feeder) send(registry *chain.Registry, height uint64, messages ...wire.Message) {
	if registry == nil {
		return
	}
	f.children = slices.DeleteFunc(f.children, func(c *child) bool { return registry.IsRevoked(c.Key) })
	for _, m := range messages {
		var to []chain.PublicKey
		for _, c := range f.children {
			if c.height >= height || height-c.height > timing.MaxLag || c.sent[m] {
				continue
			}
			if len(c.sent) > maxSent {
				clear(c.sent)
			}
			c.sent[m], to = true, append(to, c.Key)
		}
		if len(to) > 0 {
			f.env.Send(m, to...)
		}
	}
}
