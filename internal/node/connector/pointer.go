package connector

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// A pointer is what a rollup publishes on its parent chain in place of a frame:
//
//	0x01 | 0x62 | 0x42 | scope 4 | block 8 |                  height u64 | commitment 32    for a blob
//	0x01 | 0x62 | 0x50 | scope 4 | block 8 | first piece 32 | height u64 | commitment 32    for a payload, by its manifest
//
// Short pointers are no longer issued, but rollups have published them:
//
//	0x01 | 0x62 |        height u64 | commitment 32    for a blob
//	0x01 | 0x62 | 0x70 | height u64 | commitment 32    for a payload
type pointer struct {
	short, payload bool
	scope          scope
	block          [8]byte    // the start of its hash
	firstPiece     chain.Hash // by which a payload is found again under another manifest
	height         uint64
	commitment     chain.Hash
}

// PointerKind begins every pointer. To the OP Stack it means a generic commitment, and to Nitro a certificate of an outside provider.
const PointerKind = 0x01

const (
	pointerLayer = 0x62 // 'b', for Barge

	formBlob, formPayload, formShortPayload = 0x42, 0x50, 0x70
)

// scope tells one chain and namespace from another.
type scope [4]byte

func scopeOf(g *chain.Genesis, ns chain.Namespace) scope {
	genesis := g.Hash()
	sum := chain.Sum(slices.Concat([]byte("barge/1/pointer\x00"), genesis[:], []byte(ns)))
	return scope(sum[:])
}

// names reports whether p was issued for this very block, as far as p can say.
func (p pointer) names(h *chain.Header) bool {
	hash := h.Hash()
	return !p.short && bytes.HasPrefix(hash[:], p.block[:])
}

func (p pointer) bytes() []byte {
	b := []byte{PointerKind, pointerLayer}
	switch {
	case p.short && p.payload:
		b = append(b, formShortPayload)
	case p.payload:
		b = slices.Concat(b, []byte{formPayload}, p.scope[:], p.block[:], p.firstPiece[:])
	case !p.short:
		b = slices.Concat(b, []byte{formBlob}, p.scope[:], p.block[:])
	}
	return append(binary.BigEndian.AppendUint64(b, p.height), p.commitment[:]...)
}

// IsPointer reports whether some bytes have the form of a pointer, true or not.
func IsPointer(b []byte) bool {
	_, err := parsePointer(b)
	return err == nil
}

// parsePointer tells the forms apart by their lengths.
func parsePointer(b []byte) (pointer, error) {
	if prefix := len(b) - 8 - len(chain.Hash{}); prefix >= 0 {
		p := pointer{short: prefix < 15, payload: prefix == 3 || prefix == 47, height: binary.BigEndian.Uint64(b[prefix:]), commitment: chain.Hash(b[prefix+8:])}
		if !p.short {
			p.scope, p.block = scope(b[3:]), [8]byte(b[7:])
			copy(p.firstPiece[:], b[15:prefix])
		}
		if bytes.Equal(b, p.bytes()) {
			return p, nil
		}
	}
	return pointer{}, reply.Refuse(client.ErrInvalid, "Barge did not issue this commitment. Its own begin with 0x0162, and have 42, 43, 55 or 87 bytes.")
}
