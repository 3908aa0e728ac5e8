package chain

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrFalseManifest is wrapped by every error that says how a manifest contradicts the chain.
var ErrFalseManifest = errors.New("the manifest is false")

// Manifest says which blobs make up a payload. Its commitment is the payload's.
//
// It is posted with a mark ([BlobRef.Manifest]), beside its pieces, and validators skip it until [CheckManifest] passes.
// So a marked blob that counts in a block is a whole payload, and nothing that is committed later completes one.
//
// Rollups have published pointers to manifests of two older formats, which are plain blobs and name their pieces'
// heights. Those are in placed.go.
type Manifest struct {
	Namespace Namespace
	Size      int // of the payload; it also gives the number of pieces and their sizes
	// Mask is what [NewPayload] has XORed into the pieces. Any value is true: a reader only removes it.
	// It is zero in the first format, whose pieces are the payload's bytes as they are.
	Mask   Hash
	Pieces []Piece
	// Salt is zero, unless the pieces were committed anew while an earlier copy of the manifest was still a repeat. Any value is true.
	Salt uint64
	// Narrow pieces have [NarrowPieceSize] bytes, and others are as long as a full blob.
	Narrow bool

	Marked    bool // false in the older formats
	LastBlock Hash // in those, the hash of the highest block that a piece names
}

// Piece is one blob of a payload. Pieces with the same bytes name the same blob.
type Piece struct {
	Height     uint64 // only in the older formats
	Commitment Hash
}

// PieceSize returns how many of the payload's bytes piece i holds.
func (m Manifest) PieceSize(i int) int { return min(FullPiece(m.Narrow), m.Size-i*FullPiece(m.Narrow)) }

// PieceRef describes piece i as it is posted.
func (m Manifest) PieceRef(i int) BlobRef {
	ref := BlobRef{Namespace: m.Namespace, Commitment: m.Pieces[i].Commitment, Size: m.PieceSize(i)}
	if !m.Mask.IsZero() {
		ref.Size = max(ref.Size, len(m.Mask))
	}
	return ref
}

// Unmask returns the payload's bytes that a blob holds, which matches [Manifest.PieceRef] of i.
// They come in two parts, so that the blob is neither changed nor copied.
func (m Manifest) Unmask(i int, blob []byte) (head, rest []byte) {
	blob, head = blob[:m.PieceSize(i)], m.Mask[:]
	n := subtle.XORBytes(head, head, blob)
	return head[:n], blob[n:]
}

const manifestTag, narrowManifestTag = "barge/3/manifest\x00", "barge/4/manifest\x00"

// Blob returns m as the blob that is posted, whose [Blob.Ref] has the mark:
//
//	"barge/3/manifest" 0x00 | length u8 | namespace | size u32 | salt u64 | mask 32 | commitment 32...
//
// With narrow pieces it begins with "barge/4/manifest".
func (m Manifest) Blob() Blob {
	if !m.Marked {
		return m.placedBlob()
	}
	tag := manifestTag
	if m.Narrow {
		tag = narrowManifestTag
	}
	b := appendName([]byte(tag), string(m.Namespace))
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, uint32(m.Size)), m.Salt)
	b = append(b, m.Mask[:]...)
	for _, p := range m.Pieces {
		b = append(b, p.Commitment[:]...)
	}
	return Blob{data: b, commitment: Sum(b), manifest: true}
}

// DecodeManifest is the inverse of [Manifest.Blob]. The result does not refer to data.
func DecodeManifest(data []byte) (Manifest, error) {
	return decode(data, "manifest", func(r *reader) Manifest {
		tag := string(r.bytes(len(manifestTag)))
		m := Manifest{Namespace: Namespace(r.name()), Size: int(r.uint32())}
		if m.Narrow = tag == narrowManifestTag; tag != manifestTag && !m.Narrow {
			return readPlaced(r, tag, m)
		}
		m.Marked, m.Salt, m.Mask = true, r.uint64(), r.hash()
		r.require(m.Size >= 1 && m.Size <= MaxPieces*FullPiece(m.Narrow) && !m.Mask.IsZero())
		m.Pieces = readList(r, (m.Size-1)/FullPiece(m.Narrow)+1, func(r *reader) Piece { return Piece{Commitment: r.hash()} })
		return m
	})
}

// ManifestAt decodes the bytes of a blob, and checks that they can be a manifest where that was posted: in
// the namespace that they name, and with the mark unless their format is older. An error wraps [ErrFalseManifest].
func ManifestAt(ref BlobRef, data []byte) (Manifest, error) {
	m, err := DecodeManifest(data)
	switch {
	case err != nil:
		return Manifest{}, fmt.Errorf("%w: it is malformed", ErrFalseManifest)
	case ref.Namespace != m.Namespace:
		return Manifest{}, fmt.Errorf("%w: it is in the namespace %s, and counts only in %s", ErrFalseManifest, ref.Namespace, m.Namespace)
	case ref.Manifest != m.Marked:
		return Manifest{}, fmt.Errorf("%w: its mark does not fit its format", ErrFalseManifest)
	}
	return m, nil
}

// CheckManifest says whether a marked blob with these bytes may count in a block. has reports whether a blob
// counts in that same block, or was committed in the retry window before it. An error wraps [ErrFalseManifest].
func CheckManifest(ref BlobRef, data []byte, has func(BlobRef) bool) error {
	m, err := ManifestAt(ref, data)
	if err != nil {
		return err
	}
	for i := range slices.Backward(m.Pieces) { // The last are the likeliest to be missing.
		if piece := m.PieceRef(i); !has(piece) {
			return fmt.Errorf("%w: the namespace %s lacks piece %d, of %d bytes", ErrFalseManifest, m.Namespace, i, piece.Size)
		}
	}
	return nil
}

// Locate returns the receipts of the pieces of a manifest that was committed at a height. find gives that of piece i: for an
// older format in the block that the piece names, which is not above that height. An error is find's, or wraps [ErrFalseManifest].
func (m Manifest) Locate(height uint64, find func(i int) (_ Receipt, found bool, _ error)) ([]Receipt, error) {
	receipts := make([]Receipt, len(m.Pieces))
	for i, p := range m.Pieces {
		if !m.Marked && (p.Height == 0 || p.Height > height) {
			return nil, fmt.Errorf("%w: it is in block %d, so piece %d cannot be in block %d", ErrFalseManifest, height, i, p.Height)
		}
		r, found, err := find(i)
		if err != nil {
			return nil, err
		}
		if ref := m.PieceRef(i); !found || r.Unmarked() != ref || r.Height > height || !m.Marked && r.Height != p.Height {
			return nil, fmt.Errorf("%w: the namespace %s does not have piece %d, of %d bytes, where it must", ErrFalseManifest, m.Namespace, i, ref.Size)
		}
		receipts[i] = r
	}
	if !m.Marked && NewManifest(receipts).LastBlock != m.LastBlock {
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

// AsManifest returns the same bytes with the mark, which they lose on the wire.
func (b Blob) AsManifest() Blob {
	b.manifest = true
	return b
}

// SaltAfter returns the salt for a manifest whose last piece is in a block, if an earlier copy of it means older pieces. No earlier block can have that one.
func SaltAfter(block Hash) uint64 { return binary.BigEndian.Uint64(block[:]) | 1 }
