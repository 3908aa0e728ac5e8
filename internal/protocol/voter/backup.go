package voter

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// backup holds back a validator that barge restore has put back. It has forgotten its votes, and with others like it those may have decided
// blocks that only an absent node has. A witness that was down or cut off looks just like one that was there until the end.
// So it recovers only once every validator has answered, and those with intact records include a signer of every certificate.
// Otherwise it votes again only once the others have moved the chain, or in a new era.
type backup struct {
	isRestored bool
	intact     chain.Set // the validators whose latest answers show neither a note nor a lost record
}

// begin takes a blank record for a lost one, since no peer may remember a vote that would show it.
func (b backup) begin(s *seat, h *handshake) {
	if b.isRestored && h.wait.isOn() && s.signer.Height() == 0 && s.signer.Floor() == 0 && !s.signer.Loss().Unbounded {
		h.forgot = 1
	}
}

func (b *backup) hear(from int, answer *wire.RecoveryResponse) {
	if b.isRestored {
		include(&b.intact, from, !answer.Restored && !answer.Forgetful && !answer.Unsure)
	}
}

// needsOthers reports whether the validator sits out, and no recovery helps it. An echo shows that the chain has moved.
func (b backup) needsOthers(s *seat, h *handshake) bool {
	if !b.isRestored || h.echoed {
		return false
	} else if h.isLost(s) || s.isFloored() {
		// Nobody is excused, since a single liar could otherwise hide the blocks of those that are left out.
		return !h.wait.isOn() || !b.isNeededByAThird(s) || everybodyBut(s.charter.Validators, h.answered, nil) != nil
	}
	return h.wait.isOn() && b.hasRecovered(s) && !s.charter.IncludesHonest(s.charter.Power(b.intact))
}

// awaitsRecovery reports whether the validator sits out, and the intact third may need it to recover.
func (b backup) awaitsRecovery(s *seat, h *handshake) bool {
	return b.isRestored && !h.echoed && s.isFloored() && b.isNeededByAThird(s)
}

// needsVouchers reports whether only a proved third can end the wait. A recovery then lets the validator pass, and no more.
// It votes once that third has left the rounds in which a forgotten vote could still decide a block.
//
// At a launch every record is blank, and looks lost until a quorum has answered its owner. So there the notes alone say whom to wait for.
func (b backup) needsVouchers(s *seat, h *handshake) bool {
	return b.isRestored && (b.isNeededByAThird(s) || b.hasRecovered(s) || s.current.Height() == 1 && isAThirdButNoQuorum(s.charter, h.wait.witnesses.powerWithoutNotes(s)))
}

// isNeededByAThird reports whether those with intact records share a member with every quorum, and are no quorum themselves.
func (b backup) isNeededByAThird(s *seat) bool {
	return isAThirdButNoQuorum(s.charter, s.charter.Power(b.intact))
}

func isAThirdButNoQuorum(charter *chain.Charter, power uint64) bool {
	return charter.IncludesHonest(power) && !charter.IsQuorum(power)
}

func (backup) hasRecovered(s *seat) bool { return s.signer.Loss().Recovered >= s.current.Height() }

// HasRecovered reports whether a recovery has replaced the record at the current height. The validator may still wait for others to recover.
func (v *Handshake) HasRecovered() bool {
	return v.backup.hasRecovered(&v.seat) && !v.handshake.isLost(&v.seat) && !v.isFloored()
}

// NeedsOthers reports whether the validator was restored from a backup, and by the answers so far only the others or an order can move the chain.
func (v *Handshake) NeedsOthers() bool { return v.backup.needsOthers(&v.seat, &v.handshake) }
