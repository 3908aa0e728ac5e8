package sim

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/clock"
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
func (p *process) readClock() clock.Reading { return p.time.Read(p.Now(), p.wall()) }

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
	for _, n := range w.validators() {
		if wrong(n) {
			unreliable.Add(n.id)
		}
	}
	return w.chain.IsQuorum(w.chain.Power(unreliable))
}

func (n *node) hasJumped() bool { return n.jumped }

func (n *node) hasGoneWild() bool { return n.wildClock }

// checkDate holds a new block to the real time, unless a quorum cannot be relied on to know that.
func (x *witness) checkDate(h *chain.Header) {
	w := x.world
	ahead, parent := h.Time.Std().Sub(w.clock()), x.headers[h.Height-1]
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
		w.witness.audit.Observe(audit.ClocksCorrected{At: w.clock()})
	}
}

// readPatience is how long a read by hash waits for its blob, or for a block that rules it out.
const readPatience = 5 * time.Second

// readByHash asks a process for a blob by its commitment, with the API's rule for saying that there is none.
func (c *clients) readByHash(p *process, commitment chain.Hash) {
	w, g := c.world, c.world.chain.Genesis
	read := audit.Read{Began: w.clock(), Node: p.String(), Commitment: commitment, Answer: audit.NotFound, SlowClock: p.lagsLikeItsClock()}
	horizon := p.readClock().Horizon(g, p.tipTime())
	p.readers = append(p.readers, func() (done bool) {
		_, found, err := p.store.Newest(commitment)
		if found || err != nil || w.clock().Sub(read.Began) > readPatience {
			return true
		}
		if !horizon.Passed(p.tipTime(), w.clock().Sub(read.Began)) {
			return false
		}
		read.Ended = w.clock()
		w.witness.audit.Observe(read)
		return true
	})
	p.answerReaders()
}

func (p *process) tipTime() chain.Time { return p.store.Bounds().Tip.Time }

func (p *process) answerReaders() {
	p.readers = slices.DeleteFunc(p.readers, func(answer func() bool) bool { return answer() })
}

// lagsLikeItsClock reports whether the process is in the one case in which docs/promises.md allows a
// wrong 404: it lacks a committed block whose date is just about to come, by both its clocks.
func (p *process) lagsLikeItsClock() bool {
	x := p.world.witness
	soon := max(p.wall(), p.Clock()).Add(2 * p.world.clockBound)
	for height := p.tip() + 1; height <= x.height; height++ {
		if h := x.headers[height]; h != nil && h.Time > soon && h.Time <= soon.Add(2*readPatience) {
			return slices.ContainsFunc(p.world.nodes, (*node).hasJumped)
		}
	}
	return false
}
