package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// withBlocks returns four validators and a follower, under a load that fills about half of each block.
func withBlocks(maxBlobs, blobSize int) scenario {
	s := plain(1, 4, 1)
	s.pace, s.maxBlobs, s.blobSize, s.blockBytes = chain.Eager, maxBlobs, blobSize, max(chain.MaxBlobSize, maxBlobs*blobSize)
	s.load, s.bandwidth = min(0.3, 4/float64(maxBlobs)), 125_000_000
	return s
}

var blockShapes = []struct{ maxBlobs, blobSize int }{{6, 200}, {600, 200}, {48, 100_000}}

func TestLiesAboutRowsCostOnlyTheLiarsRounds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, lie := range rowTactics {
		for _, shape := range blockShapes {
			t.Run(fmt.Sprint(lie, shape), func(t *testing.T) {
				t.Parallel()
				s := withBlocks(shape.maxBlobs, shape.blobSize)
				s.liars[0] = []string{lie}
				stage(t, s, func(w *world) {
					w.run(3 * time.Second)
					launched := w.witness.height + 1
					w.until("it has lied to several", func() bool { return w.coverage["lie: "+lie] >= 6 })
					if lie == "duplicates" {
						w.until("a block has a skipped blob", func() bool { return w.coverage["skipped blob"] > 0 })
					}
					goal := w.witness.height + 4
					w.until("the chain has gone on", func() bool { return w.witness.height >= goal })
					for height, h := range w.witness.headers {
						if height > launched && h.Round > 0 && (h.Round > 1 || w.witness.order(height).Proposer(0) != 0) {
							t.Errorf("block %d took %d rounds", height, h.Round+1)
						}
					}
					w.calm()
				})
			})
		}
	}
}

// The proposer is killed once it has named a row, and is back before its round ends.
func TestARestartedProposerStreamsJustTheRowsThatItHadNamed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, shape := range blockShapes {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			t.Parallel()
			s := withBlocks(shape.maxBlobs, shape.blobSize)
			s.pace, s.interval, s.load, s.latency = chain.Steady, 4*time.Second, 3*s.load, 2*time.Millisecond
			stage(t, s, func(w *world) {
				w.run(2 * s.interval)
				for range 3 {
					var victim *node
					w.until("a proposer is in mid-stream", func() bool {
						victim = w.nodes[w.witness.order(w.witness.height+1).Proposer(0)]
						last := w.witness.last[victim.id]
						return victim.up() && last.Height == w.witness.height+1 && last.Round == 0 && last.Step == chain.Part
					})
					last := w.witness.last[victim.id]
					named := victim.process.store.StagedRows()
					victim.process.kill(10 * time.Millisecond)
					var again []chain.RowRef
					w.witness.onSent = func(from *node, m wire.Message) {
						if part, ok := m.(*wire.Part); ok && from == victim && part.Statement.Height == last.Height && part.Statement.Round == 0 {
							if _, staged := victim.process.store.StagedRow(part.Row); !staged || !slices.Contains(named, part.Row) {
								t.Errorf("after %s it has named a new row, or one that it has lost", last)
							}
							again = append(again, part.Row)
						}
					}
					w.until("the height is over", func() bool { return w.witness.height >= last.Height })
					if len(again) <= last.Index {
						t.Fatalf("after %s it has sent %d parts again", last, len(again))
					}
				}
				w.calm()
			})
		})
	}
}
