package sim

import "time"

// shortageKinds are the faults of limited machines. They have dice of their own, so they leave a seed's other faults as they are.
var shortageKinds = []string{"short of CPU", "short of bandwidth"}

// limitMachines gives a seed limited machines, holds it to the bound on work, and in two seeds of five makes them run short.
func (s *scenario) limitMachines() {
	s.limited, s.boundsWork = true, true
	// The bandwidth that was drawn is for blobs. Votes and headers now take the link too, so it gets more in each interval.
	const forEachValidator, forEachSlot = 4 << 10, 16 << 10
	s.bandwidth += (len(s.powers)*forEachValidator + s.maxBlobs*forEachSlot) * int(time.Second/s.interval)
	if d := newDice(s.seed, 40); d.chance(0.4) {
		s.shortages = shuffled(d, shortageKinds)[:1+d.IntN(len(shortageKinds))]
	}
	s.drawSlowDisks()
}

// startShortages slows the cores or the links of one, some or all honest nodes, one shortage after another, until the storm ends.
func (w *world) startShortages() {
	d := w.diceFor(41)
	var strike func()
	strike = func() {
		if !w.stormy {
			return
		}
		kind, victims := oneOf(d, w.shortages...), shuffled(d, w.honest())
		victims = victims[:oneOf(d, 1, 1+d.IntN(len(victims)), len(victims))]
		// A block costs a validator about a millisecond for each node, so it now takes up to four intervals.
		slowness := max(1, oneOf(d, 0.25, 1, 4)*float64(w.interval/time.Millisecond)/float64(len(w.nodes)))
		bandwidth := w.bandwidth / oneOf(d, 4, 16, 64)
		for _, n := range victims {
			if kind == shortageKinds[0] {
				n.core.slowness = slowness
			} else {
				n.link.bandwidth = bandwidth
			}
		}
		w.note("fault: "+kind, "at %v: cores %.0f times slower, links of %d bytes a second", victims, victims[0].core.slowness, victims[0].link.bandwidth)
		w.after(d.between(w.interval, max(w.interval, w.stormLength)), func() {
			w.endShortage()
			w.after(d.between(0, 2*w.faultGap), strike)
		})
	}
	w.after(d.between(0, w.stormLength/2), strike)
}

func (w *world) endShortage() {
	for _, n := range w.nodes {
		n.core.slowness, n.link.bandwidth = 1, w.bandwidth
	}
}

// isHeldUp reports whether something that the socket sent in the storm is still queued at
// either end or on the way, or a disk or the peer's core or downlink is still busy with what came in the storm.
func (s *socket) isHeldUp() bool {
	if s.flow == nil {
		return false
	}
	calm, receiver := s.owner.world.calmSince, s.far.owner
	inbox := &receiver.loop.inbox
	written, travelling, waiting := s.flow.written, s.flow.undelivered, inbox.events.Oldest(&inbox.queues[s.owner.id]).frame
	return len(written) > 0 && written[0].made < calm ||
		len(travelling) > 0 && travelling[0].made < calm ||
		waiting != nil && waiting.made < calm ||
		receiver.core.busy && receiver.core.busySince < calm ||
		max(receiver.diskFree, s.owner.diskFree, receiver.link.stormFree) > s.owner.world.now
}
