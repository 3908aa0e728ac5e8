package follow

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Referred takes the word of a contact that it has no room, and the follower that it names as its stand-in.
//
// A stand-in can be a gateway in that contact's place, and in no other, and is no nearer than the contact.
// So a Byzantine node gains nothing by a name that it would not gain by answering the call itself.
func (s *Seeker) Referred(by chain.PublicKey, named wire.Contact, now time.Time) {
	links := &s.links
	full := find(links.known, by)
	if full == nil || !full.gateway || full.state == answering {
		return
	}
	full.failed = now
	full.gateway = len(links.answering(now)) < gateways // Each further call would cost it a handshake.
	old := links.standInFor(full)
	if old != nil && old.gateway && (now.Sub(old.failed) >= timing.GatewayDisfavour || now.Sub(old.dialed) <= timing.RoamEvery) {
		return // It serves, or has yet to show whether it does.
	}
	if full.far {
		named.Region = full.Region
	}
	if l := links.linkTo(named); l.Key != links.self.Key && l.standsFor == nil && !slices.Contains(links.known, l) {
		links.dismiss(old)
		l.standsFor, links.standIns = full, append(links.standIns, l)
	}
}

// hasContact reports whether any of some gateways is no stand-in.
func hasContact(gateways []*link) bool {
	return slices.ContainsFunc(gateways, func(l *link) bool { return l.standsFor == nil })
}

// standInFor returns the stand-in of a contact, or nil.
func (s *linkSet) standInFor(contact *link) *link {
	if i := slices.IndexFunc(s.standIns, func(l *link) bool { return l.standsFor == contact }); i >= 0 {
		return s.standIns[i]
	}
	return nil
}

// dismiss forgets a link as a stand-in, if it is one. None is tried twice, since its contact can name another.
func (s *linkSet) dismiss(l *link) {
	if i := slices.Index(s.standIns, l); i >= 0 {
		l.standsFor, l.gateway, s.standIns = nil, false, slices.Delete(s.standIns, i, i+1)
	}
}
