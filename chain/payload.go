package chain

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"iter"
)

// A payload is up to 16 MiB that is posted as blobs: its pieces, and a [Manifest] that lists them.

// MaxPayloadSize is the size of the largest payload, in bytes.
const MaxPayloadSize = MaxPieces * MaxBlobSize

// MaxPieces is how many a payload has at most.
const MaxPieces = 128

// NarrowPieceSize leaves a piece room for its proofs in one Ethereum transaction, which holds 128 KiB.
const NarrowPieceSize = 96 << 10

// FullPiece returns the size of all of a payload's pieces but the last.
func FullPiece(narrow bool) int {
	if narrow {
		return NarrowPieceSize
	}
	return MaxBlobSize
}

// Why bytes cannot be posted as a payload.
var (
	ErrEmptyPayload    = errors.New("a payload needs at least one byte")
	ErrPayloadTooLarge = fmt.Errorf("a payload holds at most %d bytes", MaxPayloadSize)
)

// CutBytes yields the payload that r holds in pieces, for [NewPayload]. All but the last are as long as a full blob, so the
// same bytes always give the same pieces. It reads one at a time, and yields nothing after an error.
// The payload's expected size only decides how much is allocated.
func CutBytes(r io.Reader, expected int) iter.Seq2[[]byte, error] {
	return CutInto(MaxBlobSize, r, expected)
}

// CutInto is [CutBytes] for either [FullPiece].
func CutInto(full int, r io.Reader, expected int) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for size := 0; ; {
			data, err := ReadUpTo(r, expected-size, full)
			switch size += len(data); {
			case err != nil:
				yield(nil, err)
			case size == 0:
				yield(nil, ErrEmptyPayload)
			case size > MaxPayloadSize:
				yield(nil, ErrPayloadTooLarge)
			case size > MaxPieces*full:
				yield(nil, fmt.Errorf("%w, or %d in narrow pieces", ErrPayloadTooLarge, MaxPieces*full))
			case len(data) > 0 && yield(data, nil) && len(data) == full:
				continue
			}
			return
		}
	}
}

// ReadUpTo reads until r ends or has given limit bytes. It allocates once if that is as many as expected, and never returns much spare capacity.
func ReadUpTo(r io.Reader, expected, limit int) ([]byte, error) {
	data := make([]byte, 0, min(max(expected, 0)+1, limit))
	for len(data) < limit {
		if len(data) == cap(data) {
			data = append(make([]byte, 0, limit), data...)
		}
		n, err := r.Read(data[len(data):cap(data)])
		if data = data[:len(data)+n]; err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
	}
	if len(data) < cap(data)*7/8 {
		data = bytes.Clone(data)
	}
	return data, nil
}

// CutPayload is [CutBytes] for [MaskPayload], which costs a copy and a hash more.
func CutPayload(r io.Reader) iter.Seq2[Blob, error] {
	return func(yield func(Blob, error) bool) {
		for data, err := range CutBytes(r, MaxPayloadSize) {
			if !yield(Blob{data: data, commitment: Sum(data)}, err) {
				return
			}
		}
	}
}

// Payload is a payload's pieces as they are posted.
type Payload struct {
	Size   int  // of the payload
	Mask   Hash // its SHA-256
	Pieces []Blob

	isNarrow bool // although it may have only one piece
}

// NewPayload takes ownership of the pieces that [CutBytes] gave, and makes each the blob that is posted for it:
// the piece, filled up with zeros if it has fewer than 32 bytes, with the payload's SHA-256 XORed into its first 32.
//
// So no piece repeats one of another payload. A repeat keeps the older blob's receipt, and the payload would expire with that.
func NewPayload(pieces [][]byte) Payload {
	return newPayload(pieces, func(sum Hash) Hash { return sum })
}

func newPayload(pieces [][]byte, maskOf func(sum Hash) Hash) Payload {
	p, sum := Payload{}, sha256.New()
	for _, data := range pieces {
		sum.Write(data)
		p.Size += len(data)
	}
	p.Mask = maskOf(Hash(sum.Sum(nil)))
	var masked [][]byte
	for _, data := range pieces {
		data = append(data, make([]byte, max(0, len(p.Mask)-len(data)))...)
		subtle.XORBytes(data, data, p.Mask[:])
		masked = append(masked, data)
	}
	p.Pieces = hashBlobs(masked)
	return p
}

// MaskPayload is [NewPayload] for the pieces that [CutPayload] gave. It replaces each in the slice, and changes no blob's bytes.
func MaskPayload(pieces []Blob) Payload {
	copies := make([][]byte, len(pieces))
	for i, piece := range pieces {
		copies[i] = bytes.Clone(piece.data)
	}
	p := NewPayload(copies)
	copy(pieces, p.Pieces)
	return p
}

// ManifestIn returns the manifest that is posted with p's pieces.
func (p Payload) ManifestIn(ns Namespace) Manifest {
	m := Manifest{Namespace: ns, Size: p.Size, Mask: p.Mask, Marked: true, Narrow: p.isNarrow || len(p.Pieces) > 1 && p.Pieces[0].Size() == NarrowPieceSize}
	for _, piece := range p.Pieces {
		m.Pieces = append(m.Pieces, Piece{Commitment: piece.commitment})
	}
	return m
}
