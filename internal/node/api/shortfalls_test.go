package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api"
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

// Promise P2.
func TestARepeatGetsItsReceiptInAnOutage(t *testing.T) {
	bug := known.Open(t, 7150, "a saved post got 503")
	run(t, func(t *testing.T, n *apitest.Network) {
		receipt := must(n.Add().Post(t.Context(), "a", []byte("x")))
		node := n.Add(func(c *api.Config) { c.Backend = repeating{c.Backend, receipt} })
		n.Halt(time.Hour)
		node.Stall()
		if a := ask(node, "POST /v1/namespaces/a/blobs", []byte("x")); a.StatusCode != http.StatusOK {
			bug.Errorf("a saved post got %d", a.StatusCode)
		}
	})
}

// Promise W4.
func TestACutOffNodeThatStartsWithItsClockAheadServesItsBlobs(t *testing.T) {
	bug := known.Open(t, 7151, "an unexpired blob got 503")
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		r := must(node.Post(t.Context(), "a", []byte("x")))
		node.Stall()
		node.SetClock(2*retention, 0)
		node.Restart()
		if a := ask(node, "GET /v1/blobs/"+r.Commitment.String(), nil); a.StatusCode != http.StatusOK {
			bug.Errorf("an unexpired blob got %d", a.StatusCode)
		}
	})
}

// A validator has seen the signature in an offer, and shows it at the node to which the writer then moves.
func TestAReplayThatComesFirstDoesNotMakeAWriterAStranger(t *testing.T) {
	bug := known.Open(t, 7153, "the writer's own request got 0")
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(closed, func(c *api.Config) { c.MaxConnections = 16 })
		request := head("POST /v1/namespaces/a/blobs", append(lines(signNow(n, node, writer, "a", []byte("new"))), "Content-Length: 3")...)
		hold(node, 1, request, func(int) string { return attacker })
		own := open(node, bystander, request)
		synctest.Wait()
		for range 32 {
			hold(node, 1, head("POST /nitro/b", "Content-Length: 100"), func(int) string { return bystander })
		}
		if status := statusOf(own, "new"); status != http.StatusOK {
			bug.Errorf("the writer's own request got %d", status)
		}
	}, ownedByWriter)
}
