package api_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/node/token"
)

const formType = "multipart/form-data; boundary=b"

func form(parts ...string) []byte {
	var body []byte
	for _, part := range parts {
		body = fmt.Appendf(body, "--b\r\n\r\n%s\r\n", part)
	}
	return append(body, "--b--\r\n"...)
}

func wantNoBlobs(t *testing.T, n *apitest.Network) {
	t.Helper()
	time.Sleep(2 * time.Second)
	for _, block := range n.Blocks() {
		if len(block.Blobs()) > 0 {
			t.Fatalf("a refused post was committed: %+v", block.Header().Blobs)
		}
	}
}

func TestBadPostsAcceptNothing(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		const blobs, batches = "POST /v1/namespaces/a/blobs", "POST /v1/namespaces/a/batches"
		tooBig, whole := string(full(1))+"x", form("a", "b")
		ask(node, blobs, nil).want(t, 400)
		ask(node, blobs, []byte(tooBig)).want(t, 413)
		ask(node, blobs, []byte("x"), "Sec-Fetch-Site", "cross-site").want(t, 403)
		ask(node, "POST /v1/namespaces/A/blobs", []byte("x")).want(t, 400)
		ask(node, "POST /v1/namespaces/"+strings.Repeat("a", 33)+"/blobs", []byte("x")).want(t, 400)
		ask(node, "POST /altda/a/put/0x00"+unknown.String(), []byte("x")).want(t, 400)
		ask(node, batches, whole).want(t, 400)
		for _, body := range [][]byte{form(), form("a", ""), form("a", "b", "a")} {
			ask(node, batches, body, "Content-Type", formType).want(t, 400)
		}
		for cut := range len(whole) - len("\r\n") {
			ask(node, batches, whole[:cut], "Content-Type", formType).want(t, 400)
		}
		for _, body := range [][]byte{form("a", tooBig), form("1", "2", "3", "4", "5", "6", "7")} {
			ask(node, batches, body, "Content-Type", formType).want(t, 413)
		}
		wantNoBlobs(t, n)
		ask(node, batches, whole[:len(whole)-len("\r\n")], "Content-Type", formType).want(t, 200)
	})
}

func TestAFullBatchKeepsItsOrder(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		blobs := [][]byte{full(5), full(4), full(3), full(2), full(1), full(0)}
		receipts := must(n.Add().PostBatch(t.Context(), "a", blobs...))
		for i, data := range blobs {
			if r := receipts[i]; r.Index != i || r.Commitment != chain.Sum(data) {
				t.Errorf("receipt %d is %+v", i, r)
			}
		}
	})
}

func TestTheBackendsRefusals(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		for _, code := range []client.Code{client.ErrOverloaded, client.ErrUnavailable} {
			node.RefusePosts(fmt.Errorf("wrapped: %w", code))
			if a := ask(node, "POST /v1/namespaces/a/blobs", []byte("x")).want(t, code.Status()); a.Header.Get("Retry-After") == "" {
				t.Errorf("%s without Retry-After", code)
			}
		}
		node.RefusePosts(nil)
		node.CutOff(client.Live)
		start := time.Now()
		ask(node, "POST /v1/namespaces/a/blobs", []byte("x")).want(t, http.StatusGatewayTimeout)
		if waited := time.Since(start); waited != 30*time.Second {
			t.Errorf("pending after %v", waited)
		}
	})
}

// postingRoutes has a valid body for every way to post to the namespace "a".
// typeFor returns the Content-Type that curl sends to a route.
func typeFor(request string) string {
	if strings.HasSuffix(request, "/batches") || strings.HasSuffix(request, "/pieces") {
		return formType
	}
	return "application/x-www-form-urlencoded"
}

func postingRoutes() map[string][]byte {
	return map[string][]byte{
		"POST /v1/namespaces/a/blobs":         []byte("one"),
		"POST /v1/namespaces/a/batches":       form("two", "three"),
		"POST /altda/a/put":                   []byte("four"),
		"POST /v1/namespaces/a/payloads":      []byte("four"),
		"POST /altda/a/put/":                  []byte("five"),
		"POST /nitro/a":                       call("store", "0x06", "0x0"),
		"POST /nitro/a?large":                 call("store", fmt.Sprintf("0x%x", full(7)), "0x0"),
		"POST /celestia/a":                    celestiaCall("blob.Submit", []celestiaBlob{{Namespace: celestiaNamespace(1), Data: []byte("eight")}}),
		"POST /celestia/a/every/1s":           celestiaCall("blob.Submit", []celestiaBlob{{Namespace: celestiaNamespace(1), Data: []byte("eight")}}),
		"POST /celestia/a?large":              celestiaCall("blob.Submit", []celestiaBlob{{Namespace: celestiaNamespace(1), Data: full(9)[:9999]}}),
		"POST /altda/a/fallback_after/1m/put": []byte("four"),
	}
}

func postEverywhere(t *testing.T, node *apitest.Node, authorization string, status int) {
	t.Helper()
	for request, body := range postingRoutes() {
		a := ask(node, request, body, "Content-Type", typeFor(request), "Authorization", authorization).want(t, status)
		if strings.Contains(string(a.body), `"error"`) {
			t.Errorf("%s: %s", request, a.body)
		}
	}
}

func basic(credentials string) string {
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(credentials))
}

func withTokens(t *testing.T) (token.Folder, func(*api.Config)) {
	tokens := token.Folder(filepath.Join(t.TempDir(), "tokens"))
	return tokens, func(c *api.Config) { c.Tokens = tokens }
}

func grant(name string, ns chain.Namespace, share int) token.Grant {
	return token.Grant{Name: name, Namespaces: []chain.Namespace{ns}, Share: share}
}

func TestANodeThatCannotTellWhetherItHasTokensRefusesNoPostForGood(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.Tokens = "/dev/null/tokens" }) // Looking for it fails, and not because it is missing.
		if _, err := node.Post(t.Context(), "a", []byte("x")); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

func TestNoRouteTakesAPostWithoutTheRightToken(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option) // Open to all, until it has a token.
		var doc struct{ Paths map[string]map[string]any }
		must(0, json.Unmarshal(ask(node, "GET /openapi.json", nil).body, &doc))
		delete(doc.Paths, "/v1/registry")                         // See TestOnlyTheOperatorsSignatureChangesTheRegistry.
		delete(doc.Paths, "/v1/namespaces/{namespace}/manifests") // See TestAManifestNeedsTheRightTokenAndHasAShareOfItsOwn.
		delete(doc.Paths, "/v1/charter")                          // See TestOnlySignaturesPutAChangeOfTheCharterOnRecord.
		delete(doc.Paths, "/v1/resume")                           // See TestOnlyTheOperatorsSignatureResumes.
		delete(doc.Paths, "/altda/{namespace}/restore/{pointer}") // See TestOnlyAWriterRestoresAPointerAndOnlyThatOne.
		for request := range orderedRoutes() {                    // See TestNoRouteOfRecordsTakesAPostWithoutTheRightToken.
			route, _, _ := strings.Cut(request, "?")
			delete(doc.Paths, "/v1/namespaces/{namespace}/"+route)
		}
		for path, methods := range doc.Paths {
			if methods["post"] != nil && postingRoutes()["POST "+strings.NewReplacer("{namespace}", "a", "{duration}", "1s").Replace(path)] == nil {
				t.Errorf("this test does not cover %s", path)
			}
		}

		right, other := must(tokens.Add(grant("right", "a", 6))), must(tokens.Add(grant("other", "b", 6)))
		_, otherSecret, _ := strings.Cut(other, ".")
		for _, wrong := range []string{"", "Bearer", "Bearer right", "Bearer right." + otherSecret, "Bearer ../tokens/" + right, basic(":"), basic("right:x"), right} {
			postEverywhere(t, node, wrong, http.StatusUnauthorized)
		}
		postEverywhere(t, node, "Bearer "+other, http.StatusForbidden)
		wantNoBlobs(t, n)

		for _, valid := range []string{"Bearer " + right, basic("anyone:" + right), basic(right + ":")} {
			postEverywhere(t, node, valid, http.StatusOK)
		}
		body, upload := io.Pipe()
		go func() {
			upload.Write([]byte("begun "))
			time.Sleep(time.Second)
			must(0, tokens.Revoke("right"))
			upload.Close()
		}()
		slow := must(http.NewRequest(http.MethodPost, node.URL+"/v1/namespaces/a/blobs", body))
		slow.Header.Set("Authorization", "Bearer "+right)
		if resp := must(n.HTTP.Do(slow)); resp.Body.Close() != nil || resp.StatusCode != http.StatusUnauthorized {
			t.Errorf("an upload that outlasted its token got %s", resp.Status)
		}
		must(0, tokens.Revoke("other"))
		postEverywhere(t, node, "Bearer "+right, http.StatusUnauthorized)
		postEverywhere(t, node, "", http.StatusUnauthorized)
		must(node.Blob(t.Context(), chain.Sum([]byte("one"))))
		if reply := nitro(node, call("getMaxMessageSize")); reply.Error != nil {
			t.Errorf("reading needs no token: %+v", reply.Error)
		}
	})
}

func TestAPublicNodeWithoutTokensTakesNoPosts(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		_, option := withTokens(t)
		postEverywhere(t, n.Add(option, func(c *api.Config) { c.OpenPosts = false }), "", http.StatusUnauthorized)
		wantNoBlobs(t, n)
	})
}

func TestAShareBoundsOneSequencerAndNotAnother(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		ctx, node := t.Context(), n.Add(option)
		greedy, modest := node.Node, node.Node
		greedy.Token, modest.Token = must(tokens.Add(grant("greedy", "a", 2))), must(tokens.Add(grant("modest", "a", 2)))
		wantCode(t, "a batch above the share", errOf(greedy.PostBatch(ctx, "a", full(1), full(2), full(3))), client.ErrTooLarge)

		// Hanging up leaves the post in the queue, so it must not free the share.
		brief, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		if _, err := greedy.PostBatch(brief, "a", full(1), full(2)); err == nil {
			t.Fatal("committed too soon")
		}
		synctest.Wait()
		wantCode(t, "a third blob", errOf(greedy.Post(ctx, "a", []byte("3"))), client.ErrOverloaded)
		must(modest.Post(ctx, "a", []byte("4")))
		synctest.Wait()
		must(greedy.PostBatch(ctx, "a", full(5), full(6)))
	})
}

func TestAPostThatTimesOutStaysInItsShare(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		ctx, node := t.Context(), n.Add(option)
		node.Token = must(tokens.Add(grant("seq", "a", 2)))
		n.Halt(65 * time.Second)
		wantCode(t, "a batch in a stall", errOf(node.PostBatch(ctx, "a", full(1), full(2))), client.ErrPending)
		wantCode(t, "a third blob", errOf(node.Post(ctx, "a", full(3))), client.ErrOverloaded)
		wantCode(t, "a retry", errOf(node.Post(ctx, "a", full(2))), client.ErrPending)
		time.Sleep(7 * time.Second)
		must(node.PostBatch(ctx, "a", full(3), full(4)))

		// These never reach the chain, as if the queue had dropped them.
		node.CutOff(client.Live)
		wantCode(t, "a batch that is lost", errOf(node.PostBatch(ctx, "a", full(5), full(6))), client.ErrPending)
		node.Heal()
		wantCode(t, "a blob soon after", errOf(node.Post(ctx, "a", full(7))), client.ErrOverloaded)
		time.Sleep(20 * time.Second)
		must(node.Post(ctx, "a", full(7)))
	})
}

func TestEachRefusalForLackOfRoomIsCountedOnce(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option)
		node.Token = must(tokens.Add(grant("seq", "a", 1)))
		var first sync.WaitGroup
		first.Go(func() { must(node.Post(t.Context(), "a", []byte("first"))) })
		synctest.Wait()
		wantCode(t, "beyond the share", errOf(node.Post(t.Context(), "a", []byte("second"))), client.ErrOverloaded)
		first.Wait()
		node.RefusePosts(client.ErrOverloaded)
		wantCode(t, "by the backend", errOf(node.Post(t.Context(), "a", []byte("third"))), client.ErrOverloaded)
		if counted := node.Overloads.Load(); counted != 2 {
			t.Errorf("the API has counted %d", counted)
		}
	})
}
