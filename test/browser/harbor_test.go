package browser

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func TestLargeBlocksAndManyNamespacesArePagedAndCostLittle(t *testing.T) {
	t.Parallel()
	const registered, unregistered = 230, 200
	n := harness.Start(t, harness.Size(1, 0), secondBlocks, func(o *devnet.Options) {
		o.MaxBlobs, o.BlockBytes = 4096, 64<<20
		for i := range registered {
			o.Registry = o.Registry.With(chain.Registration{
				Name: chain.Namespace(fmt.Sprintf("rollup-%03d", i)), Writers: []chain.PublicKey{chaintest.Key("writer").Public()}, Share: chain.BlobPerSecond,
			})
		}
	})
	node := n.All[0]
	b := open(t, node)
	b.sees("#state", "live")
	b.yields(`new PerformanceObserver(list => window.largest = Math.max(window.largest ?? 0, ...list.getEntries().map(e => e.transferSize)))
		.observe({type: 'resource', buffered: true})`, "undefined")

	var posts sync.WaitGroup
	for i := range unregistered {
		posts.Go(func() {
			if _, err := harness.Client(node).Post(t.Context(), chain.Namespace(fmt.Sprintf("app-%03d", i)), harness.RandomBytes(1000-i)); err != nil {
				t.Error(err)
			}
		})
	}
	posts.Wait()
	posted := n.Post(node, "large", randomBlobs(2010)...)
	last := posted[len(posted)-1]
	b.sees("#blobs", `^%d / 2009 large %s .* / 2000 large \w+ 100 B$`, last.Height, last.Commitment)

	shows := func(receipts []chain.Receipt) {
		t.Helper()
		b.sees("#page .row code", `^%s (\w+ ){%d}%s$`, receipts[0].Commitment, len(receipts)-2, receipts[len(receipts)-1].Commitment)
	}
	b.search(last.Height)
	b.sees("#page", "Namespaces large 196 KiB 2,010 blobs, 196 KiB .* Page 1 of 81")
	shows(posted[:25])
	b.click(`.pager [title="Next page"]`)
	shows(posted[25:50])
	b.click(`.pager [title="Last page"]`)
	shows(posted[2000:])

	b.click(`#sections a[href="#/namespaces"]`)
	b.sees("#page", "230 registered; 201 with blobs .* Page 1 of 18 .* large 2,010 196 KiB commons app-000 1 1000 B commons")
	b.click(`.pager [title="Last page"]`)
	b.sees("#page .table a", `^rollup-224 .* rollup-229 0 0 B 1 blobs/s$`)

	b.search("large")
	slices.Reverse(posted)
	shows(posted[:25])
	b.click(".pager a[href]")
	shows(posted[25:50])

	b.yields(fmt.Sprintf("location.hash = '#/blocks/%d'", last.Height), "blocks")
	b.sees("#page .table a", `^%d 2,010 196 KiB 1 v000 `, last.Height)

	// The block's JSON is over 200 kB, and so is all of /metrics.
	b.yields("window.largest > 0 && window.largest < 100e3 || window.largest", "^true$")
}

func TestBlocksAreListedInPages(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(2, 0), func(o *devnet.Options) { o.History.Blocks = 60 })
	n.Start(n.All[0]) // Alone it adds no block.
	b := open(t, n.All[0])
	b.click(`#sections a[href="#/blocks"]`)
	const heights = "#page .table a > :first-child"
	b.sees(heights, `^60 (\d+ ){23}36$`)
	b.click(".pager a:last-child")
	b.sees(heights, `^35 (\d+ ){23}11$`)
	b.click(".pager a:last-child")
	b.sees(heights, `^10 (\d+ ){8}1$`)
	b.sees(".pager a[href]", "^← Newer$")
	b.click(".pager a[href]")
	b.sees(heights, `^35 (\d+ ){23}11$`)
}
