package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// Order is the operator's decision to settle a fork or to give up blocks. It keeps one block and its ancestors,
// gives up all others, and begins an [Era].
type Order struct {
	Era    Era    `json:"era" doc:"The order's number, which is higher than that of any earlier order"`
	Height uint64 `json:"height" doc:"Of the last block that is kept; 0 if none is"`
	Hash   Hash   `json:"hash" doc:"Of that block, or of the genesis"`
	// Earliest is needed because the blocks that are given up may be the only proof that older ones have expired.
	Earliest uint64 `json:"earliest_height" doc:"The blocks below this height had expired"`
	// Ancestry lets a node that is further back tell, with no peer, whether its own blocks are kept.
	Ancestry Hash `json:"ancestry" doc:"The SHA-256 of the hashes of some blocks just below the kept one, highest first"`
	// Branch lets a contract, which has no blocks, tell an order that replaces earlier ones from one that follows them.
	Branch    Era       `json:"branch" doc:"The era in which the kept block was committed. The orders since that era are void"`
	Signature Signature `json:"signature,omitzero" doc:"The operator's. An order without one counts only at the nodes where it is installed"`
}

const orderPurpose = "order"

// appendClaim adds what the operator signs:
//
//	era u64 | height u64 | hash 32 | earliest u64 | ancestry 32 | branch u64
func (o Order) appendClaim(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(o.Era)), o.Height)
	b = append(binary.BigEndian.AppendUint64(append(b, o.Hash[:]...), o.Earliest), o.Ancestry[:]...)
	return binary.BigEndian.AppendUint64(b, uint64(o.Branch))
}

// Append adds the order's encoding to b: its claim, and then its signature.
func (o Order) Append(b []byte) []byte { return append(o.appendClaim(b), o.Signature[:]...) }

// DecodeOrder is the inverse of [Order.Append].
func DecodeOrder(data []byte) (Order, error) { return decode(data, "order", readOrder) }

func readOrder(r *reader) Order {
	return Order{Era: Era(r.uint64()), Height: r.uint64(), Hash: r.hash(), Earliest: r.uint64(), Ancestry: r.hash(), Branch: Era(r.uint64()), Signature: r.signature()}
}

// IsSigned reports whether the order has a signature, valid or not.
func (o Order) IsSigned() bool { return o.Signature != Signature{} }

// Ancestry returns the [Order.Ancestry] of some hashes.
func Ancestry(ancestors []Hash) Hash {
	sum := sha256.New()
	for _, hash := range ancestors {
		sum.Write(hash[:])
	}
	return Hash(sum.Sum(nil))
}

// SignOrder returns an order with the operator's signature.
func (g *Genesis) SignOrder(operator PrivateKey, o Order) Order {
	o.Signature = g.Sign(operator, orderPurpose, o.appendClaim(nil))
	return o
}

// ValidateOrder checks that an order's fields fit each other and the chain. See also [ErrOrderTooDeep].
func (g *Genesis) ValidateOrder(o Order) error {
	switch {
	case o.Era == 0:
		return errors.New("the order has no era")
	case o.Earliest > o.Height:
		return errors.New("the order's earliest height is above its last block")
	case (o.Height == 0) != (o.Hash == g.Hash()):
		return errors.New("the order keeps neither a block nor this chain's genesis")
	}
	return g.checkDepth(o, g.CharterAt(o.Height+1))
}

// VerifyOrder checks that an order is valid, and that this chain's operator has signed it.
// That is the operator of the newest charter, unless that was announced under the order already.
func (g *Genesis) VerifyOrder(o Order) error {
	if !g.isByOperator(o) {
		return errors.New("the order was not signed by this chain's operator")
	}
	return g.ValidateOrder(o)
}

func (g *Genesis) isByOperator(o Order) bool {
	return g.signedBy(g.CharterBefore(o.Era).Operator, orderPurpose, o.appendClaim(nil), o.Signature)
}

// Replaces reports whether o is of a later era than another order, or is a signed copy of it where that has no signature.
func (o Order) Replaces(other Order) bool {
	return o.Era > other.Era || o.Era == other.Era && o.Hash == other.Hash && o.IsSigned() && !other.IsSigned()
}
