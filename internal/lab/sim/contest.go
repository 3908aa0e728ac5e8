package sim

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/net/wire"
)

// contest is a network that schedules one height with malice. Random loss
// hardly ever leaves some validators locked and others not, because repair fills
// the gaps. A contest hides chosen votes however they travel, round after round.
type contest struct {
	height uint64
	rounds []rigging
	hushed bool // nothing signed at a later height gets through
}

// rigging is the plan for one round. Just a quorum sees the seal, so hiding
// any one of its votes leaves a validator with enough votes to move on, and
// too few to lock or to commit.
type rigging struct {
	blind chain.Set // do not see the seal
	// For each vote: who sees all of them, and whose the others do not see.
	informed, hidden [chain.Pass + 1]chain.Set
}

// contested returns the height that a contest would rig if it began now.
func (w *world) contested() uint64 { return w.witness.height + 2 }

func (w *world) startContest() {
	if w.contest != nil {
		return
	}
	c := &contest{height: w.contested()}
	for range oneOf(w.fate, 1, 1, 2, 2, 3, 5) {
		c.rounds = append(c.rounds, w.rig())
	}
	w.hold(c)
}

// loneCommit lets one validator commit a block and sign at the next height,
// unknown to all the others, and then wipes its disk. That is the worst case for its floor.
func (w *world) loneCommit(p *process) {
	if w.contest != nil || !p.validates() {
		return
	}
	var r rigging
	for _, n := range w.validatorsAt(w.contested()) {
		r.informed[chain.Prevote].Add(n.id)
		r.hidden[chain.Precommit].Add(n.id)
	}
	r.informed[chain.Precommit].Add(p.id)
	c := &contest{height: w.contested(), rounds: []rigging{r}, hushed: true}
	w.hold(c)
	w.every(w.fate, w.interval/10, func() bool {
		if w.contest == c && !p.dead && w.witness.last[p.id].Height > c.height && w.tolerates(p.node) {
			w.note("lost a lone commit", "%s", p.node)
			w.loseDisk(p, audit.EmptyDisk)
		}
		return w.contest == c && !p.dead
	})
}

// hold keeps a contest going until its height is over or its time is up.
func (w *world) hold(c *contest) {
	w.contest = c
	deadline := w.now + 2*w.interval + time.Duration(len(c.rounds)+1)*2*time.Second
	w.every(w.fate, w.interval/4, func() bool {
		behind := func(n *node) bool { return n.validates() && n.tip() < c.height }
		if w.contest == c && (w.now > deadline || !slices.ContainsFunc(w.running(), behind)) {
			w.contest = nil
		}
		return w.contest == c
	})
}

func (w *world) rig() (r rigging) {
	r.blind = w.minority(nil)
	everybodyLocks := w.fate.chance(0.4)
	for _, step := range []chain.Step{chain.Prevote, chain.Precommit} {
		r.hidden[step] = w.minority(r.blind)
		r.informed[step] = slices.Clone(r.hidden[step])
		share := oneOf(w.fate, 0, 0, 0.3)
		for _, n := range w.validatorsAt(w.contested()) {
			if step == chain.Prevote && everybodyLocks && !r.blind.Has(n.id) || w.fate.chance(share) {
				r.informed[step].Add(n.id)
			}
		}
	}
	w.log("rigged: %v are blind; %v see the prevotes of %v; %v see the precommits of %v", members(r.blind),
		members(r.informed[chain.Prevote]), members(r.hidden[chain.Prevote]),
		members(r.informed[chain.Precommit]), members(r.hidden[chain.Precommit]))
	return r
}

func members(s chain.Set) []int { return slices.Collect(s.All()) }

// minority picks as many validators outside a set as stay under a third of the power.
func (w *world) minority(outside chain.Set) (s chain.Set) {
	var power uint64
	ch := w.chain.CharterAt(w.contested())
	for _, i := range w.fate.Perm(len(ch.Validators)) {
		if id := w.member(w.contested(), i).id; !outside.Has(id) && !ch.IncludesHonest(power+ch.Validators[i].Power) {
			s.Add(id)
			power += ch.Validators[i].Power
		}
	}
	return s
}

// censor returns what a validator may see of a message, or nil.
func (c *contest) censor(to *node, m wire.Message) wire.Message {
	if !to.validates() {
		return m
	}
	if c.hushed && slices.ContainsFunc(wire.Statements(m), func(s chain.Statement) bool { return s.Height > c.height }) {
		return nil
	}
	switch m := m.(type) {
	case *wire.Seal:
		if r := c.rigging(m.Statement.Position); r != nil && r.blind.Has(to.id) {
			return nil
		}
	case *wire.Votes:
		seen := slices.DeleteFunc(slices.Clone(m.Votes), func(vote chain.Statement) bool {
			signer := to.world.member(vote.Height, vote.Signer)
			return signer != nil && c.hides(to, vote.Position) && c.rigging(vote.Position).hidden[vote.Step].Has(signer.id)
		})
		if len(seen) == 0 {
			return nil
		}
		return &wire.Votes{Votes: seen}
	case *wire.Quorum:
		if c.hides(to, m.Proof.Certificate.Position) {
			return nil
		}
	case *wire.SyncReply:
		if slices.ContainsFunc(m.Blocks, func(b wire.Block) bool { return c.hides(to, b.Proof.Certificate.Position) }) {
			return nil
		}
	}
	return m
}

func (c *contest) rigging(at chain.Position) *rigging {
	if at.Height != c.height || at.Round >= len(c.rounds) {
		return nil
	}
	return &c.rounds[at.Round]
}

func (c *contest) hides(from *node, at chain.Position) bool {
	r := c.rigging(at)
	return r != nil && !r.informed[at.Step].Has(from.id)
}
