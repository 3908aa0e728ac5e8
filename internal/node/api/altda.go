package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"net/http"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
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

// followPointer is withBlob for a pointer. The height tells a node that lags from one that
// knows; after that the hash alone decides, so bytes that were posted again are found.
func (s *server) followPointer(ctx context.Context, pointer []byte, send sender) error {
	if len(pointer) != pointerSize || !bytes.HasPrefix(pointer, []byte{pointerKind, pointerLayer}) {
		return refuse(client.ErrInvalid, "Barge did not issue this commitment: its own are 0x0162, 8 bytes of height and 32 of SHA-256.")
	}
	if err := s.awaitHeight(ctx, binary.BigEndian.Uint64(pointer[2:])); err != nil {
		return err
	}
	return s.withBlobOf(ctx, chain.Hash(pointer[10:]), send)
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
	if _, err := parseNamespace(r.PathValue("namespace")); err != nil {
		return err
	}
	pointer, err := hex.DecodeString(strings.TrimPrefix(r.PathValue("pointer"), "0x"))
	if err != nil {
		return refuse(client.ErrInvalid, "Give the commitment in hex, as put returned it.")
	}
	return s.followPointer(r.Context(), pointer, s.rawSender(w, r))
}
