package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// An ordered namespace is a log. Its posts are records, each a blob or a payload's manifest, with an epoch and a number.
// An appender first commits an opening, which begins a new epoch and so fences every earlier appender.

// Epoch names one appender of an ordered namespace. It is 0 before the first opening, and rises with each.
//
// The epochs of an [Era] lie above a million times its number. That number is the order's date in seconds, so the
// blocks that the order gives up cannot have come so far. An epoch stays below 2⁵³, which JavaScript reads exactly.
type Epoch uint64

// firstEpoch returns the lowest epoch of an era.
func firstEpoch(era Era) Epoch { return Epoch(min(era, 1<<43))*1_000_000 + 1 }

// Next returns the epoch that an opening begins, if it replaces e in an era.
func (e Epoch) Next(era Era) Epoch { return max(e+1, firstEpoch(era)) }

// Mark says what a blob is in an ordered namespace: a record, an opening, or a piece of a record's payload. It is zero elsewhere.
//
// A post's signature, a row's hash of its posts and a header's sections cover it. A blob's leaf and its [Trace] do not,
// so a [Path] proves nothing about it.
type Mark struct {
	Epoch    Epoch  `json:"epoch,omitempty" doc:"In an ordered namespace, the epoch of a record, or the one that an opening begins"`
	Number   uint64 `json:"number,omitempty" doc:"A record's number. An opening has an epoch and no number"`
	Replaces Epoch  `json:"replaces,omitempty" doc:"The epoch that an opening ends"`
	Piece    bool   `json:"piece,omitempty" doc:"Present if the blob is a piece of a record's payload"`
}

// IsRecord reports whether the blob is a record, or the manifest of one.
func (m Mark) IsRecord() bool { return m.Number > 0 }

// IsOpening reports whether the blob begins an epoch. Its bytes are a nonce, and no part of the log.
func (m Mark) IsOpening() bool { return m.Epoch > 0 && m.Number == 0 }

// IsOrdered reports whether it is either of those. Such a blob is judged by its namespace's position, and is never a repeat.
func (m Mark) IsOrdered() bool { return m.Epoch > 0 }

// IsMarked reports whether it is either of those, or a piece.
func (m Mark) IsMarked() bool { return m != Mark{} }

// hasValidMark reports whether a reference is marked as one thing at most.
func (r BlobRef) hasValidMark() bool {
	switch {
	case !r.IsMarked():
		return true
	case r.IsDocument():
		return false
	case r.Piece:
		return r.Mark == Mark{Piece: true} && !r.Manifest
	case r.IsRecord():
		return r.Epoch > 0 && r.Replaces == 0
	}
	return r.Replaces < r.Epoch && !r.Manifest
}

// Unmarked returns r as its leaf has it: without its [Mark]. It keeps the mark of a manifest.
func (r BlobRef) Unmarked() BlobRef {
	r.Mark = Mark{}
	return r
}

// AsRecord returns the same bytes, which may be a manifest's, to be posted as a record. The first number is 1.
func (b Blob) AsRecord(epoch Epoch, number uint64) Blob {
	b.mark = Mark{Epoch: epoch, Number: number}
	return b
}

// AsPiece returns the same bytes, to be posted to an ordered namespace as a piece of a payload.
func (b Blob) AsPiece() Blob {
	b.mark = Mark{Piece: true}
	return b
}

// As returns the same bytes with the marks of a reference. They lose those on the wire.
func (b Blob) As(ref BlobRef) Blob {
	b.manifest, b.mark = ref.Manifest, ref.Mark
	return b
}

// NewOpening returns the blob that replaces an epoch in an era. The nonce must be random: it tells
// an appender its own opening from a rival's, of which only one is committed. The blob's bytes are the nonce.
func NewOpening(replaces Epoch, era Era, nonce Hash) Blob {
	return Blob{data: nonce[:], commitment: Sum(nonce[:]), mark: Mark{Epoch: replaces.Next(era), Replaces: replaces}}
}

// A reference's size has these bits, and the mark of a manifest above them.
const pieceMark, recordMark, openingMark = 1 << 30, 1 << 29, 1 << 28

// MaxMarkSize is how many bytes a [Mark] adds to the encoding of a reference.
const MaxMarkSize = 16

// append adds a reference's size to b, with the bits of the mark, and then the mark's numbers.
func (m Mark) append(b []byte, size uint32) []byte {
	switch {
	case m.IsRecord():
		return appendInt64s(binary.BigEndian.AppendUint32(b, size|recordMark), int64(m.Epoch), int64(m.Number))
	case m.IsOpening():
		return appendInt64s(binary.BigEndian.AppendUint32(b, size|openingMark), int64(m.Epoch), int64(m.Replaces))
	case m.Piece:
		size |= pieceMark
	}
	return binary.BigEndian.AppendUint32(b, size)
}

// mark reads the numbers that some bits announce.
func (r *reader) mark(bits uint32) (m Mark) {
	switch bits {
	case 0:
	case pieceMark:
		m.Piece = true
	case recordMark:
		m.Epoch, m.Number = Epoch(r.uint64()), r.uint64()
		r.require(m.IsRecord())
	case openingMark:
		m.Epoch, m.Replaces = Epoch(r.uint64()), Epoch(r.uint64())
		r.require(m.IsOpening())
	default:
		r.require(false)
	}
	return m
}

// Why a post does not suit its namespace. An error that wraps one of these also wraps [ErrNotAuthorised].
var (
	ErrOrdered    = errors.New("the namespace is ordered, and takes only records")
	ErrNotOrdered = errors.New("the namespace is not ordered, and takes no records")
)

// CheckMark fails unless a blob has a [Mark] just if r has its namespace as ordered.
func (r *Registry) CheckMark(ref BlobRef) error {
	switch isOrdered := r.IsOrdered(ref.Namespace); {
	case isOrdered && !ref.IsMarked():
		return fmt.Errorf("%w in %s: %w", ErrNotAuthorised, ref.Namespace, ErrOrdered)
	case !isOrdered && ref.IsMarked():
		return fmt.Errorf("%w in %s: %w", ErrNotAuthorised, ref.Namespace, ErrNotOrdered)
	}
	return nil
}

// CheckMarks fails if a row or one of its posts has a [Mark] before [Version4]. A header cannot show that of the blobs that it skips.
func (ch *Charter) CheckMarks(rows []*Row) error {
	if ch.Version >= Version4 {
		return nil
	}
	isMarked := func(p SignedPost) bool { return slices.ContainsFunc(p.Refs, BlobRef.IsMarked) }
	for _, row := range rows {
		if slices.ContainsFunc(row.refs, BlobRef.IsMarked) || slices.ContainsFunc(row.posts, isMarked) {
			return fmt.Errorf("a row has a blob of an ordered namespace, and the chain has version %d", ch.Version)
		}
	}
	return nil
}

// FindRecord returns the index in [Header.Blobs] of a namespace's record.
func (h *Header) FindRecord(ns Namespace, number uint64) (index int, found bool) {
	index = slices.IndexFunc(h.Blobs, func(ref BlobRef) bool { return ref.Number == number && ref.IsRecord() && ref.Namespace == ns })
	return index, index >= 0
}

// IsSameRecord reports whether two records have one number and the same bytes, in whichever epochs.
func (r BlobRef) IsSameRecord(other BlobRef) bool {
	r.Epoch = other.Epoch
	return r == other
}
