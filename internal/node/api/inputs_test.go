package api_test

import (
	"strings"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestAnEncodedBodyIsRefused(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		for request, body := range postingRoutes() {
			for _, encoding := range []string{"gzip", "identity, BR"} {
				a := ask(node, request, body, "Content-Type", typeFor(request), "Content-Encoding", encoding)
				if !strings.Contains(string(a.body), "does not undo Content-Encoding") {
					t.Errorf("%s with %s: %s", request, encoding, a.body)
				}
			}
		}
		ask(node, "POST /altda/a/put", []byte("x"), "Content-Encoding", "gzip").want(t, 400)
		for _, field := range []string{"Content-Encoding: gzip", "Content-Transfer-Encoding: base64"} {
			batch := strings.Replace(string(form("eA==")), "\r\n", "\r\n"+field+"\r\n", 1)
			ask(node, "POST /v1/namespaces/a/batches", []byte(batch), "Content-Type", formType).want(t, 400)
		}
		wantNoBlobs(t, n)
		ask(node, "POST /v1/namespaces/a/blobs", []byte("x"), "Content-Encoding", "identity").want(t, 200)
	})
}

func TestAFormIsNotSavedAsABlob(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		for _, request := range []string{"POST /v1/namespaces/a/blobs", "POST /v1/namespaces/batches/blobs", "POST /v1/namespaces/a/payloads", "POST /altda/a/put"} {
			for _, contentType := range []string{formType, "Multipart/Form-Data;boundary=b"} {
				if a := ask(node, request, form("cargo"), "Content-Type", contentType).want(t, 400); !strings.Contains(string(a.body), "--data-binary") {
					t.Errorf("%s: %s", request, a.body)
				}
			}
		}
		wantNoBlobs(t, n)
	})
}

func TestNoTokenIsHonouredThatOthersCouldRead(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option, func(c *api.Config) { c.ExposesTokens = true })
		postEverywhere(t, node, "Bearer "+must(tokens.Add(grant("acme", "a", 6))), 403)
		wantNoBlobs(t, n)
	})
}

func TestACommitmentMayBeginWith0x(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		hash := must(node.Post(t.Context(), "a", []byte("cargo"))).Commitment.String()
		for _, pasted := range []string{"0x" + hash, "0X" + strings.ToUpper(hash), hash + "%0D"} {
			if a := ask(node, "GET /v1/blobs/"+pasted, nil).want(t, 200); string(a.body) != "cargo" {
				t.Errorf("%s: %q", pasted, a.body)
			}
		}
	})
}

func TestAClientTakesPastedURLsAndTokens(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node, secret := n.Add(option), must(tokens.Add(grant("acme", "a", 6)))
		for url, token := range map[string]string{
			" " + node.URL + "//\n":                      secret + "\r\n",
			node.URL + "/#/blocks/7":                     "Bearer " + secret,
			strings.Replace(node.URL, "http", "HTTP", 1): `"` + secret + `"`,
		} {
			c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{url}, Token: token, PlainTokens: true, HTTP: n.HTTP}))
			if _, err := c.Post(t.Context(), "a", []byte(url)); err != nil {
				t.Errorf("%q with %q: %v", url, token, err)
			}
		}
	})
}
