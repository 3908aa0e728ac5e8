// Package follow keeps a follower connected, and brings it the small part of each height: the proposal stream and the commit.
//
// A [Seeker] keeps three gateways and some neighbours, and takes the stream from one gateway, its upstream.
// A [Feeder] is the other end of that. Package swarm brings the rows.
//
// A follower replaces a gateway that has been silent for 1.5 s, and its upstream if two blocks in a row need sync. While it makes no
// progress it replaces one every 5 s, and tries other regions, but returns if the chain or its own link turns out to have been down.
// It replaces all three at once if the headers show that all are absent, or if a block with room omits a post that they have had for
// a second.
//
// A sequencer needs a prompt 503 in an outage, and a slow chain must not cause one. So every heartbeat says whether its sender is
// cut off, which a validator is after 2.5 s without a commit and without hearing from a quorum. Keepalives count.
// A follower is cut off after 2.5 s without a commit and without a good heartbeat from a validator or its upstream. If a gateway
// contradicts them, it takes posts for some seconds more while it seeks another upstream. Heartbeats list the followers that they
// have passed through, so a ring of followers cannot keep reassuring itself.
package follow

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// maxMisses is how many blocks in a row an upstream may leave us to fetch.
	maxMisses = 2
	// maxLineage is how many nodes a lineage names. Of a longer line it names the validator and the last followers.
	maxLineage = 10
)

// Seeker keeps a follower connected to gateways, an upstream and neighbours.
//
//	links.go      which peers are connected, and which of them answer
//	gateways.go   which contacts to keep
//	replacer.go   which of them are of no use for posts
//	standins.go   whom to keep for those that are full
//	seeker.go     which of them is the upstream
//	neighbours.go which other followers to keep
type Seeker struct {
	Replacer   *Replacer
	Neighbours *Neighbours
	// Owes reports whether a peer has yet to answer a request for blocks.
	Owes func(chain.PublicKey) bool

	links linkSet

	// Slack is how many more blocks a gateway may lack, and stay in favour.
	Slack   uint64
	tips    [2]uint64 // ours at the last two samples, the older first
	sampled time.Time
	crawl   crawl

	upstream *link
	asked    *link // to be the upstream, and has yet to answer; or nil
	denial   denial
	delivery
	shunned map[chain.PublicKey]time.Time // since when
}

// delivery is how well the upstream feeds us.
type delivery struct {
	hasFed     bool      // It has brought a block.
	rooted     time.Time // when its lineage last led to a validator
	fetchedAt  time.Time // when the latest block was fetched; zero if it was fed
	excusedAt  time.Time
	misses     int       // blocks fetched in a row, without excuse
	unfedSince time.Time // when we first had no upstream; zero once a block has been fed
}

// denial is how long we have turned posts away for lack of an upstream's word, while a gateway heard a quorum.
type denial struct {
	total  time.Duration
	seenAt time.Time // zero unless that was so when we last looked
}

// NewSeeker returns a Seeker that starts from at least one contact, usually all the validators.
func NewSeeker(self wire.Contact, contacts []wire.Contact, net Links, random *rand.Rand) *Seeker {
	s := &Seeker{links: linkSet{self: self, net: net, sessions: map[chain.PublicKey]wire.Contact{}}, shunned: map[chain.PublicKey]time.Time{}}
	s.Replacer, s.Neighbours = &Replacer{links: &s.links}, &Neighbours{links: &s.links, dropped: map[chain.PublicKey]time.Time{}}
	s.Owes = func(chain.PublicKey) bool { return false }
	s.Replacer.Offer(contacts, random)
	return s
}

// Step repairs the links and looks for a better upstream. It should be called after
// every event, and a few times a second.
func (s *Seeker) Step(now time.Time, tip uint64) {
	if now.Sub(s.sampled) >= timing.GatewayDelay {
		s.tips, s.sampled = [2]uint64{s.tips[1], tip}, now
	}
	for _, l := range s.links.watch(now) {
		s.leave(l)
	}
	if s.upstream != nil && now.Sub(s.rooted) > timing.LinkSilence {
		s.quit(now)
	}
	if s.asked != nil && now.After(s.asked.rests) {
		s.shun(s.asked, now)
	}
	s.distrustIfUnfed(now)
	s.links.release(now, s.Owes, s.upstream, s.asked)
	s.links.keepGateways(now)
	if s.asked == nil {
		s.ask(now, tip)
	}
	s.Neighbours.seek(now)
}

// ask asks the best gateway to feed us, if it is better than the upstream. Neighbours are the last resort, since they may be all that we can reach.
func (s *Seeker) ask(now time.Time, tip uint64) {
	var best *link
	for _, l := range s.links.active {
		isFit := l.state == answering && (l.gateway || l == s.links.reserve || l.metAt != nil && l.claimsFed()) && !slices.Contains(l.lineage, s.links.self.Key)
		if !isFit || now.Before(l.rests) || len(s.links.known) > 1 && now.Sub(s.shunned[l.Key]) < timing.RepairWithin {
			continue
		}
		if best == nil || cmp.Or(s.shunned[l.Key].Compare(s.shunned[best.Key]), falseFirst(!l.gateway, !best.gateway), compareGateways(l, best, now), compareUpstreams(l, best)) < 0 {
			best = l
		}
	}
	if best == nil || s.upstream != nil && (!best.claimsFed() || now.Sub(best.failed) < timing.GatewayDisfavour || compareUpstreams(best, s.upstream) >= 0) {
		return
	}
	s.asked, best.rests = best, now.Add(timing.SearchEvery)
	s.links.net.Send(&wire.Follow{Feed: true, Height: tip}, best.Key)
}

// compareUpstreams puts first the one through which a commit should come sooner.
func compareUpstreams(a, b *link) int {
	return cmp.Or(falseFirst(!a.gateway, !b.gateway), falseFirst(a.far, b.far), falseFirst(len(a.lineage) > 1, len(b.lineage) > 1))
}

// distrustIfUnfed has gateways replaced while none feeds us, and after a while looks beyond the region.
func (s *Seeker) distrustIfUnfed(now time.Time) {
	switch {
	case s.upstream != nil:
	case s.unfedSince.IsZero():
		s.unfedSince = now
	case now.Sub(s.unfedSince) > timing.RepairWithin:
		s.Distrust(now)
	}
}

// Reply takes the answer to a request to be fed. The new upstream cannot send the whole of the stream under way.
func (s *Seeker) Reply(from chain.PublicKey, m *wire.FollowReply, now time.Time) {
	l := s.asked
	if l == nil || l.Key != from {
		return // We gave up on that request, and took it back.
	}
	if s.asked = nil; !m.Accepted {
		l.failed = now
		return
	}
	s.leave(s.upstream)
	s.upstream, s.hasFed, s.rooted, s.denial = l, false, now, denial{}
	s.Excuse(now)
}

// Connected notes a new session.
func (s *Seeker) Connected(peer wire.Contact, now time.Time) { s.links.connected(peer, now) }

// Disconnected notes the end of a session.
func (s *Seeker) Disconnected(key chain.PublicKey, now time.Time) {
	s.leave(s.links.disconnected(key, now))
}

// Suppliers returns the gateways to pull slices from. A far one counts only for a follower that has no near one for its upstream.
func (s *Seeker) Suppliers() (keys []chain.PublicKey) {
	for _, l := range s.links.active {
		if l == s.upstream && l.metAt == nil || l.gateway && l.state != connecting && (!l.far || s.upstream != nil && s.upstream.far) {
			keys = append(keys, l.Key)
		}
	}
	return keys
}

// Upstream returns who feeds us.
func (s *Seeker) Upstream() (wire.Contact, bool) {
	if s.upstream == nil {
		return wire.Contact{}, false
	}
	upstream := s.upstream.Contact
	upstream.Name = s.links.sessions[upstream.Key].Name // The link's is the word of whoever pointed to it.
	return upstream, true
}

// Lineage returns the nodes through which we are fed, and last ourselves.
// It is empty while blocks do not come that way, so that nobody joins us meanwhile. That also ends a ring
// that is too long for any member to find itself in a lineage, since one of them must fetch each block.
func (s *Seeker) Lineage(now time.Time) []chain.PublicKey {
	if s.upstream == nil || !s.upstream.claimsFed() || now.Sub(s.fetchedAt) < timing.LinkSilence {
		return nil
	}
	lineage := append(slices.Clone(s.upstream.lineage), s.links.self.Key)
	return slices.Delete(lineage, 1, 1+max(0, len(lineage)-maxLineage))
}

// Heartbeat notes a sign of life, and leaves an upstream that we turn out to feed.
func (s *Seeker) Heartbeat(from chain.PublicKey, m *wire.Heartbeat, now time.Time) {
	l := find(s.links.active, from)
	if l == nil {
		return
	}
	if !l.claimsFed() && len(m.Lineage) > 0 && l != s.asked {
		l.rests = time.Time{} // It may have refused us for being unfed.
	}
	l.state, l.heard, l.lineage, l.height = answering, now, m.Lineage, m.Height
	if l.gateway {
		s.links.answered = now
	}
	if l.sureAt = now; m.CutOff || m.LosingQuorum {
		l.sureAt = time.Time{}
	}
	if m.Height < s.tips[0]-min(s.tips[0], s.Slack) || m.CutOff && l.standsFor != nil {
		l.failed = now // It is catching up, its link is slow, or it does not reach the contact for which it stands.
	}
	switch {
	case l != s.upstream:
	case slices.Contains(m.Lineage, s.links.self.Key):
		s.quit(now)
	case len(m.Lineage) > 0:
		s.rooted = now
	}
}

// ShunUpstream leaves the upstream, which there must be, and makes it the last resort.
func (s *Seeker) ShunUpstream(now time.Time) { s.shun(s.upstream, now) }

// HasSureGateway reports whether one besides the upstream has just said, with no doubt, that it hears a quorum.
func (s *Seeker) HasSureGateway(now time.Time) bool {
	return slices.ContainsFunc(s.links.answering(now), func(l *link) bool {
		return l != s.upstream && now.Sub(l.sureAt) <= timing.HeartbeatOverdue // A new session does not renew what was said in an old one.
	})
}

// SetCutOff is told at each step whether no source of the follower hears a quorum. An upstream is shunned
// once a gateway has contradicted that for long enough: it may be the only source, and a Byzantine node that feeds well is left for nothing else.
// The time adds up, so that it does not help a Byzantine node to relent now and then.
func (s *Seeker) SetCutOff(cutOff bool, now time.Time) {
	d := &s.denial
	if !cutOff || s.upstream == nil || !s.HasSureGateway(now) {
		d.seenAt = time.Time{}
		return
	}
	if !d.seenAt.IsZero() {
		d.total += now.Sub(d.seenAt)
	}
	if d.seenAt = now; d.total > timing.HeartbeatOverdue {
		s.shun(s.upstream, now)
	}
}

// Excuse notes that the stream under way cannot be expected whole, because we are still catching up.
func (s *Seeker) Excuse(now time.Time) { s.misses, s.excusedAt = 0, now }

// Committed notes whether a block near the tip came by the upstream's stream, or had to be fetched.
func (s *Seeker) Committed(fed bool, now time.Time) {
	if fed {
		s.hasFed, s.misses, s.fetchedAt, s.unfedSince = true, 0, time.Time{}, time.Time{}
	} else if s.fetchedAt = now; now.Sub(s.excusedAt) > timing.SearchEvery {
		s.misses++
	}
	if s.upstream != nil && s.misses >= maxMisses {
		s.shun(s.upstream, now)
	}
}

// quit leaves an upstream that says that no validator feeds it. One that has never brought a
// block is shunned, or it could accept us again and again.
func (s *Seeker) quit(now time.Time) {
	if s.hasFed {
		s.leave(s.upstream)
	} else {
		s.shun(s.upstream, now)
	}
}

// leave stops being fed by a link, or asking to be.
func (s *Seeker) leave(l *link) {
	switch l {
	case nil:
		return
	case s.upstream:
		s.upstream = nil
	case s.asked:
		s.asked = nil
	default:
		return
	}
	s.links.net.Send(&wire.Follow{}, l.Key)
}

func (s *Seeker) shun(l *link, now time.Time) {
	maps.DeleteFunc(s.shunned, func(_ chain.PublicKey, since time.Time) bool { return now.Sub(since) > timing.ShunFor })
	s.shunned[l.Key], l.failed = now, now
	s.leave(l)
}
