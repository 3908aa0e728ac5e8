package api_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// FuzzRequests sends any bytes at all to a node that has tokens, without knowing
// one, and to an open node. Neither may panic, log a fault or stop serving; each
// refusal is well formed; and the guarded node commits nothing.
func FuzzRequests(f *testing.F) {
	commitment := chain.Sum([]byte("x")).String()
	pointer := "0x01620000000000000001" + commitment
	for _, path := range []string{
		"/v1/blobs/" + commitment, "/v1/blobs/" + commitment + "/receipt", "/v1/blocks/1", "/v1/blocks/latest",
		"/v1/blocks/1/blobs/0", "/v1/namespaces/a/blobs?from=1&to=2", "/v1/events?from=1&namespace=a", "/altda/a/get/" + pointer,
		"/v1/payloads/" + commitment, "/altda/a/get/0x016270" + pointer[6:],
		"/v1/namespaces/a/records?from_height=1", "/v1/namespaces/log/records?from=1", "/v1/namespaces/log/records/1", "/v1/namespaces/log/position", "/v1/positions?from=1",
	} {
		f.Add(head("GET "+path, "Last-Event-ID: 1", "If-None-Match: *"), []byte{})
	}
	for request, body := range postingRoutes() {
		if len(body) < 1000 {
			f.Add(head(request, "Content-Type: "+typeFor(request), "Authorization: "+basic("a:seq.x"), "Content-Length: LENGTH"), body)
		}
	}
	for route, body := range orderedRoutes() {
		f.Add(head("POST /v1/namespaces/log/"+route, "Content-Type: "+typeFor("/"+route), "Content-Length: LENGTH"), body)
	}
	f.Add(head("GET /v1/namespaces/a/records", "Last-Event-ID: 1-"+commitment+"-0-0"), []byte{})
	f.Add(head("POST /nitro/a", "Content-Length: LENGTH"), recoverCall("recoverPayloadAndPreimages", pointer))
	f.Add(head("POST /altda/a/put", "Transfer-Encoding: chunked", "Expect: 100-continue"), []byte("1\r\ny\r\n0\r\n\r\n"))

	f.Fuzz(func(t *testing.T, head string, body []byte) {
		request := append(bytes.ReplaceAll([]byte(head), []byte("LENGTH"), fmt.Append(nil, len(body))), body...)
		tokens, guarded := withTokens(t)
		must(tokens.Add(grant("seq", "a", 6)))
		run(t, func(t *testing.T, n *apitest.Network) {
			logged := func(c *api.Config) {
				c.Logger = slog.New(slog.NewTextHandler(faultLog{t}, &slog.HandlerOptions{Level: slog.LevelDebug}))
			}
			open := n.Add(logged)
			must(open.Post(t.Context(), "a", []byte("x")))
			exchange(t, n.Add(logged, guarded), request)
			for _, block := range n.Blocks()[1:] {
				if len(block.Blobs()) > 0 {
					t.Error("posted without a token")
				}
			}
			chaintest.CapAllocation(t, 4<<20+64*len(request), func() { exchange(t, open, request) })
		}, apitest.Ordered("log"))
	})
}

type faultLog struct{ t *testing.T }

func (l faultLog) Write(line []byte) (int, error) {
	l.t.Errorf("the node logged %s", line)
	return len(line), nil
}

func exchange(t *testing.T, node *apitest.Node, request []byte) {
	conn := must(node.Dial(attacker))
	defer conn.Close()
	go conn.Write(request)
	_ = conn.SetReadDeadline(time.Now().Add(6 * time.Second)) // The node may have hung up already.
	answers, _ := io.ReadAll(conn)
	resp, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(answers)), nil)
	// Only the API sets Cache-Control. Other answers are net/http's own, to what is not HTTP.
	if err == nil && resp.StatusCode >= 400 && resp.Header.Get("Cache-Control") != "" && !bytes.HasPrefix(request, []byte("HEAD")) {
		var p client.Problem
		if json.NewDecoder(resp.Body).Decode(&p) != nil || p.Code.Status() != resp.StatusCode {
			t.Errorf("a malformed refusal: %s", answers)
		}
	}
	must(node.Status(t.Context()))
}
