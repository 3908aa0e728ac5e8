package chain

import (
	"encoding/binary"
	"fmt"

	"github.com/barge-chain/barge/chain/bls"
)

// Attestation is the word of some validators that a block is committed, in a form that Ethereum can check at a fair price.
// It counts if they are a quorum. That of a single validator is called its signature, and is a step towards that.
type Attestation struct {
	Height    uint64
	Era       Era  // in which the block was committed
	Hash      Hash // of its header
	Signers   Set
	Signature bls.Signature // on the block's [Claim]
}

// Claim is what an attestation signs. It repeats all that a contract needs of the header, so that none depends on a header's layout.
type Claim struct {
	Era     Era
	Height  uint64
	Hash    Hash
	Charter uint64 // the number of the one that governs the block
	Roll    Hash   // of its [Charter.Roll]
	// NextFrom and NextRoll are the first height and the roll of the charter that is pending, or else zero.
	NextFrom uint64
	NextRoll Hash
	Rows     Hash // the root of a tree with a leaf for each row; see [BlobPath]. It is zero if there are none.
}

const attestationPurpose = "attestation"

// Claim returns that of a header which was committed in an era, and the charter whose members attest it.
// The error wraps [ErrUnknownCharter] unless the history has each charter that the header names.
func (g *Genesis) Claim(b *Brief, era Era) (Claim, *Charter, error) {
	ch, err := g.CharterNamed(b.Height, b.Charter)
	if err != nil {
		return Claim{}, nil, err
	}
	c := Claim{Era: era, Height: b.Height, Hash: b.Hash(), Charter: ch.Number, Roll: ch.expanded().hash}
	if len(b.Rows) > 0 {
		c.Rows = b.treeOfRows().root()
	}
	if b.Charter.IsPending() {
		next := ch.Successor()
		if next == nil || next.ID != b.Charter.Next || next.From != b.Height+uint64(b.Charter.Wait) {
			return Claim{}, nil, fmt.Errorf("header %d announces a change, and that %w", b.Height, ErrUnknownCharter)
		}
		c.NextFrom, c.NextRoll = next.From, next.expanded().hash
	}
	return c, ch, nil
}

// Append adds c's encoding to b:
//
//	era u64 | height u64 | hash 32 | charter u64 | roll 32 | next from u64 | next roll 32 | rows 32
func (c Claim) Append(b []byte) []byte {
	b = append(appendInt64s(b, int64(c.Era), int64(c.Height)), c.Hash[:]...)
	b = append(binary.BigEndian.AppendUint64(b, c.Charter), c.Roll[:]...)
	return append(append(binary.BigEndian.AppendUint64(b, c.NextFrom), c.NextRoll[:]...), c.Rows[:]...)
}

// Message returns a claim as it is signed on this chain.
func (g *Genesis) Message(c Claim) *bls.Message {
	return bls.NewMessage(g.signedBytes(attestationPurpose, c.Append(nil)))
}

// VerifyQuorum checks that an attestation's signers are a quorum, and have signed a message.
func (ch *Charter) VerifyQuorum(m *bls.Message, a Attestation) error {
	var keys []*bls.Key
	for signer := range a.Signers.All() {
		if keys = append(keys, ch.AttestingKey(signer)); keys[len(keys)-1] == nil {
			return fmt.Errorf("the attestation of block %d names a signer that has no key", a.Height)
		}
	}
	if !ch.IsQuorum(ch.Power(a.Signers)) {
		return fmt.Errorf("the attestation of block %d lacks a quorum", a.Height)
	}
	if !bls.Verify(m, a.Signature, keys...) {
		return fmt.Errorf("%w on the attestation of block %d", ErrSignature, a.Height)
	}
	return nil
}

// VerifyAttestation checks that a quorum has attested a header, and returns that as a contract takes it.
// Like a certificate, it does not show that no later order has given the block up.
func (g *Genesis) VerifyAttestation(b *Brief, a Attestation) (Attested, error) {
	c, _, err := g.Claim(b, a.Era)
	if err != nil {
		return Attested{}, err
	}
	if a.Height != c.Height || a.Hash != c.Hash {
		return Attested{}, fmt.Errorf("the attestation is not about header %d", b.Height)
	}
	attested := Attested{c, a.Signers, a.Signature}
	return attested, g.VerifyAttested(attested)
}

// MaxAttestationSize is the length of the longest [Attestation.Append].
const MaxAttestationSize = 8 + 8 + len(Hash{}) + len(bls.Signature{}) + 1 + MaxValidators/8

// Append adds a's encoding to b:
//
//	height u64 | era u64 | hash 32 | signature 96 | length u8 | signers
func (a Attestation) Append(b []byte) []byte {
	return a.Signers.append(append(append(appendInt64s(b, int64(a.Height), int64(a.Era)), a.Hash[:]...), a.Signature[:]...))
}

// DecodeAttestation is the inverse of [Attestation.Append]. The result does not refer to data.
func DecodeAttestation(data []byte) (Attestation, error) {
	return decode(data, "attestation", func(r *reader) Attestation {
		return Attestation{Height: r.uint64(), Era: Era(r.uint64()), Hash: r.hash(), Signature: bls.Signature(r.bytes(len(bls.Signature{}))), Signers: r.set()}
	})
}

// Attested is an attestation together with its claim, so that it can be checked without the header.
type Attested struct {
	Claim
	Signers   Set
	Signature bls.Signature
}

// Attestation returns a without what follows from the header.
func (a Attested) Attestation() Attestation {
	return Attestation{a.Height, a.Era, a.Hash, a.Signers, a.Signature}
}

// VerifyAttested checks that a quorum of the charter that governs a claim's height has signed it, as far as the history is known.
func (g *Genesis) VerifyAttested(a Attested) error {
	ch := g.CharterAt(a.Height)
	if ch.Number != a.Charter || ch.expanded().hash != a.Roll {
		return fmt.Errorf("the attestation of block %d is by charter %d, and at that height this %w", a.Height, a.Charter, ErrUnknownCharter)
	}
	return ch.VerifyQuorum(g.Message(a.Claim), a.Attestation())
}

// Append adds the encoding that the contract takes to b:
//
//	claim 160 | signature 192, not compressed | length u8 | signers
func (a Attested) Append(b []byte) []byte {
	return a.Signers.append(a.Signature.AppendPoint(a.Claim.Append(b)))
}

func readAttested(r *reader) Attested {
	c := Claim{Era(r.uint64()), r.uint64(), r.hash(), r.uint64(), r.hash(), r.uint64(), r.hash(), r.hash()}
	signature := bls.SignatureAt([bls.SignaturePointSize]byte(r.bytes(bls.SignaturePointSize)))
	return Attested{c, r.set(), signature}
}
