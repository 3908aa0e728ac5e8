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
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

var shardArrival = regexp.MustCompile(`(\w+) <- \w+  shard (\d+) of blob (\w+)`)

func TestEachShardReachesEachValidatorOnce(t *testing.T) {
	for name, sizes := range map[string][]int{
		"even regions":             {7, 7, 7},
		"uneven regions":           {9, 3, 2, 1},
		"regions of one":           {1, 1, 1, 1, 1},
		"a single region":          {7},
		"more members than shards": {27, 2},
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
				for _, origin := range w.nodes {
					w.clients.sendTo(origin, &post{namespace: "a", blobs: []chain.Blob{chaintest.Blob([]byte(origin.String()))}})
				}
				w.run(time.Second)
				w.calm()
			})

			arrivals := map[string]int{}
			for _, match := range shardArrival.FindAllStringSubmatch(trace.String(), -1) {
				arrival := fmt.Sprintf("%s got shard %s of blob %s", match[1], match[2], match[3])
				if arrivals[arrival]++; arrivals[arrival] > 1 {
					t.Fatalf("%s twice", arrival)
				}
			}
			// Each validator is the origin of one blob, and rebuilds all the others.
			rebuilds := len(regions) * (len(regions) - 1)
			if want := rebuilds * shard.NewCoder(s.network().Genesis).Total(); len(arrivals) != want {
				t.Errorf("%d shards arrived; want %d", len(arrivals), want)
			}
			received, pulled := result.Coverage[replica.Received.String()], result.Coverage[replica.Pulled.String()]
			if received != rebuilds || pulled > 0 {
				t.Errorf("%d blobs were received, with %d pulls; want %d with none", received, pulled, rebuilds)
			}
		})
	}
}
