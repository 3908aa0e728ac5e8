package signerlink

import (
	"time"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Progress is how far a node and its chain have come.
type Progress struct {
	Height        uint64 // of the node's tip
	Target        uint64 // the highest height that a certificate shows to be committed
	BlockInterval time.Duration
}

const (
	// span is the least time over which the waits are added up. It takes two slow ones in a row, so that one hiccup changes nothing.
	span = time.Second
	// A rest takes at least firstRest, and four times as long if the signer is slow again before longestRest has passed.
	// Only a signature shows whether a slow disk has recovered, and each try costs the clients a few seconds.
	firstRest, longestRest = 2 * time.Second, 5 * time.Minute
)

// pace decides when a node rests its signer, and so only reads.
//
// A node does nothing else while it waits for its signer. If that takes most of its time and the chain leaves it behind, its
// votes come too late to count, and it serves no client. A chain that needs those votes leaves nobody behind, and if it comes to need them, the rest ends.
type pace struct {
	// The calls since the span began.
	began     time.Time
	calls     int
	waited    time.Duration
	slowSpans int

	isResting bool
	changedAt time.Time     // when the last rest began or ended
	rest      time.Duration // the least that it lasts

	target  uint64
	movedAt time.Time // when the target last did
}

// count notes how long a call has taken.
func (p *pace) count(took time.Duration) { p.calls, p.waited = p.calls+1, p.waited+took }

// judge is called after each ping, with the time that it took.
func (p *pace) judge(now time.Time, node Progress, ping time.Duration) {
	slowCall := max(node.BlockInterval/10, 50*time.Millisecond)
	if node.Target != p.target {
		p.target, p.movedAt = node.Target, now
	}
	if length := now.Sub(p.began); length >= span {
		if p.slowSpans++; p.waited < length/2 || p.waited < time.Duration(p.calls)*slowCall {
			p.slowSpans = 0
		}
		p.began, p.calls, p.waited = now, 0, 0
	}
	since, isStalled := now.Sub(p.changedAt), now.Sub(p.movedAt) > timing.StaleAfter(node.BlockInterval)
	switch {
	case p.isResting && (isStalled || since >= longestRest || since >= p.rest && ping < slowCall):
		p.isResting, p.changedAt, p.slowSpans = false, now, 0
	case !p.isResting && !isStalled && p.slowSpans >= 2 && node.Target > node.Height+1:
		if p.rest = min(4*p.rest, longestRest); since > longestRest {
			p.rest = firstRest
		}
		p.isResting, p.changedAt = true, now
	}
}
