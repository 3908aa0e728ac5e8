package chain

import (
	"encoding/binary"
	"errors"
)

// Annex says what an [Order] undoes and carries over, so that a peer which passes the order on can leave none of that out.
// It has a signature of its own, since deployed contracts check the format of the order's.
type Annex struct {
	Orders    []Order // whose eras it gives up
	Charters  []Hash  // of the blocks that announce the charters which it gives up
	Carried   Hash    // of the block above the kept one that its era must commit first, or zero
	Signature Signature
}

const annexPurpose = "annex"

// appendClaim adds what the operator signs, after the order's own claim:
//
//	orders u32 | order… | charters u32 | hash 32… | carried 32
func (a Annex) appendClaim(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(a.Orders)))
	for _, o := range a.Orders {
		b = o.Append(b)
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(a.Charters)))
	for _, hash := range a.Charters {
		b = append(b, hash[:]...)
	}
	return append(b, a.Carried[:]...)
}

// Append adds a's encoding to b: its claim, and then its signature.
func (a Annex) Append(b []byte) []byte { return append(a.appendClaim(b), a.Signature[:]...) }

// DecodeAnnex is the inverse of [Annex.Append]. It does not check the signature.
func DecodeAnnex(data []byte) (Annex, error) {
	return decode(data, "annex", func(r *reader) Annex {
		return Annex{readList(r, int(r.uint32()), readOrder), readList(r, int(r.uint32()), (*reader).hash), r.hash(), r.signature()}
	})
}

// SignAnnex returns an order's annex with the operator's signature.
func (g *Genesis) SignAnnex(operator PrivateKey, o Order, a Annex) Annex {
	a.Signature = g.Sign(operator, annexPurpose, a.appendClaim(o.appendClaim(nil)))
	return a
}

// VerifyAnnex checks that the operator who may sign an order has signed this annex for it.
func (g *Genesis) VerifyAnnex(o Order, a Annex) error {
	if !g.signedBy(g.CharterBefore(o.Era).Operator, annexPurpose, a.appendClaim(o.appendClaim(nil)), a.Signature) {
		return errors.New("the list of what the order undoes was not signed by this chain's operator")
	}
	return nil
}
