package chain

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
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

// ErrFalseManifest is wrapped by every error that says how a manifest contradicts the chain.
var ErrFalseManifest = errors.New("the manifest is false")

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
			case len(data) > 0 && yield(Blob{data, Sum(data)}, nil) && len(data) == MaxBlobSize:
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
		pieces[i] = Blob{data, Sum(data)}
	}
	return p
}

// Manifest describes p, whose pieces have these receipts.
func (p Payload) Manifest(pieces []Receipt) Manifest {
	m := NewManifest(pieces)
	m.Size, m.Mask = p.Size, p.Mask
	return m
}

// Manifest says which committed blobs make up a payload. Its commitment is the payload's.
//
// It names each piece by height, so the headers alone decide whether it is true, and nothing that is
// posted later can complete it. It also names the hash of the last of those blocks, so nobody can
// write it before its pieces are committed. Every copy of it in its namespace therefore means the same.
type Manifest struct {
	Namespace Namespace
	Size      int  // of the payload; it also gives the number of pieces and their sizes
	LastBlock Hash // of the highest block that a piece names
	// Mask is what [MaskPayload] has XORed into the pieces. Any value is true: a reader only removes it.
	// It is zero in the first format, whose pieces are the payload's bytes as they are.
	Mask   Hash
	Pieces []Piece
}

// PieceSize returns how many of the payload's bytes piece i holds.
func (m Manifest) PieceSize(i int) int { return min(MaxBlobSize, m.Size-i*MaxBlobSize) }

// blobSize returns the size of piece i as it was posted.
func (m Manifest) blobSize(i int) int {
	if m.Mask == (Hash{}) {
		return m.PieceSize(i)
	}
	return max(m.PieceSize(i), len(m.Mask))
}

// Unmask returns the payload's bytes that a blob holds, which [Genesis.LocatePieces] has given as piece i.
// They come in two parts, so that the blob is neither changed nor copied.
func (m Manifest) Unmask(i int, blob []byte) (head, rest []byte) {
	blob, head = blob[:m.PieceSize(i)], m.Mask[:]
	n := subtle.XORBytes(head, head, blob)
	return head[:n], blob[n:]
}

// Piece is one blob of a payload. Pieces with the same bytes may name the same blob.
type Piece struct {
	Height     uint64
	Commitment Hash
}

// NewManifest describes the blobs that have these receipts, as a payload without a mask.
func NewManifest(pieces []Receipt) Manifest {
	m, last := Manifest{Namespace: pieces[0].Namespace}, uint64(0)
	for _, r := range pieces {
		m.Size, m.Pieces = m.Size+r.Size, append(m.Pieces, Piece{r.Height, r.Commitment})
		if r.Height > last {
			last, m.LastBlock = r.Height, r.BlockHash
		}
	}
	return m
}

// Manifests of the first format are still read, since rollups have published pointers to them.
const plainManifestTag, manifestTag = "barge/1/manifest\x00", "barge/2/manifest\x00"

// Blob returns m as the blob that is posted, in the first format if it has no mask:
//
//	"barge/2/manifest" 0x00 | length u8 | namespace | size u32 | last block 32 | mask 32 | (height u64 | commitment 32)...
//	"barge/1/manifest" 0x00 | length u8 | namespace | size u32 | last block 32 |           (height u64 | commitment 32)...
func (m Manifest) Blob() Blob {
	tag, mask := manifestTag, m.Mask[:]
	if m.Mask == (Hash{}) {
		tag, mask = plainManifestTag, nil
	}
	b := appendName([]byte(tag), string(m.Namespace))
	b = slices.Concat(binary.BigEndian.AppendUint32(b, uint32(m.Size)), m.LastBlock[:], mask)
	for _, p := range m.Pieces {
		b = append(binary.BigEndian.AppendUint64(b, p.Height), p.Commitment[:]...)
	}
	return Blob{b, Sum(b)}
}

// DecodeManifest is the inverse of [Manifest.Blob]. The result does not refer to data.
func DecodeManifest(data []byte) (Manifest, error) {
	return decode(data, "manifest", func(r *reader) Manifest {
		tag := string(r.bytes(len(manifestTag)))
		m := Manifest{Namespace: Namespace(r.name()), Size: int(r.uint32()), LastBlock: r.hash()}
		if tag != plainManifestTag {
			m.Mask = r.hash()
			r.require(tag == manifestTag && m.Mask != Hash{})
		}
		r.require(m.Size >= 1 && m.Size <= MaxPayloadSize)
		m.Pieces = readList(r, (m.Size+MaxBlobSize-1)/MaxBlobSize, func(r *reader) Piece { return Piece{r.uint64(), r.hash()} })
		return m
	})
}

// LocatePieces returns the receipts of a payload's pieces, in order, given its decoded manifest and
// the namespace and height at which that was committed. header must return the committed header
// at a height, and is asked for none above that one. An error is header's, or wraps [ErrFalseManifest].
func (g *Genesis) LocatePieces(m Manifest, ns Namespace, height uint64, header func(uint64) (*Header, error)) ([]Receipt, error) {
	if ns != m.Namespace {
		return nil, fmt.Errorf("%w: it is in the namespace %s, and counts only in %s", ErrFalseManifest, ns, m.Namespace)
	}
	receipts, headers := make([]Receipt, len(m.Pieces)), map[uint64]*Header{}
	for i, p := range m.Pieces {
		if p.Height == 0 || p.Height > height {
			return nil, fmt.Errorf("%w: it is in block %d, so piece %d cannot be in block %d", ErrFalseManifest, height, i, p.Height)
		}
		if headers[p.Height] == nil {
			h, err := header(p.Height)
			if err != nil {
				return nil, err
			}
			headers[p.Height] = h
		}
		ref := BlobRef{ns, p.Commitment, m.blobSize(i)}
		index := slices.Index(headers[p.Height].Blobs, ref)
		if index < 0 {
			return nil, fmt.Errorf("%w: block %d does not have piece %d, of %d bytes, in the namespace %s", ErrFalseManifest, p.Height, i, ref.Size, ns)
		}
		receipts[i] = g.Receipt(headers[p.Height], index)
	}
	if NewManifest(receipts).LastBlock != m.LastBlock {
		return nil, fmt.Errorf("%w: the last block of its pieces has another hash than it says", ErrFalseManifest)
	}
	return receipts, nil
}

// PayloadReceipt says where a payload was committed.
type PayloadReceipt struct {
	Height     uint64    `json:"height" doc:"Of the manifest"`
	Namespace  Namespace `json:"namespace"`
	Commitment Hash      `json:"commitment" doc:"Of the manifest"`
	Size       int       `json:"size" doc:"Of the payload"`
	ExpiresAt  Time      `json:"expires_at" doc:"That of the oldest piece"`
}

// Receipt combines the receipts of m and of its pieces.
func (m Manifest) Receipt(own Receipt, pieces []Receipt) PayloadReceipt {
	p := PayloadReceipt{Height: own.Height, Namespace: own.Namespace, Commitment: own.Commitment, Size: m.Size, ExpiresAt: own.ExpiresAt}
	for _, r := range pieces {
		p.ExpiresAt = min(p.ExpiresAt, r.ExpiresAt)
	}
	return p
}
