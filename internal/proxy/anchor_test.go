package proxy

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// lastID listens for some time, and returns the id with which a browser would resume.
func lastID(w *world, host client.Node, path, id string, length time.Duration) string {
	response := request(w, host, "GET", path, id)
	defer response.Body.Close()
	defer time.AfterFunc(length, func() { response.Body.Close() }).Stop()
	for lines, pending := bufio.NewScanner(response.Body), id; lines.Scan(); {
		if text, isID := strings.CutPrefix(lines.Text(), "id: "); isID {
			pending = text
		} else if lines.Text() == "" {
			id = pending
		}
	}
	return id
}

func TestAStreamThatHasHadNoEventResumesWithoutAGap(t *testing.T) {
	atBoth(t, func(w *world, host client.Node) {
		at, records := must(host.OpenEpoch(w.t.Context(), "a")), [][]byte{[]byte("one"), []byte("two")}
		id := lastID(w, host, "a/records", "", time.Millisecond)
		receipts := appendAll(w, host, at, records...)
		time.Sleep(5 * time.Second)
		wantEvents(w, first(2, listen(w, host, "a/records", id)), receipts, records)
	})
}

func TestAQuietStreamByHeightResumesAfterItsLastEventHasExpired(t *testing.T) {
	atBoth(t, func(w *world, host client.Node) {
		node, ctx := w.links[1].node.Load().Node, w.t.Context()
		must(node.Post(ctx, "b", []byte("old")))
		afterEvent := begin(func() string { return lastID(w, host, "b/records?from_height=1", "", retention+30*time.Second) })
		withoutEvent := begin(func() string { return lastID(w, host, "a/records?from_height=1", "", retention+30*time.Second) })
		w.prune()
		receipts := appendAll(w, node, must(node.OpenEpoch(ctx, "a")), []byte("first"))
		wantEvents(w, first(1, listen(w, node, "a/records?from_height=1", withoutEvent())), receipts, [][]byte{[]byte("first")})
		receipt := must(node.Post(ctx, "b", []byte("new")))
		wantEvents(w, first(1, listen(w, node, "b/records?from_height=1", afterEvent())), []client.RecordReceipt{client.RecordReceipt(receipt)}, [][]byte{[]byte("new")})
	})
}

func TestAMisspeltStartIsRefused(t *testing.T) {
	atBoth(t, func(w *world, host client.Node) {
		for query, want := range map[string]int{
			"from-height=1": 400, "fromHeight=1": 400, "from_number=1": 400, "From=1": 400, "since=1": 400, "height=1": 400,
			"apikey=1": 200, "from=1&apikey=1": 200, "stale=true": 200,
		} {
			response := request(w, host, "GET", "a/records?"+query, "")
			if response.Body.Close(); response.StatusCode != want {
				w.t.Errorf("%s: %d, want %d", query, response.StatusCode, want)
			}
		}
		blocks := must(host.HTTP.Get(host.URL + "/v1/events?blobs=none&From=1"))
		if blocks.Body.Close(); blocks.StatusCode != http.StatusBadRequest {
			w.t.Errorf("the stream of blocks: %d", blocks.StatusCode)
		}
	})
}

// The chain stands still from before the stream begins, so the first block that it sees is of the new branch.
func TestAStreamThatHasSeenNoBlockEndsAtARollback(t *testing.T) {
	for name, c := range map[string]struct {
		path     string
		resumes  bool
		isLonger bool // the new branch
	}{
		"from now":               {path: "a/records"},
		"from now, overtaken":    {path: "a/records", isLonger: true},
		"by number":              {path: "a/records?from=2"},
		"by number, overtaken":   {path: "a/records?from=2", isLonger: true},
		"after an id":            {path: "a/records?from=1", resumes: true},
		"after an id, overtaken": {path: "a/records?from=1", resumes: true, isLonger: true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				kept := w.newChain(apitest.Ordered("a"))
				if kept.Enter(1000); !c.isLonger {
					kept.Halt(40 * time.Second)
				}
				host, id := w.start().asNode(), ""
				appendAll(w, host, must(host.OpenEpoch(w.t.Context(), "a")), []byte("given up"))
				if c.resumes {
					id = first(1, listen(w, host, "a/records?from=1", ""))[0].id
				}
				time.Sleep(35 * time.Second)
				w.Halt(time.Hour)
				time.Sleep(3 * time.Second)
				open := request(w, host, "GET", c.path, id)
				defer open.Body.Close()
				rest := untilItEnds(w, open)
				w.moveTo(kept)
				time.Sleep(20 * time.Second)
				appendAll(w, host, must(host.OpenEpoch(w.t.Context(), "a")), []byte("in its place"), []byte("the second"))
				if said := rest(); bytes.Contains(said, []byte("data:")) || !bytes.Contains(said, []byte("given it up")) {
					w.t.Errorf("the stream has said %q", said)
				}
			}, apitest.Ordered("a"))
		})
	}
}

func TestARollbackOfQuietBlocksTakesAStreamBackToItsStart(t *testing.T) {
	run(t, func(w *world) {
		kept := w.newChain()
		kept.Enter(1000)
		kept.Halt(40 * time.Second)
		host := w.start().asNode()
		open := begin(func() []sseEvent { return first(1, listen(w, host, "b/records?from_height=1", "")) })
		id := lastID(w, host, "b/records?from_height=1", "", 40*time.Second)
		w.moveTo(kept)
		receipt := client.RecordReceipt(must(w.links[0].node.Load().Post(w.t.Context(), "b", []byte("below the old tip"))))
		wantEvents(w, open(), []client.RecordReceipt{receipt}, [][]byte{[]byte("below the old tip")})
		wantEvents(w, first(1, listen(w, host, "b/records?from_height=1", id)), []client.RecordReceipt{receipt}, [][]byte{[]byte("below the old tip")})
	})
}

func TestAStreamFromTheEarliestHeightHasTheWindowThatANewProxyLacks(t *testing.T) {
	run(t, func(w *world) {
		node := w.links[0].node.Load()
		receipt := client.RecordReceipt(must(node.Post(w.t.Context(), "b", []byte("early"))))
		time.Sleep(40 * time.Second)
		w.store.refuses.Store(new(func(key string) bool { return strings.Contains(key, "/b/headers/0000000/000000000000") }))
		p := w.start()
		if r := p.archives["b"].Report(); len(r.Gaps) == 0 || r.Gaps[0].From != 1 || r.Gaps[0].To < receipt.Height {
			w.t.Fatalf("the archive reports %+v", r)
		}
		must(node.Post(w.t.Context(), "b", []byte("late")))
		wantEvents(w, first(1, listen(w, p.asNode(), "b/records?from_height=0", "")), []client.RecordReceipt{receipt}, [][]byte{[]byte("early")})
	})
}

func TestManyListenersCostTheNodesNoMoreThanOne(t *testing.T) {
	run(t, func(w *world) {
		const listeners = 40
		var requests atomic.Int64 // for the blocks and blobs of the namespace
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Query().Get("namespace") == "b" || strings.HasPrefix(r.URL.Path, "/v1/blobs/") {
				requests.Add(1)
				time.Sleep(10 * time.Millisecond)
			}
			return honest()
		}, 0, 1, 2)
		host := w.start().asNode()
		stuck := request(w, host, "GET", "b/records", "") // Nobody reads it.
		defer stuck.Body.Close()
		requests.Store(0)
		var all []func() []sseEvent
		for range listeners {
			all = append(all, begin(func() []sseEvent { return first(3, listen(w, host, "b/records", "")) }))
		}
		var receipts []client.RecordReceipt
		var blobs [][]byte
		for i := range 3 {
			time.Sleep(20 * time.Second)
			blobs = append(blobs, randomBytes(100))
			receipts = append(receipts, client.RecordReceipt(must(w.links[0].node.Load().Post(w.t.Context(), "b", blobs[i]))))
		}
		for _, events := range all {
			wantEvents(w, events(), receipts, blobs)
		}
		if requests.Load() >= listeners/2 {
			w.t.Errorf("the nodes have had %d requests", requests.Load())
		}
	})
}

func TestAStreamFromTheEarliestHeightPassesOverWhatExpiredBeforeTheProxyBegan(t *testing.T) {
	for name, age := range map[string]int{"a young chain": 140, "an old chain": 370} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				node := w.links[0].node.Load()
				for len(w.Blocks()) < age {
					must(node.Post(w.t.Context(), "b", randomBytes(10)))
					time.Sleep(1500 * time.Millisecond)
				}
				p := w.start()
				time.Sleep(2 * retention)
				gaps := p.archives["b"].Report().Gaps
				if e := first(1, listen(w, p.asNode(), "b/records?from_height=0", ""))[0]; e.Height-gaps[len(gaps)-1].To > 2 {
					w.t.Errorf("the stream begins at height %d, and the gaps are %v", e.Height, gaps)
				}
			})
		})
	}
}

func TestAStreamFromTheEarliestHeightSkipsNothingWhileALostProgressIsRebuilt(t *testing.T) {
	run(t, func(w *world) {
		time.Sleep(6 * retention)
		p := w.start()
		r := w.post([]byte("early"))
		w.prune()
		w.prune()
		p.stop()
		w.remove("/a/progress")
		host := w.start((&farStore{Store: w.store, delay: time.Second}).use).asNode()
		for tries := 0; tries < 100; tries++ {
			response := request(w, host, "HEAD", "a/records?from_height=0", "")
			if response.Body.Close(); response.StatusCode == http.StatusOK {
				break
			}
			time.Sleep(time.Second)
		}
		wantEvents(w, first(1, listen(w, host, "a/records?from_height=0", "")), []client.RecordReceipt{client.RecordReceipt(r)}, [][]byte{[]byte("early")})
	})
}
