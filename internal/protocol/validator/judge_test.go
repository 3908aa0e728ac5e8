package validator

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
)

// Whatever else comes with a fresh header, each of its blobs in a registered namespace needs its writer's signature.
func TestABlobWithoutItsWritersSignatureIsRefusedInEveryKindOfFreshHeader(t *testing.T) {
	refs := []chain.BlobRef{chaintest.Blob([]byte("a batch")).Ref("rollup")}
	for name, signed := range map[string][]chain.SignedPost{
		"its writer":  {network.SignPost(writer, nil, refs, 0)},
		"a validator": {network.SignPost(network.Keys[0], nil, refs, 0)},
		"nobody":      nil,
	} {
		for _, c := range []struct{ round, parentRound int }{{0, chain.NoRound}, {0, 0}, {0, 1}, {1, chain.NoRound}, {1, 1}} {
			r := newRig(t, bystander())
			parent := r.header()
			r.commit(parent)
			r.vote(c.round, chain.Open, chain.Hash{}, r.others[:3]...)
			h := r.header(refs...)
			var parentCommit *chain.Certificate
			if c.parentRound != chain.NoRound {
				parentCommit = r.proof(parent, c.parentRound, chain.Precommit).Certificate
			}
			if c.parentRound > 0 {
				h.Missed.Add(parent.Proposer)
			}
			want := consensus.Invalid
			if name == "its writer" {
				want = consensus.Valid
			}
			if r.seal(h, parentCommit, signed...); r.judge.verdict != want {
				t.Errorf("signed by %s, with %+v: the verdict is %d", name, c, r.judge.verdict)
			}
		}
	}
}

// Such a header is checked by its links alone, so a fresh one could claim any time and uptime.
func TestAHeaderOfAnEarlierVersionIsPrevotedOnlyWithItsPolka(t *testing.T) {
	r := newRig(t, bystander())
	h := chaintest.InVersion(0, r.header())
	if r.seal(h, nil); r.judge.verdict != consensus.Invalid {
		t.Errorf("without a polka the verdict is %d", r.judge.verdict)
	}
	r.vote(1, chain.Open, chain.Hash{}, r.others[:3]...)
	proposer, polka := r.heights.Current().Proposer(), r.proof(h, 0, chain.Prevote).Certificate
	r.hear(proposer, &wire.Seal{Statement: sign(proposer, h.Height, 1, chain.Seal, chain.SealDigest(h, polka)), Header: h, Polka: polka})
	if r.judge.verdict != consensus.Valid {
		t.Errorf("with its polka the verdict is %d", r.judge.verdict)
	}
}
