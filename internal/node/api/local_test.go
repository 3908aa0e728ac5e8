package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestANodeWithoutTokensTakesNoPostThatWasForwarded(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.AddAt(net.IPv4(127, 0, 0, 1), func(c *api.Config) { c.OpenPosts = false })
		post := func(versionAndHeader string) int {
			conn := must(node.Dial("127.0.0.1"))
			defer conn.Close()
			must(fmt.Fprintf(conn, "POST /altda/a/put %s\r\nHost: 127.0.0.1:7001\r\nContent-Length: 1\r\n\r\nx", versionAndHeader))
			return must(http.ReadResponse(bufio.NewReader(conn), nil)).StatusCode
		}
		for _, header := range []string{
			"X-Forwarded-For: 198.51.100.1", "x-forwarded-for: 127.0.0.1", "X-Forwarded-For:", "X-Forwarded-Proto: https", "Forwarded: for=198.51.100.1",
			"X-Real-IP: 198.51.100.1", "CF-Connecting-IP: 198.51.100.1", "Via: 1.1 edge",
		} {
			if status := post("HTTP/1.1\r\n" + header); status != http.StatusForbidden {
				t.Errorf("with %q a post got %d", header, status)
			}
		}
		if status := post("HTTP/1.0"); status != http.StatusForbidden {
			t.Errorf("what nginx sends with proxy_pass alone got %d", status)
		}
		wantNoBlobs(t, n)
		if status := post("HTTP/1.1"); status != http.StatusOK {
			t.Errorf("a local post got %d", status)
		}
	})
}
