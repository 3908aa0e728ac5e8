package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

var shardArrival = regexp.MustCompile(`(\w+) <- \w+  shard (\d+) of \S+ \d+ blobs under (\w+)`)

func TestEachShardReachesEachValidatorOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, sizes := range map[string][]int{
		"even regions":    {7, 7, 7},
		"uneven regions":  {9, 3, 2, 1},
		"regions of one":  {1, 1, 1, 1, 1},
		"a single region": {7},
		"a large region":  {27, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var regions []string // by validator
			for region, size := range sizes {
				regions = append(regions, slices.Repeat([]string{fmt.Sprint(region)}, size)...)
			}
			s := plain(1, len(regions), 0)
			s.maxBlobs = len(regions)
			var trace strings.Builder
			result := stage(t, s, func(w *world) {
				for i, n := range w.nodes {
					n.contact.Region = regions[i]
				}
				w.clients.quiet = true
				w.run(1500 * time.Millisecond)
				w.trace = &trace
				for _, ingress := range w.nodes {
					w.clients.sendTo(ingress, &post{namespace: "a", blobs: []chain.Blob{chaintest.Blob([]byte(ingress.String()))}})
				}
				w.run(time.Second)
				w.calm()
			})

			arrivals, batches := map[string]int{}, map[string]bool{}
			for _, match := range shardArrival.FindAllStringSubmatch(trace.String(), -1) {
				arrival := fmt.Sprintf("%s got shard %s of batch %s", match[1], match[2], match[3])
				batches[match[3]] = true
				if arrivals[arrival]++; arrivals[arrival] > 1 {
					t.Fatalf("%s twice", arrival)
				}
			}
			// Each validator but the proposer has one shard of a batch, and gets them all.
			others := len(regions) - 1
			if want := len(batches) * others * others; len(arrivals) != want || want == 0 {
				t.Errorf("%d shards arrived; want %d", len(arrivals), want)
			}
			// Each validator is the ingress validator of one blob, and gets all the others.
			received, pulled := result.Coverage[replica.Received.String()], result.Coverage[replica.Pulled.String()]
			if want := len(regions) * others; received != want || pulled > 0 {
				t.Errorf("%d blobs were received, with %d pulls; want %d with none", received, pulled, want)
			}
		})
	}
}
