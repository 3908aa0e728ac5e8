package replica

import (
	"math/bits"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// sources are the peers whose word a follower takes that a quorum can be heard: the validators, and its latest upstream.
// Followers that join each other at once would take each other's word for ever, so each says on whose word its own rests.
//
// The seeker dials and hangs up through it, so that no source is left before another has answered. On a slow chain
// the seeker gives up every link whose heartbeats are late, and new sessions are slow too. The old ones still carry keepalives.
// Nor is a child left: two nodes have one session, and the child needs it whatever the seeker does.
type sources struct {
	env      *host.Env
	peers    *peers.Table
	feeds    func(chain.PublicKey) bool
	upstream chain.PublicKey
	left     []leftSource

	believed word      // until when a quorum is heard; zero if a source has since said that it is cut off
	linked   word      // when a source or the next hop was last heard; zero if a peer that is handed posts has since said that they get no further
	sureAt   time.Time // the last sign of life of a connected source that is not losing its quorum
}

// word is a time that the peers vouch for. What one says while it is losing its quorum ends with its session: it may have been
// about to say that it is cut off, and each node of a line could add to the delay. What it said before outlasts that.
type word struct{ sure, unsure time.Time }

// renew takes what the connected peers say now.
func (w *word) renew(said word) { w.sure, w.unsure = later(w.sure, said.sure), said.unsure }

// note adds what one peer says.
func (w *word) note(p *peers.Peer, t time.Time) {
	if p.LosingQuorum() {
		w.unsure = later(w.unsure, t)
	} else {
		w.sure = later(w.sure, t)
	}
}

func (w *word) time() time.Time { return later(w.sure, w.unsure) }

// hopsWrap is where the count of hops begins again. A Byzantine node can claim any count, and a far key is kept until that has doubled.
// So half of this is both the longest that a forged key lasts, and the longest ring that is sure to find itself.
const hopsWrap = 256

// leftSource is a source or a child that the seeker has no more use for, and whose session has not ended yet.
type leftSource struct {
	key    chain.PublicKey
	hungUp bool
}

func (s *sources) Send(m wire.Message, to ...chain.PublicKey) { s.env.Host.Send(m, to...) }

func (s *sources) Dial(c wire.Contact) {
	s.left = slices.DeleteFunc(s.left, func(l leftSource) bool { return l.key == c.Key })
	s.env.Host.Dial(c)
}

func (s *sources) Hangup(key chain.PublicKey) {
	if s.feeds(key) || s.vouches(s.peers.Get(key)) {
		s.left = append(s.left, leftSource{key: key})
	} else {
		s.env.Host.Hangup(key)
	}
}

// release hangs up the sources that were left, once another vouches or they no longer do, and the children once they are none.
func (s *sources) release() {
	if len(s.left) == 0 {
		return
	}
	replaced := slices.ContainsFunc(s.peers.All(), func(p *peers.Peer) bool {
		return s.vouches(p) && !slices.ContainsFunc(s.left, func(l leftSource) bool { return l.key == p.Key })
	})
	for i, l := range s.left {
		if !l.hungUp && !s.feeds(l.key) && (replaced || !s.vouches(s.peers.Get(l.key))) {
			s.left[i].hungUp = true
			s.env.Host.Hangup(l.key)
		}
	}
	s.left = slices.DeleteFunc(s.left, func(l leftSource) bool { return s.peers.Get(l.key) == nil })
}

func (s *sources) has(p *peers.Peer) bool { return p.IsValidator() || p.Key == s.upstream }

// affirms reports whether a peer, which may be nil, is alive and says that it is not cut off.
func (s *sources) affirms(p *peers.Peer) bool {
	return p != nil && p.HearsQuorum() && s.env.Silence(p.Key) < timing.CutOffAfter
}

// vouches reports whether such a peer is a source.
func (s *sources) vouches(p *peers.Peer) bool { return s.affirms(p) && s.has(p) }

// areCutOff reports whether a source says that it is cut off, and no other's word holds.
func (s *sources) areCutOff() bool {
	return s.believed.time().IsZero() && slices.ContainsFunc(s.peers.All(), func(p *peers.Peer) bool { return s.has(p) && p.IsCutOff() })
}

// areSpent reports whether no sign of life can prolong the word that is believed: each source has gone, is cut off, or has named its end.
// A source that is only silent is not spent, since overload does that too. The time is the last of those words' ends.
func (s *sources) areSpent() (end time.Time, spent bool) {
	end = s.believed.time()
	for _, p := range s.peers.All() {
		if !s.has(p) || !p.HearsQuorum() {
			continue
		}
		if p.EndsAt().IsZero() {
			return time.Time{}, false
		}
		end = later(end, p.EndsAt())
	}
	return end, true
}

// restsOnUs reports whether a peer's word has come through this node.
func (s *sources) restsOnUs(p *peers.Peer) bool {
	route, _ := p.Route()
	return slices.Contains(route, s.env.Self.Key)
}

// onHeartbeat forgets an upstream, and what it has said, if its word rests on this node's, and reports whether it has.
func (s *sources) onHeartbeat(p *peers.Peer) (inRing bool) {
	if p.Key != s.upstream || !s.restsOnUs(p) {
		return false
	}
	s.upstream, s.believed, s.linked = chain.PublicKey{}, word{}, word{}
	return true
}

// nextHop returns the peer through which posts are sure to get on, or nil: a validator, else the upstream, else a follower among the outlets.
// Each follower hands its posts to its next hop and names it in its route, so that the line of next hops ends at a validator or finds itself.
func (s *sources) nextHop(outlets []chain.PublicKey) (follower *peers.Peer) {
	for _, key := range outlets {
		switch p := s.peers.Get(key); {
		case !s.affirms(p):
		case p.IsValidator():
			return p
		case follower == nil && !s.restsOnUs(p):
			follower = p
		}
	}
	if i := slices.IndexFunc(s.peers.All(), func(p *peers.Peer) bool { return p.IsValidator() && s.affirms(p) }); i >= 0 {
		return s.peers.All()[i]
	}
	if p := s.peers.Get(s.upstream); s.affirms(p) {
		return p
	}
	return follower
}

// trace notes whether posts still get on. The word of a peer that has gone lasts, unless one that is left knows of no way but through this node.
func (s *sources) trace(nextHop *peers.Peer, outlets []chain.PublicKey) {
	var said word
	for _, p := range s.peers.All() {
		switch {
		case !s.has(p) && !slices.Contains(outlets, p.Key):
		case p.IsCutOff() || s.restsOnUs(p):
			s.linked = word{}
		case s.has(p) || p == nextHop:
			said.note(p, s.env.Now().Add(-s.env.Silence(p.Key)))
		}
	}
	s.linked.renew(said)
}

// route returns this node's [wire.Heartbeat.Route] and its hops.
//
// A full list keeps its last key until the hops have doubled, as in Brent's search for a cycle. A word that goes round a ring
// counts ever more hops, so that key is soon kept for a whole lap, and its owner finds itself.
func (s *sources) route(nextHop *peers.Peer) (keys []chain.PublicKey, hops uint32) {
	if nextHop == nil || nextHop.IsValidator() {
		return nil, 0
	}
	keys, hops = nextHop.Route()
	keys, hops = append([]chain.PublicKey{nextHop.Key}, keys...), (hops+1)%hopsWrap
	if len(keys) > wire.MaxRoute && bits.OnesCount32(hops) > 1 {
		keys[wire.MaxRoute-1] = keys[wire.MaxRoute]
	}
	return keys[:min(len(keys), wire.MaxRoute)], hops
}

// listen notes what the sources say. A word counts from its source's last sign of life.
func (s *sources) listen() {
	var said word
	s.sureAt = time.Time{}
	for _, p := range s.peers.All() {
		if !s.has(p) {
			continue
		}
		switch heard := s.env.Now().Add(-s.env.Silence(p.Key)); {
		case p.IsCutOff():
			s.believed = word{}
		case p.LosingQuorum():
			until := heard.Add(timing.KeepaliveEvery)
			if end := p.EndsAt(); !end.IsZero() && end.Before(until) {
				until = end
			}
			said.note(p, until)
		case p.HearsQuorum():
			said.note(p, heard.Add(timing.CutOffAfter))
			s.sureAt = later(s.sureAt, heard)
		}
	}
	s.believed.renew(said)
}
