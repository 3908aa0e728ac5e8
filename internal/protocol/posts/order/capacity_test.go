package order_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// carried is a block of full blobs, and the seconds since its parent.
type carried struct {
	blobs   int
	seconds float64
}

// carry commits some blocks on a chain that allows 255 blobs. It returns the capacity after each, in blobs, and which were full.
func carry(blocks ...carried) (shares *order.Shares, capacities []int, full []bool) {
	g, h := *net.Genesis, chain.Header{}
	g.MaxBlobs = 255
	shares = order.NewShares(&g, newWorld().Registry)
	shares.Commit(&chain.Header{}, nil)
	for _, b := range blocks {
		h.Elapsed += time.Duration(b.seconds * float64(time.Second))
		next := chain.Header{Elapsed: h.Elapsed, Blobs: slices.Repeat([]chain.BlobRef{{Namespace: "demo", Size: chain.MaxBlobSize}}, b.blobs)}
		full = append(full, shares.IsFull(&next))
		shares.Commit(&next, nil)
		capacities = append(capacities, shares.Capacity()/chain.MaxBlobSize)
	}
	return shares, capacities, full
}

func TestCapacityFollowsWhatBlocksHaveCarried(t *testing.T) {
	for name, c := range map[string]struct {
		blocks []carried
		want   []int
	}{
		"it grows while blocks keep the pace":   {[]carried{{48, 1}, {48, 1}, {96, 1}, {144, 0.2}}, []int{48, 96, 144, 240}},
		"and more slowly as they get late":      {[]carried{{48, 1}, {48, 1.5}, {64, 2}}, []int{48, 64, 64}},
		"an idle chain keeps it":                {[]carried{{48, 1}, {48, 1}, {0, 1}, {0, 1}, {0, 1}, {0, 1}}, []int{48, 96, 96, 96, 96, 96}},
		"so do an outage and two liars":         {[]carried{{0, 1}, {0, 600}, {0, 1}, {0, 4}, {0, 4}, {0, 1}}, []int{48, 48, 48, 48, 48, 48}},
		"three late blocks lower it":            {[]carried{{48, 1}, {48, 4}, {48, 6}, {48, 8}, {48, 8}}, []int{48, 48, 48, 24, 16}},
		"but not below what is worth the votes": {[]carried{{1, 9}, {1, 9}, {1, 9}}, []int{48, 48, 6}},
	} {
		if _, got, _ := carry(c.blocks...); !slices.Equal(got, c.want) {
			t.Errorf("%s: it is %v blobs, not %v", name, got, c.want)
		}
	}
}

func TestEachLostRoundHalvesTheBlock(t *testing.T) {
	shares, _, _ := carry()
	for round, want := range map[int]int{0: 48, 1: 24, 3: 6, 100: 6} {
		if got := shares.CapacityIn(round) / chain.MaxBlobSize; got != want {
			t.Errorf("round %d has %d blobs, not %d", round, got, want)
		}
	}
}

func TestALargeBlockThatIsNearlyLateIsFull(t *testing.T) {
	_, _, got := carry(carried{255, 1}, carried{254, 1.25}, carried{6, 1.6}, carried{5, 9})
	if want := []bool{true, false, true, false}; !slices.Equal(got, want) {
		t.Errorf("full are %v, not %v", got, want)
	}
}

func TestAnIntervalsWorthIsHalfTheCapacityButNoLessThanASmallBlock(t *testing.T) {
	fresh, _, _ := carry()
	slow, _, _ := carry(carried{1, 9}, carried{1, 9}, carried{1, 9})
	if a, b := fresh.IntervalsWorth()/chain.MaxBlobSize, slow.IntervalsWorth()/chain.MaxBlobSize; a != 24 || b != 6 {
		t.Errorf("it is %d blobs at first, and %d at least", a, b)
	}
}
