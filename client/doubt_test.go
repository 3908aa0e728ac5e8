package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// outage halts the chain for longer than its window, so that the next receipts have run out when they are given.
func outage(n *apitest.Network) {
	time.Sleep(time.Second)
	n.Halt(6 * time.Minute)
	time.Sleep(6*time.Minute + time.Second)
}

func TestADoubtedReceiptSettlesItsOwnPostAndNoLaterOne(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		nodes, data := []*apitest.Node{n.Add(), n.Add(), n.Add()}, []byte("x")
		outage(n)
		c := connect(n, nil, nodes...)
		r := must(c.Post(ctx, "a", data))
		if got := must(c.Get(ctx, r.Commitment)); time.Until(r.ExpiresAt.Std()) > 0 || !bytes.Equal(got, data) {
			t.Errorf("the receipt is %+v, and the blob %q", r, got)
		}
		for _, path := range []string{"/v1/blobs/" + r.Commitment.String(), "/v1/blocks/2"} {
			answer := must(n.HTTP.Get(nodes[0].URL + path))
			if answer.Body.Close(); !strings.Contains(answer.Header.Get("Cache-Control"), "max-age=0,") {
				t.Errorf("past expires_at, %s has %q", path, answer.Header.Get("Cache-Control"))
			}
		}
		time.Sleep(2 * time.Minute)
		for _, more := range []int64{0, time.Hour.Milliseconds()} {
			old := r
			old.Doubted += more
			liar := func(req *http.Request) (*http.Response, error) {
				if req.Method == http.MethodPost {
					return reply(req, http.StatusOK, string(must(json.Marshal(old))))
				}
				return n.HTTP.Transport.RoundTrip(req)
			}
			if got := must(connect(n, liar, nodes...).Post(ctx, "a", data)); got.Height == r.Height || got.Doubted != 0 {
				t.Errorf("it took %+v", got)
			}
		}
	})
}

func TestAPayloadIsSavedAcrossTheEndOfADoubt(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c, data := connect(n, nil, n.Add()), randomBytes(n.MaxBlobs*chain.MaxBlobSize) // The manifest is in the next block.
		outage(n)
		for n.Blocks()[len(n.Blocks())-1].Header().Doubt.Left > 2*time.Second {
			time.Sleep(time.Second)
		}
		r := must(c.PostPayload(ctx, "a", data))
		if manifest := n.Blocks()[r.Height-1].Header(); manifest.ReceiptDate() != manifest.Time || r.ExpiresAt > manifest.Time {
			t.Errorf("the receipt is %+v, and its manifest's doubt %+v", r, manifest.Doubt)
		}
	})
}

func TestABlocksDoubtIsVerified(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		outage(n)
		for i, alter := range []func(*client.Block){
			func(*client.Block) {},
			func(b *client.Block) { b.Doubt = client.Doubt{} },
			func(b *client.Block) { b.Doubt.Date++ },
			func(b *client.Block) { b.Doubt.Left++ },
			func(b *client.Block) { b.Doubt.Left += 1 << 58 },
		} {
			b := client.NewBlock(n.Genesis, n.Blocks()[1].Proof())
			alter(&b)
			if _, err := b.Verify(n.Genesis); (err == nil) != (i == 0) {
				t.Errorf("change %d: %v", i, err)
			}
		}
	})
}
