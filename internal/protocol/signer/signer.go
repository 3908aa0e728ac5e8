// Package signer is a validator's memory of what has been signed.
//
// Every statement of consensus is signed here. At each height a [Signer] moves
// strictly forward through positions, and it returns a message only once that is
// durable, so a crash cannot make it sign twice. A disk that was wiped or
// restored could, so it also keeps a [Memory] of every other validator for them.
// Package voter has the handshake in which they ask for it.
//
// A node gets its Signer from a [Vault], once for each charter. The keys and the record are either in the node's
// own process, with a [Keeper], or in that of barge signer, whose [Server] checks all that a [Remote] asks of it.
//
// A [Server] refuses to sign twice for one position, against its lock or the blocks that an order keeps, at a height that no commit
// leads to, in an era that the operator has not ordered, or with a retired key. It signs no claim that the chain is shorter than it
// has seen, and no attestation without a commit certificate. If its home is put back without a reboot, it keeps to its mark.
package signer

import (
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Signer signs for one validator under one charter.
type Signer struct {
	charter *chain.Charter
	self    int
	custody custody
	record
	mute error
}

// Open restores a Signer from the frames of its log.
func Open(charter *chain.Charter, key chain.PrivateKey, log Log, frames [][]byte) (*Signer, error) {
	return open(charter, charter.IndexOfVoter(key.Public()), &local{charter: charter, key: key, log: log}, frames)
}

func open(charter *chain.Charter, self int, custody custody, frames [][]byte) (*Signer, error) {
	if self < 0 {
		return nil, errors.New("the key is no validator's voting key")
	}
	r, err := readRecord(charter.Genesis, charter.Validators[self].Name, len(charter.Validators), frames)
	if err != nil {
		return nil, err
	}
	s := &Signer{charter: charter, self: self, custody: custody, record: r}
	s.mute = carryOver(&s.record, charter)
	return s, nil
}

// muted returns a Signer that signs nothing, for a reason.
func muted(charter *chain.Charter, self int, reason error) *Signer {
	return &Signer{charter: charter, self: self, record: blankRecord(charter), mute: muteError{reason}}
}

// muteError is an [ErrMute] that reads its reason anew each time, since a link learns more of why its signer is away.
type muteError struct{ reason error }

func (e muteError) Error() string   { return ErrMute.Error() + ": " + e.reason.Error() }
func (e muteError) Unwrap() []error { return []error{ErrMute, e.reason} }

// ErrMute is wrapped by the error of a Signer that signs and records nothing. Its validator goes on as a reader.
var ErrMute = errors.New("not voting")

// Mute returns why nothing can be signed, or nil. Once there is a reason, it stays.
func (s *Signer) Mute() error { return s.mute }

// IsOutOfReach reports whether the Signer is mute because its key or its record could not be had, so that it shows nothing of the past.
func (s *Signer) IsOutOfReach() bool { return s.custody == nil }

// CheckFormat returns the error with which [Open] would refuse the frames of another release.
func CheckFormat(frames [][]byte) error {
	_, err := decodeFrames(frames)
	return err
}

// Self returns the validator's index.
func (s *Signer) Self() int { return s.self }

// Last returns the position of the latest signature at a height. It is zero if there is none.
func (s *Signer) Last(height uint64) chain.Position { return s.at(height).last.Position }

// Floor returns the height through which nothing may be signed, because the
// record was lost and something may already have been.
func (s *Signer) Floor() uint64 { return s.floor }

// Loss returns what is known of the last loss of the record.
func (s *Signer) Loss() Loss { return s.loss }

// Damaged reports whether the log has lost entries and no floor is set yet.
func (s *Signer) Damaged() bool { return s.mute == nil && s.custody.damaged() }

// Covers reports whether the record knows all that was signed at a height, so that signing can go on there.
func (s *Signer) Covers(height uint64) bool {
	return s.mute == nil && !s.Damaged() && !s.loss.Unbounded && height > s.floor && height+1 >= s.Height() && s.charter.CharterAt(height) == s.charter
}

// Allows reports whether a position may still be signed.
func (s *Signer) Allows(at chain.Position) bool {
	return s.Covers(at.Height) && at.Compare(s.Last(at.Height)) > 0
}

// Signed returns what was signed in the latest round of a height, to send again.
func (s *Signer) Signed(height uint64) []wire.Message { return s.at(height).round }

// Lock returns the lock at a height, or nil.
func (s *Signer) Lock(height uint64) *Lock { return s.at(height).lock }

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
// cannot split a batch. Their rows must be durable.
func (s *Signer) Parts(first chain.Position, refs []chain.RowRef) ([]*wire.Part, error) {
	var parts []*wire.Part
	var entries []entry
	for i, ref := range refs {
		at := first
		at.Index += i
		statement, err := s.sign(at, ref.Hash())
		if err != nil {
			return nil, err
		}
		parts = append(parts, &wire.Part{Statement: statement, Row: ref})
		entries = append(entries, entry{message: parts[i]})
	}
	return parts, s.save(entries...)
}

// Seal signs a header as the proposal of a round. Its blobs must be durable.
func (s *Signer) Seal(round int, header *chain.Header, attached *chain.Certificate) (*wire.Seal, error) {
	statement, err := s.sign(chain.Position{Height: header.Height, Round: round, Step: chain.Seal}, chain.SealDigest(header, attached))
	if err != nil {
		return nil, err
	}
	seal := (&wire.Seal{Statement: statement, Header: header}).Attach(attached)
	return seal, s.save(entry{message: seal})
}

// Vote signs a prevote, a precommit for nil, a pass, or the open of a validator that is not the proposer.
// A prevote against the lock comes with the polka that allows it, which is recorded too.
func (s *Signer) Vote(at chain.Position, digest chain.Hash, because ...chain.Polka) (*wire.Votes, error) {
	var reasons []entry
	for _, polka := range because {
		reasons = append(reasons, entry{polka: polka.Proof().Certificate})
	}
	return s.vote(at, digest, reasons...)
}

// Precommit signs the precommit that a polka allows, and locks its header in
// the same write. The header's blobs must be durable.
func (s *Signer) Precommit(polka chain.Polka) (*wire.Votes, error) {
	lock := lockOn(polka.Proof())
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
	if s.mute != nil {
		return chain.Statement{}, s.mute
	}
	if !s.Allows(at) {
		return chain.Statement{}, fmt.Errorf("refusing to sign %s after %s, with a floor at height %d", at, s.Last(s.Height()), s.floor)
	}
	return s.custody.sign(chain.Statement{Position: at, Era: s.era, Digest: digest, Signer: s.self}), nil
}

// Head returns the highest height at which the record shows a block to have been committed or precommitted.
func (s *Signer) Head() uint64 {
	if height := s.Height(); height == 0 || s.at(height).locked.Step != 0 {
		return height
	}
	return s.Height() - 1
}

// SignHeads signs a head together with each digest. It returns none if the Signer is mute.
func (s *Signer) SignHeads(head chain.Head, digests ...chain.Hash) (heads []chain.Head) {
	if head.Signer = s.self; s.mute != nil {
		return nil
	}
	signatures, err := s.custody.signHeads(head, digests)
	s.mute = err
	for _, head.Signature = range signatures {
		heads = append(heads, head)
	}
	return heads
}

// SaveObserved makes durable what has been observed. So does every signature, for free. It leaves a damaged log as it is, which would else look sound.
func (s *Signer) SaveObserved() error {
	if s.Damaged() {
		return nil
	}
	if err := s.save(); s.mute == nil {
		return err
	}
	return nil
}

// NoteCommit has the mark show a commit of the record's era. A precommit alone does not say whether its block was decided.
func (s *Signer) NoteCommit(at chain.Position) error {
	if s.mute != nil {
		return nil
	}
	err := s.custody.noteCommit(&s.record, at)
	if errors.Is(err, ErrMute) {
		s.mute, err = err, nil
	}
	return err
}

// Explains reports whether the record accounts for a verified statement by its
// own key. If not, the disk has forgotten something.
func (s *Signer) Explains(own chain.Statement) bool {
	at := s.at(own.Height)
	last := at.known()
	switch {
	case own.Height <= s.floor || own.Height+1 < s.Height():
		return true
	case isLock(own) && own.Compare(at.locked) > 0 && own.Position != last.Position: // A lock outlasts its round, so having gone further does not account for it.
		return false
	case own.Step == chain.Pass:
		last = at.last
	}
	return own.Compare(last.Position) < 0 || own.Position == last.Position && own.Digest == last.Digest
}

// Enter has the record go on in the era of the operator's last order.
//
// What was signed before the order, by us or by others, binds nobody, so it is dropped, and so is the floor that guarded it.
// That happens once: all that the record holds afterwards is of the era. There is no way back to an earlier era, whose record is gone.
func (s *Signer) Enter(era chain.Era) error {
	if era < s.era {
		return LacksOrder(s.era)
	}
	if era == s.era {
		return nil
	}
	loss := Loss{Unbounded: s.loss.Unbounded || s.custody.damaged()} // The new log must not hide damage.
	s.record, s.mute = blankRecord(s.charter), nil
	s.era, s.loss, s.replacesLog = era, loss, true
	return s.save()
}

// ErrLacksOrder is wrapped by the error of a validator that has signed in an era, and has been started without its order.
var ErrLacksOrder = errors.New("now lacks it")

// LacksOrder returns such an error.
func LacksOrder(era chain.Era) error {
	return fmt.Errorf("this validator has run under order %d, and %w: "+
		"put order.json or the [fork] settings back; only if no other node was given that order, move signing.log and signing-copy.log away instead", era, ErrLacksOrder)
}

// save is the one place where the record changes.
func (s *Signer) save(entries ...entry) error {
	if s.mute != nil {
		return s.mute
	}
	height := s.Height()
	for _, e := range entries {
		height = max(height, e.height())
	}
	if s.Third.unsaved {
		entries = append(entries, entry{third: s.Third.lossNotices})
	}
	if s.Vouched.unsaved {
		entries = append(entries, entry{vouched: &s.Vouched})
	}
	err := s.custody.keep(&s.record, append(entries, s.Observations.takeUnsaved(height)...))
	if errors.Is(err, ErrMute) {
		s.mute = err
	}
	return err
}
