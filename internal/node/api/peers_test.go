package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestOnlyProgramsOnTheMachineAreShownAddresses(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.TestNetwork = true })
		for _, c := range []struct {
			from, headers string
			addresses     int
		}{
			{"127.0.0.1", "Host: localhost:7001", 2},
			{"198.51.100.1", "Host: localhost:7001", 0},
			{"127.0.0.1", "Host: edge.example.org", 0},
			{"127.0.0.1", "Host: 127.0.0.1:7001\r\nX-Forwarded-For: 198.51.100.1", 0},
			{"127.0.0.1", "Host: 127.0.0.1:7001\r\nOrigin: https://example.org", 0},
		} {
			conn := must(node.Dial(c.from))
			must(fmt.Fprintf(conn, "GET /v1/peers HTTP/1.1\r\n%s\r\n\r\n", c.headers))
			body := string(must(io.ReadAll(must(http.ReadResponse(bufio.NewReader(conn), nil)).Body)))
			conn.Close()
			if strings.Count(body, ":7000") != c.addresses || !strings.Contains(body, "europe") {
				t.Errorf("%+v: %s", c, body)
			}
		}
	})
}

func TestARealNodeShowsAddressesOnlyForAFreshProofOfItsKey(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		key := chaintest.Key("node")
		whileStopped := api.OwnerProof(key, time.Now())
		time.Sleep(time.Second)
		node := n.AddAt(net.IPv4(127, 0, 0, 1), closed, func(c *api.Config) { c.Key = func() chain.PrivateKey { return key } })
		want := func(addresses int, what, proof string) {
			t.Helper()
			conn := must(node.Dial("127.0.0.1"))
			defer conn.Close()
			must(fmt.Fprintf(conn, "GET /v1/peers HTTP/1.1\r\nHost: 127.0.0.1:7001\r\n%s: %s\r\n\r\n", api.HeaderOwner, proof))
			if body := string(must(io.ReadAll(must(http.ReadResponse(bufio.NewReader(conn), nil)).Body))); strings.Count(body, ":7000") != addresses || !strings.Contains(body, "europe") {
				t.Errorf("%s: %s", what, body)
			}
		}
		want(0, "no proof", "")
		fresh := api.OwnerProof(key, time.Now())
		want(2, "a fresh proof", fresh)
		want(0, "a proof from before the start", whileStopped)
		want(0, "another node's proof", api.OwnerProof(chaintest.Key("other"), time.Now()))
		want(0, "a proof for later", api.OwnerProof(key, time.Now().Add(time.Hour)))
		ask(node, "POST /altda/a/put", []byte("x"), api.HeaderOwner, fresh).want(t, http.StatusUnauthorized)
		time.Sleep(11 * time.Second)
		want(0, "an old proof", fresh)
		_, mac, _ := strings.Cut(fresh, ".")
		want(0, "an old proof with a new date", fmt.Sprint(time.Now().UnixNano(), ".", mac))
	})
}

func TestOtherSitesMayReadAndNotPost(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		blob := "/v1/blobs/" + must(node.Post(t.Context(), "a", []byte("x"))).Commitment.String()
		for _, c := range []struct {
			request, asks string
			status        int
			allowed       string
		}{
			{"GET " + blob, "", http.StatusOK, "*"},
			{"GET /v1/blobs/nonsense", "", http.StatusBadRequest, "*"},
			{"OPTIONS " + blob, "GET", http.StatusNoContent, "*"},
			{"OPTIONS /v1/namespaces/a/blobs", "POST", http.StatusNoContent, ""},
			{"POST /v1/namespaces/a/blobs", "", http.StatusForbidden, ""},
		} {
			a := ask(node, c.request, nil, "Origin", "https://example.org", "Access-Control-Request-Method", c.asks).want(t, c.status)
			if got := a.Header.Get("Access-Control-Allow-Origin"); got != c.allowed {
				t.Errorf("%s allows the origin %q, want %q", c.request, got, c.allowed)
			}
		}
	})
}

func TestOnlyTheOwnerRenewsASearch(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.TestNetwork = true })
		node.SetOlder(&client.Older{Missing: 1, Stale: true})
		for _, from := range []string{"198.51.100.1", "127.0.0.1"} {
			conn := must(node.Dial(from))
			must(fmt.Fprint(conn, "GET /v1/status HTTP/1.1\r\nHost: localhost:7001\r\n\r\n"))
			must(io.ReadAll(must(http.ReadResponse(bufio.NewReader(conn), nil)).Body))
			conn.Close()
			if isStale := must(node.Status(t.Context())).Older.Stale; isStale != (from != "127.0.0.1") {
				t.Errorf("after a request from %s, it is stale: %t", from, isStale)
			}
		}
	})
}
