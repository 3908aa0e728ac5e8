package signer

import (
	"encoding/binary"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// SignLapse signs a [wire.Lapse]. That can conflict with nothing, so it is neither guarded nor recorded.
func SignLapse(s *Signer, height uint64, spans int) wire.Lapse {
	l := wire.Lapse{Signer: s.self, Height: height, Spans: spans, Era: s.era}
	l.Signature = s.charter.Sign(s.key, "lapse", claimOf(l))
	return l
}

// VerifyLapse checks that a lapse was signed by the validator that it names.
func VerifyLapse(charter *chain.Charter, l wire.Lapse) error {
	return charter.Verify(l.Signer, "lapse", claimOf(l), l.Signature)
}

// KeepThird has the lapses for which rounds are skipped written with the next signature.
// A pass in a skip round forbids all earlier rounds for good, so its signer must always be able to bring the others there.
func (s *Signer) KeepThird(third []wire.Lapse) { s.newThird = third }

// Third returns the last lapses that were written so.
func (s *Signer) Third() []wire.Lapse { return s.third }

func claimOf(l wire.Lapse) []byte {
	claim := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, l.Height), uint32(l.Spans))
	if l.Era == 0 {
		return claim
	}
	return binary.BigEndian.AppendUint64(claim, uint64(l.Era))
}
