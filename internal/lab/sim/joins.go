package sim

import (
	"time"

	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/store"
)

// joinSeeds is a bit. In every range, the seeds that have it play on a chain so long that an empty node takes a base.
const joinSeeds = 1 << 23

// longHistory is more than a base needs of headers, so that a node runs without the others.
const longHistory = 4600

// drawJoins gives the scenario of a usual seed a past, and new disks.
func drawJoins(seed uint64) scenario {
	s, d := draw(seed&^joinSeeds), newDice(seed, 66)
	for next := seed &^ joinSeeds; len(s.powers) > 7; s = draw(next) {
		next += 1009
	}
	s.seed = seed
	s.history = max(s.history, oneOf(d, 140, 140, 200, 300, 300, longHistory))
	if s.retention >= time.Minute && d.chance(0.5) { // The window ends inside the past, and moves while the node fills it.
		s.retention = max(time.Minute, time.Duration(s.history/2)*s.interval)
	}
	s.faults = append(s.faults, newDisk.name, newDisk.name)
	return s
}

// timeForThePast returns how long a slow link takes to carry the past to a new disk, at 500 bytes a block. The calm has that long on top.
func (s *scenario) timeForThePast() time.Duration {
	if bytes := 500 * s.history; s.seed&joinSeeds != 0 && bytes > s.bandwidth {
		return time.Second * time.Duration(bytes) / time.Duration(s.bandwidth)
	}
	return 0
}

// newDisk empties a disk, and then often cuts the power, at any write from the start to the end of the filling.
var newDisk = fault{"new disk", func(w *world, p *process) {
	n := p.node
	if !w.tolerates(n) || n.archive {
		return
	}
	w.loseDisk(p, audit.EmptyDisk)
	if writes := w.fate.IntN(oneOf(w.fate, 100, 200, 400)); w.fate.chance(0.7) {
		w.after(time.Millisecond, func() {
			n.start(&fuse{writes: writes, late: w.fate.chance(0.5), effect: oneOf(w.fate, cutAt, cutAt, killAt)})
		})
	}
}}

// jumped checks that a node which has caught up takes no base while it has unexpired blocks.
func (x *witness) jumped(p *process, to uint64) {
	b := p.store.Bounds()
	if b.Older.High != to-1 || p.archive {
		return
	}
	x.world.note("base taken", "%s at %d", p.node, to)
	if b.Unlinked.High > 0 {
		x.world.coverage["base without older headers"]++
	}
	if last, known := x.anchor(p.caughtUpAt); p.caughtUpAt > 0 && known && !store.IsWhollyExpired(p.genesis, last, b.Tip) {
		x.world.fail("%s took block %d as a base, though it had caught up at %d", p.node, to, p.caughtUpAt)
	}
}

func (x *witness) inspectFilling(p *process, s replica.Status) {
	if s.State.IsAtTip() {
		p.caughtUpAt = s.Height
	}
	if s.State == replica.Filling && s.Voting {
		x.world.coverage["votes while filling"]++
	}
	if b := p.store.Bounds(); s.State == replica.Live && b.Older.High > 0 && !p.archive {
		if gaps, _, err := p.store.Gaps(b.Earliest); len(gaps) > 0 || b.Unlinked.High > 0 {
			x.world.fail("%s is live, but lacks the blocks %v and the headers %v (%v)", p.node, gaps, b.Unlinked, err)
		}
	}
}
