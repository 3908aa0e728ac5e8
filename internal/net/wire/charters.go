package wire

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire/pb"
)

// The kinds by which nodes under different charters find together. Their limits depend on no charter.
const (
	KindStanding Kind = iota + 40
	KindCharterQuery
	KindCharters
)

// KindReady is for the newcomers of a charter that is yet to be announced.
const KindReady Kind = 43

const (
	// MaxLinkBytes bounds the encodings of the links of one [Charters]. Any one link fits.
	MaxLinkBytes = 256 << 10
	// MaxLinks bounds their number.
	MaxLinks = 16
	// MaxAwaited bounds the charters of an [Uptake].
	MaxAwaited = 8
	// MaxAnnexBytes bounds the encoding of [Order.Annex]. That is room for 40 orders beside 40 charters.
	MaxAnnexBytes = 8 << 10
)

type (
	// Standing says under which charter the sender's later messages are, and which charters it knows.
	// A node that has sent none is under the first, and knows no other.
	Standing struct {
		Charter  chain.Hash
		Newest   uint64 // the number of the newest that it knows
		NewestID chain.Hash
		Replica  uint64 // counts the sender's replicas. A new one has forgotten all that the session has carried.

		Version uint64 // counts the changes of the fields above
		Heard   uint64 // the latest Version that the sender has had from the receiver
		Asks    bool   // The sender repeats this until the receiver has answered with a standing.

		// Proposals counts the open ones that the sender has, and their approvals. A change of it alone is not announced.
		Proposals uint64
	}

	// CharterQuery asks for the links of the charters that follow the one with some number.
	CharterQuery struct {
		After uint64
		// Proposals asks for the open ones instead, of a peer whose standing has counted any. So no earlier release is asked, or gets the answer.
		Proposals bool
	}

	// Charters answers it, with at least one link, in order, or else with at least one proposal.
	Charters struct {
		Links     []chain.Link
		Proposals []*chain.Change
	}

	// Ready takes a newcomer's readiness to the validators, who put many on record with one note.
	Ready struct{ Readiness chain.Readiness }
)

func (*Standing) isMessage()     {}
func (*CharterQuery) isMessage() {}
func (*Charters) isMessage()     {}
func (*Ready) isMessage()        {}

// IsNeutral reports whether a message means the same under every charter, so that a node can catch up from a peer under another.
func IsNeutral(m Message) bool {
	switch m := m.(type) {
	case *Quorum:
		return m.Proof.Certificate.Step == chain.Precommit
	case *Order, *Heartbeat, *SyncRequest, *SyncReply:
		return true
	}
	return false
}

func encodeStanding(m *Standing) *pb.Standing {
	return &pb.Standing{Charter: m.Charter[:], Newest: m.Newest, NewestId: m.NewestID[:], Replica: m.Replica, Version: m.Version, Heard: m.Heard, Asks: m.Asks, Proposals: m.Proposals}
}

func (d *decoder) standing(m *pb.Standing) *Standing {
	return &Standing{Charter: d.hash(m.Charter), Newest: m.Newest, NewestID: d.hash(m.NewestId), Replica: m.Replica, Version: m.Version, Heard: m.Heard, Asks: m.Asks, Proposals: m.Proposals}
}

func encodeUptake(m *Uptake) *pb.Uptake {
	return &pb.Uptake{Of: m.Of[:], Awaited: each(m.Awaited, func(a Awaited) *pb.Awaited { return &pb.Awaited{Number: a.Number, Id: a.ID[:]} })}
}

func (d *decoder) uptake(m *pb.Uptake) *Uptake {
	return &Uptake{list(d, m.Awaited, 0, MaxAwaited, func(a *pb.Awaited) Awaited { return Awaited{a.Number, d.hash(a.Id)} }), d.hash(m.Of)}
}

func (d *decoder) annex(data []byte) *chain.Annex {
	if len(data) == 0 || !d.require(len(data) <= MaxAnnexBytes, "annex") {
		return nil
	}
	return new(parse(d, data, "annex", chain.DecodeAnnex))
}

func encodeAnnex(a *chain.Annex) []byte {
	if a == nil {
		return nil
	}
	return a.Append(nil)
}

func (d *decoder) link(data []byte) chain.Link { return parse(d, data, "link", chain.DecodeLink) }

func (d *decoder) charters(m *pb.Charters) *Charters {
	if len(m.Proposals) == 0 {
		return &Charters{Links: list(d, m.Links, 1, MaxLinks, d.link)}
	}
	return &Charters{Proposals: list(d, m.Proposals, 1, MaxLinks, func(data []byte) *chain.Change { return parse(d, data, "proposal", chain.DecodeChange) })}
}
