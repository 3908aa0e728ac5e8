package wire

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire/pb"
)

// The kinds of package attest, which a node handles beside its replica.
const (
	KindAttestationQuery Kind = iota + 70
	KindAttestations
)

// Need says what an [AttestationQuery] is for.
type Need uint8

// The needs. For a recent block, the answer waits until there is one.
const (
	NeedCopy         Need = iota // a quorum's attestation, which the sender need not have verified
	NeedChecked                  // one that it has
	NeedSignature                // that, or else attestations by one signer each, which it has made or verified
	NeedPage                     // copies for [PageOfAttestations] heights, as far as it has any
	NeedEndorsements             // of orders: those of quorums, and the single ones that are no quorum yet
)

// PageOfAttestations is the length of the longest list.
const PageOfAttestations = 256

// PageOfEndorsements is the same for those, and takes no more room.
const PageOfEndorsements = 192

// AttestationQuery asks for something of a height.
type AttestationQuery struct {
	Need   Need
	Height uint64
}

// Attestations answers it. Its own Need says what it holds, which may be more or less than was asked for.
type Attestations struct {
	Need         Need
	List         []chain.Attestation
	Endorsements []chain.Endorsement // in place of the List, for [NeedEndorsements]
}

func (*AttestationQuery) isMessage() {}
func (*Attestations) isMessage()     {}

func (d *decoder) attestation(data []byte) chain.Attestation {
	return parse(d, data, "attestation", chain.DecodeAttestation)
}

func (d *decoder) attestations(m *pb.Attestations) *Attestations {
	need := Need(d.number(m.Need, uint64(NeedEndorsements)))
	if need != NeedEndorsements {
		return &Attestations{Need: need, List: list(d, m.List, 0, PageOfAttestations, d.attestation)}
	}
	return &Attestations{Need: need, Endorsements: list(d, m.List, 0, PageOfEndorsements, func(data []byte) chain.Endorsement {
		return parse(d, data, "endorsement", chain.DecodeEndorsement)
	})}
}
