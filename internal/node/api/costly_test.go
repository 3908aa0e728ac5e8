package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/protocol/clock"
)

// These tests make requests that cost a node far more than they cost their sender.

func TestTheIDOfACallDoesNotGrowInItsAnswer(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		request := celestiaCall("blob.Submit", []celestiaBlob{celestiaBlobOf(1, 2)}, struct{}{})
		request = bytes.Replace(request, []byte(`"id":7`), fmt.Appendf(nil, `"id":%q`, strings.Repeat("<", 200_000)), 1)
		if got := ask(n.Add(), "POST /celestia/a", request); len(got.body) > len(request) {
			t.Errorf("a call of %d bytes has an answer of %d, which no budget covers", len(request), len(got.body))
		}
	})
}

func TestWaitingRequestsForTotalsHoldNoMoreMemoryThanOthers(t *testing.T) {
	const names, crowd = 500, 150 // A node computes fewer answers at once.
	perRequest := func(query string) (held int64) {
		run(t, func(t *testing.T, n *apitest.Network) {
			node := n.Add(func(c *api.Config) { c.ReadsPerSecond = 1 })
			time.Sleep(10 * time.Second)
			var posts sync.WaitGroup
			for i := range names {
				posts.Go(func() { must(node.Post(t.Context(), chain.Namespace(fmt.Sprintf("n%030d", i)), []byte("x"))) })
			}
			posts.Wait()
			heapWithCrowd := func(subnet int) int64 {
				hold(node, crowd, head("GET /v1/blocks"+query), func(i int) string { return fmt.Sprintf("10.%d.%d.1", subnet, i) })
				var m runtime.MemStats
				runtime.GC()
				runtime.GC() // for what pools hold
				runtime.ReadMemStats(&m)
				return int64(m.HeapAlloc)
			}
			first := heapWithCrowd(1)
			held = (heapWithCrowd(2) - first) / crowd
		}, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = names, 4<<20 })
		return held
	}
	// What requests hold shows in each trial. The heap is the whole process's, so one trial may show something else too.
	var trials []int64
	for range 3 {
		trials = append(trials, perRequest("?totals=true")-perRequest(""))
	}
	if slices.Sort(trials); trials[1] > 32*names {
		t.Errorf("each further request holds %d bytes for its totals of %d names", trials, names)
	}
}

// laborious gives each read of a blob, which looks at the clock, a cost in virtual time.
type laborious struct{ api.Backend }

func (l laborious) Clock() clock.Reading {
	time.Sleep(20 * time.Millisecond)
	return l.Backend.Clock()
}

func TestAStrangersSearchesOfALargeBlockLeaveOthersTheirReads(t *testing.T) {
	const blobs = 300
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.Backend = laborious{c.Backend} })
		var parts []string
		for i := range blobs {
			parts = append(parts, fmt.Sprint("blob ", i))
		}
		ask(n.Add(), "POST /v1/namespaces/a/batches", form(parts...), "Content-Type", formType).want(t, http.StatusOK)
		r := must(node.Receipt(t.Context(), chain.Sum([]byte(parts[0]))))
		search := celestiaCall("blob.GetAll", r.Height, [][]byte{celestiaNamespace(1), celestiaNamespace(2)})
		request := head("POST /celestia/a", fmt.Sprint("Content-Length: ", len(search))) + string(search)
		hold(node, runtime.GOMAXPROCS(0), request, func(int) string { return attacker })
		time.Sleep(time.Second)
		if got := ask(node, "GET /v1/blobs/"+r.Commitment.String(), nil); got.StatusCode != http.StatusOK {
			t.Errorf("another client's only read got %d", got.StatusCode)
		}
		time.Sleep(time.Minute) // The searches end.
	}, longRetention, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = blobs, 4<<20 })
}

func TestTheNamesOfASubmitsOptionsAreNotKept(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, names := n.Add(), map[int]int{}
		for i := range 200_000 {
			names[i] = 0
		}
		cost := func(options any) uint64 {
			var before, after runtime.MemStats
			request := celestiaCall("blob.Submit", []celestiaBlob{celestiaBlobOf(1, 2)}, options)
			runtime.ReadMemStats(&before)
			ask(node, "POST /celestia/a", request).want(t, http.StatusOK)
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc
		}
		if many, one := cost(names), cost(strings.Repeat("x", len(must(json.Marshal(names))))); many > 2*one {
			t.Errorf("many names allocate %d kB, and one string of their size %d kB", many>>10, one>>10)
		}
	})
}
