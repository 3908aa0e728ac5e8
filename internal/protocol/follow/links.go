package follow

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Links is how a Seeker acts on the network.
type Links interface {
	Dial(wire.Contact)
	Hangup(chain.PublicKey)
	Send(m wire.Message, to ...chain.PublicKey)
}

// linkSet is the peers that a follower knows and dials, and which of them are its gateways.
type linkSet struct {
	self wire.Contact
	net  Links

	known    []*link                          // the contacts
	standIns []*link                          // at most one for each contact
	reserve  *link                            // the last contact among the gateways, kept since stand-ins have displaced it; or nil
	active   []*link                          // those that we dial
	sessions map[chain.PublicKey]wire.Contact // as each handshake showed it

	scouted, roamed time.Time // when we last tried further gateways, and last swapped one
	distrusted      time.Time // when we last took a far one for fear of the near ones
	answered        time.Time // when the last heartbeat of a gateway came

	connectTime time.Duration // how long the last call took, with the lookup of its name
}

// link is a contact, or a follower that we were pointed to.
type link struct {
	wire.Contact
	far       bool
	gateway   bool
	silent    bool  // the last headers do not list it as heard
	probed    bool  // sync wants to ask it for old blocks
	metAt     *link // the gateway that named it as a neighbour; nil if it is none
	standsFor *link // the full contact that has named it; nil if it is no stand-in
	state     linkState
	report

	dialed, heard, failed time.Time
	rests                 time.Time // until when it is not asked to feed us again
}

// report is what a link's last heartbeat has said.
type report struct {
	lineage []chain.PublicKey
	height  uint64
	sureAt  time.Time // when it said that it hears a quorum and is not losing it, or zero
}

type linkState int

const (
	connecting linkState = iota
	answering
	quiet // It was answering.
)

// claimsFed reports whether its last heartbeat said that blocks reach it from a validator.
func (l *link) claimsFed() bool { return len(l.lineage) > 0 }

// linkTo returns the link to a node, which is a new one unless the node is dialed, a contact or a stand-in.
func (s *linkSet) linkTo(c wire.Contact) *link {
	return cmp.Or(find(s.active, c.Key), find(s.known, c.Key), find(s.standIns, c.Key), &link{Contact: c, far: c.Region != s.self.Region})
}

func find(links []*link, key chain.PublicKey) *link {
	if i := slices.IndexFunc(links, func(l *link) bool { return l.Key == key }); i >= 0 {
		return links[i]
	}
	return nil
}

// dial connects a link, and keeps it connected for as long as it is a gateway, a neighbour, the upstream or being asked.
func (s *linkSet) dial(l *link, now time.Time) *link {
	if !slices.Contains(s.active, l) {
		s.active = append(s.active, l)
		l.state, l.dialed, l.heard = connecting, now, now
		if _, connected := s.sessions[l.Key]; connected {
			l.state = answering
		}
		s.net.Dial(l.Contact)
	}
	return l
}

// release hangs up the links that are not gateways, neighbours or otherwise needed. A replaced gateway is given time to send
// the blocks that it owes. If replies take longer than gateways are kept, none would ever arrive.
func (s *linkSet) release(now time.Time, owes func(chain.PublicKey) bool, needed ...*link) {
	s.active = slices.DeleteFunc(s.active, func(l *link) bool {
		lingers := !l.gateway && l.state == answering && now.Sub(l.failed) < timing.GatewayDisfavour && owes(l.Key)
		idle := !lingers && !l.gateway && !l.probed && l != s.reserve && l.metAt == nil && !slices.Contains(needed, l)
		if idle {
			s.net.Hangup(l.Key)
			s.dismiss(l)
		}
		return idle
	})
}

// connected notes a new session, and returns its link, or nil if we have not dialed it.
func (s *linkSet) connected(peer wire.Contact, now time.Time) *link {
	s.sessions[peer.Key] = peer
	l := find(s.active, peer.Key)
	if l != nil {
		if l.state == connecting {
			s.connectTime = now.Sub(l.dialed)
		}
		l.state, l.heard = answering, now
		s.dismiss(s.standInFor(l))
	}
	return l
}

// slowCalls returns how much longer than usual a call may take, because the last one did.
func (s *linkSet) slowCalls() time.Duration {
	if s.connectTime < timing.SearchEvery {
		return 0
	}
	return min(s.connectTime*5/4, timing.GatewayDisfavour)
}

// patienceWith returns how long a link may go without a sign of life. A slow name server or proxy delays every
// call alike, and each hangup begins that delay anew. So while no gateway answers, the oldest call is left to run.
func (s *linkSet) patienceWith(l *link, now time.Time) time.Duration {
	isCall := func(l *link) bool { return l.gateway && l.state == connecting }
	switch {
	case l.state != connecting:
		return timing.LinkSilence
	case isCall(l) && l == s.active[slices.IndexFunc(s.active, isCall)] && len(s.answering(now)) == 0:
		return timing.GatewayDisfavour
	}
	return timing.LinkSilence + s.slowCalls()
}

// disconnected notes the end of a session, and returns the link that is given up for it, or nil.
func (s *linkSet) disconnected(key chain.PublicKey, now time.Time) *link {
	delete(s.sessions, key)
	l := find(s.active, key)
	if l == nil || l.state == connecting {
		return nil
	}
	l.lose()
	s.giveUp(l, now)
	return l
}

// watch looks for links that have stopped answering, and returns those that it gives up.
func (s *linkSet) watch(now time.Time) (silent []*link) {
	for _, l := range s.active {
		if now.Sub(l.heard) > timing.HeartbeatOverdue {
			l.lose()
		}
		if now.Sub(l.heard) > s.patienceWith(l, now) {
			s.giveUp(l, now)
			silent = append(silent, l)
		}
	}
	return silent
}

func (l *link) lose() {
	if l.state == answering {
		l.state = quiet
	}
}

// giveUp holds nothing against a contact that could not be reached, so that
// followers keep trying their neighbours and return as soon as those do.
func (s *linkSet) giveUp(l *link, now time.Time) {
	if l.state != connecting {
		l.failed = now
	}
	if l == s.reserve {
		s.reserve = nil
	}
	l.metAt = nil
	s.dismiss(l)
	l.gateway = l.gateway && len(s.known) <= gateways // There is no other to try.
}
