package replica_test

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// The validator has locked in round 1. Another block has polkas in rounds 0 and 2, and is proposed again in round 3.
// A liar overtakes the proposer with its seal and the older polka, which the lock would refuse.
func TestASwappedPolkaDoesNotCostTheProposerAPrevote(t *testing.T) {
	g, order := wideNetwork, proposers.New(wideNetwork.Charter).Order(1)
	self, liar, proposer := order[0], order[1], order[3]
	s := newScene(t, self)
	sent := func() []wire.Message { return s.sent[g.Validators[proposer].Key] }
	s.confirm(s.others...)
	sign := func(signer, round int, step chain.Step, digest chain.Hash) chain.Statement {
		return g.SignStatement(g.Keys[signer], chain.Position{Height: 1, Round: round, Step: step}, digest)
	}
	polka := func(round int, h *chain.Header) *chain.Certificate {
		c := &chain.Certificate{Position: chain.Position{Height: 1, Round: round, Step: chain.Prevote}, Digest: h.Hash()}
		for _, other := range s.others {
			c.Signers.Add(other)
			c.Signatures = append(c.Signatures, sign(other, round, chain.Prevote, c.Digest).Signature)
		}
		return c
	}
	mustHaveSent := func(vote chain.Statement) {
		t.Helper()
		if !slices.ContainsFunc(sent(), func(m wire.Message) bool { return slices.Contains(wire.Statements(m), vote) }) {
			t.Fatalf("it did not vote for the block at %s", vote.Position)
		}
	}

	again, _, _ := propose(g.Anchor(), 0)
	locked := *again
	locked.Time++
	s.hear(liar, &wire.Quorum{Proof: chain.Proof{Header: &locked, Certificate: polka(1, &locked)}})
	mustHaveSent(sign(self, 1, chain.Precommit, locked.Hash()))

	seal := sign(proposer, 3, chain.Seal, chain.SealDigest(again, polka(2, again)))
	s.mustBan(liar, &wire.Seal{Statement: seal, Header: again, Polka: polka(0, again)})
	s.hear(proposer, &wire.Seal{Statement: seal, Header: again, Polka: polka(2, again)})
	for _, other := range []int{liar, proposer} {
		s.hear(other, &wire.Votes{Votes: []chain.Statement{sign(other, 3, chain.Prevote, again.Hash())}})
	}
	mustHaveSent(sign(self, 3, chain.Prevote, again.Hash()))
}
