package chain

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// This file has the headers of version 0, which the releases through b930fe78 made. They are signed, so chains
// keep them for good, but no new one is built. Their layout has no version, and flags three rare fields by top bits:
//
//	length u8 | chain id | validators 32 | height u64 | parent 32 | time i64 | slot i64 | elapsed |
//	uptime | registry | round u32 | proposer | length u8 | heard | length u8 | missed | count u8 | blob references
const (
	doubted = 1 << 63 // in elapsed i64: the doubt's date and what is left of it follow, as two more
	paused  = 1 << 63 // in uptime i64: the pause follows, as another
	echoed  = 1 << 15 // in proposer u16: the echo follows, as a u64
)

// unversionedRow is how many of such a header's blobs make a row. The header does not list its rows, but its blobs travel in them like any others.
const unversionedRow = MinRowBytes / MaxBlobSize

// isUnversioned tells the layouts apart. This one begins with the length of a name, which is never zero.
func isUnversioned(data []byte) bool { return len(data) > 0 && data[0] != 0 }

// validateUnversioned checks the header's place in the chain. Its times followed rules that differed among releases,
// and nothing in a header says which. The quorum that signed it has applied them: it never counts without a certificate.
func (ch *Charter) validateUnversioned(parent Anchor, h *Header) error {
	if h.ChainID != ch.ChainID || h.Validators != ch.validatorsHash || h.Height != parent.Height+1 || h.Parent != parent.Hash ||
		h.Registry != registryAfter(parent, h) {
		return fmt.Errorf("the header does not follow from block %d", parent.Height)
	}
	return nil
}

func (h *Header) appendUnversioned(b []byte) []byte {
	b = append(appendName(b, h.ChainID), h.Validators[:]...)
	b = append(binary.BigEndian.AppendUint64(b, h.Height), h.Parent[:]...)
	b = appendInt64s(b, int64(h.Time), int64(h.Slot))
	if h.Doubt == (Doubt{}) {
		b = appendInt64s(b, int64(h.Elapsed))
	} else {
		b = appendInt64s(binary.BigEndian.AppendUint64(b, uint64(h.Elapsed)|doubted), int64(h.Doubt.Date), int64(h.Doubt.Left))
	}
	if h.Pause == 0 {
		b = appendInt64s(b, int64(h.Uptime))
	} else {
		b = appendInt64s(binary.BigEndian.AppendUint64(b, uint64(h.Uptime)|paused), int64(h.Pause))
	}
	b = binary.BigEndian.AppendUint32(h.Registry.append(b), uint32(h.Round))
	if h.Echo == 0 {
		b = binary.BigEndian.AppendUint16(b, uint16(h.Proposer))
	} else {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(b, uint16(h.Proposer)|echoed), h.Echo)
	}
	return appendBlobRefs(append(h.Missed.append(h.Heard.append(b)), byte(len(h.Blobs))), h.Blobs)
}

func readUnversioned(r *reader) *Header {
	h := &Header{
		ChainID: r.name(), Validators: r.hash(), Height: r.uint64(), Parent: r.hash(),
		Time: Time(r.uint64()), Slot: Time(r.uint64()),
	}
	elapsed := r.uint64()
	if h.Elapsed = time.Duration(elapsed &^ doubted); elapsed&doubted != 0 {
		h.Doubt = r.doubt()
		r.require(h.Doubt.Left > 0)
	}
	uptime := r.uint64()
	if h.Uptime = time.Duration(uptime &^ paused); uptime&paused != 0 {
		h.Pause = r.duration()
		r.require(h.Pause > 0)
	}
	h.Registry, h.Round = r.succession(), r.round()
	proposer := r.uint16()
	if h.Proposer = int(proposer &^ echoed); proposer&echoed != 0 {
		h.Echo = r.uint64()
		r.require(h.Echo != 0)
	}
	r.require(h.Proposer < MaxValidators)
	h.Heard, h.Missed, h.Blobs = r.set(), r.set(), readList(r, int(r.uint8()), readBlobRef)
	for refs := range slices.Chunk(h.Blobs, unversionedRow) {
		r.require(!slices.ContainsFunc(refs, func(ref BlobRef) bool { return ref.Manifest || ref.IsMarked() }))
		row, _ := describeRow(refs, nil)
		h.Rows = append(h.Rows, row)
	}
	return h
}
