package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/storage/durable"
)

// Every node loses its index, and each of the first expired headers is intact on one node alone.
func TestNodesThatAllRebuildGiveEachOtherTheirHeaders(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			const damaged = 10
			s := plain(seed+1, 4, int(seed%3))
			s.retention = 5 * time.Second
			stage(t, s, func(w *world) {
				w.run(30 * time.Second)
				w.until("those headers have expired", func() bool {
					return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.process.store.Bounds().Kept <= damaged })
				})
				for i, n := range w.nodes {
					var lost [][]byte
					for height := 1; height <= damaged; height++ {
						if height%len(w.nodes) != i {
							lost = append(lost, must(n.process.store.Brief(uint64(height))).Append(nil)[:inSlot])
						}
					}
					n.process.kill(time.Second)
					n.indexHarmed = true
					w.after(0, func() {
						harmIndex(w.fate, n.disk)
						name := catalogFiles(n.disk)[0]
						data := must(durable.ReadFile(n.disk, name))
						for _, header := range lost {
							data = bytes.Replace(data, header, make([]byte, len(header)), 1)
						}
						writeFile(n.disk, name, data)
					})
				}
				goal := w.witness.height + 3
				w.run(2 * time.Second)
				w.until("the chain goes on", func() bool {
					return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.tip() < goal })
				})
				w.calm()
			})
		})
	}
}

// inSlot is how much of a header lies together in its slot of the catalog. That includes its height.
const inSlot = 160
