package sim

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
)

// The batch takes as long to cross a link as one of 512 MiB does at 1 Gbit/s, and the waits for both are the same.
func TestABatchThatTheCharterAllowsIsSavedOrRefused(t *testing.T) {
	t.Parallel()
	postAFullBatch(t, 125_000_000/64, t.Errorf)
}

// Likewise at 250 Mbit/s.
func TestABatchThatNeedsAQuarterOfAMinuteIsSavedOrRefused(t *testing.T) {
	t.Parallel()
	postAFullBatch(t, 125_000_000/256, known.Sometimes(t, 12982, "neither saved nor refused").Errorf)
}

func postAFullBatch(t *testing.T, bandwidth int, report func(string, ...any)) {
	s := onAWideChain(1, 4, 0)
	s.blockBytes, s.bandwidth, s.retention = 8<<20, bandwidth, 10*time.Minute
	stage(t, s, func(w *world) {
		c := w.clients
		c.quiet = true
		w.run(3 * time.Second)
		rounds, from := len(w.meter.rounds), w.witness.height
		batch := &post{namespace: "large", blobs: c.randomBlobs(64, chain.MaxBlobSize), home: w.nodes[0]}
		c.sendTo(w.nodes[0], batch)
		w.run(time.Minute)
		if lost := len(w.meter.rounds) - rounds - int(w.witness.height-from); !batch.saved {
			report("the batch is neither saved nor refused, and has cost %d rounds", lost)
		}
	})
}
