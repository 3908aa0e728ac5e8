package revocations

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

const voucherPurpose = "revocations"

// vouchers take the validators' word to followers, which meet too few of them. Each is of another key, and none is changed once it has been sent.
type vouchers []wire.Voucher

func (all vouchers) has(key chain.PublicKey) bool {
	return slices.ContainsFunc(all, func(v wire.Voucher) bool { return v.Key == key })
}

// of returns a copy with only those of a charter's validators.
func (all vouchers) of(ch *chain.Charter) vouchers {
	return slices.DeleteFunc(slices.Clone(all), func(v wire.Voucher) bool { return ch.IndexOf(v.Key) < 0 })
}

func (all vouchers) includeHonest(ch *chain.Charter) bool {
	var signers chain.Set
	for _, v := range all.of(ch) {
		signers.Add(ch.IndexOf(v.Key))
	}
	return ch.IncludesHonest(ch.Power(signers))
}

// with adds those of a message, up to the first false one.
func (all vouchers) with(ch *chain.Charter, m *wire.Revocations) vouchers {
	all, hash := all.of(ch), m.Registry.Hash()
	for _, v := range vouchers(m.Vouchers).of(ch) {
		if all.has(v.Key) {
			continue
		} else if ch.VerifyByNetworkKey(ch.IndexOf(v.Key), voucherPurpose, hash[:], v.Signature) != nil {
			break
		}
		all = append(all, v)
	}
	return all
}

// signing adds that of a key, if it is a validator's.
func (all vouchers) signing(ch *chain.Charter, key chain.PrivateKey, registry chain.Hash) vouchers {
	if all = all.of(ch); ch.IndexOf(key.Public()) < 0 || all.has(key.Public()) {
		return all
	}
	return append(all, wire.Voucher{Key: key.Public(), Signature: ch.Sign(key, voucherPurpose, registry[:])})
}
