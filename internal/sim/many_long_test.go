//go:build long

package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/audit"
	"github.com/barge-chain/barge/internal/replica"
)

var manyValidators = flag.Int("validators", 250, "how many TestManyValidatorsGetOverFaults runs")

// The longest messages are the lists of votes, certificates and recollections that mend a fault.
// Each passes through the codec here, so one that has outgrown its frame fails the run.
func TestManyValidatorsGetOverFaults(t *testing.T) {
	s := plain(1, *manyValidators, 5)
	s.blobSize = chain.MaxBlobSize
	stage(t, s, func(w *world) {
		w.until("block 2 is committed", func() bool { return w.witness.height == 2 })
		order := w.witness.order(3)
		w.nodes[order.Proposer(0)].process.cutPower(3 * time.Second)
		w.loseDisk(w.nodes[order.Proposer(2)].process, audit.EmptyDisk)
		w.block(2*time.Second, func(from, to *node) bool { return from.id%2 != to.id%2 })
		w.run(3 * time.Second)
		w.calm()
	}, replica.Helped.String(), replica.FloorRaised.String(), replica.Synced.String())
}
