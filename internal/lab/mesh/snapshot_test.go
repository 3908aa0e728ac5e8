package mesh

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// A second network that has run alike stands for the snapshot, which is taken just after block 3.
func TestAValidatorThatIsResumedFromASnapshotOfItsMemorySignsNothingTwice(t *testing.T) {
	w, past := running(t), running(t)
	v := proposers.New(w.Charter).Order(4)[2]
	w.await("its vote", func() bool { return w.hasSigned(v, 4, 0, chain.Precommit) })
	w.await("more blocks", func() bool { return w.tip(v) == 6 })
	w.stop(v)
	resumed := past.machines[v]
	resumed.mesh, w.machines[v] = w, resumed
	for _, other := range w.Validators {
		resumed.do(func(r *replica.Replica) { r.Disconnected(other.Key) })
	}
	w.run(5 * time.Second)
	w.connect(everybody...)
	w.await("it votes again", func() bool { return w.hasSigned(v, 20, 0, chain.Precommit) })
	if w.twice != nil {
		t.Error(w.twice)
	}
}

func TestAQuorumThatHasLostAllItsSessionsGoesOnWithoutTheDeadOrTheOperator(t *testing.T) {
	for delay := time.Duration(0); delay < 1100*time.Millisecond; delay += 7 * time.Millisecond {
		if delay > 60*time.Millisecond && delay < 950*time.Millisecond {
			continue // No vote is under way.
		}
		w := running(t)
		w.run(delay)
		w.stop(3)
		for _, id := range firstThree {
			w.isolate(id)
		}
		w.run(5 * time.Second)
		goal := w.tip(0) + 2
		if w.connect(firstThree...); !w.until(5*time.Second, func() bool { return min(w.tip(0), w.tip(1), w.tip(2)) >= goal }) || w.twice != nil {
			t.Errorf("after a cut at %s: %v, %q", delay, w.twice, w.machines[0].Status().Reason)
		}
	}
}
