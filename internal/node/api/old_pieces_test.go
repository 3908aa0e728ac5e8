package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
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

// wantSameLater wants a Celestia height to have some blobs, now and after some time.
func wantSameLater(t *testing.T, node *apitest.Node, height uint64, after time.Duration, blobs ...celestiaBlob) {
	t.Helper()
	wantBlobs(t, node, height, []byte{1}, blobs...)
	time.Sleep(after)
	wantBlobs(t, node, height, []byte{1}, blobs...)
}

func TestANodeHoldsThePiecesOfEveryCelestiaHeightInItsWindow(t *testing.T) {
	const window, grace = 10 * time.Minute, time.Minute
	for age, first := range map[time.Duration]int{grace: 0, grace + time.Second: 0, grace + 2*time.Second: 1, window / 2: 1} { // The piece is a second younger.
		run(t, func(t *testing.T, n *apitest.Network) {
			node := n.Add()
			height, blobs := submitBesideOldPieces(t, node, 2*age)
			wantSameLater(t, node, height, window, blobs[first:]...)
		}, func(p *chain.Params) { p.Retention.Duration = window })
	}
}

// postAcrossARaise posts a manifest whose piece has a much shorter retention.
func postAcrossARaise(ctx context.Context, n *apitest.Network, node *apitest.Node, blob celestiaBlob) (height uint64) {
	pieces := must(node.PostBatch(ctx, "a", must(node.BlobAt(ctx, must(submit(node, blob)), 0))))
	n.Amend(func(m *chain.Motion) { m.Retention.Duration = afterRaise })
	time.Sleep(2 * time.Second)
	return must(node.Post(ctx, "a", chain.NewManifest(pieces).Blob().Bytes())).Height
}

const beforeRaise, afterRaise = 4 * time.Minute, 20 * time.Minute

func withARaise(p *chain.Params) { p.Retention.Duration = beforeRaise }

func TestACelestiaHeightLastsItsWindowThoughItsPiecesHadAShorterOne(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		wantSameLater(t, node, postAcrossARaise(t.Context(), n, node, celestiaBlobOf(1, 20)), 2*beforeRaise)
	}, withARaise)
}

func TestASubmitThatSpansARaiseOfTheRetentionIsPostedAnew(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, blob := n.Add(), celestiaBlobOf(1, 4*chain.MaxBlobSize)
		impatient := http.Client{Transport: n.HTTP.Transport, Timeout: time.Second}
		if _, err := impatient.Post(node.URL+"/celestia/a", "", bytes.NewReader(celestiaCall("blob.Submit", []celestiaBlob{blob}, nil))); err == nil {
			t.Fatal("the first try was not cut off")
		}
		n.Amend(func(m *chain.Motion) { m.Retention.Duration = afterRaise })
		time.Sleep(2 * time.Second)
		wantCode(t, "with the old pieces", errOf(submit(node, blob)), client.ErrUnavailable)
		wantSameLater(t, node, must(submit(node, blob)), 2*beforeRaise, blob)
	}, withARaise, func(p *chain.Params) { p.MaxBlobs = 1 })
}

// Rollups have derived from such heights, so they keep their payloads.
func TestBeforeVersion4ACelestiaHeightSaysThatItsPiecesHaveExpired(t *testing.T) {
	bug := known.Open(t, 7621, "has expired with its piece")
	run(t, func(t *testing.T, n *apitest.Network) {
		node, blob := n.Add(), celestiaBlobOf(1, 20)
		height := postAcrossARaise(t.Context(), n, node, blob)
		wantBlobs(t, node, height, []byte{1}, blob)
		time.Sleep(2 * beforeRaise)
		bug.Check(errOf(celestia[[]celestiaBlob](node, "blob.GetAll", height, [][]byte{blob.Namespace})))
	}, withARaise, func(p *chain.Params) { p.FirstVersion = chain.Version3 })
}

func TestBeforeVersion4ANodeHoldsThePiecesOfEveryCelestiaHeightInItsWindow(t *testing.T) {
	const window = 2 * time.Minute
	bug := known.Open(t, 7260, "has expired with its piece")
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		height, blobs := submitBesideOldPieces(t, node, window)
		node.HTTP.CloseIdleConnections() // The node would close them just as the next request is sent.
		time.Sleep(window)
		bug.Check(errOf(celestia[[]celestiaBlob](node, "blob.GetAll", height, [][]byte{blobs[0].Namespace})))
	}, func(p *chain.Params) { p.Retention.Duration, p.FirstVersion = window, chain.Version3 })
}

// Pieces count for as long as the largest payload needs, which is more than the grace of so short a retention.
func TestWithAShortRetentionANodeHoldsThePiecesOfEveryCelestiaHeightInItsWindow(t *testing.T) {
	const window, age = 2 * time.Minute, 40 * time.Second
	bug := known.Open(t, 7260, "has expired with its piece")
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		height, blobs := submitBesideOldPieces(t, node, 2*age)
		wantBlobs(t, node, height, []byte{1}, blobs...)
		node.HTTP.CloseIdleConnections() // The node would close them just as the next request is sent.
		time.Sleep(window)
		bug.Check(errOf(celestia[[]celestiaBlob](node, "blob.GetAll", height, [][]byte{blobs[0].Namespace})))
	}, func(p *chain.Params) { p.Retention.Duration = window })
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
			t.Errorf("record 1 gets %v", err)
		}
		impatient := http.Client{Transport: n.HTTP.Transport, Timeout: 10 * time.Second}
		stream := must(impatient.Get(node.URL + "/v1/namespaces/a/records?from_height=0"))
		defer stream.Body.Close()
		if events, _ := io.ReadAll(stream.Body); !bytes.Contains(events, []byte(`"number":2`)) { // The timeout ends a stream that works.
			t.Errorf("the stream from the earliest height gets %d without record 2: %.300s", stream.StatusCode, events)
		}
	}, apitest.Ordered("a"), func(p *chain.Params) { p.Retention.Duration = before })
}

func TestAStreamThatMeetsAnExpiredPayloadSaysWhereToGoOn(t *testing.T) {
	listen := func(n *apitest.Network, url, id string) string {
		request := must(http.NewRequest(http.MethodGet, url, nil))
		request.Header.Set("Last-Event-ID", id)
		stream := must((&http.Client{Transport: n.HTTP.Transport, Timeout: 3 * time.Second}).Do(request))
		defer stream.Body.Close()
		events, _ := io.ReadAll(stream.Body) // The timeout ends a stream that works.
		return string(events)
	}
	run(t, func(t *testing.T, n *apitest.Network) {
		node, ctx := n.Add(), t.Context()
		epoch, plain := must(node.OpenEpoch(ctx, "a")).Epoch, chain.NewPayload([][]byte{full(1), full(2)})
		must(node.PostBatch(ctx, "b", plain.Pieces[0].Bytes(), plain.Pieces[1].Bytes()))
		for _, piece := range chain.NewRecordPayload(2, [][]byte{full(1), full(2)}).Pieces {
			ask(node, "POST /v1/namespaces/a/pieces", fmt.Appendf(nil, "--b\r\n\r\n%s\r\n--b--\r\n", piece.Bytes()), "Content-Type", formType).want(t, http.StatusOK)
		}
		n.Amend(func(m *chain.Motion) { m.Retention.Duration = afterRaise })
		time.Sleep(2 * time.Second)
		_, quiet, _ := strings.Cut(listen(n, node.URL+"/v1/namespaces/a/records?from_height=0", ""), "id: ")
		quiet, _, _ = strings.Cut(quiet, "\n")
		for i, data := range [][]byte{[]byte("one"), append(full(1), full(2)...), []byte("two")} {
			must(node.PostRecord(ctx, "a", epoch, uint64(i+1), data))
		}
		first := must(node.Post(ctx, "b", []byte("one"))).Height
		must(node.PostPayload(ctx, "b", append(full(1), full(2)...)))
		must(node.Post(ctx, "b", []byte("two")))
		time.Sleep(2 * beforeRaise)

		want := func(query, id string, one, two bool, words string) string {
			t.Helper()
			events := listen(n, node.URL+"/v1/namespaces/"+query, id)
			if strings.Contains(events, `"b25l"`) != one || strings.Contains(events, `"dHdv"`) != two || !strings.Contains(events, words) {
				t.Errorf("%s gets %s", query, events)
			}
			return events
		}
		want("a/records?from_height=0", "", false, true, "")
		want("a/records?from_height=0", quiet, true, false, "The next number is 3")
		want("a/records?from=1", "", true, false, "The next number is 3")
		want("a/records?from=2", "", false, false, `"code":"expired"`)
		want("b/records?from_height=0", "", true, true, "")
		_, id, _ := strings.Cut(want(fmt.Sprint("b/records?from_height=", first), "", true, false, "resume with the id "), "resume with the id ")
		want("b/records?from_height=1", strings.TrimRight(id, ".\"\n"), false, true, "")
	}, apitest.Ordered("a"), withARaise)
}
