package chain

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// A manifest of the two older formats is a plain blob, of which validators know nothing. It names each piece by height, so the
// blocks alone decide whether it is true. It also names the hash of the last of those blocks, so nobody could write it
// before its pieces were committed. Every copy of it in its namespace therefore means the same.

const plainManifestTag, maskedManifestTag = "barge/1/manifest\x00", "barge/2/manifest\x00"

// MaxPlacedSize is the size of the largest payload that those formats can name, in bytes.
const MaxPlacedSize = 8 << 20

// NewManifest describes the blobs that have these receipts, in the first format, which has no mask.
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

// Manifest describes p in the second format, given the receipts of its pieces. A new payload needs [Payload.ManifestIn].
func (p Payload) Manifest(pieces []Receipt) Manifest {
	m := NewManifest(pieces)
	m.Size, m.Mask = p.Size, p.Mask
	return m
}

// placedBlob uses the first format if m has no mask:
//
//	"barge/2/manifest" 0x00 | length u8 | namespace | size u32 | last block 32 | mask 32 | (height u64 | commitment 32)...
//	"barge/1/manifest" 0x00 | length u8 | namespace | size u32 | last block 32 |           (height u64 | commitment 32)...
func (m Manifest) placedBlob() Blob {
	tag, mask := maskedManifestTag, m.Mask[:]
	if m.Mask.IsZero() {
		tag, mask = plainManifestTag, nil
	}
	b := appendName([]byte(tag), string(m.Namespace))
	b = slices.Concat(binary.BigEndian.AppendUint32(b, uint32(m.Size)), m.LastBlock[:], mask)
	for _, p := range m.Pieces {
		b = append(binary.BigEndian.AppendUint64(b, p.Height), p.Commitment[:]...)
	}
	return Blob{data: b, commitment: Sum(b)}
}

// readPlaced reads what follows the size.
func readPlaced(r *reader, tag string, m Manifest) Manifest {
	if m.LastBlock = r.hash(); tag != plainManifestTag {
		m.Mask = r.hash()
		r.require(tag == maskedManifestTag && !m.Mask.IsZero())
	}
	r.require(m.Size >= 1 && m.Size <= MaxPlacedSize)
	m.Pieces = readList(r, piecesOf(m.Size), func(r *reader) Piece { return Piece{r.uint64(), r.hash()} })
	return m
}

func piecesOf(size int) int { return (size + MaxBlobSize - 1) / MaxBlobSize }

// MayBeManifest reports whether r has the mark, or a size that an older manifest of its namespace can have.
func (r BlobRef) MayBeManifest() bool {
	const pieceSize = 8 + len(Hash{})
	plain := r.Size - (len(plainManifestTag) + 1 + len(r.Namespace) + 4 + len(Hash{}))
	isList := func(size int) bool {
		return size > 0 && size%pieceSize == 0 && size/pieceSize <= piecesOf(MaxPlacedSize)
	}
	return r.Manifest || isList(plain) || isList(plain-len(Hash{}))
}

// LocatePieces returns the receipts of a payload's pieces, in order, given its manifest of an older format and
// the namespace and height at which that was committed. header must return the committed header
// at a height, and is asked for none above that one. An error is header's, or wraps [ErrFalseManifest].
func (g *Genesis) LocatePieces(m Manifest, ns Namespace, height uint64, header func(uint64) (*Header, error)) ([]Receipt, error) {
	if m.Marked {
		return nil, fmt.Errorf("%w: it names no heights", ErrFalseManifest)
	} else if ns != m.Namespace {
		return nil, fmt.Errorf("%w: it is in the namespace %s, and counts only in %s", ErrFalseManifest, ns, m.Namespace)
	}
	headers := map[uint64]*Header{}
	return m.Locate(height, func(i int) (_ Receipt, found bool, err error) {
		at := m.Pieces[i].Height
		if headers[at] == nil {
			if headers[at], err = header(at); err != nil {
				return Receipt{}, false, err
			}
		}
		if index := slices.Index(headers[at].Blobs, m.PieceRef(i)); index >= 0 {
			return g.Receipt(headers[at], index), true, nil
		}
		return Receipt{}, false, nil
	})
}
