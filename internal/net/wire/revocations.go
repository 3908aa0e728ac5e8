package wire

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire/pb"
)

// KindRevocations is handled beside the replica too.
const KindRevocations Kind = 62

// Revocations passes on a registry whose block an order has given up, for the sake of its revoked keys.
// It goes only to a peer whose [Greeting] says that it takes them.
type Revocations struct {
	Registry *chain.Registry
	Vouchers []Voucher // only if its operator has been replaced
}

// Voucher is a validator's word, by its network key, that a registry's revocations are genuine.
type Voucher struct {
	Key       chain.PublicKey
	Signature chain.Signature
}

// voucherBytes bounds the encoding of one.
const voucherBytes = 104

func encodeVoucher(v Voucher) *pb.Voucher {
	return &pb.Voucher{Key: v.Key[:], Signature: v.Signature[:]}
}

func (d *decoder) voucher(v *pb.Voucher) Voucher {
	return Voucher{chain.PublicKey(d.hash(v.Key)), d.signature(v.Signature)}
}

func (*Revocations) isMessage() {}
