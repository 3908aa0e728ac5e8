package checker

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// A signature lasts a minute, and the retry window an hour.
const second, pastSignature, nearWindow, pastWindow = time.Second, 61 * time.Second, time.Hour - time.Second, time.Hour

func own(posts ...string) (requests []Request) {
	for _, blobs := range posts {
		requests = append(requests, Request{Blobs: blobs})
	}
	return requests
}

func waits(all ...time.Duration) []time.Duration { return all }

func postSearches() map[string]PostConfig {
	searches := map[string]PostConfig{
		"faults":  {Requests: own("ab"), Waits: waits(timing.BackupAfter), Blocks: 1, Gateways: 2, Faults: 2},
		"crowded": {Requests: own("ab", "a", "c"), Blocks: 1, Gateways: 1, Faults: 1, Crowded: true},
	}
	if *size == "quick" {
		return searches
	}
	maps.Copy(searches, map[string]PostConfig{
		"overlap":      {Requests: own("ab", "bc"), Waits: waits(pastSignature), Blocks: 2, Gateways: 1, Faults: 1},
		"retry":        {Requests: own("ab", "ab"), Waits: waits(57*second, 4*second), Blocks: 2, Gateways: 1},
		"ending":       {Requests: own("ab"), Waits: waits(59*second, pastWindow), Blocks: 3, Gateways: 1},
		"window":       {Requests: own("ab", "ab"), Waits: waits(pastWindow), Blocks: 3, Gateways: 1},
		"window-edge":  {Requests: own("a", "a"), Waits: waits(nearWindow, second), Blocks: 3, Gateways: 1, Faults: 1},
		"signed":       {Requests: []Request{{"ab", true}, {"ab", false}, {"ab", true}}, Waits: waits(pastSignature), Blocks: 2, Gateways: 1},
		"signed-later": {Requests: []Request{{"ab", false}, {"ab", true}}, Waits: waits(second, pastWindow), Blocks: 2, Gateways: 1},
		"stall":        {Requests: own("ab", "ab"), Waits: waits(pastSignature, 4*second), Blocks: 2, Gateways: 1, Stalls: 1},
		"stall-signed": {Requests: []Request{{"a", true}, {"a", false}}, Waits: waits(pastWindow), Blocks: 2, Gateways: 1, Stalls: 2},
	})
	if *size == "long" {
		for name, c := range searches {
			c.Blocks, c.Faults = c.Blocks+1, max(1, c.Faults)
			searches[name] = c
		}
	}
	return searches
}

func TestEveryLifeOfAPost(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	searches := postSearches()
	for _, name := range slices.Sorted(maps.Keys(searches)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := CheckPosts(searches[name])
			t.Logf("%d states; %d of single pools, %d runs of the real code", r.States, r.Locals, r.Runs)
			if r.Failure != "" {
				t.Fatal(r.Failure)
			}
		})
	}
}
