package api_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

type schema struct {
	Ref        string `json:"$ref"`
	Properties map[string]any
	Required   []string
}

// Every described read is served, and answers with the type and the fields described.
func TestOpenAPIMatchesTheAnswers(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		commitment := must(node.Post(t.Context(), "a", []byte("x"))).Commitment.String()
		payload := must(node.PostPayload(t.Context(), "a", []byte("x"))).Commitment.String()
		must(node.PostRecord(t.Context(), "log", must(node.OpenEpoch(t.Context(), "log")).Epoch, 1, []byte("x")))
		var doc struct {
			Components struct{ Schemas map[string]schema }
			Paths      map[string]map[string]struct {
				Parameters []struct{ Schema any }
				Responses  map[string]struct {
					Content map[string]struct{ Schema schema }
				}
			}
		}
		must(0, json.Unmarshal(ask(node, "GET /openapi.json", nil).want(t, http.StatusOK).body, &doc))
		fill := strings.NewReplacer("{namespace}/records/{number}", "log/records/1", "{namespace}/position", "log/position", "{namespace}", "a", "{height}", "1", "{index}", "0", "{nonce}", commitment, "{key}", n.Validators[0].Key.String(),
			"payloads/{commitment}", "payloads/"+payload, "{commitment}", commitment, "{pointer}", "0x01620000000000000001"+commitment)
		for path, methods := range doc.Paths {
			op, ok := methods["get"]
			if slices.ContainsFunc(op.Parameters, func(p struct{ Schema any }) bool { return p.Schema == nil }) {
				t.Errorf("%s has a parameter with no schema", path)
			}
			if !ok || op.Responses["200"].Content["text/event-stream"].Schema.Ref != "" { // A stream has no end.
				continue
			}
			a := ask(node, "GET "+fill.Replace(path), nil).want(t, http.StatusOK)
			mediaType, _, _ := strings.Cut(a.Header.Get("Content-Type"), ";")
			content, ok := op.Responses["200"].Content[mediaType]
			if !ok {
				t.Errorf("%s answers with %s", path, mediaType)
			}
			if name, ok := strings.CutPrefix(content.Schema.Ref, "#/components/schemas/"); ok {
				checkFields(t, path, a.body, doc.Components.Schemas[name])
			}
		}
	}, chaintest.WithBLSKeys, apitest.Ordered("log"))
}

func checkFields(t *testing.T, path string, body []byte, s schema) {
	var fields map[string]any
	must(0, json.Unmarshal(body, &fields))
	for name := range fields {
		if s.Properties[name] == nil {
			t.Errorf("%s: %s is not described", path, name)
		}
	}
	for _, name := range s.Required {
		if fields[name] == nil {
			t.Errorf("%s: %s is missing", path, name)
		}
	}
}
