package sim

import (
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/validator"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/followerfile"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// massFaults strike any number of validators at once, and not only as many as may be faulty.
var massFaults = []fault{
	{"reboots", (*world).rebootMany},
	{"lost data", func(w *world, p *process) { w.restoreMany(p.node, w.loseData) }},
	{"restored machines", func(w *world, p *process) { w.restoreMany(p.node, w.restoreMachine) }},
}

// drawMassFaults adds some to a storm. Beside liars a restored machine counts as faulty, so it is left to the usual faults there.
func (s *scenario) drawMassFaults(d dice) {
	kinds := massFaults
	if len(s.liars) > 0 {
		kinds = kinds[:2]
	}
	for range 1 + d.IntN(3) {
		s.faults = append(s.faults, oneOf(d, kinds...).name)
	}
	s.massFaults, s.lengthened = true, true
}

// some draws any number of the running honest validators, except one.
func (w *world) some(except *node) (nodes []*node) {
	share := oneOf(w.fate, 0.5, 0.8, 1)
	for _, n := range w.running() {
		if n.validates() && n != except && w.fate.chance(share) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (w *world) rebootMany(*process) {
	for _, n := range w.some(nil) {
		n.process.cutPower(w.downtime())
	}
}

// restoreMany takes the blocks of any number of validators but a keeper, and may cut that one off. It waits for
// a moment at which no block is lost for good, since only the operator's order to give it up could repair that.
func (w *world) restoreMany(keeper *node, lose func(*node)) {
	end := w.now + 2*w.interval
	w.every(w.fate, w.interval/10, func() bool {
		if !w.stormy || w.now > end || !keeper.up() || !keeper.validates() {
			return false
		}
		victims := w.some(keeper)
		if !w.outlasts(keeper, victims) {
			return true
		}
		var lost chain.Set
		for _, n := range victims {
			n.process.cutPower(w.downtime())
			lose(n)
			n.suspectBelow = max(n.suspectBelow, w.witness.height+4)
			lost.Add(n.id)
		}
		if w.chain.IsQuorum(w.chain.Power(lost)) {
			w.note("a quorum has lost its blocks", "%v", members(lost))
		}
		if w.fate.chance(0.7) {
			w.block(4*w.downtime(), func(from, to *node) bool { return from == keeper || to == keeper })
		}
		return false
	})
}

// outlasts reports whether the blobs of every block that is or may yet be decided stay with a validator that is not among the victims.
func (w *world) outlasts(keeper *node, victims []*node) bool {
	isWhole := func(n *node) bool {
		return n.liar == nil && n.up() && !n.rotted && !n.indexHarmed && n.tip() >= n.suspectBelow && !slices.Contains(victims, n)
	}
	var whole chain.Set
	for _, n := range w.validators() {
		if isWhole(n) {
			whole.Add(n.id)
		}
	}
	for b := range w.witness.prevotes {
		if b.height > w.witness.height && !b.digest.IsZero() && w.witness.outbid(chain.Statement{Position: chain.Position{Height: b.height}}, b.digest, b.round) {
			return w.chain.IncludesHonest(w.chain.Power(whole))
		}
	}
	return isWhole(keeper) && keeper.tip() == w.witness.height
}

// olderDisk gives a stopped node its backup, or an empty disk.
func (w *world) olderDisk(n *node) {
	if n.disk, n.found = vfs.NewCrashableMem(), audit.EmptyDisk; n.backup != nil && w.fate.chance(0.7) {
		n.disk, n.found = synced(n.backup), audit.OldDisk
	}
}

// loseData leaves the second copy of the signing record, so the validator has no excuse for forgetting anything.
func (w *world) loseData(n *node) {
	record, err := durable.ReadFile(n.disk, copyPath)
	if err != nil {
		return // It died in its first start.
	}
	w.olderDisk(n)
	check(durable.MkdirAll(n.disk, path.Dir(copyPath)))
	check(must(durable.Replace(n.disk, copyPath, record)).Close())
	n.lostData = true
}

func (w *world) restoreMachine(n *node) {
	if n.backup == nil || n.backupHeight == 0 {
		w.loseData(n)
		return
	}
	n.disk, n.found = synced(n.backup), audit.OldDisk
	n.forgot, w.restoredMachines = true, true
}

const followersDir = "followers"

// followers opens the record of them on the process's disk.
func (p *process) followers() *validator.FollowerRecord {
	copies := followerfile.Copies{FS: p.fs.FS, Folders: []string{followersDir}}
	list, _ := copies.Read(p.store.Bounds().Tip.Uptime) // The list says if it is lost.
	return &validator.FollowerRecord{List: list, Keep: func(list []followerfile.Follower) {
		if !p.dead {
			check(errors.Join(durable.MkdirAll(copies.FS, followersDir), copies.Write(list)))
		}
	}}
}

// restoreNoteOn returns the copies of the note of a restore on a disk.
func restoreNoteOn(disk vfs.FS) restorenote.Copies {
	return restorenote.Copies{FS: disk, Folders: []string{path.Dir(logPath), path.Dir(copyPath)}}
}

// restoreNote opens the one on the process's disk.
func (p *process) restoreNote() *restorenote.Kept {
	copies := restoreNoteOn(p.fs.FS)
	note, _ := copies.Read(p.world.nextEra()) // A damaged one counts.
	return &restorenote.Kept{Note: note, Copies: copies, Present: p.world.nextEra}
}

// nextEra stands for the date, since the simulator's orders are numbered in turn.
func (w *world) nextEra() (era chain.Era) {
	for _, n := range w.nodes {
		era = max(era, n.order.Era)
	}
	return max(era, w.chain.NewestEra()) + 1
}

// launch has the operator run barge resume if a validator is missing before the first block, unless a disk has been lost by then.
// As a real one would, it gives one order at a time, and some time to validators that are honest and run.
func (w *world) launch() {
	const patience = 2 * time.Second
	var due time.Duration
	w.every(w.diceFor(45), 20*time.Millisecond, func() bool {
		if w.witness.height > 0 || slices.ContainsFunc(w.nodes, func(n *node) bool { return n.forgot }) {
			return false
		}
		for _, n := range w.validators() {
			if w.now < due || n.liar != nil || !n.up() || n.process.log.Proved() {
				continue
			}
			order := n.process.replica.Status().Resume
			mayYetAnswer := func(v *node) bool { return order.Without.Has(v.id) && v.liar == nil && v.up() }
			if order != nil && w.now > timing.Launch/2 && (w.now > patience || !slices.ContainsFunc(w.validators(), mayYetAnswer)) {
				n.process.resume(*order)
				due = w.now + patience
			}
		}
		return true
	})
}

// resumeIfNeeded runs barge resume if a status says so, and all that are missing lie or have left.
// It does not if a third of the power is honest and proved, since the promise is that no operator is needed then.
func (w *world) resumeIfNeeded(p *process) {
	s := p.replica.Status()
	if s.Doubts.IsUnwitnessed {
		w.summon(slices.DeleteFunc(slices.Clone(w.validators()), func(n *node) bool { return !n.left })...)
	}
	if s.Resume == nil || !strings.Contains(s.Reason, "run barge resume") {
		return
	}
	if slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.isFaulty() && slices.Contains(s.Followers, n.contact.Name) }) {
		return
	}
	var proved chain.Set
	ch := p.replica.Charter()
	for i, v := range ch.Lineup() {
		n := w.byKey[v.Key]
		if s.Resume.Without.Has(i) && !n.isFaulty() {
			return
		}
		if i < len(ch.Validators) && !n.isFaulty() && n.up() && n.process.log.Proved() && !n.forgot && !n.lostData {
			proved.Add(i)
		}
	}
	if !ch.IncludesHonest(ch.Power(proved)) {
		w.note("operator resumes", "%s", p.node)
		p.resume(*s.Resume)
	}
}

// summon has the operator start some absent validators, for whose answers restored ones wait. They go away again once nobody does,
// so that the others must still go on without them.
func (w *world) summon(absent ...*node) {
	isAwaited := func() bool {
		return slices.ContainsFunc(w.running(), func(n *node) bool {
			return n.process.replica.Status().Doubts.IsUnwitnessed && !slices.Contains(absent, n)
		})
	}
	for _, n := range absent {
		if n.process != nil {
			continue
		}
		w.note("operator starts a witness", "%s", n)
		left := n.left
		n.left = false
		n.start(nil)
		n.left = left
		p := n.process
		w.every(w.diceFor(45), 5*time.Millisecond, func() bool {
			if p != nil && !p.dead && !isAwaited() {
				p.kill(time.Hour)
			}
			return p != nil && !p.dead
		})
	}
}

func (p *process) resume(order chain.Resume) {
	ch := p.replica.Charter()
	signed := ch.SignResume(p.world.operatorOf(ch), order)
	p.do(func() {
		if p.replica.Charter() == ch {
			p.replica.Operator().Resume(signed)
		}
	})
}
