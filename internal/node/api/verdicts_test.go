package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// These tests ask a node for a yes or a no that it must check first.

func TestANodeThatMissedACharterDoesNotRefuseABatchForGood(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		uninformed := must(node.Genesis(t.Context()))
		behind := n.Add(func(c *api.Config) { c.Genesis = uninformed })
		behind.CutOff(client.Syncing)
		n.Amend(func(m *chain.Motion) { m.MaxBlobs = 64 })
		time.Sleep(margin)
		post := func(at *apitest.Node) answer {
			return ask(at, "POST /v1/namespaces/a/batches", form(strings.Split("0123456789", "")...), "Content-Type", formType)
		}
		post(node).want(t, http.StatusOK)
		if got := post(behind); got.StatusCode == http.StatusRequestEntityTooLarge {
			t.Errorf("a batch that the chain takes got 413: %s", got.body)
		} else {
			got.want(t, http.StatusServiceUnavailable)
		}
	}, longRetention)
}

func TestANodeThatIsBehindDoesNotApproveARemovedWriter(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, behind, request := n.Add(), n.Add(), fmt.Sprint("GET /v1/namespaces/a/writers/", writer.Public())
		behind.CutOff(client.Syncing)
		node.Enforce(new(n.FirstRegistry.With(chain.Registration{Name: "a", Writers: []chain.PublicKey{chaintest.Key("successor").Public()}})))
		time.Sleep(time.Minute)
		ask(node, request, nil).want(t, http.StatusForbidden)
		if got := ask(behind, request, nil); got.StatusCode == http.StatusOK {
			t.Errorf("a removed writer was approved: %s", got.body)
		} else {
			got.want(t, http.StatusServiceUnavailable)
		}
	}, ownedByWriter)
}

func TestAPayloadHasNoReceiptInAnotherNamespace(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		r := must(node.PostPayload(t.Context(), "theirs", slices.Concat(full(1), full(2))))
		request := fmt.Sprintf("GET /v1/payloads/%s/receipt?namespace=", r.Commitment)
		ask(node, request+"theirs", nil).want(t, http.StatusOK)
		if got := ask(node, request+"mine", nil); got.StatusCode == http.StatusOK {
			t.Errorf("got another namespace's receipt: %.80s", got.body)
		} else {
			got.want(t, http.StatusNotFound)
		}
	})
}

func TestAStreamIsNotResumedAfterAFalseTip(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		time.Sleep(margin)
		req := must(http.NewRequest("GET", node.URL+"/v1/events", nil))
		req.Header.Set("Last-Event-ID", fmt.Sprint(node.Store.Bounds().Tip.Height, "-", unknown))
		resp := must(node.HTTP.Do(req))
		if resp.Body.Close(); resp.StatusCode != http.StatusConflict {
			t.Errorf("another hash at the tip's height got %d", resp.StatusCode)
		}
	})
}

func TestNitrosURLMayEndWithASlash(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, store := n.Add(), call("store", "0x01", "0x0")
		want := ask(node, "POST /nitro/a", store).want(t, http.StatusOK)
		if got := ask(node, "POST /nitro/a/", store); !bytes.Equal(got.body, want.body) {
			t.Errorf("with a slash it got %d %s, and without %s", got.StatusCode, got.body, want.body)
		}
	}, longRetention)
}
