package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

const bystander = "198.51.100.7"

func longRetention(p *chain.Params) { p.Retention.Duration = time.Hour }

// statusOf sends a request and reads its answer, of which an event stream has only the header. It returns 0 if there is none.
func statusOf(conn net.Conn, request string) int {
	go io.WriteString(conn, request)
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil && resp.Header.Get("Content-Type") != "text/event-stream" {
		_, err = io.Copy(io.Discard, resp.Body)
	}
	if err != nil {
		return 0
	}
	return resp.StatusCode
}

func wantServed(t *testing.T, node *apitest.Node, from, request string, within time.Duration) {
	t.Helper()
	conn, start := open(node, from, ""), time.Now()
	defer conn.Close()
	if status := statusOf(conn, request); status != http.StatusOK || time.Since(start) > within {
		t.Errorf("%.40q from %s got %d after %v", request, from, status, time.Since(start))
	}
}

func postOf(data []byte, headers ...string) string {
	return head("POST /v1/namespaces/a/blobs", append(headers, fmt.Sprint("Content-Length: ", len(data)))...) + string(data)
}

// hold opens connections that send one request each and read nothing. The node closes them when the test ends.
func hold(node *apitest.Node, count int, request string, from func(i int) string) {
	for i := range count {
		open(node, from(i), request)
	}
	synctest.Wait()
}

func sixtyFourAddresses(i int) string { return fmt.Sprint("203.0.113.", i%64) }

// hogs has a request for each way to take something and keep it.
func hogs() map[string]string {
	const stall = "Content-Length: 100"
	blob := "GET /v1/blobs/" + chain.Sum(full(1)).String()
	return map[string]string{
		"silence":                 "",
		"half a header":           "GET /",
		"idle after a request":    head("GET /livez"),
		"a post without its body": head("POST /v1/namespaces/a/blobs", stall),
		"a call without its body": head("POST /nitro/a", stall),
		"a read with a body":      head(blob, stall),
		"metrics with a body":     head("GET /metrics", stall),
		"a blob never read":       head(blob),
		"a list never read":       head("GET /v1/namespaces/a/blobs"),
		"waiting for a block":     head("GET /v1/blocks/15"),
		"a stream never read":     head("GET /v1/events"),
	}
}

func TestStrangersWhoTakeEveryConnectionKeepNobodyOut(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, request := range hogs() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, func(t *testing.T, n *apitest.Network) {
				tokens, option := withTokens(t)
				node := n.Add(option)
				bearer := "Authorization: Bearer " + must(tokens.Add(grant("honest", "a", 6)))
				wantServed(t, node, bystander, postOf(full(1), bearer), time.Second)

				hold(node, 4200, request, sixtyFourAddresses)
				for _, path := range []string{"/v1/blocks/1/blobs/0", "/v1/namespaces/a/blobs", "/v1/events"} {
					wantServed(t, node, bystander, head("GET "+path), 0)
				}
				wantServed(t, node, bystander, head("GET /v1/blocks/2"), time.Second)
				for i, from := range []string{bystander, sixtyFourAddresses(0)} {
					wantServed(t, node, from, postOf(full(byte(2+i)), bearer), time.Second)
				}
				for _, path := range []string{"/metrics", "/livez", "/readyz"} {
					wantServed(t, node, bystander, head("GET "+path), 0)
				}
			}, longRetention)
		})
	}
}

// Behind a proxy, everybody has the same address.
func TestAStrangerKeepsNoProbeAndNoTokenOutAtItsOwnAddress(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option, func(c *api.Config) { c.MaxConnections = 200 })
		bearer := "Authorization: Bearer " + must(tokens.Add(grant("honest", "a", 6)))
		wantServed(t, node, attacker, postOf(full(1), bearer), time.Second)

		newcomer := open(node, attacker, "")
		for range 1000 { // One by one, since until its header is parsed each competes with the newcomer.
			hold(node, 1, hogs()["a blob never read"], func(int) string { return attacker })
		}
		if status := statusOf(newcomer, postOf(full(2), bearer)); status != http.StatusOK {
			t.Errorf("a connection that showed its token late got %d", status)
		}

		// A burst may push out a connection that has sent nothing, but not one that has shown its token.
		hold(node, 1000, hogs()["a blob never read"], func(int) string { return attacker })
		if status := statusOf(newcomer, postOf(full(3), bearer)); status != http.StatusOK {
			t.Errorf("after a burst, a connection that had shown its token got %d", status)
		}
		wantServed(t, node, attacker, head("GET /metrics"), 0)
		wantServed(t, node, attacker, head("GET /v1/blocks/1/blobs/0", bearer), 0)
	}, longRetention)
}

func TestManyAddressesTakeNothingFromATokenOrAnotherNetwork(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option, func(c *api.Config) { c.MaxConnections = 100 })
		bearer := "Authorization: Bearer " + must(tokens.Add(grant("honest", "a", 6)))
		keep := func(count int, from string, headers ...string) (conns []net.Conn) {
			for range count {
				conns = append(conns, open(node, from, ""))
				statusOf(conns[len(conns)-1], head("GET /v1/status", headers...))
			}
			return conns
		}
		wantOpen := func(who string, conns []net.Conn) {
			for _, conn := range conns {
				if isClosed(conn) {
					t.Fatalf("%s lost a connection", who)
				}
			}
		}
		holder, reader := keep(45, bystander, bearer), keep(25, "2001:db8:1::1")
		hold(node, 1000, "", func(i int) string { return fmt.Sprintf("2001:db8:2:%x::1", i) })
		wantOpen("a reader in another /48", reader)
		hold(node, 1000, "", func(i int) string { return fmt.Sprintf("2001:db8:%x::1", 3+i) })
		wantOpen("a token holder", holder)
	})
}

// A sequencer's new connections and anonymous reads show no token, but come from an address that has.
func TestAnAddressThatHasShownATokenOutweighsACrowdForAnHour(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node := n.Add(option, func(c *api.Config) { c.MaxConnections = 128 })
		show := func(bearer, from string) { wantServed(t, node, from, head("GET /livez", bearer), time.Second) }
		keptOf60 := func() int {
			var conns []net.Conn
			for i := range 60 {
				if conns = append(conns, open(node, bystander, "")); i%2 == 0 {
					statusOf(conns[i], head("GET /v1/status"))
				}
			}
			hold(node, 256, "", sixtyFourAddresses)
			return len(slices.DeleteFunc(conns, isClosed))
		}
		show("Authorization: Bearer "+must(tokens.Add(grant("honest", "a", 6))), bystander)
		roaming := "Authorization: Bearer " + must(tokens.Add(grant("roaming", "b", 6)))
		for i := range 5000 { // More than the node remembers.
			show(roaming, fmt.Sprintf("2001:db8:%x::1", i))
		}
		if kept := keptOf60(); kept != 60 {
			t.Errorf("it kept %d of 60 connections", kept)
		}
		n.Halt(time.Hour)
		time.Sleep(time.Hour)
		if kept := keptOf60(); kept > 2 {
			t.Errorf("an hour later it still kept %d", kept)
		}
	})
}

func TestUploadsThatNeverEndKeepNoOtherPostOut(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		hold(node, 512, head("POST /v1/namespaces/a/blobs", "Content-Length: 131072"), sixtyFourAddresses)
		wantServed(t, node, bystander, postOf(full(1)), time.Second)
	})
}

// Fairness must not cost the bounds on memory. A hog fills one, is refused beyond it, and is gone in the end.
func TestHogsAreBounded(t *testing.T) {
	for name, c := range map[string]struct {
		request string
		most    int
		probe   string
	}{
		"posts that never finish": {head("POST /v1/namespaces/a/blobs", "Content-Length: 131072"), 512, postOf(full(2))},
		"readers that never read": {hogs()["a blob never read"], 128, hogs()["a blob never read"]},
	} {
		run(t, func(t *testing.T, n *apitest.Network) {
			node := n.Add()
			must(node.Post(t.Context(), "a", full(1)))
			hold(node, c.most, c.request, func(int) string { return attacker })
			if status := statusOf(open(node, attacker, ""), c.probe); status != http.StatusTooManyRequests {
				t.Errorf("%s: one more got %d", name, status)
			}
			must(node.Status(t.Context()))
			time.Sleep(21 * time.Second)
			wantServed(t, node, attacker, c.probe, time.Second)
		}, longRetention)
	}
}

// These hold nothing but a connection, so that is their bound.
func TestWaitersAndListenersAreBoundedAndGoneInTheEnd(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, name := range []string{"waiting for a block", "a stream never read"} {
		run(t, func(t *testing.T, n *apitest.Network) {
			const most = 100
			node := n.Add(func(c *api.Config) { c.MaxConnections = most })
			var conns []net.Conn
			for range 3 * most {
				conns = append(conns, open(node, attacker, hogs()[name]))
				synctest.Wait()
			}
			if conns = slices.DeleteFunc(conns, isClosed); len(conns) > most || len(conns) < most/2 {
				t.Errorf("%s: %d are open", name, len(conns))
			}
			time.Sleep(21 * time.Second)
			if conns = slices.DeleteFunc(conns, isClosed); len(conns) > 0 {
				t.Errorf("%s: %d are still open", name, len(conns))
			}
		}, longRetention)
	}
}

func TestOneAddressReadsOnlyAtItsRate(t *testing.T) {
	status := head("GET /v1/status")
	overJSON := head("POST /nitro/a", fmt.Sprint("Content-Length: ", len(call("getMaxMessageSize")))) + string(call("getMaxMessageSize"))
	for name, c := range map[string]struct{ request, each string }{
		"reads":               {strings.Repeat(status, 100), "200 OK"},
		"reads over JSON-RPC": {strings.Repeat(overJSON, 100), "maxSize"},
		"a replay of events":  {head("GET /v1/events?from=0"), "id: "},
	} {
		run(t, func(t *testing.T, n *apitest.Network) {
			time.Sleep(100 * time.Second)
			node := n.Add(func(c *api.Config) { c.ReadsPerSecond = 10 })
			var served atomic.Int64
			var readers sync.WaitGroup
			for _, from := range []string{"2001:db8::1", "2001:db8::2"} { // One /64 is one address.
				conn := open(node, from, "")
				must(0, conn.SetDeadline(time.Now().Add(2500*time.Millisecond)))
				go io.WriteString(conn, c.request)
				readers.Go(func() {
					answers, _ := io.ReadAll(conn)
					served.Add(int64(strings.Count(string(answers), c.each)))
				})
			}
			synctest.Wait()
			wantServed(t, node, bystander, status, 0)
			wantServed(t, node, "2001:db8::3", head("GET /readyz"), 0)
			wantServed(t, node, "2001:db8::3", postOf([]byte("posts are not reads")), time.Second)
			if readers.Wait(); served.Load() < 25 || served.Load() > 30 {
				t.Errorf("%s: %d were served in three seconds' allowance of 10 each", name, served.Load())
			}
		}, longRetention)
	}
}

func TestAReadThatGetsNoTurnIsRefused(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.ReadsPerSecond = 1 })
		for range 5 {
			go node.Status(t.Context())
			synctest.Wait()
		}
		wantCode(t, "the sixth read at once", errOf(node.Status(t.Context())), client.ErrOverloaded)
	})
}

// However much the strangers hold, either the rest is enough or they hold more than the payload needs. See bug 11003.
func TestNoAmountOfStrangersUploadsKeepsATokenHoldersLargestPayloadOut(t *testing.T) {
	data := randomBytes(chain.MaxPayloadSize)
	for _, uploads := range []int{100, 125, 150, 175} {
		run(t, func(t *testing.T, n *apitest.Network) {
			tokens, option := withTokens(t)
			node, key := n.Add(option), chaintest.Key("stranger")
			secret := must(tokens.Add(grant("seq", "a", 6)))
			ask(node, "POST /v1/namespaces/a/blobs", full(1), "Authorization", "Bearer "+secret).want(t, http.StatusOK)
			// A repeat of a saved blob is taken from any key. Its body never comes.
			for i := range uploads {
				signed := n.Genesis.SignPost(key, nil, []chain.BlobRef{chaintest.Blob(full(1)).Ref("a")}, time.Duration(i)*time.Millisecond)
				lines := []string{"Content-Length: 131072"}
				for name, values := range client.SignatureHeaders(signed) {
					lines = append(lines, name+": "+values[0])
				}
				if conn := open(node, attacker, head("POST /v1/namespaces/a/blobs", lines...)); isClosed(conn) {
					t.Fatal("the stranger holds nothing")
				}
			}
			ask(node, "POST /v1/namespaces/a/payloads", data, "Authorization", "Bearer "+secret).want(t, http.StatusOK)
		}, longRetention)
	}
}

// One block has twelve manifests that each name a piece 128 times. See bug 11005.
func TestAStreamThatIsNotReadHoldsTheReceiptsOfOneLargePayload(t *testing.T) {
	const listeners, manifests = 50, 12
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		piece := must(node.Post(t.Context(), "a", full(1)))
		var posts sync.WaitGroup
		for salt := range uint64(manifests) {
			m := chain.Manifest{Namespace: "a", Size: chain.MaxPayloadSize, Mask: chain.Hash{1}, Salt: salt + 1, Marked: true, Pieces: slices.Repeat([]chain.Piece{{Commitment: chain.Sum(full(1))}}, chain.MaxPieces)}
			posts.Go(func() { ask(node, "POST /v1/namespaces/a/manifests", m.Blob().Bytes()).want(t, http.StatusOK) })
		}
		posts.Wait()
		before := liveHeap()
		hold(node, listeners, head(fmt.Sprint("GET /v1/namespaces/a/records?from_height=", piece.Height+1)), sixtyFourAddresses)
		time.Sleep(time.Second)
		// A piece that is being sent, the buffers, and one manifest's receipts.
		if each := (liveHeap() - before) / listeners; each < 16<<10 || each > chain.MaxBlobSize+160<<10 {
			t.Errorf("each listener holds %d kB", each>>10)
		}
	}, longRetention, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = 64, 4<<20 })
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
