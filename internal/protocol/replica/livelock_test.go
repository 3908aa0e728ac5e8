package replica_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// Three honest validators are 10 ms apart and lose nothing. The fourth keeps its prevote to itself,
// and shows the polka to one of them just before the wait for prevotes ends. That one locks, and the
// liar's nil precommit ends the round before the next proposer can hear of the lock.
func TestALiarCannotHideAPolkaInEveryRound(t *testing.T) {
	const delay, margin = 10, 3 // milliseconds
	g, order := wideNetwork, proposers.New(wideNetwork.Charter).Order(1)
	liar, honest := order[0], order[1:]
	nodes := map[int]*scene{}
	for _, i := range honest {
		nodes[i] = newScene(t, i)
	}
	type letter struct {
		from, to int
		m        wire.Message
	}
	mail, now := map[chain.Time][]letter{}, g.Time
	lie := func(at chain.Time, m wire.Message, to ...int) {
		for _, i := range to {
			mail[at] = append(mail[at], letter{liar, i, m})
		}
	}
	sign := func(round int, step chain.Step, digest chain.Hash) chain.Statement {
		return g.SignStatement(g.Keys[liar], chain.Position{Height: 1, Round: round, Step: step}, digest)
	}

	// It starts by sealing two headers in its own round.
	first, _, _ := propose(g.Anchor(), 0)
	second := *first
	second.Time++
	lie(now, &wire.Open{Statement: sign(0, chain.Open, chain.Hash{})}, honest...)
	lie(first.Time, &wire.Seal{Statement: sign(0, chain.Seal, first.Hash()), Header: first}, honest[:2]...)
	lie(first.Time, &wire.Seal{Statement: sign(0, chain.Seal, second.Hash()), Header: &second}, honest[2])

	headers, prevotes, polkas := map[chain.Hash]*chain.Header{first.Hash(): first}, map[int]map[int]chain.Statement{}, map[int]chain.Proof{}
	var locked chain.Set // in round 0
	sealed := map[int]chain.Time{0: first.Time}
	overhear := func(m wire.Message) {
		if seal, ok := m.(*wire.Seal); ok {
			headers[seal.Header.Hash()], sealed[seal.Statement.Round] = seal.Header, now+delay
		}
		for _, vote := range wire.Statements(m) {
			r := vote.Round
			if vote.Position == (chain.Position{Height: 1, Step: chain.Precommit}) && vote.Signer != liar && !vote.Digest.IsZero() {
				locked.Add(vote.Signer)
			}
			if vote.Height != 1 || vote.Step != chain.Prevote || vote.Signer == liar || len(prevotes[r]) == 3 {
				continue
			}
			if prevotes[r] == nil {
				prevotes[r] = map[int]chain.Statement{}
			}
			if prevotes[r][vote.Signer] = vote; len(prevotes[r]) < 3 {
				continue
			}
			ends := endOfWait(vote.Position, sealed[r], now+delay)
			lie(ends, &wire.Votes{Votes: []chain.Statement{sign(r, chain.Precommit, chain.Hash{})}}, honest...)
			for digest, header := range headers {
				c := &chain.Certificate{Position: vote.Position, Digest: digest}
				prevotes[r][liar] = sign(r, chain.Prevote, digest)
				for i := range 4 {
					if prevotes[r][i].Digest == digest {
						c.Signers.Add(i)
						c.Signatures = append(c.Signatures, prevotes[r][i].Signature)
					}
				}
				if delete(prevotes[r], liar); len(c.Signatures) == 3 {
					polkas[r] = chain.Proof{Header: header, Certificate: c}
					victim := honest[0]
					if victim == order.Proposer(r+1) {
						victim = honest[1]
					}
					lie(ends-margin, &wire.Quorum{Proof: polkas[r]}, victim)
				}
			}
			if old, ok := polkas[r-1]; ok && order.Proposer(r+1) == liar {
				sealed[r+1] = ends + delay
				lie(ends+delay, &wire.Seal{Statement: sign(r+1, chain.Seal, chain.SealDigest(old.Header, old.Certificate)), Header: old.Header, Polka: old.Certificate}, honest...)
			}
		}
	}

	for end := now.Add(5 * time.Minute); now < end; now++ {
		if now%500 == 0 {
			lie(now, &wire.Heartbeat{}, honest...)
		}
		for _, i := range honest {
			nodes[i].at = now
			nodes[i].wait(0)
		}
		for _, l := range mail[now] {
			nodes[l.to].hear(l.from, l.m)
		}
		delete(mail, now)
		for _, from := range honest {
			for to, v := range g.Validators {
				for _, m := range nodes[from].sent[v.Key] {
					if to == liar {
						overhear(m)
					} else {
						mail[now+delay] = append(mail[now+delay], letter{from, to, m})
					}
				}
			}
			if clear(nodes[from].sent); nodes[from].Status().Height > 0 {
				if locked.Len() != 1 || len(prevotes) != 2 {
					t.Errorf("%d locked in round 0, and the commit took %d rounds; want one lock that costs one round", locked.Len(), len(prevotes))
				}
				return
			}
		}
	}
	t.Fatalf("nothing is committed after five minutes and %d rounds", len(prevotes))
}
