package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// location is where a record starts.
type location struct{ Segment, Offset uint64 }

func (l location) before(other location) bool {
	return l.Segment < other.Segment || l.Segment == other.Segment && l.Offset < other.Offset
}

// after returns where the record starts that follows a blob's at l.
func (l location) after(ref chain.BlobRef) location {
	return location{l.Segment, l.Offset + uint64(recordHeadSize+ref.Size)}
}

// run is blobs of one row whose records follow each other. As a rule it is the whole row.
type run struct {
	At    location
	Blobs uint64
	Bytes uint64 // of the records; zero for the single blobs of an earlier format, whose header has their sizes
}

func (r run) holds(at location) bool {
	return at == r.At || at.Segment == r.At.Segment && r.At.Offset < at.Offset && at.Offset < r.At.Offset+r.Bytes
}

// layout says where the blobs of one block are.
type layout struct {
	// Floor is a segment below which neither this block nor any later one has a blob.
	Floor uint64
	// End is where the segments ended when the block was committed.
	End  location
	Runs []run
	// Skipped, unless it is zero, is a height from which all the blocks below this one were skipped or given up.
	// Those that are held have come since, to shelves, so what the segments have of them is left over.
	Skipped uint64
}

// runsOf is the inverse of [layout.places].
func runsOf(h *chain.Header, places []location) (runs []run) {
	for span := range (*chain.Brief)(h).RowSpans() {
		for i := span.First; i < span.First+span.Count; i++ {
			if i == span.First || places[i] != places[i-1].after(h.Blobs[i-1]) {
				runs = append(runs, run{At: places[i]})
			}
			last := &runs[len(runs)-1]
			last.Blobs, last.Bytes = last.Blobs+1, last.Bytes+uint64(recordHeadSize+h.Blobs[i].Size)
		}
	}
	return runs
}

// places returns where some blobs are, which begin a row at an index. It reports whether the layout has them all.
func (l layout) places(first int, refs []chain.BlobRef) (places []location, ok bool) {
	places, skip := make([]location, 0, len(refs)), uint64(first)
	for _, r := range l.Runs {
		if skip >= r.Blobs {
			skip -= r.Blobs
			continue
		}
		if skip > 0 || r.Blobs > uint64(len(refs)-len(places)) {
			break
		}
		for at, left := r.At, r.Blobs; left > 0; left-- {
			places, at = append(places, at), at.after(refs[len(places)])
		}
	}
	return places, len(places) == len(refs)
}

// withRuns begins a layout. It is not the shortest form of any number, so none of an earlier format begins so.
var withRuns = []byte{0x80, 0}

// encode writes that mark and then uvarints: floor | end's segment | end's offset | skipped, and for each run segment | offset | blobs | bytes.
func (l layout) encode() []byte {
	b := appendUvarints(slices.Clone(withRuns), l.Floor, l.End.Segment, l.End.Offset, l.Skipped)
	for _, r := range l.Runs {
		b = appendUvarints(b, r.At.Segment, r.At.Offset, r.Blobs, r.Bytes)
	}
	return b
}

var errLayout = fmt.Errorf("%w layout", chain.ErrMalformed)

func decodeLayout(data []byte) (layout, error) {
	rest, current := bytes.CutPrefix(data, withRuns)
	numbers := readUvarints(rest)
	if !current {
		return layout9(numbers)
	}
	if len(numbers) == 0 || len(numbers)%4 != 0 || len(numbers) > 4+4*chain.MaxBlobsPerBlock {
		return layout{}, errLayout
	}
	l := layout{Floor: numbers[0], End: location{numbers[1], numbers[2]}, Skipped: numbers[3]}
	for n := range slices.Chunk(numbers[4:], 4) {
		l.Runs = append(l.Runs, run{location{n[0], n[1]}, n[2], n[3]})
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
