package chain

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain/bls"
)

// Endorsement is the word of some members of a charter that they go by an order, and will never vote in an earlier era again.
// It counts if they are a quorum. A contract needs it because an attestation names only its era, and the operator can sign many orders with one number.
type Endorsement struct {
	Era       Era
	Order     Hash   // see [Order.ID]
	Charter   uint64 // its number
	CharterID Hash   // Each branch may have a charter of that number.
	Signers   Set
	Signature bls.Signature // on [Genesis.EndorsementOf]
}

// ID returns the hash of what the operator signs. It is the same with a signature and without.
func (o Order) ID() Hash { return Sum(o.appendClaim(nil)) }

// EndorsementOf returns what endorses the order with an ID on this chain.
func (g *Genesis) EndorsementOf(order Hash) *bls.Message {
	return bls.NewMessage(g.signedBytes("endorsement", order[:]))
}

// Endorsers returns the charters whose members endorse the order that g obeys: the one to which it returns, and those of [Genesis.Outrunning].
// The era needs a quorum of each in order to begin. Those that cannot attest are left out, since no contract has them.
//
// The newest charter endorses an unsigned order too, since a contract that has been handed it takes no earlier one's word.
func (g *Genesis) Endorsers(o Order, earlier ...Order) (charters []*Charter) {
	charters = append([]*Charter{g.CharterAt(o.Height + 1)}, g.Outrunning(o, earlier...)...)
	if newest := g.NewestCharter(); !o.IsSigned() && !slices.ContainsFunc(charters, func(ch *Charter) bool { return ch.ID == newest.ID }) {
		charters = append(charters, newest)
	}
	return slices.DeleteFunc(charters, func(ch *Charter) bool { return !ch.Attests() })
}

// EndorserOf returns the charter that an endorsement names, on whichever branch, or nil if that is not known.
func (g *Genesis) EndorserOf(e Endorsement) *Charter {
	g.history.mu.RLock()
	defer g.history.mu.RUnlock()
	return g.history.find(func(ch *Charter) bool { return ch.ID == e.CharterID && ch.Number == e.Charter })
}

// VerifyEndorsement checks that its signers are a quorum of ch, and have signed it.
func (ch *Charter) VerifyEndorsement(e Endorsement) error {
	if ch.VerifyQuorum(ch.EndorsementOf(e.Order), Attestation{Signers: e.Signers, Signature: e.Signature}) != nil {
		return fmt.Errorf("%w: no quorum of charter %d has endorsed order %d", ErrSignature, ch.Number, e.Era)
	}
	return nil
}

// Append adds e's encoding to b:
//
//	era u64 | order 32 | charter u64 | its id 32 | signature 96 | length u8 | signers
func (e Endorsement) Append(b []byte) []byte {
	b = append(binary.BigEndian.AppendUint64(b, uint64(e.Era)), e.Order[:]...)
	b = append(binary.BigEndian.AppendUint64(b, e.Charter), e.CharterID[:]...)
	return e.Signers.append(append(b, e.Signature[:]...))
}

// DecodeEndorsement is the inverse of [Endorsement.Append]. The result does not refer to data.
func DecodeEndorsement(data []byte) (Endorsement, error) {
	return decode(data, "endorsement", func(r *reader) Endorsement {
		return Endorsement{
			Era: Era(r.uint64()), Order: r.hash(), Charter: r.uint64(), CharterID: r.hash(),
			Signature: bls.Signature(r.bytes(len(bls.Signature{}))), Signers: r.set(),
		}
	})
}

// ForContract returns the argument of endorse in contracts/BargeVerifier.sol:
//
//	order 32 | charter u64 | signature 192, not compressed | length u8 | signers
func (e Endorsement) ForContract() []byte {
	return e.Signers.append(e.Signature.AppendPoint(binary.BigEndian.AppendUint64(e.Order[:], e.Charter)))
}
