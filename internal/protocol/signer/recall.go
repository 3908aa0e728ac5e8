package signer

import (
	"errors"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Recall is one run of the handshake that comes before signing. A validator
// cannot tell from its own files that they are old, so it asks a quorum for
// the latest statement that they hold of it.
type Recall struct {
	signer   *Signer
	nonce    uint64
	answered chain.Set

	Own   *chain.Statement // the latest by our key that anyone holds, or nil
	Tip   chain.Certified  // the highest commit that anyone showed
	Polka *chain.Proof     // the latest polka that anyone showed, or nil
}

// Recall starts a handshake. The nonce must be fresh, so that no old answer counts.
func (s *Signer) Recall(nonce uint64) *Recall {
	r := &Recall{signer: s, nonce: nonce}
	r.answered.Add(s.self)
	return r
}

// Question returns the message to send to each validator.
func (r *Recall) Question() *wire.Recall { return &wire.Recall{Nonce: r.nonce} }

// Answered reports whether a validator has answered.
func (r *Recall) Answered(validator int) bool { return r.answered.Has(validator) }

// Complete reports whether a quorum has answered, counting ourselves.
func (r *Recall) Complete() bool {
	g := r.signer.genesis
	return g.IsQuorum(g.Power(r.answered))
}

// Add takes a validator's answer. An error means that it was forged.
func (r *Recall) Add(validator int, answer *wire.Recollection) error {
	if answer.Nonce != r.nonce || r.Answered(validator) {
		return nil
	}
	g := r.signer.genesis
	if own := answer.Last; own != nil {
		if own.Signer != r.signer.self || g.VerifyStatement(*own) != nil {
			return errors.New("it recalls a statement that we did not sign")
		}
		r.Note(*own)
	}
	if tip := answer.Tip; tip != nil && tip.Header.Height > r.Height() {
		certified, err := g.CertifyCommit(*tip)
		if err != nil {
			return err
		}
		r.Tip = certified
	}
	if p := answer.Polka; p != nil && (r.Polka == nil || p.Certificate.Compare(r.Polka.Certificate.Position) > 0) {
		// A polka from further on would take the place of the lock that matters.
		if p.Certificate.Step != chain.Prevote || p.Header.Height > r.Height()+1 {
			return errors.New("it recalls a polka that is none, or that does not follow its tip")
		}
		if _, err := g.Certify(*p); err != nil {
			return err
		}
		r.Polka = p
	}
	r.answered.Add(validator)
	return nil
}

// Note takes a verified statement by our key, however it was come by.
func (r *Recall) Note(own chain.Statement) {
	if r.Own == nil || own.Compare(r.Own.Position) > 0 || own.Position == r.Own.Position && !r.signer.Explains(own) {
		r.Own = &own
	}
}

// Height returns the highest certified height in the answers.
func (r *Recall) Height() uint64 {
	if r.Tip.IsZero() {
		return 0
	}
	return r.Tip.Header().Height
}

// Lost reports whether the record has forgotten something.
func (r *Recall) Lost() bool {
	return r.signer.Damaged() || r.Own != nil && !r.signer.Explains(*r.Own)
}

// Floor returns the last height that a lost record could have signed in, given
// the height of our own store. If the answers reach T, we may have been alone
// in committing T+1, and so have signed in T+2. To commit T+2 we would have
// needed a quorum that had committed T+1, and one of those has answered.
func (r *Recall) Floor(tip uint64) uint64 {
	floor := max(r.Height(), tip) + 2
	if r.Own != nil {
		floor = max(floor, r.Own.Height)
	}
	return floor
}
