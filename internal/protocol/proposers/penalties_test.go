package proposers_test

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

const missPoints, spanHeights = 64, 52

// turns is a chain of 13 validators. Those for whom wastes holds fail their rounds.
type turns struct {
	*chaintest.Network
	schedule *proposers.Schedule
	headers  []*chain.Header
	wasted   []int // by validator
}

func newTurns() *turns {
	n := chaintest.New(13)
	return &turns{Network: n, schedule: proposers.New(n.Charter), wasted: make([]int, 13)}
}

func (c *turns) run(heights int, wastes func(validator int) bool) {
	for range heights {
		tip := c.Anchor()
		if len(c.headers) > 0 {
			tip = c.headers[len(c.headers)-1].Anchor()
		}
		draft, order := *c.Header(tip, ""), c.schedule.Order(tip.Height+1)
		for ; wastes(order.Proposer(draft.Round)); draft.Round++ {
			c.wasted[order.Proposer(draft.Round)]++
		}
		draft.Proposer, draft.Missed, draft.Penalties = order.Proposer(draft.Round), order.Before(draft.Round), c.schedule.Penalties()
		c.headers = append(c.headers, c.Extend(tip, draft))
		c.schedule.Add(c.headers[len(c.headers)-1])
	}
}

// lastFor returns how many heights pass until a validator's next turn.
func (c *turns) lastFor(validator int) (heights int) {
	for c.run(1, nobody); c.headers[len(c.headers)-1].Proposer != validator; heights++ {
		c.run(1, nobody)
	}
	return heights
}

func nobody(int) bool { return false }

func (c *turns) missOnce(validator int) {
	for before := c.wasted[validator]; c.wasted[validator] == before; {
		c.run(1, func(v int) bool { return v == validator })
	}
	c.run(2, func(v int) bool { return v == validator }) // These turns were already fixed.
}

func TestAFirstMissIsCheapAndASecondIsNotUntilTheFirstIsForgiven(t *testing.T) {
	c := newTurns()
	const span = spanHeights
	for i, step := range []struct{ rest, least, most int }{{0, 1, 3}, {0, 60, 66}, {missPoints, 1, 3}} {
		c.run(step.rest*span, nobody)
		c.missOnce(5)
		if got := c.lastFor(5); got < step.least*span-2 || got > step.most*span {
			t.Errorf("after miss %d it has no turn for %d heights, with a span of %d", i+1, got, span)
		}
	}
}

// With only the last span remembered, each would waste about 200.
func TestLiarsWasteOneTurnInSoManySpansEvenBesideAnHonestValidatorThatMissedTwo(t *testing.T) {
	const spans = 4 * missPoints
	c := newTurns()
	c.missOnce(12)
	c.lastFor(12)
	c.missOnce(12)
	c.run(spans*spanHeights, func(v int) bool { return v < 4 })
	if most := slices.Max(c.wasted[:4]); most > 4+spans/missPoints {
		t.Errorf("they wasted %v", c.wasted[:4])
	}

	restarted := proposers.New(c.Charter)
	for _, h := range c.headers[len(c.headers)-restarted.Depth():] {
		restarted.Add(h)
	}
	if next := uint64(len(c.headers) + 1); !slices.Equal(restarted.Order(next), c.schedule.Order(next)) || slices.Max(restarted.Order(next)[9:]) > 3 {
		t.Errorf("a node that has just started has the order %v, and the others %v", restarted.Order(next), c.schedule.Order(next))
	}
}

func TestPenaltiesHaveOneEncoding(t *testing.T) {
	c := newTurns()
	c.missOnce(5)
	c.run(spanHeights, nobody)
	h := *c.headers[spanHeights-1]
	if read, err := chain.DecodeHeader(h.Append(nil)); err != nil || read.Penalties != "\x00\x05\x40" {
		t.Fatalf("the true header: %v, %v", read, err)
	}
	for _, h.Penalties = range []chain.Penalties{"\x00\x05\x00", "\x00\x05\x01\x00\x05\x01", "\x04\x00\x01"} {
		if _, err := chain.DecodeHeader(h.Append(nil)); err == nil {
			t.Errorf("%q is decoded", h.Penalties)
		}
	}
}
