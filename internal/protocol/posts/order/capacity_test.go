package order_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// carried is a block of full blobs, and the seconds since its parent.
type carried struct {
	blobs   int
	seconds float64
}

// carry commits some blocks on a chain that allows 255 blobs. It returns the capacity after each, in blobs, and which were full.
func carry(blocks ...carried) (shares *order.Shares, capacities []int, full []bool) {
	g, h := *net.Charter, chain.Header{}
	g.MaxBlobs, g.BlockBytes = 255, 255*chain.MaxBlobSize
	shares = order.NewShares(&g, newWorld().Registry)
	shares.Commit(&chain.Header{}, nil)
	for _, b := range blocks {
		h.Elapsed += time.Duration(b.seconds * float64(time.Second))
		next := chain.Header{Elapsed: h.Elapsed, Blobs: fullBlobs(b.blobs)}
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
		"it grows while blocks keep the pace": {[]carried{{48, 1}, {48, 1}, {96, 1}, {144, 0.2}}, []int{48, 96, 144, 240}},
		"and more slowly as they get late":    {[]carried{{48, 1}, {48, 1.5}, {64, 2}}, []int{48, 64, 64}},
		"an idle chain keeps it":              {[]carried{{48, 1}, {48, 1}, {0, 1}, {0, 1}, {0, 1}, {0, 1}}, []int{48, 96, 96, 96, 96, 96}},
		"so do an outage and two liars":       {[]carried{{0, 1}, {0, 600}, {0, 1}, {0, 4}, {0, 4}, {0, 1}}, []int{48, 48, 48, 48, 48, 48}},
		"three late blocks lower it":          {[]carried{{48, 1}, {48, 3}, {48, 4}, {48, 8}, {48, 8}}, []int{48, 48, 48, 32, 24}},
		"by half at most, and only so far":    {slices.Repeat([]carried{{1, 9}}, 12), []int{48, 48, 24, 24, 24, 12, 12, 12, 6, 6, 6, 6}},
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
	slow, _, _ := carry(slices.Repeat([]carried{{1, 9}}, 9)...)
	if a, b := fresh.IntervalsWorth()/chain.MaxBlobSize, slow.IntervalsWorth()/chain.MaxBlobSize; a != 24 || b != 6 {
		t.Errorf("it is %d blobs at first, and %d at least", a, b)
	}
}

// Each liar's block is empty and a little late, and its early date makes the honest block after it late too.
func TestTwoLiarsInARowLeaveHalfTheCapacity(t *testing.T) {
	_, got, _ := carry(carried{48, 1}, carried{48, 1}, carried{6, 1}, carried{0, 2.1}, carried{0, 2.1}, carried{6, 2.1})
	if got[5] < got[2]/2 {
		t.Errorf("it is %v blobs", got)
	}
}

// The machines could carry every block in a second. A third of the blocks are liars', who make their own and the next one late.
func TestLiarsKeepLittleOutOfHonestBlocks(t *testing.T) {
	shares, _, _ := carry()
	random, elapsed, afterLiar, blobs, blocks := rand.New(rand.NewPCG(1, 2)), time.Duration(0), false, 0, 0
	for range 3000 {
		liar, size := random.IntN(3) == 0, min(255, shares.Capacity()/chain.MaxBlobSize)
		if elapsed += time.Second; liar || afterLiar {
			elapsed += 1100 * ms
		}
		if afterLiar = liar; liar {
			size = 0
		} else {
			blobs, blocks = blobs+size, blocks+1
		}
		shares.Commit(&chain.Header{Elapsed: elapsed, Blobs: fullBlobs(size)}, nil)
	}
	if t.Logf("an honest block has %d blobs on average", blobs/blocks); blobs/blocks < 255*9/10 {
		t.Error("that is less than nine tenths of what it may have")
	}
}

func fullBlobs(count int) []chain.BlobRef {
	return slices.Repeat([]chain.BlobRef{{Namespace: "demo", Size: chain.MaxBlobSize}}, count)
}

// harbor is a chain with Harbor's blocks, which commits blocks of so many MiB.
type harbor struct {
	*order.Shares
	headers []*chain.Header
}

func newHarbor() *harbor {
	charter := chaintest.New(4, func(p *chain.Params) { p.Pace, p.MaxBlobs, p.BlockBytes = chain.Eager, 4096, 64<<20 }).Charter
	h := &harbor{order.NewShares(charter, newWorld().Registry), []*chain.Header{{}}}
	h.Commit(h.headers[0], nil)
	return h
}

func (h *harbor) turn() int { return h.CapacityIn(0) >> 20 }

func (h *harbor) commit(mib int, seconds float64) {
	last := h.headers[len(h.headers)-1]
	next := &chain.Header{Height: last.Height + 1, Elapsed: last.Elapsed + time.Duration(seconds*float64(time.Second)), Blobs: fullBlobs(8 * mib)}
	h.headers = append(h.headers, next)
	h.Commit(next, nil)
}

// drain fills every turn. The links carry so many MiB a second, two heights at a time, and no height is quicker than some seconds.
func (h *harbor) drain(heights int, rate, least float64) {
	for i := range heights {
		seconds := least
		if i%2 == 0 {
			seconds = max(least, 2*float64(h.turn())/rate-least)
		}
		h.commit(h.turn(), seconds)
	}
}

func TestATurnIsWhatTheNetworkHasCarriedInASecond(t *testing.T) {
	for name, c := range map[string]struct {
		heights     int
		rate, least float64
		from, to    int
	}{
		"gigabit links fill it within a few heights": {6, 70, 0.4, 32, 32},
		"a quarter of that speed leaves it small":    {200, 15, 0.4, 16, 20},
		"and where every height is slow it grows":    {20, 70, 1.4, 32, 32},
	} {
		h := newHarbor()
		if h.drain(c.heights, c.rate, c.least); h.turn() < c.from || h.turn() > c.to {
			t.Errorf("%s: it is %d MiB", name, h.turn())
		}
	}
}

func TestAProvedTurnOutlastsIdlenessAnOutageAndARestart(t *testing.T) {
	h := newHarbor()
	h.drain(10, 70, 0.4)
	for _, seconds := range []float64{1, 1, 1, 1, 1, 1, 600, 1, 1} {
		if h.commit(0, seconds); h.turn() != 32 {
			t.Fatalf("it is %d MiB at height %d", h.turn(), len(h.headers))
		}
	}
	restarted := newHarbor()
	if restarted.Recall(h.headers); restarted.turn() != 32 {
		t.Errorf("after a restart it is %d MiB", restarted.turn())
	}
}

// A third of the blocks are liars'. Each is empty and late, and makes the next one late too.
func TestLiarsOnlyDelayTheGrowthOfATurn(t *testing.T) {
	for seed := range uint64(20) {
		h, random, owed := newHarbor(), rand.New(rand.NewPCG(seed, 2)), 0.0
		for h.turn() < 32 {
			if len(h.headers) > 100 {
				t.Fatalf("with seed %d it is still %d MiB", seed, h.turn())
			} else if random.IntN(3) == 0 {
				h.commit(0, 2.1)
				owed = 2.1
			} else {
				h.commit(h.turn(), max(0.4, owed))
				owed = 0
			}
		}
	}
}
