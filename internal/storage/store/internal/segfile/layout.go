package segfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Location is where a record starts.
type Location struct{ Segment, Offset uint64 }

func (l Location) Before(other Location) bool {
	return l.Segment < other.Segment || l.Segment == other.Segment && l.Offset < other.Offset
}

// After returns where the record starts that follows a blob's at l.
func (l Location) After(ref chain.BlobRef) Location {
	return Location{l.Segment, l.Offset + uint64(RecordHeadSize+ref.Size)}
}

// Run is blobs of one row whose records follow each other. As a rule it is the whole row.
type Run struct {
	At    Location
	Blobs uint64
	Bytes uint64 // of the records; zero for the single blobs of an earlier format, whose header has their sizes
}

func (r Run) Holds(at Location) bool {
	return at == r.At || at.Segment == r.At.Segment && r.At.Offset < at.Offset && at.Offset < r.At.Offset+r.Bytes
}

// Layout says where the blobs of one block are.
type Layout struct {
	// Floor is a segment below which neither this block nor any later one has a blob.
	Floor uint64
	// End is where the segments ended when the block was committed.
	End  Location
	Runs []Run
	// Skipped, unless it is zero, is a height from which all the blocks below this one were skipped or given up.
	// Those that are held have come since, to shelves, so what the segments have of them is left over.
	Skipped uint64
}

// RunsOf is the inverse of [Layout.Places].
func RunsOf(h *chain.Header, places []Location) (runs []Run) {
	for span := range (*chain.Brief)(h).RowSpans() {
		for i := span.First; i < span.First+span.Count; i++ {
			if i == span.First || places[i] != places[i-1].After(h.Blobs[i-1]) {
				runs = append(runs, Run{At: places[i]})
			}
			last := &runs[len(runs)-1]
			last.Blobs, last.Bytes = last.Blobs+1, last.Bytes+uint64(RecordHeadSize+h.Blobs[i].Size)
		}
	}
	return runs
}

// Places returns where some blobs are, which begin a row at an index. It reports whether the layout has them all.
func (l Layout) Places(first int, refs []chain.BlobRef) (places []Location, ok bool) {
	places, skip := make([]Location, 0, len(refs)), uint64(first)
	for _, r := range l.Runs {
		if skip >= r.Blobs {
			skip -= r.Blobs
			continue
		}
		if skip > 0 || r.Blobs > uint64(len(refs)-len(places)) {
			break
		}
		for at, left := r.At, r.Blobs; left > 0; left-- {
			places, at = append(places, at), at.After(refs[len(places)])
		}
	}
	return places, len(places) == len(refs)
}

// withRuns begins a layout. It is not the shortest form of any number, so none of an earlier format begins so.
var withRuns = []byte{0x80, 0}

// Encode writes that mark and then uvarints: floor | end's segment | end's offset | skipped, and for each run segment | offset | blobs | bytes.
func (l Layout) Encode() []byte {
	b := appendUvarints(slices.Clone(withRuns), l.Floor, l.End.Segment, l.End.Offset, l.Skipped)
	for _, r := range l.Runs {
		b = appendUvarints(b, r.At.Segment, r.At.Offset, r.Blobs, r.Bytes)
	}
	return b
}

var errLayout = fmt.Errorf("%w layout", chain.ErrMalformed)

func DecodeLayout(data []byte) (Layout, error) {
	rest, current := bytes.CutPrefix(data, withRuns)
	numbers := readUvarints(rest)
	if !current {
		return layout9(numbers)
	}
	if len(numbers) == 0 || len(numbers)%4 != 0 || len(numbers) > 4+4*chain.MaxBlobsPerBlock {
		return Layout{}, errLayout
	}
	l := Layout{Floor: numbers[0], End: Location{numbers[1], numbers[2]}, Skipped: numbers[3]}
	for n := range slices.Chunk(numbers[4:], 4) {
		l.Runs = append(l.Runs, Run{Location{n[0], n[1]}, n[2], n[3]})
	}
	return l, nil
}

func appendUvarints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// readUvarints returns nil unless data is numbers in their shortest form.
func readUvarints(data []byte) []uint64 {
	numbers := make([]uint64, 0, len(data)/2)
	for len(data) > 0 {
		n, size := binary.Uvarint(data)
		if size <= 0 || size > 1 && data[size-1] == 0 {
			return nil
		}
		numbers, data = append(numbers, n), data[size:]
	}
	return numbers
}

// layout9 reads the floor, then segment | offset for the end and for each blob, then 0 | Skipped unless that is zero.
func layout9(numbers []uint64) (Layout, error) {
	if len(numbers) < 3 || len(numbers)%2 == 0 || len(numbers) > 5+2*255 {
		return Layout{}, errLayout
	}
	l := Layout{Floor: numbers[0], End: Location{numbers[1], numbers[2]}}
	for n := range slices.Chunk(numbers[3:], 2) {
		if n[0] == 0 {
			l.Skipped = n[1]
		} else {
			l.Runs = append(l.Runs, Run{At: Location{n[0], n[1]}, Blobs: 1})
		}
	}
	return l, nil
}

// Extent is where a record is, and the size of its body.
type Extent struct {
	At   Location
	Size int
}

func (e Extent) End() Location {
	return Location{e.At.Segment, e.At.Offset + uint64(RecordHeadSize+e.Size)}
}
