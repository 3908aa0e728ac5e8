package voter

import (
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
)

// This file keeps one invariant for polkas on trust, whose signers need not have the rows: an honest validator
// that is locked on one has the rows itself, and hands them out. See [consensus.OnTrust].

// RowKeeper is a [World] that can keep rows beside the signing record. Without one, no lock is taken on a polka on trust.
type RowKeeper interface {
	// KeepWithRecord returns once every copy of the record has the rows of a header that get prevotes on trust.
	KeepWithRecord(*chain.Header) error
}

// keepRows comes before a lock. Ours may be the only rows of a polka on trust, so they must last as long as the lock does.
func keepRows(w World, p chain.Polka) error {
	if err := w.MakeDurable(p.Header()); err != nil || !consensus.IsOnTrust(p) {
		return err
	}
	if keeper, ok := w.(RowKeeper); ok {
		return keeper.KeepWithRecord(p.Header())
	}
	return errors.New("the rows of a polka on trust cannot be kept with the signing record")
}

// keepReturnedRows keeps the rows of a lock on trust again, if they were lost and have come back during a recovery. That then leaves the lock as it is.
func keepReturnedRows(w World, charter *chain.Charter, lock *chain.Proof) error {
	if lock == nil || !consensus.OnTrust(lock.Header, lock.Certificate.Round) || !w.Holds(lock.Header) {
		return nil
	}
	polka, err := charter.CertifyPolka(*lock)
	if err != nil {
		return err
	}
	return keepRows(w, polka)
}

// Dealer is a face of the [Voter], like [Handshake], for the part of the node that hands out rows.
type Dealer Voter

// ToDeal returns the header whose rows the validator must deal to everybody in the current round, or nil. That is the block of a polka
// on trust that it is locked on or proposes again. Others cannot pull its rows in time, since any of its signers may lack them.
func (v *Dealer) ToDeal() *chain.Header {
	if lock := v.LockProof(); lock != nil && v.current.Round() > 0 && consensus.OnTrust(lock.Header, lock.Certificate.Round) {
		return lock.Header
	}
	for _, m := range v.signed() {
		if seal, ok := m.(*wire.Seal); ok && seal.Polka != nil && consensus.OnTrust(seal.Header, seal.Polka.Round) {
			return seal.Header
		}
	}
	return nil
}

// Examined returns the polka on trust that a wait has been shown at the current height, or zero.
// Its rows must be asked of all who have shown it, and be kept until the wait ends.
func (v *Handshake) Examined() chain.Polka {
	if v.handshake.wait.isOn() {
		if shown := v.current.Reports().Distinct(); len(shown) > 0 && consensus.IsOnTrust(shown[0]) {
			return shown[0]
		}
	}
	return chain.Polka{}
}

// backing is what a wait has found out about the rows of that polka.
type backing struct {
	backed chain.Hash // its block, if the rows were here at the last step
}

func (b *backing) noteRows(w World, p chain.Polka) {
	b.backed = chain.Hash{}
	if !p.IsZero() && consensus.HasRows(w, p.Header()) {
		b.backed = p.Hash()
	}
}

// adoptable returns the polkas of a height on which the end of a wait may lock, the latest first.
func (b *backing) adoptable(m *consensus.Machine) []chain.Polka {
	return slices.DeleteFunc(m.Reports().Distinct(), func(p chain.Polka) bool { return consensus.IsOnTrust(p) && p.Hash() != b.backed })
}

// noteLock remembers who has shown a polka on trust. A new run may have been put back, so it is heard afresh.
func (u *wait) noteLock(from int, answer *wire.RecoveryResponse) {
	if last, heard := u.runs[from]; heard && last.nonce != answer.Run && u.onTrust[from] > 0 {
		delete(u.onTrust, from)
		u.vouchers = slices.DeleteFunc(u.vouchers, func(v voucher) bool { return v.validator == from })
	}
	if p := answer.Polka; p != nil && consensus.OnTrust(p.Header, p.Certificate.Round) {
		u.onTrust[from] = max(u.onTrust[from], p.Header.Height)
	}
}

// withholding returns those whose answers do not count yet, because they show a polka on trust whose rows have not come.
//
// So that polka holds the validator back until it can lock on it, or until the others' answers would have ended the wait
// alone. Those are the proof that the block was not decided. To show such a polka is then no worse than to be silent.
func (u *wait) withholding(s *seat) (validators chain.Set) {
	for validator, height := range u.onTrust {
		if height >= s.current.Height() && !s.knowsPolkaSince(chain.Position{Height: height}) {
			validators.Add(validator)
		}
	}
	return validators
}
