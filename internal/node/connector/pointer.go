package connector

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// A pointer is what a rollup publishes on its parent chain in place of a frame:
//
//	0x01 | 0x62 |        height u64 | commitment 32    for a blob
//	0x01 | 0x62 | 0x70 | height u64 | commitment 32    for a payload, by its manifest
type pointer struct {
	payload    bool
	height     uint64
	commitment chain.Hash
}

// PointerKind begins every pointer. To the OP Stack it means a generic commitment, and to Nitro a certificate of an outside provider.
const PointerKind = 0x01

const (
	pointerLayer   = 0x62 // 'b', for Barge
	pointerPayload = 0x70
)

func (p pointer) bytes() []byte {
	b := []byte{PointerKind, pointerLayer}
	if p.payload {
		b = append(b, pointerPayload)
	}
	return append(binary.BigEndian.AppendUint64(b, p.height), p.commitment[:]...)
}

func parsePointer(b []byte) (pointer, error) {
	if prefix := len(b) - 8 - len(chain.Hash{}); prefix >= 0 {
		p := pointer{prefix == 3, binary.BigEndian.Uint64(b[prefix:]), chain.Hash(b[prefix+8:])}
		if bytes.Equal(b, p.bytes()) {
			return p, nil
		}
	}
	return pointer{}, reply.Refuse(client.ErrInvalid, "Barge did not issue this commitment: its own are 0x0162, or 0x016270 for a payload, then 8 bytes of height and 32 of SHA-256.")
}

// Put commits a frame, and returns its pointer.
func (h *Host) Put(w http.ResponseWriter, r *http.Request, u Upload) ([]byte, error) {
	posted, err := h.Commit(w, r, u)
	return pointer{posted.FirstPiece != chain.Hash{}, posted.Height, posted.Commitment}.bytes(), err
}

// Follow finds the frame that a pointer means in a namespace.
func (h *Host) Follow(ctx context.Context, ns chain.Namespace, encoded []byte) (Frame, error) {
	p, err := parsePointer(encoded)
	if err != nil {
		return Frame{}, err
	}
	if p.height == 0 {
		return Frame{}, reply.Refuse(client.ErrNotFound, "There is no block 0, and there never will be.")
	}
	header, err := h.Header(ctx, p.height)
	if err != nil {
		return Frame{}, h.failure(err)
	}
	index := slices.IndexFunc(header.Blobs, chain.BlobRef{Namespace: ns, Commitment: p.commitment}.Repeats)
	if index < 0 {
		return Frame{}, reply.Refuse(client.ErrNotFound, "Block %d has no such blob in this namespace, and never will. Check that the URL names the namespace that it was posted to.", p.height)
	}
	if p.payload {
		return h.Payload(ctx, h.Genesis.Receipt(header, index))
	}
	return BlobFrame(h.Genesis.Receipt(header, index)), nil
}
