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
		node := n.AddAt(net.IPv4(127, 0, 0, 1), func(c *api.Config) { c.OpenPosts, c.TestNetwork = false, true })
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
		wantNoBlobs(t, n)
		if status := post("HTTP/1.1"); status != http.StatusOK {
			t.Errorf("a local post got %d", status)
		}
	})
}

// Nothing tells a local program from a relay that adds no header.
func TestARealNodeSignsForNoLocalCallerWithoutAToken(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.AddAt(net.IPv4(127, 0, 0, 1), closed)
		postEverywhere(t, node, "", http.StatusUnauthorized)
		conn := must(node.Dial("127.0.0.1"))
		defer conn.Close()
		must(fmt.Fprint(conn, "POST /altda/a/put HTTP/1.0\r\nHost: 127.0.0.1:7001\r\nContent-Length: 1\r\n\r\nx"))
		if status := must(http.ReadResponse(bufio.NewReader(conn), nil)).StatusCode; status != http.StatusUnauthorized {
			t.Errorf("a post by HTTP/1.0 got %d", status)
		}
		wantNoBlobs(t, n)
	})
}
