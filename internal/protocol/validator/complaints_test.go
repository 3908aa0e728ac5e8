package validator

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

func TestWhichTurnsAValidatorComplainsOf(t *testing.T) {
	for name, c := range map[string]struct {
		took      time.Duration // from the seal to the decision
		fails     bool          // the round has been left by then
		complains bool
	}{"a prompt turn": {740 * ms, false, false}, "a slow one": {760 * ms, false, true}, "a commit that was held back": {100 * ms, true, true}} {
		r := newRig(t, bystander())
		h := r.header()
		r.seal(h, nil)
		if r.wait(c.took); c.fails {
			r.openQuorum(1)
		}
		r.vote(0, chain.Precommit, h.Hash(), r.others[:5]...)
		r.commit(h)
		if got := r.judge.referee.ledger.Complaints(2); got.Has(h.Proposer) != c.complains || got.Len() > 1 {
			t.Errorf("%s: it complains of %d validators", name, got.Len())
		}
	}
}
