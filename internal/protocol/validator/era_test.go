package validator

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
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
