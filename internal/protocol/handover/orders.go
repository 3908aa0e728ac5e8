package handover

import (
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// orders fetches the charters without which a later order cannot be checked.
//
// Those may be of another branch than the node's own: it may hold a charter that an order which it has missed has voided.
// So they are learned apart from its history, and are remembered only if they lead to the header that the operator has signed for.
type orders struct {
	r         *Replica
	pending   []*pendingOrder // at most one of each session
	corrected []*session      // that have been sent this node's order in answer to their own
}

// pendingOrder has the operator's signature, and keeps a block of unknown charters.
type pendingOrder struct {
	*wire.Order
	from  *session
	shown *chain.Genesis // the charters that the peer has proved so far
	askAt time.Time
}

func (o *orders) indexOf(s *session) int {
	return slices.IndexFunc(o.pending, func(p *pendingOrder) bool { return p.from == s })
}

func (o *orders) onOrder(s *session, m *wire.Order) {
	o.correct(s, m)
	g, i := o.r.charter.Genesis, o.indexOf(s)
	if m.Order.Era <= o.r.config.Fork.Era || m.Kept == nil || i >= 0 && m.Order.Era <= o.pending[i].Order.Order.Era {
		return
	}
	kept := m.Kept.Header
	if kept.Hash() != m.Order.Hash || g.VerifyOrder(m.Order) != nil {
		return
	}
	if _, err := g.Branch(kept.Height, kept.Charter); err == nil {
		return
	}
	if i >= 0 {
		o.pending = slices.Delete(o.pending, i, i+1)
	}
	o.pending = append(o.pending, &pendingOrder{Order: m, from: s, shown: g.Copy()})
}

// correct sends this node's order to a peer whose earlier one gives up a charter that counts here.
// Any other peer gets the order once it has fetched the charters, but this one refuses them until it has the order.
func (o *orders) correct(s *session, m *wire.Order) {
	own, ch := o.r.config.Fork, o.r.charter.CharterBefore(m.Order.Era)
	keeps := ch.Number == 0 || m.Kept != nil && slices.Contains(m.Kept.Header.Charter.Hashes(), ch.ID)
	if !keeps && m.Order.Era < own.Era && own.IsSigned() && !slices.Contains(o.corrected, s) {
		o.corrected = append(o.corrected, s)
		o.r.config.Host.Send(own.Message(), s.Key)
	}
}

func (o *orders) tend(alarm *timing.Alarm) {
	hasEnded := func(s *session) bool { return o.r.sessions.byKey[s.Key] != s }
	o.corrected = slices.DeleteFunc(o.corrected, hasEnded)
	o.pending = slices.DeleteFunc(o.pending, func(p *pendingOrder) bool { return hasEnded(p.from) })
	for _, p := range o.pending {
		if host := o.r.config.Host; alarm.DueOrWake(p.askAt) {
			p.askAt = host.Now().Add(timing.LastRetry)
			host.Send(&wire.CharterQuery{After: p.shown.NewestCharter().Number}, p.from.Key)
			alarm.WakeAt(p.askAt)
		}
	}
}

// onCharters shows the replica a peer's order again, once it can be checked.
func (o *orders) onCharters(s *session, m *wire.Charters) {
	i := o.indexOf(s)
	if i < 0 || o.r.next != nil {
		return
	}
	p := o.pending[i]
	kept, known := p.Kept.Header, p.shown.NewestCharter()
	for _, link := range m.Links {
		if link.Header.Height > kept.Height {
			break
		} else if _, err := p.shown.Learn(link); err != nil && !errors.Is(err, chain.ErrUnknownCharter) {
			o.r.config.Host.Ban(s.Key, err)
			return
		}
	}
	if o.r.charter.RememberBranch(p.shown, kept) == nil {
		o.pending = slices.Delete(o.pending, i, i+1)
		o.r.Receive(s.Key, p.Order)
	} else if p.shown.NewestCharter() != known {
		p.askAt = time.Time{}
	}
}
