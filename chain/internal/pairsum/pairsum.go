// Package pairsum computes SHA-256 of two messages at once.
//
// Each round of a hash waits for the one before, so one message keeps a processor's SHA unit only half busy.
// Two that take turns fill it. No maintained Go library does that. The standard library still pads and finishes each hash.
package pairsum

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
)

// Least is the shortest common length for which pairing pays.
const Least = 1 << 10

type state [8]uint32

var initial = state{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}

// Sum returns the hashes of a and b.
func Sum(a, b []byte) (ofA, ofB [sha256.Size]byte) {
	common := min(len(a), len(b)) &^ (sha256.BlockSize - 1)
	if !supported || common < Least {
		return sha256.Sum256(a), sha256.Sum256(b)
	}
	x, y := begin(a[:common], b[:common])
	return x.finish(a, common), y.finish(b, common)
}

// finish goes on from the state after so many bytes. Go keeps the encoding of a hash's state compatible.
func (s state) finish(message []byte, done int) [sha256.Size]byte {
	encoded := append(make([]byte, 0, 108), "sha\x03"...)
	for _, word := range s {
		encoded = binary.BigEndian.AppendUint32(encoded, word)
	}
	encoded = binary.BigEndian.AppendUint64(encoded[:len(encoded)+sha256.BlockSize], uint64(done))
	h := sha256.New()
	if err := h.(encoding.BinaryUnmarshaler).UnmarshalBinary(encoded); err != nil {
		panic(err)
	}
	h.Write(message[done:])
	return [sha256.Size]byte(h.Sum(encoded[:0]))
}
