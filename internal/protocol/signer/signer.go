// Package signer is a validator's memory of what has been signed.
//
// It holds the only path to the consensus key. A [Signer] moves strictly
// forward through positions and returns a message only once it is durable, so
// a crash cannot make it sign twice. A disk that was wiped or restored could,
// so it also remembers every other validator's latest statement for them; see
// [Recall] for how they ask.
package signer

import (
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/diskerr"
)

// Log is where a Signer keeps its record. *wal.Log is one.
type Log interface {
	Append(frame []byte) error
	Rewrite(frame []byte) error
	Size() int64
	Damaged() bool
}

// rewriteAt is the size at which the log is replaced by a summary, so that a
// restart takes no longer in round 1,000 than in round 0.
const rewriteAt = 1 << 20

// Signer signs for one validator.
type Signer struct {
	genesis *chain.Genesis
	key     chain.PrivateKey
	self    int
	log     Log
	record
	unsaved chain.Set // validators whose latest statement is not yet in the log
}

// Open restores a Signer from the frames of its log.
func Open(g *chain.Genesis, key chain.PrivateKey, log Log, frames [][]byte) (*Signer, error) {
	s := &Signer{genesis: g, key: key, self: g.IndexOf(key.Public()), log: log}
	s.witnessed = make([]chain.Statement, len(g.Validators))
	for _, frame := range frames {
		entries, err := decodeFrame(frame)
		if err != nil {
			// The log has checked the frame, so these are the bytes that were written.
			return nil, diskerr.Explain(fmt.Errorf("%w of the signing record: %w", diskerr.ErrFormat, err))
		}
		for _, e := range entries {
			s.apply(e)
		}
	}
	if s.last.Step != 0 && (s.last.Signer != s.self || g.VerifyStatement(s.last) != nil) {
		return nil, errors.New("the signing record belongs to another key or chain: put back this node's own signing.log, or move that one file away and keep the store")
	}
	return s, nil
}

// Last returns the position of the latest signature.
func (s *Signer) Last() chain.Position { return s.last.Position }

// Floor returns the height through which nothing may be signed, because the
// record was lost and something may already have been.
func (s *Signer) Floor() uint64 { return s.floor }

// Damaged reports whether the log has lost entries and no floor is set yet.
func (s *Signer) Damaged() bool { return s.log.Damaged() }

// Allows reports whether a position may still be signed.
func (s *Signer) Allows(at chain.Position) bool {
	return !s.log.Damaged() && at.Height > s.floor && at.Compare(s.last.Position) > 0
}

// Signed returns what was signed in a round, to send again. Only the latest round is kept.
func (s *Signer) Signed(height uint64, round int) []wire.Message {
	if s.last.Height != height || s.last.Round != round {
		return nil
	}
	return s.round
}

// Lock returns the lock at a height, or nil.
func (s *Signer) Lock(height uint64) *Lock {
	if s.lock == nil || s.lock.At.Height != height {
		return nil
	}
	return s.lock
}

// OpenStream signs the start of a proposal stream.
func (s *Signer) OpenStream(height uint64, round int) (*wire.Open, error) {
	statement, err := s.sign(chain.Position{Height: height, Round: round, Step: chain.Open}, chain.Hash{})
	if err != nil {
		return nil, err
	}
	open := &wire.Open{Statement: statement}
	return open, s.save(entry{message: open})
}

// Parts signs the next parts of the open stream, all or none, so that a crash
// cannot split a batch. Their blobs must be durable.
func (s *Signer) Parts(first chain.Position, refs []chain.BlobRef) ([]*wire.Part, error) {
	var parts []*wire.Part
	var entries []entry
	for i, ref := range refs {
		at := first
		at.Index += i
		statement, err := s.sign(at, ref.Hash())
		if err != nil {
			return nil, err
		}
		parts = append(parts, &wire.Part{Statement: statement, Ref: ref})
		entries = append(entries, entry{message: parts[i]})
	}
	return parts, s.save(entries...)
}

// Seal signs a header as the proposal of a round. Its blobs must be durable.
func (s *Signer) Seal(round int, header *chain.Header, polka *chain.Certificate) (*wire.Seal, error) {
	statement, err := s.sign(chain.Position{Height: header.Height, Round: round, Step: chain.Seal}, header.Hash())
	if err != nil {
		return nil, err
	}
	seal := &wire.Seal{Statement: statement, Header: header, Polka: polka}
	return seal, s.save(entry{message: seal})
}

// Vote signs a prevote, or a precommit for nil.
func (s *Signer) Vote(at chain.Position, digest chain.Hash) (*wire.Votes, error) {
	return s.vote(at, digest)
}

// Precommit signs the precommit that a polka allows, and locks its header in
// the same write. The header's blobs must be durable.
func (s *Signer) Precommit(polka chain.Proof) (*wire.Votes, error) {
	lock := lockOn(polka)
	return s.vote(lock.At, lock.Digest, entry{lock: lock})
}

func (s *Signer) vote(at chain.Position, digest chain.Hash, with ...entry) (*wire.Votes, error) {
	statement, err := s.sign(at, digest)
	if err != nil {
		return nil, err
	}
	votes := &wire.Votes{Votes: []chain.Statement{statement}}
	return votes, s.save(append(with, entry{message: votes})...)
}

// sign is the guard.
func (s *Signer) sign(at chain.Position, digest chain.Hash) (chain.Statement, error) {
	if !s.Allows(at) {
		return chain.Statement{}, fmt.Errorf("refusing to sign %s after %s, with a floor at height %d", at, s.last.Position, s.floor)
	}
	return s.genesis.SignStatement(s.key, at, digest), nil
}

// Witness remembers a verified statement if it is its signer's latest. If it
// conflicts with the one remembered, that one is returned as evidence.
func (s *Signer) Witness(statement chain.Statement) (conflict *chain.Statement) {
	switch known := s.witnessed[statement.Signer]; {
	case known.Conflicts(statement):
		return &known
	case statement.Compare(known.Position) > 0:
		s.witnessed[statement.Signer] = statement
		s.unsaved.Add(statement.Signer)
	}
	return nil
}

// Witnessed returns the latest statement seen of a validator. Its Step is zero if there is none.
func (s *Signer) Witnessed(validator int) chain.Statement { return s.witnessed[validator] }

// Unsaved reports whether [Signer.SaveWitnessed] has anything to do.
func (s *Signer) Unsaved() bool { return len(s.unsaved) > 0 && !s.log.Damaged() }

// SaveWitnessed makes durable what has been witnessed. So does every signature, for free.
func (s *Signer) SaveWitnessed() error { return s.save() }

// Explains reports whether the record accounts for a verified statement by its
// own key. If not, the disk has forgotten something.
func (s *Signer) Explains(own chain.Statement) bool {
	return own.Height <= s.floor || own.Compare(s.last.Position) < 0 ||
		own.Position == s.last.Position && own.Digest == s.last.Digest
}

// RaiseFloor durably forbids signing through a height.
func (s *Signer) RaiseFloor(height uint64) error {
	floor := max(s.floor, height)
	return s.save(entry{floor: &floor})
}

// Adopt rebuilds a lost record from what peers hold, and lifts the floor: own
// is this key's latest statement and polka the latest polka, either of which
// may be nil. It is as safe as their memory is complete.
func (s *Signer) Adopt(own *chain.Statement, polka *chain.Proof) error {
	var entries []entry
	lock := s.lock
	raise := func(to *Lock) {
		if lock == nil || to.At.Compare(lock.At) > 0 {
			lock = to
			entries = append(entries, entry{lock: to})
		}
	}
	if polka != nil {
		raise(lockOn(*polka))
	}
	if own != nil && own.Compare(s.last.Position) >= 0 {
		entries = append(entries, entry{adopted: own})
		if own.Step == chain.Precommit && !own.Digest.IsZero() {
			raise(&Lock{At: own.Position, Digest: own.Digest})
		}
	}
	return s.save(append(entries, entry{floor: new(uint64)})...)
}

// save is the one place where the record changes.
func (s *Signer) save(entries ...entry) error {
	for _, e := range entries {
		s.apply(e)
	}
	for validator := range s.unsaved.All() {
		entries = append(entries, entry{witnessed: &s.witnessed[validator]})
	}
	s.unsaved = nil
	if s.log.Damaged() || s.log.Size() > rewriteAt {
		return s.log.Rewrite(encodeFrame(s.summary()))
	}
	return s.log.Append(encodeFrame(entries))
}
