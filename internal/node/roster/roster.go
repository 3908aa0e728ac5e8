// Package roster keeps track of who is up, for operators. The protocol never reads it, so a peer
// that lies here can only mislead a person.
//
// A validator has a session with every other, so it knows who is down. A follower has sessions with
// about three. It learns of the rest from a [wire.Absences] that validators add to their heartbeats,
// and that followers pass on in theirs.
package roster

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/net/p2p"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// reportLife is for how long a validator's report is believed. Each follower can hold it for a heartbeat before it passes it on.
const reportLife = wire.MaxRoute * timing.HeartbeatEvery

// Config is what a roster is made from.
type Config struct {
	Genesis  *chain.Genesis // Its newest charter holds until [Roster.SetCharter].
	Self     wire.Contact
	Version  string
	Contacts []wire.Contact // say where a validator is until it has had a session
	// Silence is [p2p.Network.Silence].
	Silence func(chain.PublicKey) time.Duration
	Now     func() time.Time
}

// Roster is safe for concurrent use. Its verdicts are those of the last [Roster.Review].
type Roster struct {
	config Config

	mu         sync.Mutex
	charter    *chain.Charter
	began      time.Time // to go by it
	validators []*member
	members    map[chain.PublicKey]*member // all validators, and the followers that have a session
	source     *member                     // whose report this node goes by: its own on a validator; or nil
	down       []string
}

type member struct {
	wire.Contact
	index   int // among the validators, or -1
	version string
	height  uint64
	session string // as in [client.Peer]

	state client.Liveness
	since time.Time

	absent     chain.Set // by the last report that it made or passed on
	reportedAt time.Time // when a validator made that
}

const self, inbound, outbound, none = "self", "inbound", "outbound", "none"

// New returns the roster of a node that has just started.
func New(c Config) *Roster {
	r := &Roster{config: c, began: c.Now(), members: map[chain.PublicKey]*member{}}
	r.SetCharter(c.Genesis.NewestCharter())
	return r
}

// SetKey says which is the node's own under the next charter.
func (r *Roster) SetKey(key chain.PublicKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.config.Self.Key = key
}

// SetCharter says who the validators are from now on. It keeps what is known of those that have a session.
func (r *Roster) SetCharter(ch *chain.Charter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.config
	r.charter, r.validators, r.source, r.down, r.began = ch, nil, nil, nil, c.Now()
	for key, m := range r.members {
		if m.index, m.absent, m.reportedAt = -1, nil, (time.Time{}); m.session == none || m.session == self {
			delete(r.members, key)
		}
	}
	for index, v := range ch.Validators {
		if r.members[v.Key] == nil {
			r.members[v.Key] = &member{Contact: wire.Contact{Key: v.Key, Name: v.Name}, session: none, state: client.Unknown, since: r.began}
		}
		r.members[v.Key].index = index
		r.validators = append(r.validators, r.members[v.Key])
	}
	for _, contact := range append(slices.Clip(c.Contacts), c.Self) {
		if m := r.members[contact.Key]; m != nil && m.session == none {
			m.Region, m.Address = contact.Region, contact.Address
		}
	}
	if m := r.members[c.Self.Key]; m != nil {
		m.session, m.version, m.state = self, c.Version, client.Up
	}
}

// Observe notes what a peer has done.
func (r *Roster) Observe(e p2p.Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.members[e.Peer.Key]
	if m == nil && e.Kind != p2p.Connected {
		return
	}
	switch e.Kind {
	case p2p.Connected:
		if m == nil {
			m = &member{index: -1, state: client.Up, since: r.config.Now()}
			r.members[e.Peer.Key] = m
		}
		m.Contact, m.version, m.session, m.reportedAt = e.Peer, e.Version, outbound, time.Time{}
		if e.Inbound {
			m.session = inbound
		}
	case p2p.Disconnected:
		if m.session = none; m.index < 0 {
			delete(r.members, m.Key)
		}
	case p2p.Message:
		m.hear(e.Message, r.config.Now)
	}
}

func (m *member) hear(message wire.Message, now func() time.Time) {
	switch message := message.(type) {
	case *wire.Heartbeat:
		m.height, m.absent, m.reportedAt = message.Height, message.Absences.Validators, time.Time{}
		if age := message.Absences.Age; age > 0 {
			m.reportedAt = now().Add(-age)
		}
	case *wire.Progress:
		m.height = max(message.Height, 1) - 1
	case *wire.Votes: // Validators send each other no regular heartbeats.
		for _, vote := range message.Votes {
			if vote.Signer == m.index {
				m.height = max(m.height+1, vote.Height) - 1
			}
		}
	}
}

// Review judges every member anew.
func (r *Roster) Review() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, heard := r.config.Now(), make(map[*member]bool, len(r.members))
	for _, m := range r.members {
		heard[m] = m.session == self || m.session != none && r.config.Silence(m.Key) < timing.CutOffAfter
	}
	r.source = r.chooseSource(heard, now)
	for _, m := range r.members {
		state := client.Down
		switch {
		case heard[m]:
			state = client.Up
		case m.session != none: // It is frozen, or the link is cut.
		case r.source == nil:
			state = client.Unknown
		case r.source.session != self && !r.source.absent.Has(m.index):
			state = client.Up
		}
		if isFirstVerdict := m.state == client.Unknown && m.since == r.began; state != m.state && !(isFirstVerdict && state == client.Down) {
			m.since = now // One that has never been up counts as down since this node's start.
		}
		if m.state = state; state == client.Up && m.session == none { // It has run on since its last session, so what that said is stale.
			m.height, m.version = 0, ""
		}
	}
	r.down = nil
	for _, m := range r.validators {
		if m.state == client.Down {
			r.down = append(r.down, m.Name)
		}
	}
}

// chooseSource has a validator go by its own sessions, once they have had time to begin. A follower goes by the
// validator that misses the fewest, since the others may be cut off, and failing that by the newest report of a follower.
func (r *Roster) chooseSource(heard map[*member]bool, now time.Time) *member {
	if own := r.members[r.config.Self.Key]; own != nil {
		if now.Sub(r.began) < timing.CutOffAfter {
			return nil
		}
		return own
	}
	var validators, followers []*member
	for _, m := range r.members {
		switch {
		case !heard[m] || now.Sub(m.reportedAt) > reportLife:
		case m.index >= 0:
			validators = append(validators, m)
		default:
			followers = append(followers, m)
		}
	}
	switch {
	case len(validators) > 0:
		return slices.MinFunc(validators, func(a, b *member) int { return cmp.Or(a.absent.Len()-b.absent.Len(), a.index-b.index) })
	case len(followers) > 0:
		return slices.MaxFunc(followers, func(a, b *member) int { return a.reportedAt.Compare(b.reportedAt) })
	}
	return nil
}

// Absences returns what this node's heartbeats say of who is down. A report grows older
// at each follower, so one that goes round in a circle still expires.
func (r *Roster) Absences() (a wire.Absences) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.source == nil {
		return a
	}
	if a.Age = time.Millisecond; r.source.session != self {
		a.Age += min(r.config.Now().Sub(r.source.reportedAt), reportLife)
	}
	for _, m := range r.validators {
		if m.state == client.Down {
			a.Validators.Add(m.index)
		}
	}
	return a
}

// Down returns the names of the validators that are down. The caller must not change them.
func (r *Roster) Down() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.down
}

// Peers describes every member. The clock is the node's time now, and height its last block.
func (r *Roster) Peers(clock chain.Time, height uint64) client.Peers {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.config.Now()
	describe := func(m *member) client.Peer {
		return client.Peer{
			Name: m.Name, Key: m.Key, State: m.state, Since: clock.Add(m.since.Sub(now)), Session: m.session,
			Region: m.Region, Address: m.Address, Height: m.height, Version: m.version,
		}
	}
	peers := client.Peers{Name: r.config.Self.Name, Followers: []client.Peer{}}
	if r.source != nil && r.source.session != self {
		peers.ReportedBy = r.source.Name
	}
	for _, m := range r.validators {
		p := describe(m)
		if p.Power = r.charter.Validators[m.index].Power; m.session == self {
			p.Height = height
		}
		peers.Validators = append(peers.Validators, p)
	}
	for _, m := range r.members {
		if m.index < 0 {
			peers.Followers = append(peers.Followers, describe(m))
		}
	}
	slices.SortFunc(peers.Followers, func(a, b client.Peer) int { return cmp.Compare(a.Name, b.Name) })
	return peers
}
