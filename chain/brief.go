package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
)

// Brief is the part of a header that its hash covers directly: all but the lists of blobs, for which it has the
// roots of rows. Its Blobs and Skipped are nil. A header of version 0 has no shorter form, and so keeps its Blobs.
type Brief Header

// Brief returns h without its lists.
func (h *Header) Brief() *Brief {
	b := Brief(*h)
	if b.Version > 0 {
		b.Blobs, b.Skipped = nil, nil
	}
	return &b
}

// Hash is the digest that votes sign.
func (b *Brief) Hash() Hash {
	return Sum(b.Append(append(make([]byte, 0, 1024), "barge/1/header\x00"...)))
}

// Anchor returns what the next block builds on.
func (b *Brief) Anchor() Anchor { return (*Header)(b).Anchor() }

// Header returns b as a header for which [Header.IsBrief] holds, unless it lists nothing. A certificate can be checked against that.
func (b *Brief) Header() *Header { return (*Header)(b) }

// IsBrief reports whether h lacks its lists, so that its Blobs say nothing about the block.
func (h *Header) IsBrief() bool { return len(h.Rows) > 0 && len(h.Blobs)+len(h.Skipped) == 0 }

// Count returns how many blobs the block commits.
func (b *Brief) Count() int {
	_, listed := SizeOfRows(b.Rows)
	return listed - b.Skips.Len()
}

// Complete returns the whole header, given the references of all its rows in order, the skipped ones too.
func (b *Brief) Complete(listed []BlobRef) (*Header, error) {
	h := Header(*b)
	h.Blobs, h.Skipped = splitSkipped(listed, h.Skips)
	if summarised := h; !h.matchesRows() || summarised.summarise().Hash() != b.Hash() {
		return nil, fmt.Errorf("the blobs are not those of header %d", b.Height)
	}
	return &h, nil
}

// SetRows makes some rows those of a draft, and skips the blobs at some positions.
func (h *Header) SetRows(rows []*Row, skips Set) {
	var listed []BlobRef
	h.Rows, h.Skips = nil, skips
	for _, row := range rows {
		h.Rows, listed = append(h.Rows, row.ref), append(listed, row.refs...)
	}
	h.Blobs, h.Skipped = splitSkipped(listed, skips)
}

func splitSkipped(listed []BlobRef, skips Set) (kept, skipped []BlobRef) {
	if len(skips) == 0 {
		return slices.Clip(listed), nil
	}
	for position, ref := range listed {
		if skips.Has(position) {
			skipped = append(skipped, ref.Unmarked()) // Nothing in the header covers its mark.
		} else {
			kept = append(kept, ref)
		}
	}
	return kept, skipped
}

// Listed returns the references of all the header's rows, in order. Those that it skips are not in the block.
func (h *Header) Listed() []BlobRef {
	if len(h.Skipped) == 0 {
		return h.Blobs
	}
	listed, kept, skipped := make([]BlobRef, 0, len(h.Blobs)+len(h.Skipped)), h.Blobs, h.Skipped
	for len(kept)+len(skipped) > 0 {
		if len(kept) == 0 || len(skipped) > 0 && h.Skips.Has(len(listed)) {
			listed, skipped = append(listed, skipped[0]), skipped[1:]
		} else {
			listed, kept = append(listed, kept[0]), kept[1:]
		}
	}
	return listed
}

// matchesRows reports whether the header's lists are what its rows and skip bits say.
func (h *Header) matchesRows() bool {
	listed := h.Listed()
	if _, count := SizeOfRows(h.Rows); count != len(listed) || h.Skips.Len() != len(h.Skipped) || !h.Skips.isBelow(count) {
		return false
	}
	for _, row := range h.Rows {
		if row.Blobs < 1 || treeOf(listed[:row.Blobs]).root() != row.Root {
			return false
		}
		listed = listed[row.Blobs:]
	}
	return true
}

// summarise sets the fields that follow from the committed blobs alone.
func (h *Header) summarise() *Header {
	h.Sections, h.Traces, h.Tails = SectionsRoot(h.Blobs), sumTraces(h.BlobTraces()), sumTails(h.Version, h.BlobTails())
	return h
}

// Path leads from a blob's reference to the root of its row.
type Path struct {
	Position int    `json:"position"`         // among the blobs of all the header's rows, the skipped ones too
	Hashes   []Hash `json:"hashes,omitempty"` // the neighbours, from the leaf upwards
}

// Paths has the Merkle trees of a header's rows. It is safe for concurrent use.
type Paths struct {
	trees     []merkleTree
	starts    []int // the position at which each row starts
	positions []int // by index
}

// Paths builds the trees, which takes two hashes for each blob.
func (h *Header) Paths() *Paths {
	p, listed, start := &Paths{positions: make([]int, 0, len(h.Blobs))}, h.Listed(), 0
	for _, row := range h.Rows {
		p.trees, p.starts = append(p.trees, treeOf(listed[start:start+row.Blobs])), append(p.starts, start)
		start += row.Blobs
	}
	for position := range listed {
		if !h.Skips.Has(position) {
			p.positions = append(p.positions, position)
		}
	}
	return p
}

// Of returns the path of the blob at an index of [Header.Blobs].
func (p *Paths) Of(index int) Path {
	position := p.positions[index]
	row := sort.SearchInts(p.starts, position+1) - 1
	return Path{position, p.trees[row].path(position - p.starts[row])}
}

// Why a path does not show that a block commits a blob.
var (
	ErrFalsePath = errors.New("the path does not lead from the blob to the header")
	ErrSkipped   = errors.New("the header skips the blob")
)

// VerifyPath checks that the block commits a blob, and returns its index in [Header.Blobs].
// A skipped blob has a path too, so a check of the root alone would prove nothing.
func (b *Brief) VerifyPath(ref BlobRef, path Path) (index int, err error) {
	if !ref.isWellFormed() || path.Position < 0 {
		return 0, ErrFalsePath
	}
	offset := path.Position
	for _, row := range b.Rows {
		if offset >= row.Blobs {
			offset -= row.Blobs
			continue
		}
		if root, ok := climb(ref.leaf(), offset, row.Blobs, path.Hashes); !ok || root != row.Root {
			break
		}
		if b.Skips.Has(path.Position) {
			return 0, ErrSkipped
		}
		return path.Position - b.Skips.countBelow(path.Position), nil
	}
	return 0, ErrFalsePath
}

// Append adds b's encoding to data. That of the current version is:
//
//	0 u8 | version u8 | length u8 | chain id | validators 32 | charter | height u64 | parent 32 | near landmark 32 | far landmark 32 |
//	time i64 | slot i64 | elapsed i64 | uptime i64 | pause i64 | doubt's date i64 | doubt's left i64 |
//	registry | round u32 | proposer u16 | echo u64 | length u8 | heard | length u8 | missed | length u8 | complaints |
//	length u8 | slowest | sections 32 | traces 32 | count u16 | row references | length u16 | skips |
//	tails 32 | outlived u64 | positions 32 | count u16 | shard roots, 32 each
//
// Versions 1 and 2 end with the skips. There is a shard root for each row, or none.
func (b *Brief) Append(data []byte) []byte { return appendBrief(data, (*Header)(b)) }

func appendBrief(b []byte, h *Header) []byte {
	if h.Version == 0 {
		return h.appendUnversioned(b)
	}
	b = append(b, 0, byte(h.Version))
	b = h.Charter.append(append(appendName(b, h.ChainID), h.Validators[:]...))
	b = append(binary.BigEndian.AppendUint64(b, h.Height), h.Parent[:]...)
	b = append(append(b, h.Landmarks[0][:]...), h.Landmarks[1][:]...)
	b = appendInt64s(b, int64(h.Time), int64(h.Slot), int64(h.Elapsed), int64(h.Uptime), int64(h.Pause), int64(h.Doubt.Date), int64(h.Doubt.Left))
	b = h.Registry.append(b)
	b = binary.BigEndian.AppendUint32(b, uint32(h.Round))
	b = binary.BigEndian.AppendUint16(b, uint16(h.Proposer))
	b = binary.BigEndian.AppendUint64(b, h.Echo)
	b = h.Slowest.append(h.Complaints.append(h.Missed.append(h.Heard.append(b))))
	b = append(append(b, h.Sections[:]...), h.Traces[:]...)
	b = binary.BigEndian.AppendUint16(b, uint16(len(h.Rows)))
	for _, row := range h.Rows {
		b = row.Append(b)
	}
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(h.Skips))), h.Skips...)
	if h.Version < Version3 {
		return b
	}
	b = append(binary.BigEndian.AppendUint64(append(b, h.Tails[:]...), h.Outlived), h.Positions[:]...)
	b = binary.BigEndian.AppendUint16(b, uint16(len(h.ShardRoots)))
	for _, root := range h.ShardRoots {
		b = append(b, root[:]...)
	}
	return b
}

func readBrief(r *reader) *Brief {
	r.require(r.uint8() == 0)
	version := Version(r.uint8())
	r.require(version > 0 && version <= CurrentVersion)
	b := &Brief{
		Version: version, ChainID: r.name(), Validators: r.hash(), Charter: r.succession(), Height: r.uint64(), Parent: r.hash(),
		Landmarks: Landmarks{r.hash(), r.hash()}, Time: Time(r.uint64()), Slot: Time(r.uint64()), Elapsed: r.duration(), Uptime: r.duration(), Pause: r.duration(),
		Doubt: r.doubt(), Registry: r.succession(), Round: r.round(), Proposer: r.validator(), Echo: r.uint64(),
		Heard: r.set(), Missed: r.set(), Complaints: r.set(), Slowest: r.set(),
		Sections: r.hash(), Traces: r.hash(), Rows: readList(r, int(r.uint16()), readRowRef), Skips: append(Set(nil), r.bytes(min(int(r.uint16()), len(r.rest)+1))...),
	}
	if version >= Version3 {
		b.Tails, b.Outlived, b.Positions, b.ShardRoots = r.hash(), r.uint64(), r.hash(), readList(r, int(r.uint16()), (*reader).hash)
		r.require(len(b.ShardRoots) == 0 || len(b.ShardRoots) == len(b.Rows))
	}
	_, listed := SizeOfRows(b.Rows)
	r.require(len(b.Rows) <= MaxRowsPerBlock && listed <= MaxBlobsPerBlock && b.Skips.isBelow(listed))
	return b
}

// DecodeBrief is the inverse of [Brief.Append]. The result does not refer to data.
func DecodeBrief(data []byte) (*Brief, error) {
	h, err := decodeVersion(data, func(r *reader) *Header { return (*Header)(readBrief(r)) })
	return (*Brief)(h), err
}
