package api_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestASavedBatchGetsItsReceiptsAgainAfterTheLimitsShrank(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		post := func() answer {
			return ask(node, "POST /v1/namespaces/a/batches", form("1", "2", "3", "4", "5", "6"), "Content-Type", formType)
		}
		post().want(t, http.StatusOK)
		n.Amend(func(m *chain.Motion) { m.MaxBlobs, m.BlockBytes = 2, 2*chain.MaxBlobSize })
		time.Sleep(margin)
		before := slots(n)
		if again := post(); again.StatusCode == http.StatusRequestEntityTooLarge {
			t.Errorf("a batch that is saved got 413: %s", again.body)
		} else if again.want(t, http.StatusOK); slots(n) != before {
			t.Errorf("the blocks have %s blobs", slots(n))
		}
	}, longRetention)
}

func TestASavedBlobGetsItsReceiptAgainInABacklogOfLargeBlocks(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		bug := known.Open(t, 2308, "got 429")
		ctx, node := t.Context(), n.Add()
		saved := must(node.Post(ctx, "a", full(1)))
		node.RefusePosts(client.ErrOverloaded)
		wantCode(t, "a new blob", errOf(node.Post(ctx, "a", full(2))), client.ErrOverloaded)
		node.RefusePosts(nil)
		if again, err := node.Post(ctx, "a", full(1)); errors.Is(err, client.ErrOverloaded) {
			bug.Errorf("a blob that is saved got 429: %v", err)
		} else if again != saved {
			t.Errorf("got %+v, %v", again, err)
		}
	}, withManyBlobs)
}

func TestAPayloadWithAnOlderManifestIsNotSavedAgainByARepeat(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		bug := known.Open(t, 2515, "was saved twice")
		ctx, node := t.Context(), n.Add()
		// This is how release b930fe78 saved a payload.
		payload := chain.NewPayload([][]byte{full(1), full(2)})
		var pieces []chain.Receipt
		for _, piece := range payload.Pieces {
			pieces = append(pieces, must(node.Post(ctx, "a", piece.Bytes())))
		}
		manifest := must(node.Post(ctx, "a", payload.Manifest(pieces).Blob().Bytes()))
		saved := must(node.PayloadReceipt(ctx, manifest.Commitment))
		if again := must(node.PostPayload(ctx, "a", must(node.Payload(ctx, saved.Commitment)))); again != saved {
			bug.Errorf("the payload was saved twice: %+v and %+v", saved, again)
		}
	}, longRetention)
}
