package signer

import (
	"encoding/binary"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// SignLapse signs that the record of a height and the next is lost. That can conflict with nothing, so it is neither guarded nor recorded.
func SignLapse(s *Signer, height uint64) wire.Lapse {
	return wire.Lapse{Signer: s.self, Height: height, Signature: s.genesis.Sign(s.key, "lapse", binary.BigEndian.AppendUint64(nil, height))}
}

// VerifyLapse checks that a lapse was signed by the validator that it names.
func VerifyLapse(g *chain.Genesis, l wire.Lapse) error {
	return g.Verify(l.Signer, "lapse", binary.BigEndian.AppendUint64(nil, l.Height), l.Signature)
}
