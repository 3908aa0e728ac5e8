package indexdb

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Every key of the index begins with a tag and eight bytes, which is what its bloom filters cover.
const (
	TagRefs        = 'b' // | height | row u16 → the start of its root, and its references
	TagCertificate = 'c' // | height → certificate, or nothing if it is lost
	TagDamaged     = 'd' // | height → nothing; the block awaits a repair
	TagHeader      = 'h' // | height → brief
	TagTraces      = 'k' // | height | part u16 → traces, from version 3 on each with its tail
	TagLayout      = 'l' // | height → layout
	TagNamespace   = 'n' // | topic | height
	TagPost        = 'p' // | topic | ^height → index
	TagRecord      = 'r' // | commitment | taken u8 → note, or | root | 2 → table; only during a rebuild
	TagState       = 's' // | sequence → state
	TagCommitment  = 'x' // | topic | ^height → index

	PrefixSize = 9
)

func Key(tag byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, PrefixSize+8), tag), n)
}

// MaxSpans bounds how many interrupted backfills are remembered.
const MaxSpans = 8

// State is the one record that every batch replaces. It is stored after the
// format's name, field by field, big-endian.
type State struct {
	Sequence uint64 // counts batches
	Genesis  chain.Hash
	Bounds
	Swept      uint64           // no certificate, layout or record of damage is left below this height
	Staging    segfile.Location // records from here on belong to no committed block
	Backfilled [MaxSpans]Span   // runs of headers above the tip, each the parent of the next; High is 0 if unused
	Cataloged  uint64           // the catalog's entries through this height are durable
	Rebuild    RebuildState
	Filed      uint64 // the files of headers below this number have been written
}

func (st *State) Encode() []byte {
	b, _ := binary.Append([]byte(folder.Format), binary.BigEndian, st) // It fails only for types of no fixed size.
	return b
}

func DecodeState(data []byte) (*State, error) {
	if !bytes.HasPrefix(data, []byte("barge.store.")) {
		return decodeState9(data)
	}
	st := new(State)
	if !folder.DecodeNamed(data, folder.Format, st) {
		return nil, fmt.Errorf("%w of its index, which is not %s", diskerr.ErrFormat, folder.Format)
	}
	return st, nil
}

// RebuildState is the durable part of a rebuild. It is zero if none is under way.
type RebuildState struct {
	Goal    Bounds
	Copied  uint64 // the entries through this height have been read
	Located uint64 // the blocks through this height have a layout
}
