package sim

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// amnesia decides from the record what promise 4 excuses in a validator that has lost
// its disk, and charges that to f. Whether a second signature is excused is left to package audit.
type amnesia struct {
	world *world

	signed        map[claim]bool         // without their digests
	precommits    map[ballot]chain.Set   // for blocks, with the round left out
	holders       map[claim][]*process   // that a precommit for a block has reached
	handshakes    map[*node]*questioning // the latest of each validator
	released      map[*node]uint64       // the height of the last lock that it released
	relocked      map[*process]ballot    // the last bare lock for which it got the polka and the blobs
	lockedAtStart map[*process]uint64    // the height at which its wait ended, where it may take any lock that it was shown
	charged       chain.Set
}

// questioning is one round of a validator's questions.
type questioning struct {
	nonce    uint64
	calm     bool
	answered []*process // honest ones
	tip      uint64     // the highest in their answers
}

func newAmnesia(w *world) *amnesia {
	return &amnesia{
		world: w, signed: map[claim]bool{}, precommits: map[ballot]chain.Set{}, holders: map[claim][]*process{},
		handshakes: map[*node]*questioning{}, released: map[*node]uint64{}, relocked: map[*process]ballot{}, lockedAtStart: map[*process]uint64{},
	}
}

func isLock(s chain.Statement) bool { return s.Step == chain.Precommit && !s.Digest.IsZero() }

// sent sees what an honest node sends. One that started with nothing can be locked only by a precommit of its own, or by a recovery that has the blobs.
func (a *amnesia) sent(p *process, m wire.Message) {
	var lock *chain.Proof
	switch m := m.(type) {
	case *wire.RecoveryRequest:
		// A question with the complement of the nonce is one whose answer does not count.
		if q := a.handshakes[p.node]; q == nil || q.nonce != m.Nonce && q.nonce != ^m.Nonce && q.nonce+1 != ^m.Nonce {
			a.handshakes[p.node] = &questioning{nonce: m.Nonce, calm: a.world.isUndisturbed()}
		}
	case *wire.RecoveryResponse:
		lock = m.Polka
	case *wire.Quorum:
		if m.Proof.Certificate.Step == chain.Prevote {
			lock = &m.Proof
		}
	}
	if lock == nil || !p.blank || a.lockedAtStart[p] == lock.Header.Height {
		return
	}
	if block := (ballot{height: lock.Header.Height, digest: lock.Certificate.Digest}); !a.precommits[block].Has(p.id) && a.relocked[p] != block {
		a.world.fail("%s is locked on block %s, which it never precommitted", p.node, short(lock.Certificate.Digest))
	}
}

// noteSigned sees each distinct statement of an honest validator once.
func (a *amnesia) noteSigned(n *node, s chain.Statement) {
	if isLock(s) {
		b := ballot{height: s.Height, digest: s.Digest}
		voters := a.precommits[b]
		voters.Add(n.id)
		a.precommits[b] = voters
	}
	slot := claim{signer: n.id, at: s.Position}
	if a.signed[slot] {
		if !a.isBeyondF() {
			a.world.fail("%s signed %s twice, although liars and lost disks hold under a third of the power", n, s.Position)
		}
		a.charge(n, "a second signature")
	}
	a.signed[slot] = true
}

// arrived sees what an honest validator tells another.
func (a *amnesia) arrived(from, to *process, m wire.Message) {
	if answer, ok := m.(*wire.RecoveryResponse); ok {
		if q := a.handshakes[to.node]; q != nil && q.nonce == answer.Nonce {
			if q.answered = append(q.answered, from); answer.Tip != nil {
				q.tip = max(q.tip, answer.Tip.Header.Height)
			}
		}
	}
	for _, s := range wire.Statements(m) {
		if a.world.member(s.Height, s.Signer) == from.node && isLock(s) {
			c := claim{from.id, s.Position, s.Digest}
			a.holders[c] = append(a.holders[c], to)
		}
	}
}

// noteRelease fails the run if a peer that answered could have supplied the lock, and nothing kept it from doing so.
func (a *amnesia) noteRelease(n *node, height uint64) {
	w, q := a.world, a.handshakes[n]
	a.released[n] = height
	lock := w.witness.locks[n.id]
	for _, peer := range q.answered {
		held := w.witness.locks[peer.id]
		if q.calm && !peer.forgot && !peer.rotted && held.Height == height && held.Position == lock.Position {
			w.fail("%s released its lock, though %s answered and holds it too", n, peer.node)
		}
	}
}

// excusesLostLock reports whether a validator may vote against its lock: it has released it, or it has lost its disk
// and no honest peer that answered it had been sent the precommit. That counts against f if others precommitted the block too.
func (a *amnesia) excusesLostLock(n *node, lock chain.Statement) bool {
	holds := func(peer *process) bool {
		return slices.Contains(a.holders[claim{n.id, lock.Position, lock.Digest}], peer)
	}
	if a.released[n] != lock.Height && (!n.forgot || slices.ContainsFunc(a.handshakes[n].answered, holds)) {
		return false
	}
	if a.precommits[ballot{height: lock.Height, digest: lock.Digest}].Len() > 1 {
		a.charge(n, "a lost lock")
	}
	return true
}

// excusesFloor reports whether a floor may be below a height that the validator had signed in. That takes
// liars and lost disks beyond f, and answers in which no honest peer showed how far the chain had come.
// Even so it must be one that the validator does not yet rely on, unless the operator has recovered somebody.
// After machines were restored beyond f, only such a floor is excused.
func (a *amnesia) excusesFloor(n *node, signed uint64) bool {
	w := a.world
	if w.restoredMachines {
		return a.awaitsItsFloor(n)
	}
	return w.outage.isPlanned() && w.plot.members().Len() > 0 && a.isBeyondF() && a.handshakes[n].tip+2 < signed &&
		(w.coverage[replica.Recovered.String()] > 0 || a.awaitsItsFloor(n))
}

// awaitsItsFloor reports whether a validator's disk says that it signs nothing, at any height, until more have answered.
func (a *amnesia) awaitsItsFloor(n *node) bool {
	log, frames, err := n.openLog(synced(n.disk), nil)
	check(err)
	defer log.Close()
	ch := n.process.replica.Charter()
	return must(signer.Open(ch, a.world.votingKeyOf(ch.Validators[ch.IndexOf(n.contact.Key)]), log, frames)).Loss().Unbounded
}

// isBeyondF reports whether the liars and the validators that have lost a disk hold a third of the power.
func (a *amnesia) isBeyondF() bool {
	w := a.world
	faulty := slices.Clone(w.plot.members())
	for _, v := range w.validators() {
		if v.forgot {
			faulty.Add(v.id)
		}
	}
	return w.chain.IncludesHonest(w.chain.Power(faulty))
}

// charge counts a validator among the faulty. Once they hold a third of the power nothing is promised, so an outage ends there.
func (a *amnesia) charge(n *node, what string) {
	w := a.world
	w.note("charged to f: "+what, "%s", n)
	a.charged.Add(n.id)
	faulty := slices.Clone(a.charged)
	for _, l := range w.plot.liars {
		if l.node.validates() {
			faulty.Add(l.node.id)
		}
	}
	if w.outage.isPlanned() && !w.beyondF && w.chain.IncludesHonest(w.chain.Power(faulty)) {
		w.note("ended beyond f", "%v", members(faulty))
		w.beyondF = true
	}
}
