package voter

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// witnesses is the part of a wait that heeds the notes of restores. A validator with a note knows that its disk has gone back,
// so its answer does not show where the chain ends. It counts each answer, also of those whom the operator has excused.
type witnesses struct {
	restored chain.Set // the validators with a note, by their latest answers; this one too
	heard    chain.Set // of the lineup
	proved   chain.Set // by their latest answers, in sessions that last
	knowing  chain.Set // whose latest answers say that the chain went further than they can show
	follower bool      // One without a note has shown its highest commit.
}

func (w *witnesses) hear(from int, answer *wire.RecoveryResponse) {
	w.heard.Add(from)
	w.follower = w.follower || answer.Witnessed
	include(&w.restored, from, answer.Restored)
	include(&w.proved, from, answer.Proved != nil)
	include(&w.knowing, from, answer.Sweep == wire.KnowsOfMore)
}

func include(set *chain.Set, member int, isIn bool) {
	if isIn {
		set.Add(member)
	} else if set.Has(member) {
		set.Remove(member)
	}
}

// powerWithoutNotes returns that of the validators which have answered, and have no note.
func (w *witnesses) powerWithoutNotes(s *seat) (power uint64) {
	for i, v := range s.charter.Validators {
		if (w.heard.Has(i) || i == s.signer.Self()) && !w.restored.Has(i) {
			power += v.Power
		}
	}
	return power
}

// Unwitnessed describes a wait that no word of the operator ends, since an absent node may have later blocks. Only an order gives those up.
type Unwitnessed struct {
	Restored     chain.Set
	Absent       chain.Set // of the lineup
	Knowing      chain.Set
	HasNoWitness bool // Every node that has been heard has a note.
}

// unwitnessed is [wait.lackOfWitnesses], unless a proved third is there. That ends the wait by itself once this validator takes part in the rounds.
func (u *wait) unwitnessed(s *seat, h *handshake) *Unwitnessed {
	if s.charter.IncludesHonest(s.charter.Power(u.witnesses.proved)) {
		return nil
	}
	return u.lackOfWitnesses(s, h)
}

// lackOfWitnesses returns nil if the answers make a quorum without those that have notes. Otherwise nobody is excused:
// everybody for whom a reboot waits must have been heard, and among those one without a note.
func (u *wait) lackOfWitnesses(s *seat, h *handshake) *Unwitnessed {
	w := &u.witnesses
	if !u.isOn() || h.echoed || w.restored.Len() == 0 || s.charter.IsQuorum(w.powerWithoutNotes(s)) {
		return nil
	}
	heard := slices.Clone(w.heard)
	heard.Add(s.signer.Self())
	lack := Unwitnessed{Restored: w.restored, Absent: everybodyBut(s.charter.Lineup(), heard, nil), HasNoWitness: !w.follower && w.powerWithoutNotes(s) == 0}
	if w.knowing.Len() > 0 && h.lack(s) == (Lack{}) { // Otherwise they lack what it does, and its own traces say what may be given up.
		lack.Knowing = w.knowing
	}
	if lack.Absent == nil && lack.Knowing == nil && !lack.HasNoWitness && u.followers.short() == 0 && len(u.contacts) == 0 {
		return nil
	}
	return &lack
}

// noteLoss has a start that is not proved take a lost record for a note, and reports whether that is news.
func (u *wait) noteLoss(s *seat) bool {
	if !u.isOn() || u.witnesses.restored.Has(s.signer.Self()) {
		return false
	}
	u.witnesses.restored.Add(s.signer.Self())
	return true
}

// NoteRestore takes the news that the validator has lost its home, and reports whether the caller must write the note.
func (v *Handshake) NoteRestore() bool { return v.handshake.wait.noteLoss(&v.seat) }

// Unwitnessed returns nil unless the wait of this start can end only with more nodes, or by an order.
func (v *Handshake) Unwitnessed() *Unwitnessed {
	if h := &v.handshake; h.purpose == starting && !h.hasQuorum(&v.seat) {
		return nil
	}
	return v.handshake.wait.unwitnessed(&v.seat, &v.handshake)
}

// NoteDeparture takes the news that the session with a validator has ended.
func (v *Handshake) NoteDeparture(validator int) {
	include(&v.handshake.wait.witnesses.proved, validator, false)
}

// NoteWitness takes the news that a follower without a note has shown its highest commit.
func (v *Handshake) NoteWitness() { v.handshake.wait.witnesses.follower = true }
