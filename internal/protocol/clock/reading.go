package clock

import (
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Reading is what a node knows about the time at one moment.
type Reading struct {
	// Time is the node's time, by which it dates and judges blocks.
	Time chain.Time
	// Step is how far the wall clock is ahead of Time, after a step that the
	// node has not followed. It is negative for a step back, and otherwise zero.
	Step time.Duration
	// Drift is how far the wall clock is ahead of Time otherwise, while the node follows it gradually.
	Drift time.Duration
	// SinceCommit is how long the node has run since it last committed a block, or since it started.
	SinceCommit time.Duration
}

// Latest returns the later of the node's time and the wall clock. It is late
// enough if either of them is right.
func (r Reading) Latest() chain.Time { return r.Time.Add(max(0, r.Step, r.Drift)) }

// Horizon tells which blocks are newer than a question. A node may say what
// the chain does not hold only once it has committed such a block.
type Horizon struct {
	// now is the latest date that a validator can have given a block when the question arrived.
	now chain.Time
	// after is a date that no block had reached if its receipt had been issued by then.
	after chain.Time
}

// Horizon returns the horizon of a question that arrives at this reading. It is
// never below the node's tip, which is certainly older than the question.
func (r Reading) Horizon(g *chain.Genesis, tip chain.Time) Horizon {
	margin := 2 * g.ClockBound.Duration
	return Horizon{now: r.Latest().Add(margin), after: max(r.Latest(), tip).Add(margin)}
}

// Passed reports whether a tip is newer than the question, which has waited so long by the monotonic clock.
//
// A tip from the future shows that the validators' clocks were ahead of this
// node's when the question arrived. Its date then says nothing about when it was made.
func (h Horizon) Passed(tip chain.Time, waited time.Duration) bool {
	return tip > h.after && tip <= h.now.Add(waited)
}

// Fault says what is wrong with the clocks, for the node's status. It is empty if nothing is known to be.
func (r Reading) Fault(g *chain.Genesis, tip chain.Anchor) string {
	lead := tip.Time.Sub(r.Time)
	switch {
	case r.Step > 0:
		return fmt.Sprintf("this machine's clock has stepped %s ahead, and the node is keeping its earlier time", rounded(r.Step))
	case r.Step < 0:
		return fmt.Sprintf("this machine's clock has stepped %s back, and the node is keeping its earlier time", rounded(r.Step))
	case lead <= 2*g.ClockBound.Duration:
		return ""
	case tip.Height == 0:
		return fmt.Sprintf("the chain starts in %s by this machine's clock", rounded(lead))
	}
	return fmt.Sprintf("the latest block is dated %s ahead of this machine's clock", rounded(lead))
}

func rounded(d time.Duration) time.Duration { return d.Abs().Round(100 * time.Millisecond) }
