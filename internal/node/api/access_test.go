package api_test

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestALoopbackNodeWithoutTokensTakesNoPostFromAWebPage(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.AddAt(net.IPv4(127, 0, 0, 1), option, func(c *api.Config) { c.OpenPosts, c.TestNetwork = false, true })
		want := func(status int, host string, headers ...string) {
			t.Helper()
			for route, body := range postingRoutes() {
				req := must(http.NewRequest(http.MethodPost, node.URL+strings.TrimPrefix(route, "POST "), strings.NewReader(string(body))))
				req.Host = host
				req.Header.Set("Content-Type", typeFor(route))
				for i := 0; i < len(headers); i += 2 {
					req.Header.Set(headers[i], headers[i+1])
				}
				if resp := must(n.HTTP.Do(req)); resp.Body.Close() != nil || resp.StatusCode != status {
					t.Errorf("%s to %s with %q: got %s, want %d", route, host, headers, resp.Status, status)
				}
			}
		}
		want(403, "evil.example:7001", "Origin", "http://evil.example:7001", "Sec-Fetch-Site", "same-origin") // after DNS rebinding
		want(403, "127.0.0.1:7001", "Origin", "http://evil.example")                                          // a form in an old browser
		want(403, "127.0.0.1:7001", "Origin", "null")
		for _, host := range []string{"evil.example", "localhost.evil.example", "127.0.0.1.evil.example:7001", "203.0.113.1"} {
			want(403, host)
		}
		wantNoBlobs(t, n)

		for _, host := range []string{"127.0.0.1:7001", "localhost:7001", "LocalHost", "[::1]:7001"} {
			want(200, host)
		}
		want(200, "localhost:7001", "Origin", "http://localhost:7001")
		want(200, "barge.example", "Authorization", "Bearer "+must(tokens.Add(grant("proxied", "a", 6))))
	})
}
