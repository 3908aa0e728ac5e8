package mesh

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
)

// A validator has started with its clock an hour ahead, and signed a loss notice as wide.
// Whenever an honest one proposes, the liar widens its own, which makes a third with that one.
func TestALiarEndsAtMostTwoHonestRoundsAfterAStart(t *testing.T) {
	const liar, late, widest = 0, 1, 400
	bug, w := known.Open(t, 13412, "honest proposers' rounds"), running(t)
	opened := map[int]bool{}
	w.tap = func(from, _ int, m wire.Message) wire.Message {
		for _, s := range wire.Statements(m) {
			if from == liar {
				return nil
			} else if s.Step == chain.Open && s.Height == 4 && !opened[s.Round] {
				opened[s.Round] = true
				w.lossNotice(liar, 4, min(widest, (s.Round+1)/consensus.UsualRounds(w.Charter)+1), 2)
			}
		}
		return m
	}
	w.stop(late)
	w.run(10 * time.Second)
	w.start(late)
	w.connect(0, 1, 2, 3)
	w.lossNotice(late, 4, widest, 2)
	if w.expectBlock(late, 4); len(opened) > 3 {
		bug.Errorf("the height lost %d honest proposers' rounds", len(opened)-1)
	}
}
