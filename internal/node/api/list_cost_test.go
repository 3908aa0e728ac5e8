package api_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// Allocated bytes stand for the work, since they do not depend on the machine's load.
func TestListingOneFullBlockCostsAboutAsMuchAsItsBlobsInMany(t *testing.T) {
	const blobs = 1024
	cost := func(perBlock int) uint64 {
		var before, after runtime.MemStats
		run(t, func(t *testing.T, n *apitest.Network) {
			node, parent := n.Add(), n.Anchor()
			node.CutOff(client.Live)
			node.AllowStale = true
			for range blobs / perBlock {
				some := make([]chain.Blob, perBlock)
				for i := range some {
					some[i] = chaintest.Blob(randomBytes(16))
				}
				header, _ := n.Rows(parent, "a", some, perBlock, chain.Set{})
				node.Deliver(n.Commit(header, some...))
				parent = header.Anchor()
			}
			for range 40 { // The store has its newest blocks in memory.
				empty := n.Block(parent, "a")
				node.Deliver(empty)
				parent = empty.Header().Anchor()
			}
			runtime.ReadMemStats(&before)
			for listed, from := 0, uint64(1); listed < blobs; {
				page := must(node.List(t.Context(), "a", from, parent.Height))
				listed, from = listed+len(page.Receipts), page.Next
			}
			runtime.ReadMemStats(&after)
		}, func(p *chain.Params) { p.MaxBlobs, p.Retention.Duration = blobs, time.Hour })
		return after.TotalAlloc - before.TotalAlloc
	}
	if many, one := cost(32), cost(blobs); one > 3*many {
		t.Errorf("listing %d blobs allocates %d kB in one block, and %d kB in 32", blobs, one>>10, many>>10)
	}
}
