package sim

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/net/wire"
)

// outage is a run in which only barge recover can keep the chain going. Just under a third of
// the power leaves for good, and validators that the quorum then needs lose their disks.
type outage struct {
	leavers chain.Set // The honest ones die, and the liars stop voting for blocks.
	victims chain.Set // They too hold less than a third, or a commit could be lost with them.
}

// drawOutage adds to the liars as many validators as a quorum can spare, and picks victims among the rest.
func (s *scenario) drawOutage(d dice) {
	g := s.network()
	var o outage
	for i := range s.powers {
		if s.liars[i] != nil {
			o.leavers.Add(i)
			s.liars[i] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.liars[i], drawTactics(d, recoveryTactics)))))
		}
	}
	for _, i := range d.Perm(len(s.powers)) {
		switch {
		case o.leavers.Has(i):
		case !g.IncludesHonest(g.Power(o.leavers) + s.powers[i]):
			o.leavers.Add(i)
		case !g.IncludesHonest(g.Power(o.victims) + s.powers[i]):
			o.victims.Add(i)
		}
	}
	if o.victims.Len() > 0 {
		s.outage, s.stormLength, s.lengthened = o, s.stormLength+12*s.interval, true
	}
}

func (o outage) isPlanned() bool { return o.victims.Len() > 0 }

// planOutage rigs a height, so that the outage begins when a victim knows something that hardly anybody else does.
func (w *world) planOutage() {
	first := w.nodes[oneOf(w.fate, members(w.outage.victims)...)]
	c := &contest{height: w.witness.height + 2, rounds: make([]rigging, 1)}
	r := &c.rounds[0]
	var everybody chain.Set
	for _, n := range w.validators() {
		everybody.Add(n.id)
	}
	moment := oneOf(w.fate, "at any time", "at a lone commit", "at a lone lock", "at a secret lock", "at a shared lock", "at a secret polka")
	reached := func() bool { return w.witness.locks[first.id].Height >= c.height }
	r.hidden[chain.Prevote] = everybody
	r.informed[chain.Prevote].Add(first.id)
	switch moment {
	case "at any time":
		c.rounds, reached = nil, func() bool { return w.fate.chance(0.05) }
	case "at a lone commit":
		r.informed[chain.Prevote], r.hidden[chain.Precommit], c.hushed = everybody, everybody, true
		r.informed[chain.Precommit].Add(first.id)
		reached = func() bool { return w.witness.last[first.id].Height > c.height }
	case "at a secret lock":
		r.hidden[chain.Precommit].Add(first.id)
	case "at a shared lock":
		r.informed[chain.Prevote].Add(w.fate.IntN(len(w.powers)))
	case "at a secret polka":
		r.informed[chain.Prevote] = nil
		reached = func() bool { return w.witness.hasPolka(c.height) }
	}
	w.hold(c)
	w.every(w.fate, w.interval/20, func() bool {
		if !w.stormy || !first.up() || w.contest == c && !reached() {
			return w.stormy
		}
		if w.contest != c {
			moment = "at any time"
		}
		w.note("outage "+moment, "of %s", first)
		w.beginOutage(first)
		return false
	})
}

func (w *world) beginOutage(first *node) {
	for id := range w.outage.leavers.All() {
		n := w.nodes[id]
		if n.left = true; n.liar == nil && n.up() {
			n.process.cutPower(0)
		}
	}
	w.ruin(first.process)
	if c := w.contest; c != nil {
		w.after(w.downtime(), func() {
			if w.contest == c {
				w.contest = nil
			}
		})
	}
	// The other victims follow, and any of them may be struck again.
	w.every(w.fate, 3*w.interval, func() bool {
		if n := w.nodes[oneOf(w.fate, members(w.outage.victims)...)]; w.stormy && n.up() && (!n.forgot || w.fate.chance(0.2)) {
			w.ruin(n.process)
		}
		return w.stormy
	})
}

// ruin takes from a victim its disk, part of its signing log, or the blobs of its lock.
func (w *world) ruin(p *process) {
	kind := oneOf(w.fate, audit.EmptyDisk, audit.EmptyDisk, audit.OldDisk, audit.DamagedDisk)
	switch {
	case w.fate.chance(0.3) && w.damageLock(p):
	case kind == audit.OldDisk && p.backup == nil:
		w.loseDisk(p, audit.EmptyDisk)
	default:
		w.loseDisk(p, kind)
	}
}

// damageLock restarts a validator with damage to a blob of its lock, if that has one which is long enough to find on the disk.
func (w *world) damageLock(p *process) bool {
	h := w.witness.proposed[w.witness.locks[p.id].Digest]
	if h == nil || len(h.Blobs) == 0 || h.Height != p.tip()+1 || h.Blobs[0].Size < 8 {
		return false
	}
	var blob []byte
	for _, post := range w.clients.posts {
		if i := slices.IndexFunc(post.blobs, h.Blobs[0].Matches); i >= 0 {
			blob = post.blobs[i].Bytes()
		}
	}
	if blob == nil {
		return false
	}
	w.note("lost: a blob of the lock", "%s", p.node)
	p.cutPower(w.downtime())
	p.rotted, p.isSpoilt, p.suspectBelow = true, true, math.MaxUint64
	walk(p.disk, segmentDir, func(_ string, files []string) {
		for _, name := range files {
			writeFile(p.disk, name, bytes.ReplaceAll(readFile(p.disk, name), blob, w.fate.bytes(len(blob))))
		}
	})
	return true
}

// abstains reports whether a liar keeps a message back because it has left. It still helps rounds to fail.
func (l *liar) abstains(m wire.Message) bool {
	forBlock := func(s chain.Statement) bool { return s.Step.IsVote() && !s.Digest.IsZero() }
	return l.node.left && slices.ContainsFunc(wire.Statements(m), forBlock)
}

// followRunbook forces the recovery of a validator whose status says that the quorum needs it. In the storm, it may then crash.
func (w *world) followRunbook(p *process) {
	if !strings.Contains(p.replica.Status().Reason, "Lost signing records") {
		return
	}
	w.note("operator recovers", "%s", p.node)
	var lost chain.Set
	for i, v := range p.replica.Charter().Validators {
		if n := w.byKey[v.Key]; n.left || w.plot.members().Has(n.id) {
			lost.Add(i)
		}
	}
	p.recoverAsTold(lost)
	if w.stormy && w.outage.isPlanned() && w.fate.chance(0.15) {
		w.note("crash in a recovery", "%s", p.node)
		p.fuse = &fuse{writes: w.fate.IntN(4), late: w.fate.chance(0.5), effect: oneOf(w.fate, killAt, cutAt, blackoutAt)}
	}
}

// recoverAsTold forces the recovery only in the place of an order. So a status that asks for barge recover must be right.
func (p *process) recoverAsTold(lost chain.Set) {
	reason := p.replica.Status().Reason
	isForced := !strings.Contains(reason, "run barge recover") || strings.Contains(reason, "--force")
	p.node.wasRecovered = true
	p.do(func() { p.replica.Recover(lost, isForced) })
}

func (p *process) recoverWithout(lost chain.Set) {
	p.node.wasRecovered = true
	p.do(func() { p.replica.Recover(lost, true) })
}
