package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// Promise W8.
func TestAPageHasAtMostAThousandReceiptsHoweverWideABlockIs(t *testing.T) {
	if known.Open(t, 1002, "a page has 1001 receipts") {
		return
	}
	run(t, func(t *testing.T, n *apitest.Network) {
		var blobs [][]byte
		for i := range 1001 {
			blobs = append(blobs, fmt.Append(nil, i))
		}
		node := n.Add()
		must(node.PostBatch(t.Context(), "a", blobs...))
		if page := must(node.List(t.Context(), "a", 0, 0)); len(page.Receipts) > 1000 {
			t.Errorf("a page has %d receipts", len(page.Receipts))
		}
	}, func(p *chain.Params) { p.MaxBlobs = 4096 })
}

// Promise L4. No block of that height, kept or given up, ever had these bytes.
func TestAPointerThatNamesNoBlockNeverMeansBytes(t *testing.T) {
	if known.Open(t, 1004, "gets the bytes of another height") {
		return
	}
	run(t, func(t *testing.T, n *apitest.Network) {
		n.Enter(1)
		node := n.Add()
		r := must(node.Post(t.Context(), "a", []byte("x")))
		madeUp := pointerTo(n, "a", r.Height+2, r.Commitment)
		time.Sleep(5 * time.Second)
		if a := ask(node, "GET /altda/a/get/"+madeUp, nil); a.StatusCode == http.StatusOK {
			t.Errorf("a made-up pointer gets the bytes of another height: %q", a.body)
		}
	})
}
