package sim

import "time"

// slowDiskDice is the stream of slow disks, so that they leave a seed's other faults as they are.
const slowDiskDice = 83

// drawSlowDisks gives one seed in sixteen a time for each fsync in its storm.
func (s *scenario) drawSlowDisks() {
	if d := newDice(s.seed, slowDiskDice); d.chance(1.0 / 16) {
		s.slowSync = oneOf[time.Duration](d, 30, 100, 400, 1000) * time.Millisecond
	}
}

// slowDisks slows those of one, some or all honest nodes, from some moment until the storm ends.
func (w *world) slowDisks() {
	d := w.diceFor(slowDiskDice + 1)
	victims := shuffled(d, w.honest())
	victims = victims[:oneOf(d, 1, 1+d.IntN(len(victims)), len(victims))]
	w.after(d.between(0, w.stormLength/2), func() {
		if w.stormy {
			w.note("fault: slow disks", "at %v: an fsync takes %v", victims, w.slowSync)
			for _, n := range victims {
				n.syncTime = w.slowSync
			}
		}
	})
}

// awaitSync has a limited machine pay for an fsync. The replica cannot be stopped within a call. So its
// clocks run ahead, what it sends from here on leaves that much later, and it gets no further pass until then.
func (p *process) awaitSync(bytes int) {
	took := p.syncTime + time.Duration(bytes)*p.byteTime
	switch {
	case took == 0 || p.loop == nil || p.replica == nil:
	case p.aside != nil:
		*p.aside += took
	default:
		p.diskFree = p.ownTime() + took
	}
}

// ownTime returns the world's time, or the end of the fsyncs that the process is waiting for.
func (p *process) ownTime() time.Duration {
	if p.aside != nil {
		return max(p.world.now, p.diskFree) + *p.aside
	}
	return max(p.world.now, p.diskFree)
}

// offLoop runs what a node would do on another goroutine, and returns how long its fsyncs take.
func (p *process) offLoop(work func()) (took time.Duration) {
	p.aside = &took
	work()
	p.aside = nil
	return took
}
