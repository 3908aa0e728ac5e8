package api_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

const attacker = "203.0.113.1"

// open sends the start of a request.
func open(node *apitest.Node, from, start string) net.Conn {
	conn := must(node.Dial(from))
	if start != "" {
		_, _ = io.WriteString(conn, start) // The node may have hung up.
	}
	return conn
}

func head(request string, headers ...string) string {
	return strings.Join(append([]string{request + " HTTP/1.1", "Host: node"}, headers...), "\r\n") + "\r\n\r\n"
}

func isClosed(conn net.Conn) bool {
	synctest.Wait()
	return conn.SetDeadline(time.Time{}) != nil // A pipe refuses this once either end is closed.
}

func TestSlowAndEndlessRequestsAreCutOff(t *testing.T) {
	const chunked, form = "Transfer-Encoding: chunked", "Content-Type: " + formType
	chunk := func(data string) string { return fmt.Sprintf("%x\r\n%s\r\n", len(data), data) }
	lots := strings.Repeat("a", 4096)
	for name, c := range map[string]struct {
		start, forever string
		pause          time.Duration
	}{
		"silence":          {"", "", time.Second},
		"slow header":      {"GET / HTTP/1.1\r\nA: ", "a", time.Second},
		"endless header":   {"GET / HTTP/1.1\r\nA: ", lots, 0},
		"slow blob":        {head("POST /v1/namespaces/a/blobs", "Content-Length: 1000"), "a", time.Second},
		"slow read":        {head("GET /livez", "Content-Length: 1000"), "a", time.Second},
		"huge blob":        {head("POST /altda/a/put", "Content-Length: 1000000000000"), lots, 0},
		"endless blob":     {head("POST /v1/namespaces/a/blobs", chunked), chunk(lots), 0},
		"endless preamble": {head("POST /v1/namespaces/a/batches", chunked, form), chunk("a\r\n"), 0},
		"padded chunks":    {head("POST /v1/namespaces/a/batches", chunked, form), strings.Repeat("1;01234567\r\na\r\n1\r\n\n\r\n", 200), 0},
		"endless part":     {head("POST /v1/namespaces/a/batches", chunked, form) + chunk("--b\r\n\r\n"), chunk(lots), 0},
		"endless call":     {head("POST /nitro/a", chunked) + chunk(`{"method":"`), chunk(lots), 0},
	} {
		run(t, func(t *testing.T, n *apitest.Network) {
			conn, start, sent := open(n.Add(), attacker, c.start), time.Now(), 0
			go io.Copy(io.Discard, conn)
			for err := error(nil); err == nil; time.Sleep(c.pause) {
				if sent += len(c.forever); sent > 4<<20 || time.Since(start) > 25*time.Second {
					t.Fatalf("%s: still open after %d bytes and %v", name, sent, time.Since(start))
				}
				_, err = io.WriteString(conn, c.forever)
			}
			wantNoBlobs(t, n)
		})
	}
}

func TestARefusalIsPromptAndOutlastsTheUpload(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		conn := open(n.Add(), attacker, head("POST /v1/namespaces/a/blobs", "Content-Length: 1048576"))
		answers := bufio.NewReader(conn)
		refusal := must(http.ReadResponse(answers, nil))
		must(io.ReadAll(refusal.Body))
		must(conn.Write(make([]byte, 1<<20)))
		must(io.WriteString(conn, head("GET /livez")))
		if next := must(http.ReadResponse(answers, nil)); refusal.StatusCode != 413 || next.StatusCode != 200 {
			t.Errorf("got %s and then %s", refusal.Status, next.Status)
		}
	})
}

func TestEachRequestOfAConnectionHasItsOwnBudget(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		conn := open(n.Add(), attacker, "")
		answers := bufio.NewReader(conn)
		for range 3 {
			must(io.WriteString(conn, head("POST /v1/namespaces/a/blobs", "Content-Length: 3000000")))
			must(io.ReadAll(must(http.ReadResponse(answers, nil)).Body))
			must(conn.Write(make([]byte, 3_000_000)))
		}
	})
}

func TestAFloodOfSilentConnectionsLocksNobodyOut(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		node.CutOff(client.Live)
		var waiting sync.WaitGroup
		waiting.Go(func() { must(node.Block(t.Context(), 1)) })
		synctest.Wait()

		flood := make([]net.Conn, 4200)
		for i := range flood {
			flood[i] = open(node, attacker, []string{"", "GET / HTTP/1.1\r\n"}[i%2])
			defer flood[i].Close()
		}
		if !isClosed(flood[0]) || !isClosed(flood[1]) || isClosed(flood[len(flood)-1]) {
			t.Error("the oldest must make way")
		}
		node.Heal()
		must(node.Post(t.Context(), "a", []byte("x")))
		waiting.Wait()
	})
}

func TestOneAddressGetsOnlyItsPart(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.ConnectionsPerClient, c.ReadsPerSecond = 2, 3 })
		first, second, third := open(node, "2001:db8::1", ""), open(node, "2001:db8::2", ""), open(node, "2001:db8::3", "")
		if isClosed(first) || isClosed(second) || !isClosed(third) {
			t.Error("one /64 may have two connections")
		}
		second.Close()
		synctest.Wait()
		if isClosed(open(node, "2001:db8::4", "")) {
			t.Error("a closed connection still counts")
		}

		for range 3 {
			ask(node, "GET /v1/status", nil).want(t, http.StatusOK)
		}
		ask(node, "GET /v1/status", nil).want(t, http.StatusTooManyRequests)
		if e := nitro(node, call("getMaxMessageSize")).Error; e == nil || e.Data.Code != client.ErrOverloaded {
			t.Errorf("a read over JSON-RPC got %+v", e)
		}
		other := open(node, attacker, head("GET /v1/status"))
		if resp := must(http.ReadResponse(bufio.NewReader(other), nil)); resp.StatusCode != http.StatusOK {
			t.Errorf("another address got %s", resp.Status)
		}
		must(node.Post(t.Context(), "a", []byte("posts are not reads")))
		ask(node, "GET /v1/status", nil).want(t, http.StatusOK)
	})
}

// Each kind of hog fills its own bound, is then refused promptly, and is gone in the end.
func TestHogsAreBounded(t *testing.T) {
	blob := chain.Sum(full(1))
	for name, c := range map[string]struct {
		request string
		most    int
		probe   func(context.Context, *apitest.Node) error
	}{
		"posts that never finish": {
			head("POST /v1/namespaces/a/blobs", "Content-Length: 131072"), 256,
			func(ctx context.Context, n *apitest.Node) error { return errOf(n.Post(ctx, "a", full(2))) },
		},
		"readers that never read": {
			head("GET /v1/blobs/" + blob.String()), 128,
			func(ctx context.Context, n *apitest.Node) error { return errOf(n.Blob(ctx, blob)) },
		},
		"readers that wait": {
			head("GET /v1/blocks/15"), 1024,
			func(ctx context.Context, n *apitest.Node) error {
				return errOf(n.Block(ctx, n.Store.Bounds().Tip.Height+1))
			},
		},
		"listeners that never read": {
			head("GET /v1/events"), 256,
			func(ctx context.Context, n *apitest.Node) error {
				for _, err := range n.Events(ctx, 0, "") {
					return err
				}
				return nil
			},
		},
	} {
		run(t, func(t *testing.T, n *apitest.Network) {
			ctx, node := t.Context(), n.Add()
			must(node.Post(ctx, "a", full(1)))
			for range c.most {
				defer open(node, attacker, c.request).Close()
			}
			synctest.Wait()
			if err := c.probe(ctx, node); !errors.Is(err, client.ErrOverloaded) {
				t.Errorf("%s: one more got %v", name, err)
			}
			must(node.Status(ctx))
			time.Sleep(21 * time.Second)
			if err := c.probe(ctx, node); err != nil {
				t.Errorf("%s: afterwards: %v", name, err)
			}
		}, func(p *chain.Params) { p.Retention.Duration = time.Hour })
	}
}

func TestStoppingEndsEveryRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := apitest.New()
		node := n.Add()
		node.CutOff(client.Live)
		var requests sync.WaitGroup
		requests.Go(func() { wantCode(t, "a post", errOf(node.Post(t.Context(), "a", []byte("x"))), client.ErrPending) })
		requests.Go(func() { wantCode(t, "a read", errOf(node.Blob(t.Context(), unknown)), client.ErrUnavailable) })
		stuck, start := open(node, attacker, head("GET /v1/events")), time.Now()
		synctest.Wait()
		n.Close()
		requests.Wait()
		if !isClosed(stuck) || time.Since(start) > 2*time.Second {
			t.Errorf("stopping took %v", time.Since(start))
		}
	})
}
