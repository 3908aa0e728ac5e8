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

func TestLaterRoundsGoToTheLatestProposersThatHaveNotFailedSince(t *testing.T) {
	s := proposers.New(chaintest.New(120).Charter)
	var turns []int
	for height := uint64(1); height < 20; height++ {
		h := &chain.Header{Version: chain.CurrentVersion, Height: height, Proposer: s.Order(height)[0], Heard: span(0, 120)}
		if turns = append(turns, h.Proposer); height == 17 {
			h.Missed.Add(turns[15])
		}
		s.Add(h)
	}
	if order := s.Order(20); order[1] != turns[16] || order[2] != turns[14] || order[119] != turns[15] {
		t.Errorf("after %v the order is %v", turns, order)
	}
}
