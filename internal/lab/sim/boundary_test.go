package sim

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

func TestEveryNodeStaysLiveAtABoundary(t *testing.T) {
	inATurnover(t, 1, 4, 2, func(w *world, old *chain.Charter) {
		w.until("a charter is announced", func() bool { return old.Successor() != nil })
		w.awaitHeight(old.Successor().From - 3)
		w.until("the new validators have made some blocks", func() bool {
			for _, n := range w.nodes {
				if s := n.process.replica.Status(); s.State != replica.Live {
					w.fail("%s is %s under charter %d: %s", n, s.State, n.process.replica.Charter().Number, s.Reason)
					return true
				}
			}
			return w.witness.height > old.Successor().From+2
		})
	})
}
