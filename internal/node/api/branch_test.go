package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// unsureOfItsBranch is a backend that is live in all other respects.
type unsureOfItsBranch struct{ api.Backend }

func (unsureOfItsBranch) IsOnChosenBranch() bool { return false }

func addUnsure(n *apitest.Network) *apitest.Node {
	return n.Add(func(c *api.Config) { c.Backend = unsureOfItsBranch{c.Backend} })
}

// The routes are taken from the node's own description, so a new one cannot be left out.
func TestANodeThatMayBeOnAnAbandonedBranchSaysNothingOfTheChain(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		sure, data := n.Add(), []byte("x")
		pointer := ask(sure, "POST /altda/a/put", data).want(t, http.StatusOK).body
		node := addUnsure(n)
		time.Sleep(2 * time.Second)
		var doc struct {
			Paths map[string]map[string]struct {
				OperationID string
				Responses   map[string]any
			}
		}
		if err := json.Unmarshal(ask(node, "GET /openapi.json", nil).body, &doc); err != nil || len(doc.Paths) == 0 {
			t.Fatal("there are no routes:", err)
		}
		fill := strings.NewReplacer("/records/{number}", "/records/1", "/records", "/records?from=1&epoch=1&number=1", "/openings", "/openings?epoch=1&replaces=0", "{namespace}", "a", "{commitment}", chain.Sum(data).String(), "{key}", n.Keys[0].Public().String(),
			"{pointer}", fmt.Sprintf("%#x", pointer), "{height}", "1", "{index}", "0", "{nonce}", chain.Sum(nil).String())
		bodies := map[string][]byte{
			"postBatch":    []byte("--b\r\n\r\nx\r\n--b--\r\n"),
			"postRegistry": n.SignRegistry(n.OperatorKey, n.FirstRegistry.Revoking(chaintest.Key("f001").Public())).Append(nil),
			"postCharter":  (&chain.Change{Proposal: n.SignMotion(n.OperatorKey, n.Propose(0))}).Append(nil),
			"postManifest": chain.NewPayload([][]byte{{1}}).ManifestIn("a").Blob().Bytes(),
			"postBlob":     data, "postPayload": data, "altDAPut": data,
			"postPieces": []byte("--b\r\n\r\nx\r\n--b--\r\n"), "postRecord": data, "postOpening": make([]byte, 32),
		}
		for path, methods := range doc.Paths {
			for method, op := range methods {
				if op.Responses["503"] != nil && op.OperationID != "nitro" {
					ask(node, strings.ToUpper(method)+" "+fill.Replace(path), bodies[op.OperationID], "Content-Type", typeFor(path)).want(t, http.StatusServiceUnavailable)
				}
			}
		}
		for _, request := range []string{"HEAD /v1/events?from=0", "HEAD /v1/events?from=1", "GET /v1/namespaces/a/blobs?from=1&to=1", "POST /altda/a/put/"} {
			if got := ask(node, request, data); got.StatusCode != http.StatusServiceUnavailable {
				t.Errorf("%s got %d", request, got.StatusCode)
			}
		}
		for _, call := range []string{`"daprovider_store","params":["0x78","0x0"]`, fmt.Sprintf(`"daprovider_recoverPayload","params":["0x0","0x0","0x%080x%x"]`, 0, pointer)} {
			if a := ask(node, "POST /nitro/a", []byte(`{"id":1,"method":`+call+`}`)); !strings.Contains(string(a.body), "chosen branch") {
				t.Errorf("%s got %s", call, a.body)
			}
		}
		writers, strangers := signNow(n, node, n.Keys[0], "a", data), signNow(n, node, chaintest.Key("stranger"), "a", data)
		for _, pause := range []time.Duration{0, 2 * n.PostLifetime()} {
			time.Sleep(pause)
			ask(node, "POST /v1/namespaces/a/blobs", data, pairs(writers)...).want(t, http.StatusServiceUnavailable)
			ask(node, "POST /v1/namespaces/a/blobs", data, pairs(strangers)...).want(t, http.StatusServiceUnavailable)
		}
	})
}

func TestSuchANodeStillCallsAMalformedRequestMalformed(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := addUnsure(n)
		for _, request := range []string{
			"GET /v1/blobs/xyz", "GET /v1/blobs/xyz/receipt", "GET /v1/payloads/xyz", "GET /v1/blocks/x", "GET /v1/blocks/1/blobs/x",
			"GET /v1/events?from=x", "GET /v1/events?namespace=A", "GET /v1/namespaces/A", "GET /v1/namespaces/a/blobs?from=2&to=1", "GET /v1/namespaces/a/writers/x",
			"GET /altda/a/get/x", "POST /v1/namespaces/A/blobs", "POST /v1/namespaces/a/blobs", "POST /v1/namespaces/a/batches", "POST /v1/registry", "POST /nitro/A",
		} {
			ask(node, request, nil).want(t, http.StatusBadRequest)
		}
		ask(node, "POST /v1/namespaces/a/blobs", []byte("y"), pairs(signNow(n, node, n.Keys[0], "a", []byte("x")))...).want(t, http.StatusBadRequest)
		ask(node, "POST /v1/namespaces/a/blobs", make([]byte, chain.MaxBlobSize+1)).want(t, http.StatusRequestEntityTooLarge)
	})
}
