package voter

import (
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// seat is one validator's signing record beside the machine of the height being decided.
// It answers what takes both, and holds the effects that the caller has yet to take.
type seat struct {
	charter *chain.Charter
	signer  *signer.Signer
	current *consensus.Machine
	effects []Effect
	fresh   bool // see [Start.Fresh]
	backup  backup

	// Carried is the block that the order carries over.
	Carried Carried
	// Launched must be set if the validator starts after the launch, when even an empty record may have lost something.
	Launched bool
}

func (s *seat) emit(e Effect) { s.effects = append(s.effects, e) }

// unlessMute drops the error of a signer that is out of reach, which does not stop the node.
func unlessMute(err error) error {
	if errors.Is(err, signer.ErrMute) {
		return nil
	}
	return err
}

// everybodyBut returns the members that are in neither set, or nil.
func everybodyBut(members []chain.Member, some, others chain.Set) (rest chain.Set) {
	for validator := range members {
		if !some.Has(validator) && !others.Has(validator) {
			rest.Add(validator)
		}
	}
	return rest
}

// hasForgotten reports whether a statement by our key, if it is genuine, shows that the record is lost.
// One of a height that a recovery has covered, and that is over, shows only the loss that was recovered from.
func (s *seat) hasForgotten(own chain.Statement) bool {
	return !s.signer.Explains(own) && (own.Height > s.signer.Loss().Recovered || own.Height >= s.current.Height())
}

// report returns the message that shows the current round's proposer our lock, or nil if it needs none.
func (s *seat) report(w World) wire.Message {
	lock, round := s.current.Lock(), s.current.Round()
	if !s.current.Voting() || lock.Polka.IsZero() || lock.Round >= round || w.Proposer(round) == s.signer.Self() {
		return nil
	}
	return &wire.Quorum{Proof: lock.Polka.Proof()}
}

// signed returns what we have signed in the current round.
func (s *seat) signed() []wire.Message {
	if height := s.current.Height(); s.current.Voting() && s.signer.Last(height).Round == s.current.Round() {
		return s.signer.Signed(height)
	}
	return nil
}

// startVoting has the machine go on from the last signature and the lock in the record.
func (s *seat) startVoting() error {
	height, lock := s.current.Height(), consensus.Unlocked
	if held := s.signer.Lock(height); held != nil {
		lock = consensus.Lock{Round: held.At.Round, Digest: held.Digest}
		if held.Polka != nil {
			var err error
			if lock.Polka, err = s.charter.CertifyPolka(*held.Polka); err != nil {
				return fmt.Errorf("the lock in the signing record: %w", err)
			}
		}
	}
	s.current.Start(s.signer.Last(height), lock)
	return nil
}

// LockProof returns the polka of our lock at the current height, or nil. It is
// there even while we do not vote, since its blobs must be kept.
func (s *seat) LockProof() *chain.Proof {
	if lock := s.signer.Lock(s.current.Height()); lock != nil {
		return lock.Polka
	}
	return nil
}

// LacksLockedBlobs reports whether the disk has lost blobs of our lock, and no peer has supplied them yet.
func (s *seat) LacksLockedBlobs(w World) bool {
	lock := s.LockProof()
	return lock != nil && !w.Holds(lock.Header)
}

// isFloored reports whether the record forbids signing at the current height, since an earlier one was lost.
func (s *seat) isFloored() bool {
	return s.signer.Loss().Unbounded || s.signer.Floor() >= s.current.Height()
}
