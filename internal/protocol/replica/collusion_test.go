package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Small validators can be half of the proposers with under a third of the power. Where they have every other
// turn, no two honest rounds follow each other, so not even a liar's own round may end with a hidden lock.
func TestLiarsWithEveryOtherTurnCannotHaltTheChain(t *testing.T) {
	liars := []int{0, 1, 2, 3, 4}
	for attempt := 0; ; attempt++ {
		g := chaintest.New(10, func(p *chain.Params) {
			p.ChainID = fmt.Sprint("test-", attempt)
			for i := range p.Validators {
				p.Validators[i].Power = []uint64{2, 5}[i/5]
			}
		})
		if order := proposers.New(g.Charter).Order(1); max(order[0], order[2], order[4], order[6], order[8]) < 5 {
			newPlot(t, g, liars, chain.Precommit).mustCommitBy(1) // The round is over by then, and nobody locks.
			newPlot(t, g, liars, chain.Prevote).mustCommitDespiteALoneLock()
			return
		}
	}
}

// Among many, asking two others now and then does not find the one that has locked.
func TestTheNextProposerHearsOfALateLock(t *testing.T) {
	g := chaintest.New(31)
	order := proposers.New(g.Charter).Order(1)
	newPlot(t, g, append(order[:1:1], order[22:]...), chain.Prevote).mustCommitDespiteALoneLock()
}

// plot is the first height of a network that loses nothing, and in which every message takes plotDelay.
// In each round its liars keep the polka to themselves, and show it to one victim at the last moment.
type plot struct {
	*chaintest.Network
	t             *testing.T
	order         proposers.Order
	liars, honest []int
	lateIn        chain.Step // the wait at whose end the victim is shown the polka
	nodes         map[int]*scene
	now           chain.Time
	mail          map[chain.Time][]letter

	round   int // the latest with an honest vote
	headers map[chain.Hash]*chain.Header
	votes   map[chain.Position]map[int]chain.Statement
	polkas  map[int]*wire.Quorum
	sealed  map[int]chain.Time // when each round's seal arrives
}

type letter struct {
	from, to int
	m        wire.Message
}

const plotDelay, plotMargin = 10, 3 // milliseconds

func newPlot(t *testing.T, g *chaintest.Network, liars []int, lateIn chain.Step) *plot {
	p := &plot{
		Network: g, t: t, order: proposers.New(g.Charter).Order(1), liars: liars, lateIn: lateIn, now: g.Time,
		nodes: map[int]*scene{}, mail: map[chain.Time][]letter{}, headers: map[chain.Hash]*chain.Header{},
		votes: map[chain.Position]map[int]chain.Statement{}, polkas: map[int]*wire.Quorum{}, sealed: map[int]chain.Time{},
	}
	for i := range g.Validators {
		if !slices.Contains(liars, i) {
			p.honest, p.nodes[i] = append(p.honest, i), newSceneOf(t, g, i, 2+uint64(i))
		}
	}
	return p
}

func (p *plot) mustCommitBy(round int) {
	if !p.commitsWithin(5 * time.Minute) {
		p.t.Fatalf("nothing is committed after five minutes and %d rounds", p.round)
	}
	if p.round > round {
		p.t.Fatalf("the commit took until round %d, and %s", p.round, p.now.Sub(p.Time))
	}
}

// mustCommitDespiteALoneLock also fails if the attack has missed, as it would after a change to the timeouts.
func (p *plot) mustCommitDespiteALoneLock() {
	p.mustCommitBy(1)
	precommits := p.votes[chain.Position{Height: 1, Step: chain.Precommit}]
	for _, i := range p.honest {
		if locked := !precommits[i].Digest.IsZero(); locked != (i == p.victim(0)) {
			p.t.Errorf("only the victim should have locked in round 0, but for validator %d that is %t", i, locked)
		}
	}
}

func (p *plot) commitsWithin(limit time.Duration) bool {
	for p.propose(0); p.now < p.Time.Add(limit); p.now++ {
		if p.now%500 == 0 {
			for _, liar := range p.liars {
				p.lie(p.now, liar, &wire.Heartbeat{}, p.honest...)
			}
		}
		for _, i := range p.honest {
			if p.nodes[i].at = p.now; !p.nodes[i].wake.After(p.now.Std()) {
				p.nodes[i].wait(0)
			}
		}
		for _, l := range p.mail[p.now] {
			p.nodes[l.to].hear(l.from, l.m)
		}
		delete(p.mail, p.now)
		for _, from := range p.honest {
			if len(p.nodes[from].sent) == 0 {
				continue
			}
			if p.nodes[from].Status().Height > 0 {
				return true
			}
			for to, v := range p.Validators {
				for _, m := range p.nodes[from].sent[v.Key] {
					if p.nodes[to] != nil {
						p.mail[p.now+plotDelay] = append(p.mail[p.now+plotDelay], letter{from, to, m})
					} else {
						p.overhear(m)
					}
				}
			}
			clear(p.nodes[from].sent)
		}
	}
	return false
}

func (p *plot) lie(at chain.Time, liar int, m wire.Message, to ...int) {
	for _, i := range to {
		p.mail[at] = append(p.mail[at], letter{liar, i, m})
	}
}

func (p *plot) victim(round int) int {
	if p.honest[0] == p.order.Proposer(round+1) {
		return p.honest[1]
	}
	return p.honest[0]
}

// propose seals an empty block if the round is a liar's, and keeps the victim waiting for the blob of another.
func (p *plot) propose(round int) {
	liar := p.order.Proposer(round)
	if p.nodes[liar] != nil {
		return
	}
	for _, to := range p.honest {
		draft := *p.Header(p.Anchor(), "demo")
		if to == p.victim(round) {
			draft = *p.Header(p.Anchor(), "demo", chaintest.Blob([]byte("withheld")))
		}
		draft.Time, draft.Round, draft.Proposer, draft.Missed = max(draft.Time, p.now), round, liar, p.order.Before(round)
		h := p.Extend(p.Anchor(), draft)
		p.headers[h.Hash()], p.sealed[round] = h, max(p.now+plotDelay, p.Time.Add(timing.Launch)) // No round begins sooner.
		seal := p.SignStatement(p.Keys[liar], chain.Position{Height: 1, Round: round, Step: chain.Seal}, h.Hash())
		p.lie(p.now+plotDelay, liar, &wire.Seal{Statement: seal, Header: h}, to)
	}
}

func (p *plot) overhear(m wire.Message) {
	if seal, ok := m.(*wire.Seal); ok {
		p.headers[seal.Header.Hash()], p.sealed[seal.Statement.Round] = seal.Header, p.now+plotDelay
	}
	for _, vote := range wire.Statements(m) {
		if _, known := p.votes[vote.Position][vote.Signer]; known || !vote.Step.IsVote() || p.nodes[vote.Signer] == nil {
			continue
		}
		if p.votes[vote.Position] == nil {
			p.votes[vote.Position], p.round = map[int]chain.Statement{}, max(p.round, vote.Round)
		}
		if p.votes[vote.Position][vote.Signer] = vote; len(p.votes[vote.Position]) == len(p.honest)-1 {
			p.startWait(vote.Position)
		}
	}
}

// endOfWait returns when the wait for the votes on an empty block ends, given when its seal and a quorum of them arrived. It is exact in round 0.
func endOfWait(at chain.Position, sealed, quorum chain.Time) chain.Time {
	voted := sealed.Add(timing.VoteTimeout(at.Round))
	if at.Step == chain.Precommit {
		voted = voted.Add(timing.Delay(at.Round))
	}
	return max(voted, quorum.Add(timing.Delay(at.Round)))
}

// startWait completes a quorum of votes for everyone at one moment, and so knows when their wait ends.
func (p *plot) startWait(at chain.Position) {
	starts := p.now + plotDelay
	for _, liar := range p.liars[2:] { // While two are awaited, nobody hurries to ask.
		p.lie(starts, liar, &wire.Votes{Votes: []chain.Statement{p.SignStatement(p.Keys[liar], at, chain.Hash{})}}, p.honest...)
	}
	if at.Step == chain.Precommit {
		p.propose(at.Round + 1)
	} else if p.polkas[at.Round] = p.polka(at); p.polkas[at.Round-1] != nil && p.nodes[p.order.Proposer(at.Round+1)] != nil {
		p.lie(starts, p.liars[0], p.polkas[at.Round-1], p.order.Proposer(at.Round+1)) // So it proposes what the victim is about to give up.
	}
	if polka := p.polkas[at.Round]; polka != nil && at.Step == p.lateIn {
		p.lie(endOfWait(at, p.sealed[at.Round], starts)-plotMargin, p.liars[0], polka, p.victim(at.Round))
	}
}

// polka adds the liars' prevotes to the honest ones for a block. It returns nil if they are too few.
func (p *plot) polka(at chain.Position) *wire.Quorum {
	c := &chain.Certificate{Position: at}
	for _, i := range p.honest {
		if digest := p.votes[at][i].Digest; !digest.IsZero() {
			c.Digest = digest
		}
	}
	for i := range p.Validators {
		if p.nodes[i] == nil || p.votes[at][i].Digest == c.Digest {
			c.Signers.Add(i)
			c.Signatures = append(c.Signatures, p.SignStatement(p.Keys[i], at, c.Digest).Signature)
		}
	}
	if c.Digest.IsZero() || !p.IsQuorum(p.Power(c.Signers)) {
		return nil
	}
	return &wire.Quorum{Proof: chain.Proof{Header: p.headers[c.Digest], Certificate: c}}
}
