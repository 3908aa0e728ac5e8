package wire

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire/pb"
)

// The kinds by which followers pull the rows of new blocks.
const (
	KindPull Kind = iota + 100
	KindHas
	KindWantSlice
	KindSlice
	KindWantNeighbours
	KindNeighbours
	KindSpareSlice
)

const (
	// SliceBytes is about how large a slice of a large row is.
	SliceBytes = 256 << 10
	// MaxSlices is how many the largest row has.
	MaxSlices = chain.MaxRowSize / SliceBytes
	// MaxHeld bounds the rows of one [Has].
	MaxHeld = 64
	// MaxNeighbours bounds the contacts of one [Neighbours].
	MaxNeighbours = 8

	heldBytes = 80
)

// SlicesOf returns into how many slices a row is cut. A slice is whole blobs, so the largest has twice [SliceBytes], besides the table.
func SlicesOf(row chain.RowRef) int { return max(1, (row.Size+SliceBytes/2)/SliceBytes) }

// Slices is a set of the slices of one row, with a bit for each.
type Slices uint16

// AllSlices returns those of a row.
func AllSlices(row chain.RowRef) Slices { return 1<<SlicesOf(row) - 1 }

// Has reports whether a slice is in the set.
func (s Slices) Has(index int) bool { return s&(1<<index) != 0 }

// Role is what a follower takes a peer for.
type Role uint8

// The roles.
const (
	NoRole    Role = iota
	Gateway        // It shows each slice to a few of its followers.
	Neighbour      // The two tell each other of every slice.
)

type (
	// Pull says what the sender, a follower, takes the receiver for. It replaces the last one.
	Pull struct {
		From Role
		// Starved says that the sender's neighbours do not bring it slices, or that it has none.
		Starved bool
		// Full says that the sender has no room for the receiver, which has taken it for a neighbour. To a gateway it says that the sender passes no slice on.
		Full bool
	}

	// Has names slices that the sender holds. From a gateway it is leave to ask for them.
	Has struct{ Rows []Held }

	// Held is some slices of one row.
	Held struct {
		Row    chain.RowRef
		Slices Slices
	}

	// WantSlice asks for a slice that the receiver has named.
	WantSlice struct {
		Row   chain.RowRef
		Index int
		Table bool // The sender lacks the row's table.
	}

	// Slice answers it. The row's reference proves the table, and the table proves the blobs.
	Slice struct {
		Row     chain.RowRef
		Index   int
		Table   []byte // nil unless it was asked for
		Blobs   []chain.Blob
		Refused bool // The sender no longer has it, or has sent it often enough.
		Spare   bool // It has [KindSpareSlice], and so waits for all other messages, like a sync reply.
	}

	// WantNeighbours asks a gateway for some of its other followers.
	WantNeighbours struct{}

	// Neighbours answers it, with followers that were drawn by lot.
	Neighbours struct{ Contacts []Contact }
)

func (*Pull) isMessage()           {}
func (*Has) isMessage()            {}
func (*WantSlice) isMessage()      {}
func (*Slice) isMessage()          {}
func (*WantNeighbours) isMessage() {}
func (*Neighbours) isMessage()     {}

func encodeHeld(h Held) *pb.Held { return &pb.Held{Row: canonical(h.Row), Slices: uint64(h.Slices)} }

func (d *decoder) held(m *pb.Held) Held {
	row := d.rowRef(m.Row)
	return Held{row, Slices(d.number(m.Slices, uint64(AllSlices(row))))}
}

func (d *decoder) wantSlice(m *pb.WantSlice) *WantSlice {
	row := d.rowRef(m.Row)
	return &WantSlice{row, d.number(m.Index, uint64(SlicesOf(row)-1)), m.Table}
}

func encodeSlice(m *Slice) *pb.Slice {
	return &pb.Slice{Row: canonical(m.Row), Index: uint64(m.Index), Table: m.Table, Blobs: each(m.Blobs, chain.Blob.Bytes), Refused: m.Refused}
}

func (d *decoder) slice(m *pb.Slice, isSpare bool) *Slice {
	s := &Slice{Row: d.rowRef(m.Row), Refused: m.Refused, Spare: isSpare}
	d.require(len(m.Blobs) <= s.Row.Blobs && len(m.Table) < s.Row.Size, "slice")
	if s.Index, s.Blobs = d.number(m.Index, uint64(SlicesOf(s.Row)-1)), d.blobs(m.Blobs, 0); len(m.Table) > 0 {
		s.Table = m.Table
	}
	return s
}
