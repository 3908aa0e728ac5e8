package proposers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// playLaps returns the proposers of a chain of 120. The first 39 lie: they call all the others slow.
// It checks that a node gets the same order three heights ahead, and after a restart.
func playLaps(t *testing.T, laps int, isSlow func(validator, lap int) bool) (turns []int) {
	charter := chaintest.New(120).Charter
	s, ledger := proposers.New(charter), proposers.NewLedger(charter)
	var headers []*chain.Header
	early := map[uint64]proposers.Order{}
	for height := uint64(1); height <= uint64(120*laps); height++ {
		order, restarted := s.Order(height), proposers.New(charter)
		for _, h := range headers[max(0, len(headers)-s.Depth()):] {
			restarted.Add(h)
		}
		if height > 3 && !slices.Equal(order, early[height]) || !slices.Equal(order, restarted.Order(height)) {
			t.Fatalf("the orders for height %d differ", height)
		}
		h := &chain.Header{Version: chain.CurrentVersion, Height: height, Proposer: order[0], Heard: span(0, 120), Slowest: ledger.Slowest(height)}
		if h.Proposer < 39 {
			h.Slowest = span(39, 200)
		}
		ledger.Time(h.Proposer, map[bool]time.Duration{false: 300, true: 800}[isSlow(h.Proposer, len(turns)/120)]*time.Millisecond)
		headers, turns = append(headers, h), append(turns, h.Proposer)
		s.Add(h)
		s.Order(height + 20) // A guess must not stick.
		early[height+3] = s.Order(height + 3)
	}
	return turns
}

func TestSlowLiarsSeldomFollowEachOtherAfterTheFirstLap(t *testing.T) {
	for _, every := range []int{1, 2} {
		turns, pairs := playLaps(t, 6, func(v, lap int) bool { return v < 39 && lap%every == 0 }), 0
		for i := 120; i < len(turns); i++ {
			if max(turns[i-1], turns[i]) < 39 {
				pairs++
			}
		}
		if t.Log(pairs); pairs > 10 { // By lot there would be 63.
			t.Errorf("if they are slow in one lap of %d, %d of their turns follow another", every, pairs)
		}
	}
}

func TestLiarsThatMakeOthersSlowGainNoTurn(t *testing.T) {
	turns := playLaps(t, 4, func(v, _ int) bool { return v > 80 })
	for lap := range slices.Chunk(turns[120:], 120) {
		if distinct := slices.Compact(slices.Sorted(slices.Values(lap))); len(distinct) != 120 {
			t.Errorf("only %d validators have a turn in a lap", len(distinct))
		}
	}
}

func TestRecentProposersStandInForLaterRoundsAndAfterAMiss(t *testing.T) {
	const late = 40 // This block's child says that it was.
	s, turns := proposers.New(chaintest.New(120).Charter), []int{0}
	var stoodIn []int
	for height := 1; height < 70; height++ {
		order := s.Order(uint64(height))
		if height > 30 {
			recent := turns[height-18 : height-3]
			if !slices.Contains(recent, order[0]) && !slices.Contains(recent, order[1]) || height >= late+4 && slices.ContainsFunc(order[:2], func(v int) bool { return v == turns[late] || v == turns[late-1] }) {
				t.Errorf("after %v the order is %v", recent, order)
			}
			if slices.Contains(recent, order[0]) {
				stoodIn = append(stoodIn, height)
			}
		}
		h := &chain.Header{Version: chain.CurrentVersion, Height: uint64(height), Proposer: order[0], Heard: span(0, 120)}
		if turns = append(turns, h.Proposer); height == late+1 {
			h.Missed.Add(turns[late])
		}
		s.Add(h)
	}
	if !slices.Equal(stoodIn, []int{45, 47, 49, 51}) {
		t.Errorf("they had round 0 at heights %v", stoodIn)
	}
}
