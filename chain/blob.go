package chain

import (
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain/internal/pairsum"
)

const (
	// MaxBlobSize is the size of the largest blob, in bytes.
	MaxBlobSize = 128 << 10
	// MaxNamespaceLength is the length of the longest namespace.
	MaxNamespaceLength = 32
)

// Why bytes or a name cannot be posted.
var (
	ErrEmptyBlob    = errors.New("a blob needs at least one byte")
	ErrBlobTooLarge = fmt.Errorf("a blob holds at most %d bytes", MaxBlobSize)
	ErrNamespace    = fmt.Errorf("a namespace is 1 to %d characters of a-z, 0-9 and -", MaxNamespaceLength)
)

// Namespace says whose blob it is, usually one rollup's.
type Namespace string

// Validate returns [ErrNamespace] unless n is well formed.
func (n Namespace) Validate() error {
	if !isName(string(n)) {
		return ErrNamespace
	}
	return nil
}

// CanHoldBlobs reports whether a block may name n: it is well formed, or it holds documents.
func (n Namespace) CanHoldBlobs() bool { return n.Validate() == nil || n.HoldsDocuments() }

// isName is the rule for namespaces, chain ids and the names of nodes.
func isName(s string) bool {
	for _, c := range []byte(s) {
		if (c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '-' {
			return false
		}
	}
	return len(s) >= 1 && len(s) <= MaxNamespaceLength
}

// Blob is some bytes and their commitment. Only [NewBlob] makes one, so the two
// always match and the bytes are hashed once however far they are passed.
type Blob struct {
	data       []byte
	commitment Hash
	manifest   bool // it is to be posted with the mark
	mark       Mark // likewise
}

// NewBlob checks the size of data and hashes it. The Blob takes ownership.
func NewBlob(data []byte) (Blob, error) {
	if err := checkBlobSize(data); err != nil {
		return Blob{}, err
	}
	return Blob{data: data, commitment: Sum(data)}, nil
}

// NewBlobs is [NewBlob] for several, which it hashes faster.
func NewBlobs(contents [][]byte) ([]Blob, error) {
	for _, data := range contents {
		if err := checkBlobSize(data); err != nil {
			return nil, err
		}
	}
	return hashBlobs(contents), nil
}

func checkBlobSize(data []byte) error {
	switch {
	case len(data) == 0:
		return ErrEmptyBlob
	case len(data) > MaxBlobSize:
		return ErrBlobTooLarge
	}
	return nil
}

// hashBlobs pairs the large blobs, which have nearly all of the bytes.
func hashBlobs(contents [][]byte) []Blob {
	blobs := make([]Blob, len(contents))
	var waiting *Blob
	for i, data := range contents {
		b := &blobs[i]
		switch b.data = data; {
		case len(data) < MaxBlobSize/4:
			b.commitment = Sum(data)
		case waiting == nil:
			waiting = b
		default:
			waiting.commitment, b.commitment = pairsum.Sum(waiting.data, data)
			waiting = nil
		}
	}
	if waiting != nil {
		waiting.commitment = Sum(waiting.data)
	}
	return blobs
}

// Bytes returns the blob's contents, which must not be changed.
func (b Blob) Bytes() []byte { return b.data }

// Size returns the number of bytes.
func (b Blob) Size() int { return len(b.data) }

// Commitment returns the SHA-256 of the bytes.
func (b Blob) Commitment() Hash { return b.commitment }

// Ref describes b as posted to a namespace.
func (b Blob) Ref(ns Namespace) BlobRef {
	return BlobRef{Namespace: ns, Commitment: b.commitment, Size: len(b.data), Manifest: b.manifest, Mark: b.mark}
}

// BlobRef is what a header says about one blob.
type BlobRef struct {
	Namespace  Namespace `json:"namespace"`
	Commitment Hash      `json:"commitment"`
	Size       int       `json:"size"`
	// Manifest is the mark of a payload's [Manifest]. A marked blob and a plain one are different posts, even with the same bytes.
	Manifest bool `json:"manifest,omitempty" doc:"Present if the blob is the manifest of a payload, all of whose pieces the validators have checked"`
	Mark
}

// Matches reports whether b is the blob that r describes.
func (r BlobRef) Matches(b Blob) bool {
	return b.commitment == r.Commitment && len(b.data) == r.Size
}

// SizeOf returns how many bytes some blobs have together.
func SizeOf(refs []BlobRef) (bytes int) {
	for _, ref := range refs {
		bytes += ref.Size
	}
	return bytes
}

// Repeats reports whether r and other are the same post.
func (r BlobRef) Repeats(other BlobRef) bool { return r.Identity() == other.Identity() }

// Identity returns r without its size, which is equal for references that repeat each other.
func (r BlobRef) Identity() BlobRef {
	r.Size = 0
	return r
}

// firstRepeat returns the first of some references that repeats an earlier one.
func firstRepeat(refs []BlobRef) (repeat BlobRef, found bool) {
	if len(refs) < 2 {
		return BlobRef{}, false
	}
	seen := make(map[BlobRef]bool, len(refs))
	for _, ref := range refs {
		if seen[ref.Identity()] {
			return ref, true
		}
		seen[ref.Identity()] = true
	}
	return BlobRef{}, false
}

func (r BlobRef) isWellFormed() bool {
	return r.Namespace.CanHoldBlobs() && r.Size >= 1 && r.Size <= MaxBlobSize && r.hasValidMark()
}

// Append adds r's encoding to b:
//
//	length u8 | namespace | commitment 32 | size u32 | for a record: epoch u64, number u64 | for an opening: epoch u64, replaced epoch u64
//
// The top four bits of the size mark a manifest, a piece, a record and an opening.
func (r BlobRef) Append(b []byte) []byte { return r.appendBlob(appendName(b, string(r.Namespace))) }

const manifestMark = 1 << 31

// appendBlob adds what follows the namespace.
func (r BlobRef) appendBlob(b []byte) []byte {
	size := uint32(r.Size)
	if r.Manifest {
		size |= manifestMark
	}
	return r.Mark.append(append(b, r.Commitment[:]...), size)
}

// DecodeBlobRef is the inverse of [BlobRef.Append].
func DecodeBlobRef(data []byte) (BlobRef, error) { return decode(data, "blob reference", readBlobRef) }

func readBlobRef(r *reader) BlobRef { return readBlobIn(r, r.namespace()) }

func readBlobIn(r *reader, ns Namespace) BlobRef {
	commitment, size := r.hash(), r.uint32()
	const marks = pieceMark | recordMark | openingMark
	ref := BlobRef{Namespace: ns, Commitment: commitment, Size: int(size &^ (manifestMark | marks)), Manifest: size&manifestMark != 0, Mark: r.mark(size & marks)}
	r.require(ref.isWellFormed())
	return ref
}

// Receipt says where a blob was committed.
type Receipt struct {
	Height uint64 `json:"height"`
	Index  int    `json:"index"`
	BlobRef
	BlockHash Hash `json:"block_hash"`
	// ExpiresAt is a lower bound: the window really starts with the next block.
	ExpiresAt Time  `json:"expires_at"`
	Doubted   int64 `json:"doubted_ms,omitempty" doc:"By how much expires_at is earlier than a window from the block's time, because that has just leapt ahead"`
}

// WindowEnd returns the end of a window from the block's own time. It tells how old a receipt is, and promises nothing: see [Doubt].
func (r Receipt) WindowEnd() Time { return r.ExpiresAt + Time(r.Doubted) }
