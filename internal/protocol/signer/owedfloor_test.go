package signer

import (
	"testing"

	"github.com/barge-chain/barge/chain"
)

// setFloor asks as a node of 1.0.0 does, without a commit.
func (b *booth) setFloor(floor uint64, loss Loss) {
	if reply := b.ask(frameOf(entry{floor: &floor}, entry{loss: &loss})); reply.Refusal != "" {
		b.Fatal(reply.Refusal)
	}
}

func TestANodeThatShowsNoCommitWithItsFloorVotesAgain(t *testing.T) {
	for name, last := range map[string]struct {
		floor uint64
		loss  Loss
	}{"after two heights": {52, Loss{}}, "after a recovery": {50, Loss{Recovered: 52}}} {
		t.Run(name, func(t *testing.T) {
			b := newBooth(t)
			if b.setFloor(52, Loss{Unbounded: true}); b.signsHead(0, 52) {
				t.Error("it signs a head while nothing bounds its loss")
			}
			if b.setFloor(last.floor, last.loss); b.signsHead(0, last.floor-1) || !b.signsHead(0, last.floor) {
				t.Error("its heads do not begin at the floor")
			}
			if b.ask(frameOf(unsigned(1, 0, chain.Prevote, 1))).Signatures != nil {
				t.Error("it signs below the floor")
			}
			b.ask(showing(b.CommitAt(last.floor)))
			if b.ask(frameOf(unsigned(last.floor, 0, chain.Prevote, 1))).Signatures != nil {
				t.Error("it signs at the floor")
			}
			b.mustSign(unsigned(last.floor+1, 0, chain.Prevote, 1))
			b.restart()
			if _, s := b.node(nil); s.Floor() != last.floor || s.Loss() != last.loss {
				t.Errorf("the floor is at %d, with %+v", s.Floor(), s.Loss())
			}
		})
	}
}

func TestAFloorThatNoCommitLeadsToEndsWithItsSession(t *testing.T) {
	b := newBooth(t)
	b.setFloor(50, Loss{})
	b.Reset(nil)
	if _, s := b.node(nil); s.Floor() != 0 || !s.Loss().Unbounded {
		t.Errorf("the floor is at %d, with %+v", s.Floor(), s.Loss())
	}
	b.ask(showing(b.CommitAt(50)))
	if b.signsHead(0, 50) || b.ask(frameOf(unsigned(51, 0, chain.Prevote, 1))).Signatures != nil {
		t.Error("it goes by the last node's floor")
	}
}
