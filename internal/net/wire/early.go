package wire

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire/pb"
)

// The kinds by which a follower answers its clients before it has their block.
const (
	KindWantCommits Kind = iota + 80
	KindWantBlob
)

// MaxWantedCommits bounds [WantCommits.Count].
const MaxWantedCommits = 16

// WantCommits asks for a [Quorum] for each of some heights, as soon as the peer has it. It replaces the sender's last request.
// What was sent for that one is sent again only if From is no higher than before.
type WantCommits struct {
	From  uint64
	Count int
}

// WantBlob asks for the [Blob] at a place in a certified block, as soon as the peer has committed that.
type WantBlob struct {
	Height uint64
	Index  int
}

func (*WantCommits) isMessage() {}
func (*WantBlob) isMessage()    {}

// highestWanted keeps sums of heights from wrapping.
const highestWanted = 1 << 62

func (d *decoder) wantCommits(m *pb.WantCommits) *WantCommits {
	d.require(m.From > 0 && m.From <= highestWanted && m.Count > 0, "heights")
	return &WantCommits{From: m.From, Count: d.number(m.Count, MaxWantedCommits)}
}

func (d *decoder) wantBlob(m *pb.WantBlob) *WantBlob {
	d.require(m.Height > 0 && m.Height <= highestWanted, "height")
	return &WantBlob{Height: m.Height, Index: d.number(m.Index, chain.MaxBlobsPerBlock-1)}
}
