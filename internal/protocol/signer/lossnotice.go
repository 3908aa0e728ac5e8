package signer

import (
	"encoding/binary"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

const lossNoticePurpose = "lapse"

// SignLossNotice signs a [wire.LossNotice]. That can conflict with nothing, so it is not recorded. It has no signature if the Signer is mute.
func (s *Signer) SignLossNotice(height uint64, spans int) wire.LossNotice {
	l := wire.LossNotice{Signer: s.self, Height: height, Spans: spans, Era: s.era}
	if s.mute == nil {
		l.Signature, s.mute = s.custody.signLossNotice(l)
	}
	return l
}

// VerifyLossNotice checks that a loss notice was signed by the validator that it names.
func VerifyLossNotice(charter *chain.Charter, l wire.LossNotice) error {
	return charter.Verify(l.Signer, lossNoticePurpose, claimOf(l), l.Signature)
}

// Third is the loss notices for which rounds were last skipped. A pass in a skip round forbids all
// earlier rounds for good, so its signer must always be able to bring the others there.
type Third struct {
	lossNotices []wire.LossNotice
	unsaved     bool
}

// Keep replaces the loss notices. They are written with the next signature.
func (t *Third) Keep(lossNotices []wire.LossNotice) { *t = Third{lossNotices, true} }

// LossNotices returns those that were last kept.
func (t *Third) LossNotices() []wire.LossNotice { return t.lossNotices }

func claimOf(l wire.LossNotice) []byte {
	claim := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, l.Height), uint32(l.Spans))
	if l.Era == 0 {
		return claim
	}
	return binary.BigEndian.AppendUint64(claim, uint64(l.Era))
}
