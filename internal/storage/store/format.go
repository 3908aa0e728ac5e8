package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
)

const (
	// format is in the label and the state. A release refuses a store whose format it does not know.
	format = "barge.store.10"
	// recordsName is in every file of the index and every checksum of the catalog. It stays when the format changes, so that a migration need not write those again.
	recordsName = "barge.store.9"
)

// Every key of the index is a tag and eight bytes, which is what its bloom
// filters cover. A hint adds a height.
const (
	tagCertificate = 'c' // | height                                  → certificate, or nothing if it is lost
	tagDamaged     = 'd' // | height                                  → nothing; the block awaits a repair
	tagHeader      = 'h' // | height                                  → header
	tagLayout      = 'l' // | height                                  → layout
	tagNamespace   = 'n' // | SHA-256(namespace)[:8] | height
	tagPost        = 'p' // | SHA-256(commitment, namespace)[:8] | ^height
	tagRecord      = 'r' // | commitment | taken u8                   → note; only during a rebuild
	tagState       = 's' // | sequence                                → state
	tagCommitment  = 'x' // | commitment[:8] | ^height

	prefixSize = 9
)

func key(tag byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, prefixSize+8), tag), n)
}

func recordKey(c chain.Hash, taken bool) []byte {
	b, _ := binary.Append(append([]byte{tagRecord}, c[:]...), binary.BigEndian, taken) // It fails only for types of no fixed size.
	return b
}

// note says where a rebuild has seen a record, and the last height of the gap that it was filling.
type note struct {
	Gap uint64
	At  location
}

func (n note) encode() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, n) // It fails only for types of no fixed size.
	return b
}

func decodeNote(data []byte) (n note, err error) {
	if size, err := binary.Decode(data, binary.BigEndian, &n); err != nil || size != len(data) {
		return note{}, fmt.Errorf("%w note", chain.ErrMalformed)
	}
	return n, nil
}

// A topic is something that blocks are looked up by. For each block that has
// it, the index holds a hint. A hint is never believed without the header, so a
// short hash is enough, and a stray hint is harmless.
type topic struct {
	tag  byte
	hash chain.Hash
}

func commitmentTopic(c chain.Hash) topic { return topic{tagCommitment, c} }

func postTopic(ns chain.Namespace, c chain.Hash) topic {
	return topic{tagPost, chain.Sum(append(c[:], ns...))}
}

func namespaceTopic(ns chain.Namespace) topic { return topic{tagNamespace, chain.Sum([]byte(ns))} }

func topicsOf(h *chain.Header) []topic {
	topics := make([]topic, 0, 3*len(h.Blobs))
	for i, ref := range h.Blobs {
		topics = append(topics, commitmentTopic(ref.Commitment), postTopic(ref.Namespace, ref.Commitment))
		if i == 0 || ref.Namespace != h.Blobs[i-1].Namespace {
			topics = append(topics, namespaceTopic(ref.Namespace))
		}
	}
	return topics
}

func (t topic) hint(height uint64) []byte {
	return binary.BigEndian.AppendUint64(key(t.tag, binary.BigEndian.Uint64(t.hash[:])), t.order(height))
}

// order sorts a namespace oldest first and the rest newest first. It is its own inverse.
func (t topic) order(height uint64) uint64 {
	if t.tag == tagNamespace {
		return height
	}
	return ^height
}

// location is where a record starts.
type location struct{ Segment, Offset uint64 }

func (l location) before(other location) bool {
	return l.Segment < other.Segment || l.Segment == other.Segment && l.Offset < other.Offset
}

// layout says where the blobs of one block are.
type layout struct {
	// Floor is a segment below which neither this block nor any later one has a blob.
	Floor uint64
	// End is where the segments ended when the block was committed.
	End   location
	Blobs []location
	// Skipped, unless it is zero, is a height from which all the blocks below this one were skipped or given up.
	// Those that are held have come since, to shelves, so what the segments have of them is left over.
	Skipped uint64
}

// encode writes uvarints: the floor, then segment | offset for the end and for each blob, then 0 | Skipped unless that is zero.
// Segments count from 1.
func (l layout) encode() []byte {
	b := binary.AppendUvarint(nil, l.Floor)
	for _, at := range append([]location{l.End}, l.Blobs...) {
		b = binary.AppendUvarint(binary.AppendUvarint(b, at.Segment), at.Offset)
	}
	if l.Skipped > 0 {
		b = binary.AppendUvarint(append(b, 0), l.Skipped)
	}
	return b
}

func decodeLayout(data []byte) (layout, error) {
	numbers := make([]uint64, 0, min(len(data), 5+2*chain.MaxBlobsPerBlock))
	for rest := data; len(rest) > 0 && len(numbers) <= 4+2*chain.MaxBlobsPerBlock; {
		n, size := binary.Uvarint(rest)
		if size <= 0 {
			break
		}
		numbers, rest = append(numbers, n), rest[size:]
	}
	var l layout
	if len(numbers) >= 3 {
		l.Floor, l.End = numbers[0], location{numbers[1], numbers[2]}
	}
	for i := 3; i+1 < len(numbers); i += 2 {
		l.Blobs = append(l.Blobs, location{numbers[i], numbers[i+1]})
	}
	if last := len(l.Blobs) - 1; last >= 0 && l.Blobs[last].Segment == 0 && l.Blobs[last].Offset > 0 {
		l.Skipped, l.Blobs = l.Blobs[last].Offset, l.Blobs[:last]
	}
	if len(l.Blobs) > chain.MaxBlobsPerBlock || !bytes.Equal(l.encode(), data) {
		return layout{}, fmt.Errorf("%w layout", chain.ErrMalformed)
	}
	return l, nil
}

// Span is a run of heights, with both ends included.
type Span struct{ Low, High uint64 }

// maxSpans bounds how many interrupted backfills are remembered.
const maxSpans = 8

// state is the one record that every batch replaces. It is stored after the
// format's name, field by field, big-endian.
type state struct {
	Sequence uint64 // counts batches
	Genesis  chain.Hash
	Bounds
	Swept      uint64         // no certificate, layout or record of damage is left below this height
	Staging    location       // records from here on belong to no committed block
	Backfilled [maxSpans]Span // runs of headers above the tip, each the parent of the next; High is 0 if unused
	Cataloged  uint64         // the catalog's entries through this height are durable
	Rebuild    rebuildState
	Filed      uint64 // the files of headers below this number have been written
}

func (st *state) encode() []byte {
	b, _ := binary.Append([]byte(format), binary.BigEndian, st) // It fails only for types of no fixed size.
	return b
}

func decodeState(data []byte) (*state, error) {
	if !bytes.HasPrefix(data, []byte("barge.store.")) {
		return decodeState9(data)
	}
	st := new(state)
	if !decodeNamed(data, format, st) {
		return nil, fmt.Errorf("%w of its index, which is not %s", diskerr.ErrFormat, format)
	}
	return st, nil
}

// decodeNamed reports whether data is a name and then exactly the fields of a value, which it sets.
func decodeNamed(data []byte, name string, value any) bool {
	fields, named := bytes.CutPrefix(data, []byte(name))
	n, err := binary.Decode(fields, binary.BigEndian, value)
	return named && err == nil && n == len(fields)
}
