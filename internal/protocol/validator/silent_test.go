package validator

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Promise F6.
func TestOneSilentLiarHoldsNoRecoveryUp(t *testing.T) {
	bug := known.Open(t, 1000, "still sits out")
	self := bystander()
	r := startRig(t, self)
	forgotten := []chain.Statement{sign(self, 1, 0, chain.Prevote, chain.Hash{})}
	r.hear(r.others[0], &wire.RecoveryResponse{Nonce: r.voter.Handshake().Question(r.others[0]).Nonce, Own: forgotten})
	r.confirm(r.others...)
	if !r.Operator().Recover(nil, true) {
		t.Fatal("it sees nothing to recover from")
	}
	r.wait(0)
	r.confirm(r.others[:len(r.others)-1]...)
	if r.wait(time.Minute); !r.Status(false).Voting {
		bug.Errorf("a minute after barge recover it still sits out: %q", r.Status(false).Reasons)
	}
}
