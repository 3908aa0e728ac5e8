package chain

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"iter"
)

// A payload is up to 8 MiB that is posted as blobs: first its pieces, and then a [Manifest] that
// says where they were committed. Consensus knows nothing of payloads, and treats all of these as any other blob.

// MaxPayloadSize is the size of the largest payload, in bytes.
const MaxPayloadSize = 8 << 20

// Why bytes cannot be posted as a payload.
var (
	ErrEmptyPayload    = errors.New("a payload needs at least one byte")
	ErrPayloadTooLarge = fmt.Errorf("a payload holds at most %d bytes", MaxPayloadSize)
)

// CutPayload yields the pieces of the payload that r holds, for [MaskPayload]. All but the last are full blobs, so the
// same bytes always give the same pieces. It reads one piece at a time, and yields nothing after an error.
func CutPayload(r io.Reader) iter.Seq2[Blob, error] {
	return func(yield func(Blob, error) bool) {
		for size := 0; ; {
			data, err := io.ReadAll(io.LimitReader(r, MaxBlobSize))
			switch size += len(data); {
			case err != nil:
				yield(Blob{}, err)
			case size == 0:
				yield(Blob{}, ErrEmptyPayload)
			case size > MaxPayloadSize:
				yield(Blob{}, ErrPayloadTooLarge)
			case len(data) > 0 && yield(Blob{data: data, commitment: Sum(data)}, nil) && len(data) == MaxBlobSize:
				continue
			}
			return
		}
	}
}

// Payload is a payload's pieces as they are posted.
type Payload struct {
	Size   int  // of the payload
	Mask   Hash // its SHA-256
	Pieces []Blob
}

// MaskPayload replaces each of the pieces that [CutPayload] gave with the blob that is posted for it:
// the piece, filled up with zeros if it has fewer than 32 bytes, with the payload's SHA-256 XORed into its first 32.
//
// So no piece repeats one of another payload. A repeat keeps the older blob's receipt, and the payload would expire with that.
func MaskPayload(pieces []Blob) Payload {
	p, sum := Payload{Pieces: pieces}, sha256.New()
	for _, piece := range pieces {
		sum.Write(piece.data)
		p.Size += piece.Size()
	}
	p.Mask = Hash(sum.Sum(nil))
	for i, piece := range pieces {
		data := make([]byte, max(piece.Size(), len(p.Mask)))
		copy(data, piece.data)
		subtle.XORBytes(data, data, p.Mask[:])
		pieces[i] = Blob{data: data, commitment: Sum(data)}
	}
	return p
}

// ManifestIn returns the manifest that is posted with p's pieces.
func (p Payload) ManifestIn(ns Namespace) Manifest {
	m := Manifest{Namespace: ns, Size: p.Size, Mask: p.Mask, Marked: true}
	for _, piece := range p.Pieces {
		m.Pieces = append(m.Pieces, Piece{Commitment: piece.commitment})
	}
	return m
}
