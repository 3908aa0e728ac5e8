package indexdb

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Every key of the index begins with a tag and eight bytes, which is what its bloom filters cover.
const (
	TagRefs        = 'b' // | height | row u16 → the start of its root, and its references
	TagCertificate = 'c' // | height → certificate, or nothing if it is lost
	TagDamaged     = 'd' // | height → nothing, 0x80 if it is owed, or the count of its sound blobs if it is lost; the block awaits a repair
	TagHeader      = 'h' // | height → brief
	TagTraces      = 'k' // | height | part u16 → traces, from version 3 on each with its tail
	TagLayout      = 'l' // | height → layout
	TagNamespace   = 'n' // | topic | height
	TagPost        = 'p' // | topic | ^height → index
	TagRecord      = 'r' // | commitment | taken u8 → note, or | hash | 2 → table; only during a rebuild
	TagState       = 's' // | sequence → state
	TagCommitment  = 'x' // | topic | ^height → index

	PrefixSize = 9
)

func Key(tag byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, PrefixSize+8), tag), n)
}

// MaxSpans bounds how many interrupted backfills are remembered.
const MaxSpans = 8

// State is the one record that every batch replaces. It is stored as a [storedState].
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

// storedState follows the format's name, field by field, big-endian. The debts are left out if they are zero,
// and the rest is the state of format 10. An earlier release that finds no label refuses the store by this name.
type storedState struct {
	Sequence        uint64
	Genesis         chain.Hash
	Bounds          storedBounds
	Swept           uint64
	Staging         segfile.Location
	Backfilled      [MaxSpans]Span
	Cataloged       uint64
	Goal            storedBounds
	Copied, Located uint64
	Filed           uint64
	Debts           [2]Debt // of the bounds, and of the goal
}

type storedBounds struct {
	Tip            chain.Anchor
	Earliest, Kept uint64
	Older          Span
}

func (b Bounds) stored() storedBounds { return storedBounds{b.Tip, b.Earliest, b.Kept, b.Older} }

func (b storedBounds) with(d Debt) Bounds { return Bounds{b.Tip, b.Earliest, b.Kept, b.Older, d} }

var noDebts = make([]byte, binary.Size([2]Debt{}))

func (st *State) Encode() []byte {
	r := st.Rebuild
	b, _ := binary.Append([]byte(folder.Format), binary.BigEndian, &storedState{ // It fails only for types of no fixed size.
		st.Sequence, st.Genesis, st.stored(), st.Swept, st.Staging, st.Backfilled, st.Cataloged, r.Goal.stored(), r.Copied, r.Located, st.Filed, [2]Debt{st.Debt, r.Goal.Debt},
	})
	return bytes.TrimSuffix(b, noDebts)
}

func DecodeState(data []byte) (*State, error) {
	if !bytes.HasPrefix(data, []byte("barge.store.")) {
		return decodeState9(data)
	}
	if fields, isEarlier := bytes.CutPrefix(data, []byte(folder.Format10)); isEarlier {
		data = append([]byte(folder.Format), fields...)
	}
	var s storedState
	if !folder.DecodeNamed(slices.Concat(data, noDebts), folder.Format, &s) && (bytes.HasSuffix(data, noDebts) || !folder.DecodeNamed(data, folder.Format, &s)) {
		return nil, fmt.Errorf("%w of its index, which is not %s", diskerr.ErrFormat, folder.Format)
	}
	return &State{
		Sequence: s.Sequence, Genesis: s.Genesis, Bounds: s.Bounds.with(s.Debts[0]), Swept: s.Swept, Staging: s.Staging, Backfilled: s.Backfilled,
		Cataloged: s.Cataloged, Rebuild: RebuildState{s.Goal.with(s.Debts[1]), s.Copied, s.Located}, Filed: s.Filed,
	}, nil
}

// RebuildState is the durable part of a rebuild. It is zero if none is under way.
type RebuildState struct {
	Goal    Bounds
	Copied  uint64 // the entries through this height have been read
	Located uint64 // the blocks through this height have a layout
}
