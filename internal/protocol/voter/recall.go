package voter

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Handshake is how the caller takes part in the questions that come before signing, and gives the operator's orders. The rules are in handshake.go.
// It is a second face of the [Voter], which must hold no pointer to itself, or the model checker could not copy it.
type Handshake Voter

// Handshake returns that face.
func (v *Voter) Handshake() *Handshake { return (*Handshake)(v) }

// Asking reports whether answers are still needed.
func (v *Handshake) Asking() bool {
	if v.signer.Mute() != nil {
		return false
	}
	return v.handshake.purpose != settled || v.signer.Loss().Unbounded || v.handshake.fence.mayHaveBegun(&v.seat) || v.handshake.lacksAnswers(&v.seat)
}

// Question returns what to ask a member of [chain.Charter.Lineup], or nil if it has answered.
func (v *Handshake) Question(validator int) *wire.RecoveryRequest {
	if v.signer.Mute() != nil {
		return nil
	}
	return v.handshake.question(&v.seat, validator)
}

// Answer answers a validator's question, whatever our own state: syncing and
// silent validators remember too. The tip is the highest commit that we know, or nil.
func (v *Handshake) Answer(validator int, question *wire.RecoveryRequest, tip *chain.Proof) *wire.RecoveryResponse {
	var highest uint64
	if tip != nil {
		highest = tip.Header.Height
	}
	answer := &wire.RecoveryResponse{
		Nonce: question.Nonce, Own: v.signer.Observations.Of(validator).Statements(), Tip: tip, Polka: v.LockProof(),
		Unsure: v.handshake.isUnsure(&v.seat, highest), Reach: reachOf(v.signer), Forgetful: v.handshake.isForgetful(&v.seat),
	}
	if question.Start != 0 {
		answer.Run, answer.Sweep, answer.Restored = v.handshake.run, question.Sweep, v.handshake.wait.witnesses.restored.Has(v.signer.Self())
		answer.Polka, answer.Proved = latestPolka(&v.seat), v.handshake.vouch(&v.seat, highest)
		// A record that is only one block ahead of the highest commit has the lock with which that can be decided again.
		if v.handshake.lack(&v.seat) != (Lack{}) || v.signer.Height() > highest+2 {
			answer.Sweep = wire.KnowsOfMore
		}
	}
	if question.Lacks != nil {
		shorten(answer, *question.Lacks)
	}
	return answer
}

// TakeResponse takes a validator's answer. It returns the answer's commit if that
// is higher than any so far, and otherwise zero. An error means that the answer is forged.
func (v *Handshake) TakeResponse(from int, answer *wire.RecoveryResponse) (tip chain.Certified, err error) {
	if from >= len(v.charter.Validators) { // A newcomer is part of no quorum yet, and the caller has taken its commit.
		if v.handshake.awaits(from, answer) {
			v.handshake.wait.hear(&v.seat, from, &wire.RecoveryResponse{Run: answer.Run, Sweep: answer.Sweep})
		}
		return tip, nil
	}
	if answer.Again {
		v.handshake.fence.noteAskedBefore(&v.seat, from)
	}
	if answer.Polka != nil {
		if err := (*Voter)(v).Report(from, *answer.Polka); err != nil {
			return tip, err
		}
		if err := v.keepIfEarly(from, answer); err != nil {
			return tip, err
		}
	}
	return v.handshake.hear(&v.seat, from, answer)
}

// keepIfEarly keeps the polka of an answer to a recovery or a wait, if its height is not open yet.
func (v *Handshake) keepIfEarly(from int, answer *wire.RecoveryResponse) error {
	if h := &v.handshake; h.purpose != recovering && !h.wait.isOn() || !h.awaits(from, answer) || answer.Polka.Header.Height <= v.next.Height() {
		return nil
	}
	polka, err := v.charter.CertifyPolka(*answer.Polka)
	if err == nil {
		v.early = append(slices.DeleteFunc(v.early, func(e earlyPolka) bool { return e.from == from }), earlyPolka{from, polka})
	}
	return err
}

// NoteLossNotices takes validators' word that they cannot vouch for their records. An error means that one is forged.
func (v *Handshake) NoteLossNotices(from int, m *wire.LossNotices) error {
	for _, lossNotice := range m.LossNotices {
		if lossNotice.Signer == from {
			v.handshake.fence.lossNotices.noteSender(&v.seat, from, lossNotice.Height)
		}
		if err := v.handshake.fence.lossNotices.add(&v.seat, lossNotice); err != nil {
			return err
		}
	}
	return nil
}

// NoteVoting takes the height of a statement that a validator has sent as its own. It need not have been verified.
func (v *Handshake) NoteVoting(from int, height uint64) {
	if l := &v.handshake.fence.lossNotices; l.reached != nil && l.reached[from] > 0 {
		l.noteSender(&v.seat, from, height)
	}
}

// NoteSession sees each new session with a validator. If that has yet to answer, its answer may now come
// from another run, on another disk. So it must show again how far it has come.
func (v *Handshake) NoteSession(validator int) {
	f := &v.handshake.fence
	if l := &f.lossNotices; l.reached != nil && !f.told.Has(validator) {
		l.reached[validator], l.met[validator] = min(l.reached[validator], 1), min(l.met[validator], 1)
	}
}

// NoteIsolation takes the news that the last session with another validator has ended.
func (v *Handshake) NoteIsolation() { v.handshake.noteIsolation(&v.seat) }

// OwesLossNotice reports whether the loss notice of our start, which must go before any answer, has yet to be signed.
// The highest commit that is known shows that this is not the launch, whatever our clock and our disk say.
func (v *Handshake) OwesLossNotice(highest uint64) bool {
	return v.handshake.owesFirstLossNotice(&v.seat, highest)
}

// Introduce signs that loss notice. It returns what must be sent to every validator, since the Voter may not run for a long time.
func (v *Handshake) Introduce(w World) *wire.LossNotices {
	l := &v.handshake.fence.lossNotices
	l.admit(&v.seat, w)
	return &wire.LossNotices{LossNotices: []wire.LossNotice{l.own(&v.seat, l.admitted)}}
}

// NoteCommits takes the highest height for which any peer, a follower too, has shown a commit, and our own
// vote in such a commit, or nil. If a quorum was restored from backups, only these show that our record is old.
func (v *Handshake) NoteCommits(highest uint64, own *chain.Verified) {
	v.handshake.noteCommits(&v.seat, highest, own)
}

// NoteBlock sees each block that is committed.
func (v *Handshake) NoteBlock(c chain.Certified) {
	v.handshake.noteBlock(c.Header())
	v.handshake.fence.lossNotices.noteBlock(c.Header())
}

// Confirmed reports whether a quorum has answered since the start, or since the order to recover.
func (v *Handshake) Confirmed() bool { return v.handshake.confirmed(&v.seat) }

// Recover is the operator's way out when the quorum needs a validator that has
// lost its record, or the blobs of its lock. It trusts the peers' memory in their
// place, and reports whether there is anything to recover from. It waits for the
// answer of every validator but those that the operator has named as lost for good.
func (v *Handshake) Recover(w World, lost chain.Set) bool {
	return v.signer.Mute() == nil && v.handshake.beginRecovery(&v.seat, w, lost)
}

// IsBeyondRecovery reports whether a recovery would be refused, since it would give up blocks that the validator knows of, or that an absent node may have.
func (v *Handshake) IsBeyondRecovery(w World) bool { return v.handshake.isBeyondRecovery(&v.seat, w) }

// LostCommit returns the height of a block that the validator has committed and that nobody shows any more, if there is one.
func (v *Handshake) LostCommit() (uint64, bool) {
	return v.handshake.marked.committed, v.handshake.hasLostACommit(&v.seat)
}

// LatestLock returns the hash of the block at the current height that has the latest polka, in the record or in any answer. It is zero if there is none.
func (v *Handshake) LatestLock() (hash chain.Hash) {
	round := -1
	if lock := v.signer.Lock(v.current.Height()); lock != nil {
		hash, round = lock.Digest, lock.At.Round
	}
	if shown := v.current.Reports().Distinct(); len(shown) > 0 && shown[0].Round() > round {
		hash = shown[0].Hash()
	}
	return hash
}

// Unheard returns the validators for whose answers a recovery waits, or nil.
func (v *Handshake) Unheard() chain.Set {
	if h := &v.handshake; h.purpose == recovering || h.purpose == relocking {
		return everybodyBut(v.charter.Validators, h.answered, h.lost)
	}
	return nil
}

// Withdraw takes back an order to recover that has not been carried out.
func (v *Handshake) Withdraw() {
	if v.handshake.purpose == recovering {
		v.handshake.begin(&v.seat, starting)
	}
}

// StopAwaiting ends the time that [AwaitBlobs] began.
func (v *Handshake) StopAwaiting() { v.handshake.stopAwaiting() }
