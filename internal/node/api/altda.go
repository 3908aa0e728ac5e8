package api

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"net/http"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/storage/store"
)

// A pointer is what a rollup publishes on its parent chain in place of a blob:
//
//	0x01 | 0x62 | height u64 | commitment 32
//
// To the OP Stack the first byte means a generic commitment, and to Nitro a
// certificate of an outside provider. The second, 'b', names Barge.
const (
	pointerKind  = 0x01
	pointerLayer = 0x62
	pointerSize  = 2 + 8 + len(chain.Hash{})
)

func pointerTo(r chain.Receipt) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{pointerKind, pointerLayer}, r.Height), r.Commitment[:]...)
}

// followPointer is withBlob for a pointer, in the namespace of the request's path.
//
// Only the header at the pointer's height decides what it means. That header never changes and is kept
// for good, so every node gives the same answer at every time, unless it cannot answer yet or the bytes
// have expired. A copy of the bytes at another height or in another namespace must not count, because
// anybody can post one later, and two nodes of one rollup would then derive different chains.
func (s *server) followPointer(r *http.Request, pointer []byte, send sender) error {
	ns, err := parseNamespace(r.PathValue("namespace"))
	if err != nil {
		return err
	}
	if len(pointer) != pointerSize || !bytes.HasPrefix(pointer, []byte{pointerKind, pointerLayer}) {
		return refuse(client.ErrInvalid, "Barge did not issue this commitment: its own are 0x0162, 8 bytes of height and 32 of SHA-256.")
	}
	height, wanted := binary.BigEndian.Uint64(pointer[2:]), chain.BlobRef{Namespace: ns, Commitment: chain.Hash(pointer[10:])}
	if height == 0 {
		return refuse(client.ErrNotFound, "There is no block 0, and there never will be.")
	}
	if err := s.awaitHeight(r.Context(), height); err != nil {
		return err
	}
	header, err := s.Store.Header(height)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(header.Blobs, wanted.Repeats)
	if index < 0 {
		return refuse(client.ErrNotFound, "Block %d has no such blob in this namespace, and never will. Check that the URL names the namespace that it was posted to.", height)
	}
	return s.withBlob(r.Context(), store.Placement{Height: height, Index: index, Time: header.Time}, send)
}

func (s *server) altDAPut(w http.ResponseWriter, r *http.Request) error {
	receipt, err := s.postBody(w, r)
	if err != nil {
		return err
	}
	return write(w, typeBytes, pointerTo(receipt))
}

// altDAPutKeccak explains the likeliest mistake, since Keccak is the batcher's default.
func (s *server) altDAPutKeccak(_ http.ResponseWriter, _ *http.Request) error {
	return refuse(client.ErrInvalid, "Barge issues generic commitments, not Keccak ones. Start the batcher with --altda.da-service=true.")
}

func (s *server) altDAGet(w http.ResponseWriter, r *http.Request) error {
	pointer, err := hex.DecodeString(strings.TrimPrefix(r.PathValue("pointer"), "0x"))
	if err != nil {
		return refuse(client.ErrInvalid, "Give the commitment in hex, as put returned it.")
	}
	return s.followPointer(r, pointer, s.rawSender(w, r))
}
