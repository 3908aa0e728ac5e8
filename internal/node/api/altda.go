package api

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/storage/store"
)

// A pointer is what a rollup publishes on its parent chain in place of a frame:
//
//	0x01 | 0x62 |        height u64 | commitment 32    for a blob
//	0x01 | 0x62 | 0x70 | height u64 | commitment 32    for a payload, by its manifest
//
// To the OP Stack the first byte means a generic commitment, and to Nitro a
// certificate of an outside provider. The second, 'b', names Barge.
type pointer struct {
	payload    bool
	height     uint64
	commitment chain.Hash
}

const (
	pointerKind    = 0x01
	pointerLayer   = 0x62
	pointerPayload = 0x70
)

func (p pointer) bytes() []byte {
	b := []byte{pointerKind, pointerLayer}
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
	return pointer{}, refuse(client.ErrInvalid, "Barge did not issue this commitment: its own are 0x0162, or 0x016270 for a payload, then 8 bytes of height and 32 of SHA-256.")
}

// followPointer finds the bytes that a pointer means in the namespace of the request's path.
//
// Only the header at the pointer's height decides what it means, and for a payload the earlier ones that its
// manifest names. Headers never change and are kept for good, so every node gives the same answer at every time,
// unless it cannot answer yet or the bytes have expired. A copy of the bytes at another height or in another namespace
// must not count, because anybody can post one later, and two nodes of one rollup would then derive different chains.
func (s *server) followPointer(r *http.Request, encoded []byte) (located, error) {
	ns, errNamespace := parseNamespace(r.PathValue("namespace"))
	p, errPointer := parsePointer(encoded)
	if err := cmp.Or(errNamespace, errPointer); err != nil {
		return located{}, err
	}
	if p.height == 0 {
		return located{}, refuse(client.ErrNotFound, "There is no block 0, and there never will be.")
	}
	if err := s.awaitHeight(r.Context(), p.height); err != nil {
		return located{}, err
	}
	header, err := s.Store.Header(p.height)
	if err != nil {
		return located{}, err
	}
	index := slices.IndexFunc(header.Blobs, chain.BlobRef{Namespace: ns, Commitment: p.commitment}.Repeats)
	if index < 0 {
		return located{}, refuse(client.ErrNotFound, "Block %d has no such blob in this namespace, and never will. Check that the URL names the namespace that it was posted to.", p.height)
	}
	place := store.PlacementIn(header, index)
	if !p.payload {
		return located{p.commitment, chain.Manifest{Size: header.Blobs[index].Size}, []store.Placement{place}}, nil
	}
	var m chain.Manifest
	if err := s.withBlob(r.Context(), place, decodeInto(&m)); err != nil {
		return located{}, err
	}
	_, payload, err := s.locatePayload(r.Context(), m, s.Genesis.Receipt(header, index))
	return payload, err
}

// postFrame commits a rollup's frame, as a blob if it fits one and otherwise as a payload.
func (s *server) postFrame(w http.ResponseWriter, r *http.Request, limit int, read func(*upload) ([]chain.Blob, error)) (p pointer, err error) {
	err = s.receive(w, r, limit, read, func(u *upload, pieces []chain.Blob) error {
		if len(pieces) > 1 {
			receipt, err := s.commitPayload(u, pieces)
			p = pointer{true, receipt.Height, receipt.Commitment}
			return err
		}
		receipts, err := s.commitBatch(u, pieces)
		if err == nil {
			p = pointer{false, receipts[0].Height, receipts[0].Commitment}
		}
		return err
	})
	return p, err
}

func (s *server) altDAPut(w http.ResponseWriter, r *http.Request) error {
	p, err := s.postFrame(w, r, chain.MaxPayloadSize, (*upload).readBody)
	if err != nil {
		return err
	}
	return write(w, typeBytes, p.bytes())
}

// altDAPutKeccak explains the likeliest mistake, since Keccak is the batcher's default.
func (s *server) altDAPutKeccak(_ http.ResponseWriter, _ *http.Request) error {
	return refuse(client.ErrInvalid, "Barge issues generic commitments, not Keccak ones. Start the batcher with --altda.da-service=true.")
}

func (s *server) altDAGet(w http.ResponseWriter, r *http.Request) error {
	encoded, err := hex.DecodeString(strings.TrimPrefix(r.PathValue("pointer"), "0x"))
	if err != nil {
		return refuse(client.ErrInvalid, "Give the commitment in hex, as put returned it.")
	}
	frame, err := s.followPointer(r, encoded)
	if err != nil {
		return err
	}
	return s.sendRaw(w, r, frame)
}
