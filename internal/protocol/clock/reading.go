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
	// SinceCommit is how long ago the last block that the node has committed was made, at least, or how long ago the node started.
	SinceCommit time.Duration
	// Adrift says that no block which the node has committed since it started was new by its time. Its disk may then be of any age.
	Adrift bool
}

// Latest returns the later of the node's time and the wall clock. It is late
// enough if either of them is right.
func (r Reading) Latest() chain.Time { return r.Time.Add(max(0, r.Step, r.Drift)) }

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
