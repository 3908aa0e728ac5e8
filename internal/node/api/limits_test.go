package api_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/client"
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
	if testing.Short() {
		t.Skip("slow")
	}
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
		answers, began := bufio.NewReader(conn), time.Now()
		refusal := must(http.ReadResponse(answers, nil))
		if must(io.ReadAll(refusal.Body)); time.Since(began) > 0 {
			t.Errorf("the refusal waited for %s", time.Since(began))
		}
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

func TestARequestThatIsHeldUpIsNotCalledMalformed(t *testing.T) {
	const length = "Content-Length: 1000"
	for _, start := range []string{
		head("POST /v1/namespaces/a/blobs", length) + "half",
		head("POST /v1/namespaces/a/payloads", length) + "half",
		head("POST /v1/namespaces/a/batches", length, "Content-Type: "+formType) + "--b\r\nContent-Dispo",
		head("POST /v1/namespaces/a/blobs", "Transfer-Encoding: chunked") + "4\r\nhalf\r\n0\r\n",
		head("POST /altda/a/put", length) + "half",
		head("POST /v1/registry", length) + "half",
	} {
		run(t, func(t *testing.T, n *apitest.Network) {
			if status := statusOf(open(n.Add(), bystander, ""), start); status != http.StatusTooManyRequests {
				t.Errorf("%.40q got %d", start, status)
			}
		})
	}
	run(t, func(t *testing.T, n *apitest.Network) {
		if status := statusOf(open(n.Add(), bystander, ""), "POST /altda/a/put HTTP/1.1\r\nHos"); status != 0 {
			t.Errorf("half a header got %d", status)
		}
	})
}

func TestAHeaderHasABoundedNumberOfLines(t *testing.T) {
	with := func(fields int) string { return head("GET /livez", slices.Repeat([]string{"A:"}, fields)...) }
	run(t, func(t *testing.T, n *apitest.Network) {
		plain := n.Add()
		secure, config := addWithTLS(t, n)
		for _, dial := range []func() net.Conn{
			func() net.Conn { return open(plain, attacker, "") },
			func() net.Conn { return tls.Client(open(secure, attacker, ""), config) },
		} {
			conn := dial()
			answers := bufio.NewReader(conn)
			// They come in one write, so each header but the first is read ahead.
			go io.WriteString(conn, with(61)+postOf(bytes.Repeat([]byte("\n"), 9000))+with(61)+with(61)+with(200))
			for i, want := range []int{200, 200, 200, 200, 400} {
				answer := must(http.ReadResponse(answers, nil))
				if _, _ = io.ReadAll(answer.Body); answer.StatusCode != want {
					t.Errorf("request %d got %s", i, answer.Status)
				}
			}
			began := time.Now()
			if status := statusOf(dial(), strings.TrimSuffix(with(200), "\r\n")); status != http.StatusBadRequest || time.Since(began) > 0 {
				t.Errorf("an unfinished header got %d after %v", status, time.Since(began))
			}
		}
		if status := statusOf(open(secure, bystander, ""), with(0)); status != http.StatusBadRequest {
			t.Errorf("plain text to TLS got %d", status)
		}
	})
}

func TestTheHeaderOfABatchsPartIsBounded(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		for fields, status := range map[int]int{200: http.StatusOK, 1000: http.StatusBadRequest} {
			part := "--b\r\n" + strings.Repeat("A:\r\n", fields) + "\r\n"
			ask(n.Add(), "POST /v1/namespaces/a/batches", []byte(part+"one\r\n"+part+"two\r\n--b--\r\n"), "Content-Type", formType).want(t, status)
		}
	})
}
