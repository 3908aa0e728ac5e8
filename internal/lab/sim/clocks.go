package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/clock"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// wall is the machine's wall clock.
func (n *node) wall() chain.Time { return chain.TimeOf(n.world.clock().Add(n.skew)) }

// setClock makes the wall clock as good as the genesis demands.
func (n *node) setClock() {
	bound := n.world.clockBound
	n.skew = n.world.fate.between(-bound/2, bound/2)
}

// stepClock moves the wall clock under the node, which need not follow.
func (n *node) stepClock(by time.Duration) {
	n.skew += by
	n.jumped, n.wildClock = true, n.wildClock || n.skew.Abs() > 3*n.world.clockBound
}

// readClock returns what the process makes of its machine's clocks.
func (p *process) readClock() clock.Reading {
	return p.time.Read(p.Now(), p.wall().Add(p.ownTime()-p.world.now))
}

// Clock is the time that the process keeps.
func (p *process) Clock() chain.Time {
	if p.shadow {
		return p.readClock().Time + 3 // Twins must differ.
	}
	return p.readClock().Time
}

// spoilClocks puts the wall clocks of one machine, some or all wrong by any
// amount, together or each by its own, under running nodes or as they restart.
func (w *world) spoilClocks(p *process) {
	const century = 100 * 365 * 24 * time.Hour
	size := oneOf(w.fate, 2*w.clockBound, 5*time.Second, time.Minute, 3*w.retention, 1000*time.Hour, century)
	by, share := w.fate.between(-size, size), oneOf(w.fate, 0, 0, 0.5, 1)
	together, restart := w.fate.chance(0.8), w.fate.chance(0.4)
	lasts := oneOf(w.fate, w.downtime(), w.downtime(), w.fate.between(0, 30*time.Second))
	for _, n := range w.nodes {
		if n != p.node && !w.fate.chance(share) {
			continue
		}
		if !together {
			by = w.fate.between(-size, size)
		}
		n.setClock()
		if n.stepClock(by); restart && n.up() && n.liar == nil {
			n.process.kill(w.downtime())
		}
		w.after(lasts, func() {
			if w.stormy {
				n.setClock()
			}
		})
	}
}

// mayBeMisdated reports whether liars and validators with wrong clocks have been enough to give a block any date.
func (w *world) mayBeMisdated(wrong func(*node) bool) bool {
	unreliable := w.plot.members()
	for _, n := range w.nodes {
		if wrong(n) {
			unreliable.Add(n.id)
		}
	}
	for ch := w.chain.Charter; ch != nil && ch.Number <= w.charter().Number; ch = ch.Successor() { // A later one may have to set the time back.
		if ch.IsQuorum(w.powerIn(ch, unreliable)) {
			return true
		}
	}
	return false
}

func (n *node) hasJumped() bool { return n.jumped }

func (n *node) hasGoneWild() bool { return n.wildClock }

// checkDate holds a new block to the real time, unless a quorum cannot be relied on to know that.
// A process that has waited for its disk within this step commits at the end of those waits.
func (x *witness) checkDate(p *process, h *chain.Header) {
	w := x.world
	ahead, parent := h.Time.Std().Sub(w.clock().Add(p.ownTime()-w.now)), x.headers[h.Height-1]
	setBack := parent != nil && h.Time < parent.Time
	early := ahead > 2*w.clockBound && x.proposed[h.Hash()] != nil // A script that plays the validators itself may run a few blocks ahead.
	switch {
	case setBack && !w.mayBeMisdated((*node).hasJumped):
		w.fail("block %d sets the time back, though no quorum's clocks were wrong", h.Height)
	case early && !w.mayBeMisdated((*node).hasJumped), ahead > 30*time.Second && !w.mayBeMisdated((*node).hasGoneWild):
		w.fail("block %d is dated %s into the future", h.Height, ahead)
	case setBack:
		w.coverage["block time set back"]++
	case ahead > 30*time.Second:
		w.coverage["block from the future"]++
	}
}

// correctClocks ends every fault of the wall clocks.
func (w *world) correctClocks() {
	for _, n := range w.nodes {
		n.setClock()
	}
	if slices.ContainsFunc(w.nodes, (*node).hasJumped) {
		w.corrections = append(w.corrections, w.clock())
	}
}

// judgeResumption has the chain held to resume after the clocks were corrected, unless the run ended beyond f before its time for that was up.
func (w *world) judgeResumption() {
	for _, at := range w.corrections {
		if !w.beyondF || w.clock().Sub(at) >= audit.ResumeWithin {
			w.witness.audit.Observe(audit.ClocksCorrected{At: at})
		}
	}
}

// readByHash asks a process for a blob by its commitment, with the API's rule for saying that there is none.
func (c *clients) readByHash(p *process, commitment chain.Hash) {
	w := c.world
	read := audit.Read{Began: w.clock(), Node: p.String(), Commitment: commitment, Answer: audit.NotFound}
	lacks := func() bool {
		_, found, err := p.blocks().Newest(commitment)
		return !found && err == nil
	}
	if !lacks() {
		return
	}
	p.replica.Confirm(chain.Sum(fmt.Append(nil, p, w.now)), timing.ReadPatience(w.chain.BlockInterval.Duration), func(chain.Testimony) {
		if w.coverage["read confirmed"]++; !p.dead && lacks() {
			read.Ended = w.clock()
			w.witness.audit.Observe(read)
		}
	})
}
