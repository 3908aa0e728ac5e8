package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func getAs[T any](t *testing.T, node *apitest.Node, path string, args ...any) (value T) {
	t.Helper()
	must(0, json.Unmarshal(ask(node, "GET "+fmt.Sprintf(path, args...), nil).want(t, http.StatusOK).body, &value))
	return value
}

func TestALargeBlockIsSummarizedAndListedInPages(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		const namespaces, each = 8, 15
		node := n.Add()
		posted := make([]chain.Receipt, namespaces*each)
		var want []client.Volume
		var posts sync.WaitGroup
		for i := range namespaces {
			ns, size := chain.Namespace(fmt.Sprint("n", i)), 100-i
			want = append(want, client.Volume{Namespace: ns, Blobs: each, Bytes: int64(each * size)})
			for j := range each {
				posts.Go(func() {
					r := must(node.Post(t.Context(), ns, fmt.Appendf(nil, "%0*d", size, j)))
					posted[r.Index] = r
				})
			}
		}
		posts.Wait()
		block := getAs[client.Block](t, node, "/v1/blocks/1")
		must(node.Post(t.Context(), "n0", []byte("later")))

		page := getAs[client.Summaries](t, node, "/v1/blocks?totals=true")
		s := page.Blocks[0]
		if len(page.Blocks) != 2 || page.Older != 0 || s.Hash != block.Hash || s.ParentHash != block.ParentHash || s.Proposer != block.Proposer ||
			!slices.Equal(s.Signers, block.Certificate.Signers) || s.Blobs != len(posted) || s.Bytes != 11580 || s.Namespaces != namespaces || !slices.Equal(s.Largest, want[:6]) {
			t.Errorf("got %+v", page)
		}
		want[0] = client.Volume{Namespace: "n0", Blobs: each + 1, Bytes: 1505}
		if !slices.Equal(page.Namespaces, want) {
			t.Errorf("the totals are %v, want %v", page.Namespaces, want)
		}

		for start, want := range map[uint64][]chain.Receipt{0: posted[:100], 100: posted[100:], 120: nil, 1<<63 - 1: nil} {
			got := getAs[client.BlockPage](t, node, "/v1/blocks/1/blobs?start=%d", start)
			if got.Blobs != len(posted) || got.Receipts == nil || !slices.Equal(got.Receipts, want) {
				t.Errorf("from %d: got %+v", start, got)
			}
		}
	}, func(p *chain.Params) { p.MaxBlobs = 256 })
}

func TestSummariesArePagedBackToTheWindowsEdge(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		time.Sleep(200 * time.Second)
		status := must(node.Status(t.Context()))
		next := status.Height
		for to := next; to > 0; {
			page := getAs[client.Summaries](t, node, "/v1/blocks?to=%d", to)
			for _, s := range slices.Backward(page.Blocks) {
				if s.Height != next || len(page.Blocks) > 60 {
					t.Fatalf("a page of %d has block %d in place of %d", len(page.Blocks), s.Height, next)
				}
				next--
			}
			to = page.Older
		}
		if next+1 != status.EarliestHeight {
			t.Errorf("the pages end with block %d, and the window with %d", next+1, status.EarliestHeight)
		}

		node.CutOff(client.Stalled)
		if page := getAs[client.Summaries](t, node, "/v1/blocks?from=%d&to=%d", status.Height-1, status.Height); len(page.Blocks) != 2 || page.Older != 0 {
			t.Errorf("a range of two has %+v", page)
		}
		for path, want := range map[string]int{
			"": 503, "?to=9999": 503, "/9999/blobs": 503, "?to=1": 410, "/1/blobs": 410,
			"?from=3&to=2": 400, "?to=x": 400, "?totals=1": 400, "/0/blobs": 400, "/199/blobs?start=-1": 400,
		} {
			ask(node, "GET /v1/blocks"+path, nil).want(t, want)
		}
		for query, want := range map[string]int{"": 503, "to=9999": 503, "to=199": 200, "to=1": 410, "to=x": 400, "before=-1": 400} {
			ask(node, "GET /v1/namespaces/a/blobs/latest?"+query, nil).want(t, want)
		}
	}, func(p *chain.Params) { p.Retention.Duration = 150 * time.Second })
}

// The quiet stretch lets the stride grow until it takes in more blobs than a block can hold.
func TestANamespaceIsPagedBackwardsAcrossAQuietStretch(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		var posted []chain.Receipt
		for _, count := range []int{chain.MaxBlobsPerBlock / 2, chain.MaxBlobsPerBlock / 2, 150} {
			var blobs [][]byte
			for i := range count {
				blobs = append(blobs, fmt.Append(nil, len(posted)+i))
			}
			posted = append(posted, must(node.PostBatch(t.Context(), "a", blobs...))...)
		}
		time.Sleep(20 * time.Second)
		must(node.Post(t.Context(), "other", []byte("x")))
		posted = append(posted, must(node.Post(t.Context(), "a", []byte("last"))))
		slices.Reverse(posted)

		if got := getAs[client.Latest](t, node, "/v1/namespaces/a/blobs/latest"); !slices.Equal(got.Receipts, posted[:100]) {
			t.Errorf("the first page is %v", got)
		}
		for _, i := range []int{99, 150, len(posted) - 31, len(posted) - 1} {
			got := getAs[client.Latest](t, node, "/v1/namespaces/a/blobs/latest?to=%d&before=%d", posted[i].Height, posted[i].Index)
			if !slices.Equal(got.Receipts, posted[i+1:min(i+101, len(posted))]) {
				t.Errorf("the page after receipt %d is %v", i, got)
			}
		}
	}, func(p *chain.Params) { p.MaxBlobs, p.Retention.Duration = chain.MaxBlobsPerBlock, time.Minute })
}
