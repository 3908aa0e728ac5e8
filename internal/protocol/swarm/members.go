package swarm

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// maxCallers is how many followers may take this one for their neighbour. Each can cost it a copy of every block.
	maxCallers = 8
	// maxClaims is for how many rows, at least, a peer's word is remembered. It may come before the stream that names them.
	maxClaims = 512
	// gatherFor is the least time between two claims to a neighbour, in a backlog.
	gatherFor = timing.Jitter / 2
)

// member is a peer that this node pulls from, or that pulls from it.
type member struct {
	*peers.Peer
	ours, theirs wire.Pull // what each has last told the other
	claims       claims
	news         []wire.Held // that it has yet to be told
	toldAt       time.Time
	usefulAt     time.Time // when it became a neighbour, or last brought a slice
	isUseless    bool
	isFed        bool // This node has been its upstream.

	supplier
	client
	petitioner
}

// isNeighbour also holds for two followers that are each other's gateways.
func (m *member) isNeighbour() bool {
	return m.ours.From == wire.Neighbour || m.theirs.From == wire.Neighbour || m.ours.From == wire.Gateway && m.theirs.From == wire.Gateway
}

func (m *member) isGateway() bool { return m.ours.From == wire.Gateway && !m.isNeighbour() }

// isClient reports whether this node is the member's gateway.
func (m *member) isClient() bool { return m.theirs.From == wire.Gateway && !m.isNeighbour() }

// hasOthers reports whether a member is a neighbour that does not rely on this node as its gateway or upstream.
func (*members) hasOthers(m *member) bool {
	return m.isNeighbour() && m.theirs.From != wire.Gateway && !m.isFed
}

// needs reports whether the member says that it is near enough to a row's height, and below it.
func (m *member) needs(r *row) bool {
	return m.Height() < r.height && r.height-m.Height() <= timing.MaxLag
}

// note has a neighbour told of the slices that it lacks, and a gateway of all, since that counts who has them.
func (m *member) note(r *row, held wire.Slices) {
	if m.isNeighbour() && (m.needs(r) || m.Height() == 0) {
		held &^= m.claims.of(r.ref)
	} else if !m.isGateway() {
		return
	}
	if last := len(m.news) - 1; last >= 0 && m.news[last].Row == r.ref {
		m.news[last].Slices |= held
	} else if held != 0 {
		m.news = append(m.news, wire.Held{Row: r.ref, Slices: held})
	}
}

// claims is the slices that a peer says it has. A peer that names too many rows only makes this node forget its own older claims.
type claims struct{ newer, older map[chain.RowRef]wire.Slices }

func (c *claims) of(row chain.RowRef) wire.Slices { return c.newer[row] | c.older[row] }

func (c *claims) add(rows []wire.Held) {
	if c.newer == nil || len(c.newer) >= maxClaims {
		c.newer, c.older = map[chain.RowRef]wire.Slices{}, c.newer
	}
	for _, held := range rows {
		c.newer[held.Row] |= held.Slices
	}
}

func (c *claims) remove(row chain.RowRef, index int) {
	for _, rows := range []map[chain.RowRef]wire.Slices{c.newer, c.older} {
		if rows[row].Has(index) {
			rows[row] &^= 1 << index
		}
	}
}

// members is all of them. One stays for as long as its session, so that a change of roles clears no record.
type members struct {
	env    *host.Env
	table  *peers.Table
	all    []*member
	toldAt time.Time // when a neighbour last was
}

func (ms *members) get(key chain.PublicKey) *member {
	if i := slices.IndexFunc(ms.all, func(m *member) bool { return m.Key == key }); i >= 0 {
		return ms.all[i]
	}
	return nil
}

func (ms *members) add(p *peers.Peer) *member {
	m := ms.get(p.Key)
	if m == nil {
		m = &member{Peer: p, usefulAt: ms.env.Now()}
		ms.all = append(ms.all, m)
	}
	return m
}

func (ms *members) remove(m *member) {
	ms.all = slices.DeleteFunc(ms.all, func(other *member) bool { return other == m })
}

// keep tells the peers what this follower takes them for, and returns those whose role is new.
func (ms *members) keep(gateways, neighbours []chain.PublicKey, isStarved, isUploading bool) (changed []*member) {
	for _, keys := range [][]chain.PublicKey{gateways, neighbours} {
		for _, key := range keys {
			if p := ms.table.Get(key); p != nil {
				ms.add(p)
			}
		}
	}
	isStarved = isStarved || !slices.ContainsFunc(ms.all, (*member).isNeighbour)
	for _, m := range ms.all {
		var pull wire.Pull
		if slices.Contains(gateways, m.Key) {
			pull = wire.Pull{From: wire.Gateway, Starved: isStarved, Full: isUploading && m.IsValidator()}
		} else if slices.Contains(neighbours, m.Key) && !m.IsValidator() {
			pull.From = wire.Neighbour
		}
		if pull.From != m.ours.From {
			changed = append(changed, m)
		}
		if pull != m.ours {
			m.ours = pull
			ms.env.Send(new(pull), m.Key)
		}
	}
	return changed
}

// hear takes a peer's word on what this node is to it. If too many call it their neighbour, the one that has brought no slice
// for the longest must go, or else the new one. So followers that only take cannot hold every place.
func (ms *members) hear(m *member, pull wire.Pull) {
	isNew := pull.From == wire.Neighbour && m.theirs.From != wire.Neighbour
	if pull.Full && m.ours.From == wire.Neighbour {
		m.isUseless = true
	}
	if m.theirs = pull; !isNew {
		return
	}
	callers := slices.DeleteFunc(slices.Clone(ms.all), func(other *member) bool { return other.theirs.From != wire.Neighbour })
	if ms.env.IsValidator() {
		m.theirs.From = wire.NoRole
	} else if len(callers) > maxCallers {
		if idlest := idlestOf(callers); ms.env.Now().Sub(idlest.usefulAt) > timing.RepairWithin {
			m = idlest
		}
		refusal := m.ours
		m.theirs.From, refusal.Full = wire.NoRole, true
		ms.env.Send(&refusal, m.Key)
	}
}

func idlestOf(some []*member) *member {
	return slices.MinFunc(some, func(a, b *member) int { return a.usefulAt.Compare(b.usefulAt) })
}

// giveUpOne has the dialed neighbour replaced that has brought no slice for the longest, unless all have lately.
func (ms *members) giveUpOne() {
	dialed := slices.DeleteFunc(slices.Clone(ms.all), func(m *member) bool { return m.ours.From != wire.Neighbour })
	if len(dialed) > 0 && ms.env.Now().Sub(idlestOf(dialed).usefulAt) > timing.LinkSilence {
		idlestOf(dialed).isUseless = true
	}
}

func (ms *members) takeUseless() (keys []chain.PublicKey) {
	for _, m := range ms.all {
		if m.isUseless {
			m.isUseless, keys = false, append(keys, m.Key)
		}
	}
	return keys
}

func (ms *members) note(r *row, held wire.Slices, isBusy bool) {
	for _, m := range ms.all {
		if !isBusy || !ms.hasOthers(m) {
			m.note(r, held)
		}
	}
}

// announce tells the members their news. A gateway's is gathered, since it has many followers. So is the neighbours'
// while this follower has a backlog: they then have enough to ask for too, and each message costs both ends processor time.
func (ms *members) announce(hasBacklog bool) {
	neighboursAt := ms.toldAt
	if hasBacklog {
		neighboursAt = ms.toldAt.Add(gatherFor)
	}
	for _, m := range ms.all {
		dueAt := m.toldAt.Add(timing.Jitter)
		if m.isNeighbour() {
			dueAt = neighboursAt
		}
		if len(m.news) == 0 || !ms.env.DueOrWake(dueAt) {
			continue
		}
		if m.isNeighbour() {
			ms.toldAt = ms.env.Now()
		}
		if m.isNeighbour() && hasBacklog { // It may have got some meanwhile.
			m.news = slices.DeleteFunc(m.news, func(held wire.Held) bool { return held.Slices&^m.claims.of(held.Row) == 0 })
		}
		for rows := range slices.Chunk(m.news, wire.MaxHeld) {
			ms.env.Send(&wire.Has{Rows: rows}, m.Key)
		}
		m.news, m.toldAt = nil, ms.env.Now()
	}
}
