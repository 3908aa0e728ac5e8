package chain

import (
	"bytes"
	"cmp"
	"iter"
)

// Outline is as much of a header as a node has: all of it, or once the block has expired, its brief and
// the traces and tails of its blobs. Those are always the ones that the brief commits to.
type Outline struct {
	*Brief
	whole  *Header
	traces []Trace
	tails  []Tail
}

// Outline returns h as one that is whole.
func (h *Header) Outline() Outline { return Outline{Brief: h.Brief(), whole: h} }

// Outline checks the traces of a block's blobs, and from [Version3] on their tails. Version 0 needs none, since its brief is the whole header.
func (b *Brief) Outline(traces []Trace, tails ...Tail) (Outline, error) {
	if b.Version == 0 {
		return (*Header)(b).Outline(), nil
	}
	return Outline{Brief: b, traces: traces, tails: tails}, cmp.Or(b.CheckTraces(traces), b.checkTails(tails))
}

// Whole returns the header, or nil if the outline lacks its references.
func (o Outline) Whole() *Header { return o.whole }

// Expired returns what is kept of o for good.
func (o Outline) Expired() Outline {
	if o.Version == 0 {
		return o
	}
	return Outline{Brief: o.Brief, traces: o.BlobTraces(), tails: o.BlobTails()}
}

// BlobTraces returns the trace of each committed blob, in order.
func (o Outline) BlobTraces() []Trace {
	if o.whole != nil {
		return o.whole.BlobTraces()
	}
	return o.traces
}

// BlobTails returns the tail of each committed blob, in order, or nil before [Version3].
func (o Outline) BlobTails() []Tail {
	if o.whole != nil {
		return o.whole.BlobTails()
	}
	return o.tails
}

// expiredOutline begins the encoding of one that is not whole. No header begins so.
var expiredOutline = []byte{0, 0}

// Append adds o's encoding to b. It is that of the header if o is whole, and otherwise:
//
//	0 u8 | 0 u8 | brief | traces, 32 each | from version 3 on, tails, 12 each
func (o Outline) Append(b []byte) []byte {
	if o.whole != nil {
		return o.whole.Append(b)
	}
	b = o.Brief.Append(append(b, expiredOutline...))
	for _, t := range o.traces {
		b = append(b, t[:]...)
	}
	return appendTails(b, o.tails)
}

// DecodeOutline is the inverse of [Outline.Append]. The result does not refer to data.
func DecodeOutline(data []byte) (Outline, error) {
	rest, expired := bytes.CutPrefix(data, expiredOutline)
	if !expired {
		h, err := DecodeHeader(data)
		if err != nil {
			return Outline{}, err
		}
		return h.Outline(), nil
	}
	return decode(rest, "outline", func(r *reader) Outline {
		b := readBrief(r)
		traces := readList(r, b.Count(), func(r *reader) Trace { return Trace(r.hash()) })
		o, err := b.Outline(traces, readList(r, b.tailCount(), func(r *reader) (t Tail) { copy(t[:], r.bytes(len(t))); return t })...)
		r.require(err == nil)
		return o
	})
}

// Restore is [Brief.Complete] for references that were checked before they were stored. It hashes nothing.
func (b *Brief) Restore(listed []BlobRef) *Header {
	h := Header(*b)
	h.Blobs, h.Skipped = splitSkipped(listed, h.Skips)
	return &h
}

// RowSpan says which of a block's blobs one of its rows holds.
type RowSpan struct {
	Row          int // among the header's rows
	First, Count int // of those that are committed, by their indexes
	Position     int // of the row's first blob, skipped or not
}

// RowSpans yields the span of each row.
func (b *Brief) RowSpans() iter.Seq[RowSpan] {
	return func(yield func(RowSpan) bool) {
		var next RowSpan
		for _, row := range b.Rows {
			span := next
			span.Count = row.Blobs
			for position := span.Position; position < min(span.Position+row.Blobs, 8*len(b.Skips)); position++ {
				if b.Skips.Has(position) {
					span.Count--
				}
			}
			if !yield(span) {
				return
			}
			next = RowSpan{Row: span.Row + 1, First: span.First + span.Count, Position: span.Position + row.Blobs}
		}
	}
}

// RowOf returns the span that has an index, or false if the block has no such blob.
func (b *Brief) RowOf(index int) (RowSpan, bool) {
	for span := range b.RowSpans() {
		if span.First <= index && index < span.First+span.Count {
			return span, true
		}
	}
	return RowSpan{}, false
}

// Committed returns those of a row's references that the block does not skip.
func (b *Brief) Committed(span RowSpan, listed []BlobRef) []BlobRef {
	if span.Count == len(listed) {
		return listed
	}
	kept := make([]BlobRef, 0, span.Count)
	for i, ref := range listed {
		if !b.Skips.Has(span.Position + i) {
			kept = append(kept, ref)
		}
	}
	return kept
}

// PathIn is [Paths.Of] for one who has the references of only that blob's row.
func (b *Brief) PathIn(span RowSpan, listed []BlobRef, index int) Path {
	offset := 0
	for before := index - span.First; before > 0 || b.Skips.Has(span.Position+offset); offset++ {
		if !b.Skips.Has(span.Position + offset) {
			before--
		}
	}
	return Path{span.Position + offset, treeOf(listed).path(offset)}
}

// AppendBlobRefs adds the encodings of some references to b.
func AppendBlobRefs(b []byte, refs []BlobRef) []byte { return appendBlobRefs(b, refs) }

// DecodeBlobRefs is the inverse of [AppendBlobRefs], for so many references.
func DecodeBlobRefs(data []byte, count int) ([]BlobRef, error) {
	return decode(data, "blob references", func(r *reader) []BlobRef { return readList(r, count, readBlobRef) })
}

// TableRefs returns the references in a [Row.Table].
func TableRefs(table []byte) ([]BlobRef, error) {
	return decode(table, "row", func(r *reader) []BlobRef {
		refs, _ := readTable(r)
		return refs
	})
}

// ReceiptIn is [Genesis.Receipt] for one who has a block's brief and the reference of that one blob.
func (g *Genesis) ReceiptIn(b *Brief, index int, ref BlobRef) Receipt {
	h := Header(*b)
	if b.Version == 0 { // Its hash covers the list.
		return g.Receipt(&h, index)
	}
	h.Blobs = []BlobRef{ref}
	receipt := g.Receipt(&h, 0)
	receipt.Index = index
	return receipt
}
