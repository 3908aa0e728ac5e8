package sim

import (
	"math"
	"testing"

	"github.com/barge-chain/barge/chain"
)

func TestTheWitnessLooksAtNoRoundThatWasSkipped(t *testing.T) {
	stage(t, plain(1, 4, 0), func(w *world) {
		polka := ballot{height: 1000, round: math.MaxInt - 1, digest: chain.Hash{1}}
		lock := chain.Statement{Position: chain.Position{Height: polka.height}}
		w.witness.prevotes[polka] = chain.Set{0b111}
		if !w.witness.outbid(lock, polka.digest, polka.round) || w.witness.outbid(lock, polka.digest, polka.round-1) || w.witness.outbid(lock, chain.Hash{2}, polka.round) {
			t.Error("the witness misplaces the polka")
		}
	})
}
