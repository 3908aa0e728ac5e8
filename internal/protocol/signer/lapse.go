package signer

import (
	"encoding/binary"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

const lapsePurpose = "lapse"

// SignLapse signs a [wire.Lapse]. That can conflict with nothing, so it is not recorded. It has no signature if the Signer is mute.
func (s *Signer) SignLapse(height uint64, spans int) wire.Lapse {
	l := wire.Lapse{Signer: s.self, Height: height, Spans: spans, Era: s.era}
	if s.mute == nil {
		l.Signature, s.mute = s.custody.signLapse(l)
	}
	return l
}

// VerifyLapse checks that a lapse was signed by the validator that it names.
func VerifyLapse(charter *chain.Charter, l wire.Lapse) error {
	return charter.Verify(l.Signer, lapsePurpose, claimOf(l), l.Signature)
}

// Third is the lapses for which rounds were last skipped. A pass in a skip round forbids all
// earlier rounds for good, so its signer must always be able to bring the others there.
type Third struct {
	lapses  []wire.Lapse
	unsaved bool
}

// Keep replaces the lapses. They are written with the next signature.
func (t *Third) Keep(lapses []wire.Lapse) { *t = Third{lapses, true} }

// Lapses returns those that were last kept.
func (t *Third) Lapses() []wire.Lapse { return t.lapses }

func claimOf(l wire.Lapse) []byte {
	claim := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, l.Height), uint32(l.Spans))
	if l.Era == 0 {
		return claim
	}
	return binary.BigEndian.AppendUint64(claim, uint64(l.Era))
}
