package handover

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// proposals fetches the open ones whose blocks this node has not committed: they may have expired, or have come with a copied store.
// A proposal and its approvals prove themselves, so any peer can supply them. Its claim to have more only draws one question.
type proposals struct {
	r        *Replica
	claiming []*session // oldest first
	asked    *session   // or nil
	giveUpAt time.Time  // on that one
	// doubtEnds is when the node goes by what it has, so that no claim can keep it from answering. It is zero before the first question.
	doubtEnds time.Time
}

// askedInDoubt is how many silent peers a node waits for, once it has caught up.
const askedInDoubt = 3

// claim returns this node's [wire.Standing.Proposals].
func (p *proposals) claim() uint64 {
	if p.r.Replica == nil || p.r.next != nil {
		return 0
	}
	return p.r.Desk().Agenda().Weight()
}

func (p *proposals) onStanding(s *session, m *wire.Standing) {
	if s.proposals = m.Proposals; m.Proposals > 0 && !slices.Contains(p.claiming, s) {
		p.claiming = append(p.claiming, s)
	}
}

func (p *proposals) tend(alarm *timing.Alarm) {
	if len(p.claiming) == 0 && p.asked == nil {
		return
	}
	desk, host := p.r.Desk(), p.r.config.Host
	own := desk.Agenda().Weight()
	p.claiming = slices.DeleteFunc(p.claiming, func(s *session) bool { return s.proposals <= own || p.r.sessions.byKey[s.Key] != s })
	if p.asked != nil && alarm.DueOrWake(p.giveUpAt) {
		p.asked = nil
	}
	if !p.r.Status().State.IsAtTip() { // It may yet find them in its blocks, and could not check them all.
		p.doubtEnds = time.Time{}
	} else if p.asked == nil && len(p.claiming) > 0 {
		p.asked, p.claiming, p.giveUpAt = p.claiming[0], p.claiming[1:], host.Now().Add(timing.LastRetry)
		host.Send(&wire.CharterQuery{Proposals: true}, p.asked.Key)
		if alarm.WakeAt(p.giveUpAt); p.doubtEnds.IsZero() {
			p.doubtEnds = host.Now().Add(askedInDoubt * timing.LastRetry)
		}
	}
	desk.IsIncomplete = p.asked != nil && host.Now().Before(p.doubtEnds)
}

// answer returns as many as fit, those with the most approvals first.
func (p *proposals) answer() *wire.Charters {
	m, room := &wire.Charters{}, wire.MaxLinkBytes
	for _, note := range p.r.Desk().Agenda().Proposals() {
		if room -= len(note.Append(nil)); room < 0 || len(m.Proposals) == wire.MaxLinks {
			break
		}
		m.Proposals = append(m.Proposals, note)
	}
	return m
}

func (p *proposals) onCharters(s *session, m *wire.Charters) {
	if s != p.asked || p.giveUpAt.IsZero() || p.r.next != nil {
		return
	}
	if p.giveUpAt = (time.Time{}); p.r.Desk().Learn(m.Proposals) {
		for _, other := range p.r.sessions.all { // They may have had nobody else to ask.
			p.r.sessions.tell(other)
		}
	}
}
