package api_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// These tests are of payloads whose pieces are much older than their manifest.

func TestAPayloadThatWasOnceInterruptedGetsOneReceiptAWindowLater(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, began := n.Add(), time.Now()
		postAt := func(since time.Duration) (receipt chain.PayloadReceipt) {
			time.Sleep(time.Until(began.Add(since)))
			must(0, json.Unmarshal(ask(node, "POST /v1/namespaces/a/payloads", append(full(1), full(2)...)).want(t, 200).body, &receipt))
			return receipt
		}
		pieces := chain.NewPayload([][]byte{full(1), full(2)}).Pieces
		must(node.PostBatch(t.Context(), "a", pieces[0].Bytes(), pieces[1].Bytes()))
		postAt(8 * time.Second)
		if first, again := postAt(n.RetryWindow()+4*time.Second), postAt(n.RetryWindow()+11*time.Second); first.Commitment != again.Commitment || first.Height != again.Height {
			t.Errorf("a retry got another receipt: %s in block %d, and then %s in block %d", first.Commitment, first.Height, again.Commitment, again.Height)
		}
	})
}

// submitBesideOldPieces has a blob share its block with another writer's pack, whose piece is nearly half a window old. It returns both.
func submitBesideOldPieces(t *testing.T, node *apitest.Node, window time.Duration) (uint64, []celestiaBlob) {
	old, blob := celestiaBlobOf(1, 20), celestiaBlobOf(1, 10)
	pieces := must(node.PostBatch(t.Context(), "a", must(node.BlobAt(t.Context(), must(submit(node, old)), 0))))
	time.Sleep(window/2 - 1500*time.Millisecond)
	var other sync.WaitGroup
	defer other.Wait()
	other.Go(func() { must(node.Post(t.Context(), "a", chain.NewManifest(pieces).Blob().Bytes())) })
	synctest.Wait() // The manifest comes first in the block.
	return must(submit(node, blob)), []celestiaBlob{old, blob}
}

func TestAnotherWritersManifestDoesNotMakeACelestiaHeightExpireEarly(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		height, blobs := submitBesideOldPieces(t, node, retention)
		time.Sleep(retention)
		wantBlobs(t, node, height, []byte{1}, blobs...)
		time.Sleep(2 * margin)
		wantCode(t, "after its own window", errOf(celestia[[]celestiaBlob](node, "blob.GetAll", height, [][]byte{blobs[0].Namespace})), client.ErrExpired)
	})
}

func TestANodeHoldsThePiecesOfEveryCelestiaHeightInItsWindow(t *testing.T) {
	const window = 2 * time.Minute
	bug := known.Open(t, 7260, "does not hold")
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		height, blobs := submitBesideOldPieces(t, node, window)
		time.Sleep(window)
		bug.Check(errOf(celestia[[]celestiaBlob](node, "blob.GetAll", height, [][]byte{blobs[0].Namespace})))
	}, func(p *chain.Params) { p.Retention.Duration = window })
}

func TestACelestiaHeightLastsItsWindowThoughItsPiecesHadAShorterOne(t *testing.T) {
	const before, after = 4 * time.Minute, 20 * time.Minute
	bug := known.Open(t, 7621, "does not hold")
	run(t, func(t *testing.T, n *apitest.Network) {
		node, blob := n.Add(), celestiaBlobOf(1, 20)
		pieces := must(node.PostBatch(t.Context(), "a", must(node.BlobAt(t.Context(), must(submit(node, blob)), 0))))
		n.Amend(func(m *chain.Motion) { m.Retention.Duration = after })
		time.Sleep(2 * time.Second)
		height := must(node.Post(t.Context(), "a", chain.NewManifest(pieces).Blob().Bytes())).Height
		wantBlobs(t, node, height, []byte{1}, blob)
		time.Sleep(2 * before)
		bug.Check(errOf(celestia[[]celestiaBlob](node, "blob.GetAll", height, [][]byte{blob.Namespace})))
	}, func(p *chain.Params) { p.Retention.Duration = before })
}

func TestASubmitThatWasCutOffSucceedsWhenItIsRepeatedLate(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, blob := n.Add(), celestiaBlobOf(1, 4*chain.MaxBlobSize)
		impatient := http.Client{Transport: n.HTTP.Transport, Timeout: time.Second}
		if _, err := impatient.Post(node.URL+"/celestia/a", "", bytes.NewReader(celestiaCall("blob.Submit", []celestiaBlob{blob}, nil))); err == nil {
			t.Fatal("the first try was not cut off")
		}
		time.Sleep(retention/2 + time.Second)
		_, err := submit(node, blob)
		for retries := 0; err != nil && retries < 3; retries++ {
			time.Sleep(time.Second)
			_, err = submit(node, blob)
		}
		if err != nil {
			t.Error(err)
		}
	}, func(p *chain.Params) { p.MaxBlobs = 1 })
}

// The first try posts only the pieces. The hole may be avoided, or be called expired, but it must not end the stream.
func TestARecordThatOutlivesItsPiecesBlocksNoStream(t *testing.T) {
	const before, after = 4 * time.Minute, 20 * time.Minute
	bug := known.Open(t, 10601, "older pieces that this node does not hold")
	run(t, func(t *testing.T, n *apitest.Network) {
		node, ctx := n.Add(), t.Context()
		epoch := must(node.OpenEpoch(ctx, "a")).Epoch
		for _, piece := range chain.NewRecordPayload(1, [][]byte{full(1), full(2)}).Pieces {
			ask(node, "POST /v1/namespaces/a/pieces", fmt.Appendf(nil, "--b\r\n\r\n%s\r\n--b--\r\n", piece.Bytes()), "Content-Type", formType).want(t, http.StatusOK)
		}
		n.Amend(func(m *chain.Motion) { m.Retention.Duration = after })
		time.Sleep(2 * time.Second)
		must(node.PostRecord(ctx, "a", epoch, 1, append(full(1), full(2)...)))
		must(node.PostRecord(ctx, "a", epoch, 2, []byte("small")))
		time.Sleep(2 * before)
		if _, err := node.Record(ctx, "a", 1); !errors.Is(err, client.ErrExpired) {
			bug.Check(err)
		}
		impatient := http.Client{Transport: n.HTTP.Transport, Timeout: 10 * time.Second}
		stream := must(impatient.Get(node.URL + "/v1/namespaces/a/records?from_height=0"))
		defer stream.Body.Close()
		if events, _ := io.ReadAll(stream.Body); !bytes.Contains(events, []byte(`"number":2`)) { // The timeout ends a stream that works.
			bug.Errorf("the stream from the earliest height gets %d without record 2: %.300s", stream.StatusCode, events)
		}
	}, apitest.Ordered("a"), func(p *chain.Params) { p.Retention.Duration = before })
}
