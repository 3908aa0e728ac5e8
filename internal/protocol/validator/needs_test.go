package validator

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestALateShardDoesNotMakeAPullBeginAgain(t *testing.T) {
	row := chaintest.Row("a", chaintest.Blob(make([]byte, chain.MaxBlobSize)))
	proposer, r := newRig(t, proposerOf(1, 0)), newRig(t, bystander())
	proposer.supply.spreader.Deal(proposer.heights.Current(), row)
	h, holders := r.headerOf(nil, row), r.others[:3]
	r.open()
	r.seal(h, nil)
	r.vote(0, chain.Prevote, h.Hash(), holders...)
	asks := func() (count int) {
		for waited := time.Duration(0); count == 0 && waited < time.Second; waited += 10 * ms {
			r.wait(10 * ms)
			for _, m := range sentTo[*wire.WantRow](r, holders...) {
				if m.Pieces != nil {
					count++
				}
			}
		}
		return count
	}
	if count := asks(); count != len(holders) {
		t.Fatalf("it asks %d of the holders for their pieces", count)
	}
	r.hear(proposer.env.Index, sentTo[*wire.Shard](proposer, bystander())[0])
	if count := asks(); count > 0 {
		t.Errorf("after a late shard it asks %d of them again", count)
	}
}
