// Package clock turns a machine's two clocks into the time that a node keeps.
//
// The wall clock knows the date, but may be wrong and may step. The monotonic
// clock never steps, but knows no date. A node takes the date from the wall
// clock when it starts, and from then on counts it with the monotonic one. It
// follows small corrections of the wall clock gradually, and a step only once
// that has lasted. journal/clocks.md compares this with other designs.
//
// A drift is followed up to 1%. A step must last as long as the node had run before it, between 10 s and an hour.
package clock

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// slewRatio bounds gradual corrections to one part in so many. A wall clock that
// runs fast can therefore speed the chain up by one percent at most.
const slewRatio = 100

// Clock is the time that one run of a node keeps. It is not safe for concurrent
// use. Each method takes now, a reading of the monotonic clock.
type Clock struct {
	genesis *chain.Genesis
	started time.Time
	origin  chain.Time // the date at started, as the node now believes
	slewed  time.Time  // until when the allowance for gradual corrections has been spent

	stepped   time.Time  // when the wall clock took a step that has not been followed; zero if none
	steppedTo chain.Time // the origin that the step implies

	committed time.Time  // the latest moment at which the last block can have been made, or started
	lastDate  chain.Time // of that block
	agreed    time.Time  // when the last block was whose date agreed with the node's time
	hasAgreed bool       // whether any has, also before a step
}

// New returns a Clock that believes the wall clock's first reading.
func New(g *chain.Genesis, now time.Time, wall chain.Time) *Clock {
	return &Clock{genesis: g, started: now, origin: wall, slewed: now, committed: now}
}

// Read takes a reading of both clocks, and returns what the node makes of them.
// A node must call it at least every second or so, or steps are noticed late.
func (c *Clock) Read(now time.Time, wall chain.Time) Reading {
	implied := wall.Add(-now.Sub(c.started))
	if implied.Sub(c.origin).Abs() <= c.genesis.ClockBound.Duration {
		c.slew(now, implied)
	} else {
		c.step(now, implied)
	}
	r := Reading{Time: c.time(now), SinceCommit: now.Sub(c.committed), Adrift: !c.hasAgreed}
	if c.stepped.IsZero() {
		r.Drift = wall.Sub(r.Time)
	} else {
		r.Step = wall.Sub(r.Time)
	}
	return r
}

func (c *Clock) time(now time.Time) chain.Time { return c.origin.Add(now.Sub(c.started)) }

// slew moves the node's time toward a wall clock that is within the clock bound of it.
func (c *Clock) slew(now time.Time, implied chain.Time) {
	c.stepped = time.Time{}
	if most := chain.Time((now.Sub(c.slewed) / slewRatio).Milliseconds()); most > 0 {
		c.origin += min(max(implied-c.origin, -most), most)
		c.slewed = now
	}
}

// step follows a wall clock that is further off, once it has kept to its new time for long enough.
//
// A step is either a fault or the correction of one, and the two look alike. While the chain's new
// blocks agree with the node's time there is no hurry to decide, so the step must last as long as the
// node had run before it. When no block agrees, the node's time is of no use, and a short wait is enough.
func (c *Clock) step(now time.Time, implied chain.Time) {
	c.slewed = now
	if c.stepped.IsZero() || implied.Sub(c.steppedTo).Abs() > c.genesis.ClockBound.Duration {
		c.stepped, c.steppedTo = now, implied
	}
	wait := timing.ShortestStepWait
	if !c.agreed.IsZero() && now.Sub(c.agreed) < timing.ShortestStepWait+2*c.genesis.BlockInterval.Duration {
		wait = min(max(timing.ShortestStepWait, c.stepped.Sub(c.started)), timing.LongestStepWait)
	}
	if now.Sub(c.stepped) >= wait {
		c.origin, c.stepped, c.agreed = implied, time.Time{}, time.Time{}
	}
}

// Committed reports that the node has just committed a block with that date.
// The block agrees with the node's time if a validator that kept that time would vote for it.
//
// Any other may have waited, as in a socket while the node was frozen. It shortens
// [Reading.SinceCommit] only by the time since its parent, which takes no clock of this node's to know.
func (c *Clock) Committed(now time.Time, date chain.Time) {
	covers := max(date.Sub(c.lastDate), c.genesis.BlockInterval.Duration)
	c.committed, c.lastDate = c.committed.Add(min(covers, now.Sub(c.committed))), date
	if age, bound := c.time(now).Sub(date), c.genesis.ClockBound.Duration; -bound <= age && age <= bound+timing.MaxLateness(0) {
		c.committed, c.agreed, c.hasAgreed = now, now, true
	}
}
