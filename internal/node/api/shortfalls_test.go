package api_test

import (
	"fmt"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// Promise W8.
func TestAPageHasAtMostAThousandReceiptsHoweverWideABlockIs(t *testing.T) {
	bug := known.Open(t, 1002, "a page has 1001 receipts")
	run(t, func(t *testing.T, n *apitest.Network) {
		var blobs [][]byte
		for i := range 1001 {
			blobs = append(blobs, fmt.Append(nil, i))
		}
		node := n.Add()
		must(node.PostBatch(t.Context(), "a", blobs...))
		if page := must(node.List(t.Context(), "a", 0, 0)); len(page.Receipts) > 1000 {
			bug.Errorf("a page has %d receipts", len(page.Receipts))
		}
	}, func(p *chain.Params) { p.MaxBlobs = 4096 })
}
