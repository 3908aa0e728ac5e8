package validator

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

func TestAPolkaOfAnotherEraIsDroppedUnread(t *testing.T) {
	for _, era := range []chain.Era{0, 40} {
		for _, recalled := range []bool{false, true} {
			r := startRig(t, bystander())
			polka, from := r.proof(r.header(), 0, chain.Prevote), r.others[0]
			c := polka.Certificate
			c.Era = era
			for i, signer := range r.others[:5] {
				c.Signatures[i] = network.SignInEra(network.Keys[signer], c.Position, era, c.Digest).Signature
			}
			if recalled {
				r.hear(from, &wire.RecoveryResponse{Nonce: r.voter.Handshake().Question(from).Nonce, Polka: &polka})
			} else {
				r.hear(from, &wire.Quorum{Proof: polka})
			}
			if seen := r.voter.Observed(from); (seen.Step != 0) != (era == 0) {
				t.Errorf("of a polka of era %d (recalled: %t) it remembers %v", era, recalled, seen)
			}
		}
	}
}

func TestOnlyTheBlockThatTheOrderCarriesOverGetsAPrevoteWithoutAPolkaOfItsEra(t *testing.T) {
	r := newRig(t, bystander())
	named, other := r.header(), r.header()
	other.Echo = 1
	r.host.Time = named.Time
	isValid := func(h *chain.Header, oldPolka *chain.Certificate) bool {
		seal := network.SignInEra(network.Keys[h.Proposer], chain.Position{Height: 1, Step: chain.Seal}, 40, chain.SealDigest(h, oldPolka))
		p, err := network.VerifyProposal(h.Proposer, seal, h, oldPolka)
		r.must(err)
		return r.judge.validate(p) == nil
	}
	polka, ofOther := network.Certificate(named, 0, chain.Prevote), network.Certificate(other, 0, chain.Prevote)
	if isValid(named, polka) || !isValid(other, nil) {
		t.Error("with nothing to carry over, an old block is valid or a fresh one is not")
	}
	carried, err := network.CertifyPolka(chain.Proof{Header: named, Certificate: polka})
	r.must(err)
	r.judge.voter = voter.New(network.Charter, r.handshake.signer, 1, voter.Start{Carried: carried})
	if !isValid(named, polka) || isValid(other, ofOther) || isValid(other, nil) {
		t.Error("the carried block is not valid, or another is")
	}
}

func TestAShardOfAGivenUpBranchGetsNobodyBanned(t *testing.T) {
	for _, hasShownIt := range []bool{false, true} {
		r := newRig(t, bystander())
		order := forks.NewOrder(network.Charter, 1, chain.Certified{}, 0, nil)
		env, _ := hosttest.New(t, &chaintest.Network{Charter: network.Copy().CharterAt(1)}, keyOf(bystander()))
		order.Impose(env.Charter.Genesis)
		heights, from := pending.New(env, r, forks.NewGuard(env, r.table, order)), r.peer(proposerOf(1, 0))
		if heights.Restore(); hasShownIt {
			r.must(heights.OnCommit(from, r.proof(r.header(), 0, chain.Precommit)))
		}
		proposer := newRig(t, proposerOf(1, 0))
		proposer.supply.spreader.Deal(proposer.heights.Current(), chaintest.Row("a", chaintest.Blob(make([]byte, chain.MaxBlobSize))))
		shard := *sentTo[*wire.Shard](proposer, bystander())[0]
		shard.Label.Signature[0]++
		if err := r.Receive(from, &shard); (err == nil) != hasShownIt {
			t.Errorf("from a peer that has shown such a commit (%v), a shard with another signature gives %v", hasShownIt, err)
		}
	}
}

// carrying has the rig's voter start again under an order that carries a header over.
func (r *rig) carrying(h *chain.Header) *voter.Voter {
	carried, err := network.CertifyPolka(chain.Proof{Header: h, Certificate: network.Certificate(h, h.Round, chain.Prevote)})
	r.must(err)
	*r.voter = *voter.New(network.Charter, r.handshake.signer, 1, voter.Start{Proved: true, Carried: carried})
	r.wait(0)
	r.confirm(r.others...)
	return r.voter
}

func TestACarriedBlockCountsInAValidatorsHead(t *testing.T) {
	r := newRig(t, bystander())
	r.carrying(r.header())
	if head, known := r.Head(); head != 1 || !known {
		t.Errorf("its head is %d (known: %v), so a quorum could deny the block", head, known)
	}
}

func TestAValidatorSkipsToTheRoundBeforeThatOfACarriedBlock(t *testing.T) {
	r := newRig(t, bystander())
	h := r.header()
	h.Round = 50_000
	m := r.carrying(h).Current()
	if last := r.handshake.signer.Last(1); m.Round() != h.Round-1 || last.Round != m.Round() || last.Step != chain.Pass {
		t.Errorf("it is in round %d, and has signed %s", m.Round(), last)
	}
}
