package api_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// What a node and a proxy answer alike is tested in package proxy, and the Go client's part in package client.

// orderedRoutes has a body for each route that posts to an ordered namespace. They succeed in the order of their names.
func orderedRoutes() map[string][]byte {
	return map[string][]byte{
		"epochs": nil, "openings?epoch=2&replaces=1": make([]byte, 32), "pieces": []byte("--b\r\n\r\nx\r\n--b--\r\n"), "records?epoch=2&number=1": []byte("x"),
	}
}

func TestNoRouteOfRecordsTakesAPostWithoutTheRightToken(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option)
		right, other := must(tokens.Add(grant("right", "a", 6))), must(tokens.Add(grant("other", "b", 6)))
		postAll := func(secret string, status int) {
			for _, route := range slices.Sorted(maps.Keys(orderedRoutes())) {
				ask(node, "POST /v1/namespaces/a/"+route, orderedRoutes()[route], "Content-Type", typeFor("/"+route), "Authorization", "Bearer "+secret).want(t, status)
			}
		}
		postAll("", http.StatusUnauthorized)
		postAll(other, http.StatusForbidden)
		wantNoBlobs(t, n)
		postAll(right, http.StatusOK)
		postAll(other, http.StatusForbidden) // also a repeat
	}, apitest.Ordered("a"))
}

func TestASignatureHoldsForOneEpochAndOneNumber(t *testing.T) {
	writer := chaintest.Key("writer")
	run(t, func(t *testing.T, n *apitest.Network) {
		node, data := n.Add(), []byte("x")
		epoch := must(node.OpenEpoch(t.Context(), "a")).Epoch
		ref := must(chain.NewBlob(data)).AsRecord(epoch, 1).Ref("a")
		var headers []string
		for name, values := range client.SignatureHeaders(n.SignPost(writer, nil, []chain.BlobRef{ref}, node.Store.Bounds().Tip.Elapsed)) {
			headers = append(headers, name, values[0])
		}
		for _, route := range []string{"records?epoch=1&number=2", "records?epoch=2&number=1", "manifests?epoch=1&number=1", "blobs"} {
			ask(node, "POST /v1/namespaces/a/"+route, data, headers...).want(t, http.StatusUnauthorized)
		}
		ask(node, "POST /v1/namespaces/a/records?epoch=1&number=1", []byte("y"), headers...).want(t, http.StatusBadRequest)
		wantCode(t, "before the post", errOf(node.Record(t.Context(), "a", 1)), client.ErrNotFound)
		ask(node, "POST /v1/namespaces/a/records?epoch=1&number=1", data, headers...).want(t, http.StatusOK)
	}, apitest.Ordered("a", writer.Public()))
}

func TestAnExpiredRecordIsNeitherAbsentNorSavedAgain(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, ctx, data := n.Add(), t.Context(), []byte("x")
		epoch := must(node.OpenEpoch(ctx, "a")).Epoch
		must(node.PostRecord(ctx, "a", epoch, 1, data))
		time.Sleep(2 * retention)
		wantCode(t, "a read", errOf(node.Record(ctx, "a", 1)), client.ErrExpired)
		ask(node, "GET /v1/namespaces/a/records?from=1", nil).want(t, http.StatusGone)
		ask(node, "GET /v1/namespaces/a/records?from_height=1", nil).want(t, http.StatusGone)
		wantCode(t, "a repeat", errOf(node.PostRecord(ctx, "a", epoch, 1, data)), client.ErrExpired)
		if at := must(node.OpenEpoch(ctx, "a")); at.Next != 2 {
			t.Errorf("the next opening is at %+v", at)
		}
		wantCode(t, "a repeat in an epoch that is over", errOf(node.PostRecord(ctx, "a", epoch, 1, data)), client.ErrExpired)
		wantCode(t, "a new record in that epoch", errOf(node.PostRecord(ctx, "a", epoch, 2, data)), client.ErrFenced)
	}, apitest.Ordered("a"))
}

func TestTheLatestReceiptsOfALogLeaveOutItsOpenings(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, ctx := n.Add(), t.Context()
		must(node.PostRecord(ctx, "a", must(node.OpenEpoch(ctx, "a")).Epoch, 1, []byte("x")))
		must(node.OpenEpoch(ctx, "a"))
		var latest client.Latest
		must(0, json.Unmarshal(ask(node, "GET /v1/namespaces/a/blobs/latest", nil).body, &latest))
		if len(latest.Receipts) != 1 || latest.Receipts[0].Number != 1 {
			t.Errorf("the latest are %+v", latest.Receipts)
		}
	}, apitest.Ordered("a"))
}

// Each request that loses the race for an epoch makes a new opening. See bug 11002.
func TestARevokedTokenOpensNoFurtherEpoch(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option)
		secret, successor := must(tokens.Add(grant("old", "a", 24))), must(tokens.Add(grant("new", "a", 6)))
		open := func(secret string) answer {
			return ask(node, "POST /v1/namespaces/a/epochs", nil, "Authorization", "Bearer "+secret)
		}
		var requests sync.WaitGroup
		var opened atomic.Int32
		for range 8 {
			requests.Go(func() {
				if a := open(secret); a.StatusCode == http.StatusOK {
					opened.Add(1)
				} else {
					a.want(t, http.StatusServiceUnavailable)
				}
			})
		}
		synctest.Wait()
		must(0, tokens.Revoke("old"))
		if requests.Wait(); opened.Load() > 1 {
			t.Errorf("the token has opened %d epochs", opened.Load())
		}
		open(successor).want(t, http.StatusOK)
	}, apitest.Ordered("a"))
}
