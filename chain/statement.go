package chain

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Step is a kind of statement. A round's steps come in this order.
type Step uint8

// The first three steps are the proposer's stream, and the next two are votes.
// The other validators sign an open too, when they must know who is in a round.
const (
	Open      Step = iota + 1 // no digest
	Part                      // the digest is a [RowRef.Hash]
	Seal                      // the digest is a [SealDigest]
	Prevote                   // the digest is a header's hash, or zero for nil
	Precommit                 // likewise
	// Pass has no digest. With it a validator that has started leaves out the rest of a round, in which it may have signed before.
	Pass
)

// IsVote reports whether the step is a prevote or a precommit.
func (s Step) IsVote() bool { return s == Prevote || s == Precommit }

func (s Step) String() string {
	if s < Open || s > Pass {
		return "none"
	}
	return [...]string{"open", "part", "seal", "prevote", "precommit", "pass"}[s-Open]
}

// Position is a place in the protocol. An honest validator signs at most one
// digest for each, and only ever moves forward through them.
type Position struct {
	Height uint64
	Round  int
	Step   Step
	Index  int // of a part; otherwise zero
}

// Compare orders positions as a validator passes through them.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Height, q.Height), cmp.Compare(p.Round, q.Round),
		cmp.Compare(p.Step, q.Step), cmp.Compare(p.Index, q.Index))
}

func (p Position) String() string {
	if p.Step == Part {
		return fmt.Sprintf("%d/%d/part %d", p.Height, p.Round, p.Index)
	}
	return fmt.Sprintf("%d/%d/%s", p.Height, p.Round, p.Step)
}

// Statement is one validator's signature on a digest at a position. Everything
// that is signed in consensus has this one shape, so there is one signing
// guard, one test for equivocation and one kind of evidence.
type Statement struct {
	Position
	Era       Era
	Digest    Hash
	Signer    int
	Signature Signature
}

// SignStatement is [Charter.SignInEra] for a chain that has had no order.
func (ch *Charter) SignStatement(key PrivateKey, at Position, digest Hash) Statement {
	return ch.SignInEra(key, at, 0, digest)
}

// SignInEra signs without any guard. A node signs through its signer.
func (ch *Charter) SignInEra(key PrivateKey, at Position, era Era, digest Hash) Statement {
	return Statement{at, era, digest, ch.IndexOfVoter(key.Public()), ch.Sign(key, "statement", appendClaim(nil, at, era, digest))}
}

// VerifyStatement checks that s was signed by the validator that it names.
func (ch *Charter) VerifyStatement(s Statement) error {
	if s.Height < ch.From { // The signer's index is not signed, so one of an earlier charter could pass.
		return fmt.Errorf("%w on %s, which is below its charter", ErrSignature, s.Position)
	}
	if err := ch.Verify(s.Signer, "statement", appendClaim(nil, s.Position, s.Era, s.Digest), s.Signature); err != nil {
		return fmt.Errorf("%w on %s", err, s.Position)
	}
	return nil
}

// verifyTogether reports whether each of some statements was signed by the validator that it names.
// From a dozen statements on, it takes under half the time of checking them one by one.
func (ch *Charter) verifyTogether(statements []Statement) bool {
	batch := ed25519.NewBatchVerifierWithCapacity(len(statements))
	var signed []byte
	for i, s := range statements {
		if s.Signer < 0 || s.Signer >= len(ch.keys) || s.Height < ch.From {
			return false
		}
		if i == 0 || s.Position != statements[i-1].Position || s.Era != statements[i-1].Era || s.Digest != statements[i-1].Digest {
			signed = ch.signedBytes("statement", appendClaim(nil, s.Position, s.Era, s.Digest))
		}
		batch.AddExpandedWithOptions(ch.keys[s.Signer], signed, statements[i].Signature[:], zip215)
	}
	return batch.VerifyBatchOnly(nil)
}

// Conflicts reports whether s and other, if both verify, prove their signer faulty. An order lets it sign a position again.
func (s Statement) Conflicts(other Statement) bool {
	return s.Signer == other.Signer && s.Position == other.Position && s.Era == other.Era && s.Digest != other.Digest
}

// Append adds s's encoding to b. The signature covers the fields before the signer.
//
//	height u64 | round u32 | step u8 | index u8 | era | digest 32 | signer u16 | signature 64
//
// Era 0 takes no bytes. Any other is a u64, and the top bit of the step is then set.
// An index above 255 sets the next bit, and its high byte follows the low one.
func (s Statement) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint16(appendClaim(b, s.Position, s.Era, s.Digest), uint16(s.Signer))
	return append(b, s.Signature[:]...)
}

// DecodeStatement is the inverse of [Statement.Append].
func DecodeStatement(data []byte) (Statement, error) {
	return decode(data, "statement", func(r *reader) Statement {
		at, era := r.position()
		return Statement{at, era, r.hash(), r.validator(), r.signature()}
	})
}

// The bits of an encoded step that announce an era, and the high byte of an index.
const hasEra, isWide = 1 << 7, 1 << 6

func appendClaim(b []byte, at Position, era Era, digest Hash) []byte {
	b = binary.BigEndian.AppendUint64(b, at.Height)
	b = binary.BigEndian.AppendUint32(b, uint32(at.Round))
	step := len(b)
	if b = append(b, byte(at.Step), byte(at.Index)); at.Index>>8 != 0 {
		b[step] |= isWide
		b = append(b, byte(at.Index>>8))
	}
	if era != 0 {
		b[step] |= hasEra
		b = binary.BigEndian.AppendUint64(b, uint64(era))
	}
	return append(b, digest[:]...)
}

func (r *reader) position() (p Position, era Era) {
	p = Position{r.uint64(), r.round(), Step(r.uint8()), int(r.uint8())}
	if p.Step&isWide != 0 {
		p.Step, p.Index = p.Step&^isWide, p.Index|int(r.uint8())<<8
		r.require(p.Index>>8 != 0)
	}
	if p.Step&hasEra != 0 {
		p.Step, era = p.Step&^hasEra, Era(r.uint64())
		r.require(era > 0)
	}
	r.require(p.Step >= Open && p.Step <= Pass && (p.Index == 0 || p.Step == Part))
	return p, era
}
