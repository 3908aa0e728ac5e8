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

// Every key of the index begins with a tag and eight bytes, which is what its bloom filters cover.
const (
	tagRefs        = 'b' // | height | row u16 → the start of its root, and its references
	tagCertificate = 'c' // | height → certificate, or nothing if it is lost
	tagDamaged     = 'd' // | height → nothing; the block awaits a repair
	tagHeader      = 'h' // | height → brief
	tagTraces      = 'k' // | height | part u16 → traces, from version 3 on each with its tail
	tagLayout      = 'l' // | height → layout
	tagNamespace   = 'n' // | topic | height
	tagPost        = 'p' // | topic | ^height → index
	tagRecord      = 'r' // | commitment | taken u8 → note, or | root | 2 → table; only during a rebuild
	tagState       = 's' // | sequence → state
	tagCommitment  = 'x' // | topic | ^height → index

	prefixSize = 9
)

func key(tag byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, prefixSize+8), tag), n)
}

func recordKey(c chain.Hash, taken bool) []byte {
	b, _ := binary.Append(append([]byte{tagRecord}, c[:]...), binary.BigEndian, taken) // It fails only for types of no fixed size.
	return b
}

func tableKey(root chain.Hash) []byte { return append(append([]byte{tagRecord}, root[:]...), 2) }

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
