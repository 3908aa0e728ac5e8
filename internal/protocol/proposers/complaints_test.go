package proposers_test

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

const forgivenAfter, spanHeights = 64, 52

// turns is a chain of 13 validators, of which the first four lie: they complain of the next four. The others have seen the same turns.
type turns struct {
	charter  *chain.Charter
	schedule *proposers.Schedule
	ledger   *proposers.Ledger
	headers  []*chain.Header
	had      [13]int // turns, by validator
}

func newTurns() *turns {
	charter := chaintest.New(13).Charter
	return &turns{charter: charter, schedule: proposers.New(charter), ledger: proposers.NewLedger(charter)}
}

// run adds some heights. Some validators waste their turns, in a way that no header can prove.
func (c *turns) run(heights int, wasting chain.Set) {
	for range heights {
		h := &chain.Header{Version: chain.CurrentVersion, Height: uint64(len(c.headers) + 1), Heard: span(0, 13)}
		h.Proposer, h.Complaints = c.schedule.Order(h.Height).Proposer(0), c.ledger.Complaints(h.Height)
		if h.Proposer < 4 {
			h.Complaints = span(4, 8)
			h.Complaints.Add(1000)
		}
		if c.had[h.Proposer]++; wasting.Has(h.Proposer) {
			c.ledger.Note(h.Height, span(h.Proposer, h.Proposer+1))
		}
		c.headers = append(c.headers, h)
		c.schedule.Add(h)
	}
}

// longestRest has a validator waste every turn for half a span from its next, and returns its longest time without one in the spans that follow.
func (c *turns) longestRest(validator, spans int) (longest int) {
	wasting := span(validator, validator+1)
	for before := c.had[validator]; c.had[validator] == before; {
		c.run(1, wasting)
	}
	c.run(spanHeights/2, wasting)
	for rest, end := spanHeights/2, len(c.headers)+spans*spanHeights; len(c.headers) < end; rest++ {
		if c.run(1, nil); c.headers[len(c.headers)-1].Proposer == validator {
			rest = 0
		}
		longest = max(longest, rest)
	}
	return longest
}

func TestAFirstWastedTurnIsCheapAndASecondIsNotUntilTheFirstIsForgiven(t *testing.T) {
	c := newTurns()
	for i, step := range []struct{ spans, least, most int }{{3, 1, 3}, {2 * forgivenAfter, 58, 66}, {3, 1, 3}} {
		if got := c.longestRest(12, step.spans); got < step.least*spanHeights || got > step.most*spanHeights {
			t.Errorf("after fault %d it has no turn for %d heights, with a span of %d", i+1, got, spanHeights)
		}
	}
}

// With only the last span remembered, each would have over 200 turns.
func TestLiarsWasteFewTurnsEvenBesideAnHonestValidatorThatWastedTwo(t *testing.T) {
	const spans = 4 * forgivenAfter
	c := newTurns()
	c.longestRest(12, 2)
	c.longestRest(12, 0)
	clear(c.had[:])
	if c.run(spans*spanHeights, span(0, 4)); slices.Max(c.had[:4]) > 25 {
		t.Errorf("they wasted %v", c.had[:4])
	}
	t.Log(c.had)

	restarted := proposers.New(c.charter)
	for _, h := range c.headers[len(c.headers)-restarted.Depth():] {
		restarted.Add(h)
	}
	if next := uint64(len(c.headers) + 1); !slices.Equal(restarted.Order(next), c.schedule.Order(next)) || slices.Max(restarted.Order(next)[9:]) > 3 {
		t.Errorf("a node that has just started has the order %v, and the others %v", restarted.Order(next), c.schedule.Order(next))
	}
}

func TestTheComplaintsOfLiarsAloneChangeNoTurn(t *testing.T) {
	c := newTurns()
	c.run(4*spanHeights, nil)
	for _, h := range c.headers {
		if h.Proposer != proposers.New(c.charter).Order(h.Height).Proposer(0) {
			t.Fatalf("height %d has another proposer", h.Height)
		}
	}
}

func TestAHeightThatWastesTheTurnsOfAThirdIsHeldAgainstNobody(t *testing.T) {
	l := newTurns().ledger
	l.Note(1, span(0, 5))
	if l.Note(2, span(5, 9)); !slices.Equal(l.Complaints(3), span(5, 9)) {
		t.Errorf("it complains of %v", slices.Collect(l.Complaints(3).All()))
	}
}
