package handover

import (
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// links fetches the charters that peers claim to know, and serves its own. A claim proves nothing, so it only draws a question.
type links struct {
	r        *Replica
	reported *chain.Charter // the newest that is durable, and that the host has been told of

	askAt time.Time
	turn  int                        // among those that claim more
	asked map[chain.PublicKey]uint64 // after which number

	budgets map[chain.PublicKey]*limit.Bucket
}

// servedEvery is how long a peer must wait for each full answer, after the first few.
const servedEvery = timing.LastRetry

// keep makes new charters durable and known to the host. The peers hear of them only then, since they may send larger frames at once.
//
// A charter of an unknown version stops the node at once. It could not even sync to the boundary, since it cannot read its peers' commits.
func (l *links) keep() error {
	c := l.r.config
	newest := c.Charter.NewestCharter()
	if err := c.Charters.Keep(newest.Genesis); err != nil || newest == l.reported {
		return err
	}
	if err := newest.CheckVersion(); err != nil {
		return err
	}
	if l.reported = newest; newest.Number > 0 {
		c.Host.Notify(host.Event{Kind: host.CharterLearned, Height: newest.From, Hash: newest.ID})
	}
	l.r.sessions.announce(func(own *wire.Standing) { own.Newest, own.NewestID = newest.Number, newest.ID })
	return nil
}

func (l *links) tend(alarm *timing.Alarm) error {
	if err := l.keep(); err != nil {
		return err
	}
	isAhead := func(s *session) bool { return s.standing.Newest > l.reported.Number }
	if !slices.ContainsFunc(l.r.sessions.all, isAhead) || !alarm.DueOrWake(l.askAt) {
		return nil
	}
	ahead := slices.DeleteFunc(slices.Clone(l.r.sessions.all), func(s *session) bool { return !isAhead(s) })
	l.turn++
	l.ask(ahead[l.turn%len(ahead)])
	alarm.WakeAt(l.askAt)
	return nil
}

func (l *links) ask(s *session) {
	after := l.r.charter.NewestCharter().Number
	if l.asked == nil {
		l.asked = map[chain.PublicKey]uint64{}
	}
	l.asked[s.Key], l.askAt = after, l.r.config.Host.Now().Add(timing.LastRetry)
	l.r.config.Host.Send(&wire.CharterQuery{After: after}, s.Key)
}

func (l *links) onQuery(s *session, m *wire.CharterQuery) {
	if l.budgets == nil {
		l.budgets = map[chain.PublicKey]*limit.Bucket{}
	}
	if l.budgets[s.Key] == nil {
		l.budgets[s.Key] = new(limit.Bucket)
	}
	now, budget := l.r.config.Host.Now(), l.budgets[s.Key]
	var answer *wire.Charters
	switch {
	case budget.Spent(now) > 8*servedEvery:
		return
	case m.Proposals && l.r.proposals.claim() > 0:
		answer = l.r.proposals.answer()
	case !m.Proposals && m.After < l.reported.Number:
		answer = &wire.Charters{Links: l.r.charter.LinksAfter(m.After, wire.MaxLinks, wire.MaxLinkBytes)}
	default:
		return
	}
	budget.Charge(now, servedEvery)
	l.r.config.Host.Send(answer, s.Key)
}

func (l *links) onCharters(s *session, m *wire.Charters) {
	after, isAsked := l.asked[s.Key]
	if !isAsked {
		return
	}
	delete(l.asked, s.Key)
	for _, link := range m.Links {
		if l.contradictsStore(link) { // The replica tells whether that is a fork, a forgery, or a block that was given up.
			l.r.Receive(s.Key, &wire.Quorum{Proof: chain.Proof{Header: link.Header.Header(), Certificate: link.Certificate}})
			break
		}
		if _, err := l.r.charter.Learn(link); errors.Is(err, chain.ErrUnknownCharter) {
			break // One of the two nodes lacks an order.
		} else if err != nil {
			l.r.config.Host.Ban(s.Key, err)
			break
		}
	}
	if newest := l.r.charter.NewestCharter().Number; newest > after && newest < s.standing.Newest {
		l.ask(s)
	}
	if l.r.err == nil {
		l.r.err = l.keep()
	}
}

// contradictsStore reports whether the node has committed another block than a link's. It must not take a charter from another branch.
func (l *links) contradictsStore(link chain.Link) bool {
	store := l.r.config.Store
	own, err := store.Brief(link.Header.Height)
	return err == nil && link.Header.Height <= store.Bounds().Tip.Height && own.Hash() != link.Header.Hash()
}
