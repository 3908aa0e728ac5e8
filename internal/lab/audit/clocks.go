package audit

import (
	"time"

	"github.com/barge-chain/barge/chain"
)

// This file judges by the observer's clock, which is right whatever the nodes' clocks say.

// ResumeWithin is how soon the chain must commit once the wall clocks are right again.
const ResumeWithin = time.Minute

// realWindows checks that no node gave up a block in the first eight tenths of
// its window in real time. A node deletes only what lies below its range, and
// refuses only that, so the start of the range and the refusals by height tell it all.
// The eager pace does not tie the count of blocks to time, so there only [Expiry] is promised.
func (j *judge) realWindows() {
	if j.genesis.Pace != chain.Steady {
		return
	}
	for _, n := range j.honestNodes() {
		for _, m := range n.marks {
			if m.kind == stated && m.earliest > max(1, n.shown(m.span).earliest) {
				j.givenUp(n, m.earliest-1, m.ended)
			}
		}
	}
	for _, r := range j.reads {
		if n := j.nodes[r.what.Node]; !n.byzantine && r.what.Answer == Expired {
			j.givenUp(n, r.what.Height, r.ended)
		}
	}
}

func (j *judge) givenUp(n *node, height uint64, at moment) {
	e := j.ledger.entries[height]
	if e == nil || e.header == nil {
		return
	}
	// The schedule counts whole intervals, and a block may be sealed a clock bound before its date.
	rounding := j.genesis.BlockInterval.Duration + 2*j.genesis.ClockBound.Duration
	if age := at.clock().Sub(e.sealed); !j.holds(Expiry, age+rounding >= j.genesis.CharterAt(height).Retention.Duration/10*8) {
		j.breach(Expiry, "at %s, %s had given up block %d, which was only %s old in real time", at, n.name, height, age)
	}
}

// resumption checks that the chain commits soon after wrong clocks have been corrected.
func (j *judge) resumption() {
	for _, at := range j.corrections {
		before, after := j.ledger.heightBy(at), j.ledger.heightBy(moment{nanos: at.nanos + int64(ResumeWithin)})
		if !j.holds(Progress, after >= before+newBlocks) {
			j.breach(Progress, "the clocks were right from %s on, but in %s the chain went only from block %d to %d", at, ResumeWithin, before, after)
		}
	}
}
