package sim

import (
	"math"
	"path"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
)

// fault is one kind of mishap. It is given an honest process to start from.
type fault struct {
	name   string
	strike func(w *world, p *process)
}

var faults = []fault{
	{"weather", (*world).spoilWeather},
	{"partition", (*world).partition},
	{"broken links", (*world).breakLinks},
	{"absence", (*world).absence},
	{"reconnect", (*world).reconnect},
	{"pause", func(w *world, p *process) { p.pause(w.downtime()) }},
	{"wrong clocks", (*world).spoilClocks},
	{"kill", func(w *world, p *process) { p.fuse = w.newFuse(killAt) }},
	{"power cut", func(w *world, p *process) { p.fuse = w.newFuse(cutAt) }},
	{"blackout", func(w *world, p *process) { p.fuse = w.newFuse(blackoutAt) }},
	{"failed write", func(w *world, p *process) { p.fuse = w.newFuse(failAt) }},
	{"crash loop", (*world).crashLoop},
	{"empty disk", func(w *world, p *process) { w.swapDisk(p, audit.EmptyDisk) }},
	{"old disk", func(w *world, p *process) { w.swapDisk(p, audit.OldDisk) }},
	{"damaged log", func(w *world, p *process) { w.swapDisk(p, audit.DamagedDisk) }},
	{"damaged blob", (*world).damageBlob},
	{"lost index", (*world).loseIndex},
	{"contest", func(w *world, _ *process) { w.startContest() }},
}

// ambush is a fault that takes a run's whole attention, so it is drawn less often than the others.
var ambush = fault{"lone commit", (*world).loneCommit}

// storm strikes with the scenario's faults until its time is up.
func (w *world) storm() {
	w.stormy = true
	if len(w.reforms) == 0 { // Those have several storms, and no blob of a flood may be posted twice.
		w.clients.floodOnce()
	}
	if w.writers {
		w.clients.startWriters()
	}
	if w.records.rest > 0 {
		w.appenders.restBefore(w.now + w.stormLength)
	}
	if w.registryChanges {
		w.registrar.start()
	}
	if len(w.shortages) > 0 {
		w.startShortages()
	}
	if w.blocksLate > 0 {
		w.slowFollowers()
	}
	if w.hot > 0 {
		w.troubleColdDisks()
	}
	if w.slowSync > 0 {
		w.slowDisks()
	}
	all := slices.Concat(faults, massFaults, []fault{ambush, newDisk})
	w.every(w.fate, w.faultGap, func() bool {
		if running := w.running(); w.stormy && len(running) > 0 {
			name, victim := oneOf(w.fate, w.faults...), oneOf(w.fate, running...)
			w.note("fault: "+name, "at %s", victim)
			all[slices.IndexFunc(all, func(f fault) bool { return f.name == name })].strike(w, victim.process)
		}
		return w.stormy
	})
	w.every(w.fate, w.interval, func() bool {
		w.operate()
		return true
	})
	if w.outage.isPlanned() {
		w.after(w.fate.between(0, w.stormLength/3), w.planOutage)
	}
	w.run(w.stormLength)
}

// downtime is how long a fault lasts: often an instant, sometimes many heights.
func (w *world) downtime() time.Duration {
	return w.fate.between(time.Millisecond, oneOf(w.fate, w.interval/10, w.interval, 4*w.interval))
}

func (w *world) spoilWeather(*process) {
	w.weather = weather{
		loss:        oneOf(w.fate, 0, 0.02, 0.1, 0.3),
		duplication: oneOf(w.fate, 0, 0.1),
		reordering:  oneOf(w.fate, 0, 0.1, 1),
		delay:       oneOf[time.Duration](w.fate, 0, 50, 200, 800) * time.Millisecond,
	}
}

// partition parts the two camps, both ways or one. Liars stay in touch with both.
func (w *world) partition(*process) {
	camps, oneWay := w.plot.regroup(), w.fate.chance(0.3)
	w.block(2*w.downtime(), func(from, to *node) bool {
		return camps[from.id] != camps[to.id] && from.liar == nil && to.liar == nil && (!oneWay || camps[from.id])
	})
}

// breakLinks cuts links at random, so that nodes disagree on who can be reached.
func (w *world) breakLinks(*process) {
	deaf, share := make([]chain.Set, len(w.nodes)), oneOf(w.fate, 0.1, 0.3)
	for from := range w.nodes {
		for to := range w.nodes {
			if w.fate.chance(share) {
				deaf[from].Add(to)
			}
		}
	}
	w.block(2*w.downtime(), func(from, to *node) bool { return deaf[from.id].Has(to.id) })
}

// absence cuts a node off for about as long as its peers keep blobs.
func (w *world) absence(p *process) {
	away := w.fate.between(1, 3*min(w.retention, 5*w.interval)+w.shortMargin())
	w.block(away, func(from, to *node) bool { return from == p.node || to == p.node })
}

// block raises a barrier. Sessions across it time out, unless it lifts first.
func (w *world) block(d time.Duration, blocks func(from, to *node) bool) {
	b := &barrier{blocks: blocks, until: w.now + d, holds: w.fate.chance(0.3)}
	w.barriers = append(slices.DeleteFunc(w.barriers, func(b *barrier) bool { return b.until <= w.now }), b)
	w.after(w.fate.between(firstKeepalive, lastTimeout), func() {
		for _, n := range w.running() {
			for _, s := range n.process.sockets() {
				if w.now < b.until && blocks(s.far.owner.node, n) {
					s.close()
					s.far.closeAfter(min(b.until-w.now, lastTimeout))
				}
			}
		}
	})
}

func (w *world) reconnect(p *process) {
	for _, s := range p.sockets() {
		if w.fate.chance(0.5) {
			p.drop(s.far.owner.node)
		}
	}
}

// fuse ends a process at one of its coming writes.
type fuse struct {
	writes int  // that pass unharmed
	late   bool // the write itself still happens
	effect effect
}

type effect int

const (
	killAt     effect = iota // kill -9
	cutAt                    // a power cut
	blackoutAt               // a power cut of every honest node
	failAt                   // the write returns an error, and the process lives on
)

func (w *world) newFuse(e effect) *fuse {
	return &fuse{writes: w.fate.IntN(12), late: w.fate.chance(0.5), effect: e}
}

// write is the hook on the process's disk.
func (p *process) write(name string, do func() error) (err error) {
	w, f := p.world, p.fuse
	switch {
	case p.fenced:
		return errDisk
	case f == nil || p.dead || name == markPath && f.effect == failAt: // A node can do without its mark.
		return do()
	case f.writes > 0:
		f.writes--
		return do()
	}
	if p.fuse = nil; f.late {
		err = do()
	}
	w.note("crash in "+path.Dir(name), "%s at %s, after the write: %t", p.node, name, f.late)
	switch f.effect {
	case killAt:
		p.kill(w.downtime())
		return errDisk
	case failAt:
		if isCold(name) { // That must stop nothing.
			return errDisk
		}
		if p.failing = true; p.store != nil {
			p.tipAtFailure = p.tip()
		}
		return errDisk
	case blackoutAt:
		w.blackout()
	case cutAt:
		p.cutPower(w.downtime())
	}
	if !f.late {
		err = do()
	}
	return err
}

func (w *world) blackout() {
	for _, n := range w.running() {
		n.process.cutPower(w.downtime())
	}
}

// crashLoop kills a node, and cuts its power while it recovers or soon after.
func (w *world) crashLoop(p *process) {
	p.kill(w.interval)
	w.after(w.fate.between(1, w.interval/2), func() {
		if w.stormy {
			p.start(&fuse{writes: w.fate.IntN(24), late: w.fate.chance(0.5), effect: cutAt})
		}
	})
}

// swapDisk restarts a node on a disk that has lost something, if that keeps
// the faulty validators under a third.
func (w *world) swapDisk(p *process, kind audit.Disk) {
	n := p.node
	if kind == audit.OldDisk && n.backup == nil {
		n.backup = synced(n.disk)
		return
	}
	if !w.tolerates(n) {
		return
	}
	w.loseDisk(p, kind)
}

func (w *world) loseDisk(p *process, kind audit.Disk) {
	n := p.node
	w.note("lost: "+string(kind)+" disk", "%s", n)
	p.cutPower(w.downtime())
	switch kind {
	case audit.EmptyDisk:
		n.disk = vfs.NewCrashableMem()
	case audit.OldDisk:
		n.disk = synced(n.backup)
	case audit.DamagedDisk:
		rot(w.fate, n.disk, path.Dir(logPath))
		rot(w.fate, n.disk, path.Dir(copyPath))
	}
	n.found, n.forgot = kind, true
	// Its floor may lie two above a block that it alone has committed.
	n.suspectBelow = max(n.suspectBelow, w.witness.height+4)
}

// damageBlob flips a bit under a running store. A validator that may have lost
// the only copy of a block counts among the f for good.
func (w *world) damageBlob(p *process) {
	var all []string
	walk(p.disk, segmentDir, func(_ string, files []string) { all = append(all, files...) })
	all = slices.DeleteFunc(all, func(name string) bool { return path.Base(name) == "run" || path.Base(name) == "expired" }) // They hold nothing of any block.
	if w.tolerates(p.node) && flipBit(w.fate, p.disk, all) {
		p.rotted, p.isSpoilt, p.suspectBelow = true, true, math.MaxUint64
	}
}

// tolerates reports whether the promises still hold with n among the faulty.
func (w *world) tolerates(n *node) bool { return w.mayBeFaulty(w.suspects(n)) }

// suspects returns the nodes that count among the faulty of any charter that they are in, and n if that is not nil.
func (w *world) suspects(n *node) (faulty chain.Set) {
	for _, v := range w.nodes {
		voting := v.up() && v.process.replica.Status().Voting && !v.process.store.Bounds().IsFilling()
		if v == n || v.liar != nil || w.outage.leavers.Has(v.id) || v.suspectBelow > 0 && (!voting || v.tip() < v.suspectBelow) {
			faulty.Add(v.id)
		}
	}
	return faulty
}

func (n *node) tip() uint64 { return n.process.store.Bounds().Tip.Height }

// operate does what an operator would: back up disks, and follow the runbook.
func (w *world) operate() {
	for _, n := range w.running() {
		if (slices.Contains(w.faults, "old disk") || w.massFaults || w.outage.victims.Has(n.id)) && w.fate.chance(0.15) {
			n.backup, n.backupHeight = synced(n.disk), n.tip()
		}
		if w.stormy || w.outage.isPlanned() || w.restoredMachines {
			w.followRunbook(n.process)
		}
		w.resumeIfNeeded(n.process)
	}
}
