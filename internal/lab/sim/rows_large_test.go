package sim

import (
	"encoding/binary"
	"flag"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

var (
	dealtValidators = flag.Int("dealt", 10, "how many validators TestLargeRowsReachEverybodyWhateverTheRelaysDo has")
	dealtRate       = flag.Int("dealt-rate", 20, "how many full blobs that test posts in a second")
	dealtSeconds    = flag.Int("dealt-seconds", 6, "and for how long")
)

// The rows are large enough for the thin code, the workers and the dial. A third of the validators lie.
func TestLargeRowsReachEverybodyWhateverTheRelaysDo(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, tactic := range map[string]string{"healthy": "", "mute": "withheld blobs", "mute to some": "withheld parts", "forging": "bad coding"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := onLimitedMachines(*dealtValidators, 0)
			s.pace, s.maxBlobs, s.boundsWork, s.seed = chain.Eager, 96, true, *tidewaterSeed
			honest := *dealtValidators
			if tactic != "" {
				honest -= (honest - 1) / 3
			}
			for id := honest; id < *dealtValidators; id++ {
				s.liars[id] = []string{tactic}
			}
			stage(t, s, func(w *world) {
				w.clients.quiet = true
				w.inFiveRegions()
				w.run(3 * time.Second)
				from, began, shardBytes := w.witness.height, w.now, 0
				w.meter.onFrame = func(_, to *node, f *frame) {
					if m, ok := f.message.(*wire.Shard); ok && to.id < honest {
						shardBytes += len(m.Data)
					}
				}
				posts, waits := *dealtRate**dealtSeconds/6, []time.Duration(nil)
				for i := range posts {
					at := 6 * time.Second * time.Duration(i) / time.Duration(*dealtRate)
					w.after(at, func() {
						var batch []chain.Blob
						for j := range 6 {
							batch = append(batch, chaintest.Blob(binary.BigEndian.AppendUint32(make([]byte, chain.MaxBlobSize-4), uint32(6*i+j))))
						}
						w.clients.sendTo(w.nodes[i%honest], &post{namespace: "a", blobs: batch, then: func(*process, chain.Receipt) { waits = append(waits, w.now-began-at) }})
					})
				}
				w.run(time.Duration(*dealtSeconds) * time.Second)
				w.until("all posts are saved", func() bool { return len(waits) >= posts })
				lost, worst := 0, 0
				for height := from + 1; height <= w.witness.height; height++ {
					order, before := w.witness.order(height), lost
					for round := range w.witness.headers[height].Round {
						if order.Proposer(round) < honest {
							lost++
						}
					}
					worst = max(worst, lost-before)
				}
				copies := float64(shardBytes) / float64(honest*6*posts*chain.MaxBlobSize)
				t.Logf("%.1f blobs a second in %d blocks; %.2f copies as shards, %d pulls, %d honest rounds lost; %v",
					float64(6*posts)/(w.now-began).Seconds(), w.witness.height-from, copies, w.coverage[replica.Pulled.String()], lost, figuresOf(waits))
				// Beside liars, a height may take two honest proposers' rounds.
				if worst > 1 || tactic == "" && lost > 0 {
					t.Errorf("%d honest proposers have lost their rounds, %d of them at one height", lost, worst)
				}
			})
		})
	}
}
