package proposers_test

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

func span(from, to int) (s chain.Set) {
	for i := from; i < to; i++ {
		s.Add(i)
	}
	return s
}

func TestTheSilentGoLastButAtMostF(t *testing.T) {
	r := proposers.New(chaintest.New(120).Charter)
	for height := uint64(1); height <= 20; height++ {
		// 39 are dead, and five more have missed a turn.
		r.Add(&chain.Header{Height: height, Heard: span(0, 81), Missed: span(0, 5)})
	}
	order := r.Order(21)
	if slices.Max(order[:81]) != 80 || len(slices.Compact(slices.Sorted(slices.Values(order)))) != 120 {
		t.Fatalf("the dead are not last, or somebody has no turn: %v", order)
	}
}

func TestAMissedTurnIsForgiven(t *testing.T) {
	r := proposers.New(chaintest.New(4).Charter)
	r.Add(&chain.Header{Height: 1, Heard: span(0, 4), Missed: span(2, 3)})
	var led []uint64
	for height := uint64(2); height < 60; height++ {
		if r.Add(&chain.Header{Height: height, Heard: span(0, 4)}); r.Order(height + 1)[3] != 2 {
			led = append(led, height+1)
		}
	}
	if len(led) == 0 || led[0] <= 18 {
		t.Fatalf("validator 2 was not last at heights %v", led)
	}
}

// A node that looks a height ahead, or that has just restarted, must get the same order.
func TestEveryNodeGetsTheSameOrder(t *testing.T) {
	g := chaintest.New(7).Charter
	running := proposers.New(g)
	var headers []*chain.Header
	for height := uint64(1); height < 100; height++ {
		early := running.Order(height + 1)
		h := &chain.Header{Version: chain.CurrentVersion, Height: height, Heard: span(int(height/9%3), 7)}
		if height%28 == 1 {
			h.Missed = span(int(height%5), int(height%5)+1)
		}
		headers = append(headers, h)
		running.Add(h)
		restarted := proposers.New(g)
		for _, h := range headers[max(0, len(headers)-restarted.Depth()):] {
			restarted.Add(h)
		}
		if !slices.Equal(early, running.Order(height+1)) || !slices.Equal(early, restarted.Order(height+1)) {
			t.Fatalf("the orders for height %d differ", height+1)
		}
	}
}

func TestAValidatorIsSilentOnceThreeHeadersInARowOmitIt(t *testing.T) {
	s := proposers.New(chaintest.New(7).Charter)
	for i, c := range []struct {
		firstHeard int
		silent     bool
	}{{0, false}, {1, false}, {1, false}, {1, true}, {0, false}} {
		if s.Add(&chain.Header{Height: uint64(i + 1), Heard: span(c.firstHeard, 7)}); s.IsSilent(0) != c.silent || s.IsSilent(1) {
			t.Errorf("after header %d, want validator 0 silent (%t), and 1 not", i+1, c.silent)
		}
	}
}

// A header that was locked when an earlier release stopped must keep its proposer, so the lag grows only three heights after the switch.
func TestTurnsAreFixedThreeHeightsAheadExceptWhereAnEarlierReleaseMayHaveBeen(t *testing.T) {
	const firstNew = 10
	g := chaintest.New(7).Charter
	for missedAt := uint64(1); missedAt < 20; missedAt++ {
		s, want := proposers.New(g), missedAt+3
		if missedAt <= firstNew {
			want--
		}
		late := proposers.New(g).Order(want)[0]
		for height := uint64(1); height < want; height++ {
			h := &chain.Header{Height: height, Heard: span(0, 7)}
			if height >= firstNew {
				h.Version = chain.CurrentVersion
			}
			if height == missedAt {
				h.Missed = span(late, late+1)
			}
			if s.Add(h); s.Knows(height+3) != (height >= firstNew) || !s.Knows(height+2) {
				t.Fatalf("after header %d it knows the third height: %t", height, s.Knows(height+3))
			}
			if height+2 == want && s.Order(want - 1)[0] != proposers.New(g).Order(want - 1)[0] {
				t.Errorf("a turn that was missed at height %d counts before height %d", missedAt, want)
			}
		}
		if s.Order(want)[6] != late {
			t.Errorf("a turn that was missed at height %d does not count at height %d", missedAt, want)
		}
	}
}

// An order has voided a charter with a fifth validator, and this node still has blocks of that.
func TestHeadersOfAVoidCharterSayNothingOfTheTurns(t *testing.T) {
	kept, givenUp := chaintest.New(4), chaintest.New(4)
	blocks, void := givenUp.Amend(givenUp.Anchor(), func(m *chain.Motion) { m.Validators = append(m.Validators, chaintest.Newcomer("fifth")) })
	s, parent := proposers.New(kept.Charter), blocks[len(blocks)-1].Header().Anchor()
	for range 8 {
		h := void.Header(parent, "")
		h.Proposer, h.Complaints, h.Missed = 4, span(0, 5), span(4, 5)
		s.Add(h)
		parent = h.Anchor()
	}
	if order := s.Order(parent.Height + 1); len(order) != 4 {
		t.Errorf("the order is %v", order)
	}
}
