package api_test

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// These tests ask for what a node holds, or cannot know to be gone.

func oneBlobABlock(p *chain.Params) { p.MaxBlobs = 1 }

func keepingAnHour(c *api.Config) { c.Keep = time.Hour }

func TestAKeeperServesAPayloadWhosePiecesWerePostedAgainInBlocksThatItSkipped(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, keeper, data := t.Context(), n.Add(), n.Add(keepingAnHour), slices.Concat(full(1), full(2), full(3))
		held := must(keeper.PostPayload(ctx, "a", data))
		keeper.CutOff(client.Syncing)
		time.Sleep(2 * retention)
		again := must(node.PostPayload(ctx, "a", data))
		if again.Commitment != held.Commitment || again.Height == held.Height {
			t.Fatalf("the receipts are %+v and %+v", held, again)
		}
		edge := again.Height - 1
		jump(n, keeper, edge)
		keeper.SetOlder(&client.Older{Through: edge - 1, Newest: edge - 1})
		if got, err := keeper.Payload(ctx, held.Commitment); errors.Is(err, client.ErrExpired) {
			t.Errorf("a payload that the keeper holds whole was denied: %v", err)
		} else if !bytes.Equal(got, data) {
			t.Errorf("got %d other bytes, %v", len(got), err)
		}
	}, oneBlobABlock)
}

func TestANodeThatIsBehindDoesNotCallARenewedPayloadExpired(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, behind, data := t.Context(), n.Add(), n.Add(), randomBytes(16*chain.MaxBlobSize)
		n.Amend(func(m *chain.Motion) { m.Retention.Duration = 3 * retention }) // A copy now outlasts the retry window.
		first := must(node.PostPayload(ctx, "a", data))
		left := time.Until(first.ExpiresAt.Std()) + time.Second/2 // Stay clear of the ticks.
		time.AfterFunc(left+2*margin, func() { behind.CutOff(client.Syncing) })
		time.Sleep(left - 2*margin)
		again := must(node.PostPayload(ctx, "a", data))
		if again.Commitment != first.Commitment || again.Height <= behind.Store.Bounds().Tip.Height {
			t.Fatalf("the receipts are %+v and %+v", first, again)
		}
		if _, err := behind.Payload(ctx, again.Commitment); errors.Is(err, client.ErrExpired) {
			t.Errorf("with %v left, a payload was called expired", time.Until(again.ExpiresAt.Std()))
		} else {
			wantCode(t, "a payload that it cannot know of", err, client.ErrUnavailable)
		}
	}, oneBlobABlock, chaintest.Unstated)
}

func TestAListWithoutAStartIsServedWhileBlobsExpire(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		var backend aging
		node := n.Add(func(c *api.Config) { backend.Backend, c.Backend = c.Backend, &backend })
		backend.follow(n.Genesis, node.Store)
		r := must(node.Post(t.Context(), "a", make([]byte, 95)))
		if !r.MayBeManifest() {
			t.Fatal("the blob lacks the size of an older manifest")
		}
		time.Sleep(time.Second / 8)

		time.AfterFunc(retention/2, func() { n.Halt(retention) }) // Then the node's own review ends the window.
		for range 4 * 2 * retention / time.Second {
			time.Sleep(time.Second / 4)
			if _, err := node.List(t.Context(), "a", 0, 0); errors.Is(err, client.ErrExpired) {
				t.Errorf("a list of the window got 410: %v", err)
			} else if err != nil {
				t.Fatal(err)
			}
			backend.ReviewWindow(t.Context())
		}
	})
}

func TestAListThatReachesAKeepersGapGetsAFinalAnswer(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, keeper := t.Context(), n.Add(), n.Add(keepingAnHour)
		held := must(keeper.Post(ctx, "a", []byte("held")))
		keeper.CutOff(client.Syncing)
		lost := must(node.Post(ctx, "a", []byte("lost")))
		time.Sleep(2 * retention)
		for _, b := range n.Blocks()[:lost.Height+1] { // An expired header no longer lists its blobs.
			must(0, keeper.Store.Backfill([]chain.Outline{b.Header().Outline().Expired()}))
		}
		must(0, keeper.Store.FastForward(n.Blocks()[lost.Height+1]))
		keeper.Heal()
		keeper.SetOlder(&client.Older{Through: lost.Height + 1, Newest: lost.Height + 1})
		switch page, err := keeper.List(ctx, "a", held.Height, 0); {
		case errors.Is(err, client.ErrUnavailable):
			t.Errorf("the search has ended, and the list still gets 503: %v", err)
		case err != nil:
			wantCode(t, "a list across the gap", err, client.ErrExpired)
		case !slices.Contains(page.Receipts, held) || page.Through >= lost.Height && !slices.Contains(page.Receipts, lost):
			t.Errorf("the page leaves a blob out: %+v", page)
		}
	})
}

func TestAStalledNodeServesABlobThatIsDatedAheadOfItsNewerCopy(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		n.SetClocks(30 * time.Minute)
		time.Sleep(retention)
		ahead := must(node.Post(t.Context(), "a", []byte("x")))
		n.SetClocks(0)
		time.Sleep(retention)
		must(node.Post(t.Context(), "b", []byte("x")))
		time.Sleep(5 * retention)
		node.Stall()
		time.Sleep(2 * retention)
		ask(node, "GET /v1/blobs/"+ahead.Commitment.String(), nil).want(t, http.StatusOK)
	})
}
