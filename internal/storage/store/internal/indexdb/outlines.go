package indexdb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/barge-chain/barge/chain"
)

// The index has a header in three parts, so that a read of one blob touches one record of each. The brief and
// the traces stay for good, and the rows' references go with the block. A header of version 0 is all brief.
const (
	tracesPerRecord = 128
	TraceSize       = len(chain.Trace{})
	tailSize        = len(chain.Tail{})
	// rootMark is how much of its root begins a row's record. What an abandoned branch has left under the same key then counts as missing.
	rootMark = 8
)

// ErrNoRefs means that the index lacks the references of a header. [ledger.Ledger.WhyNoRefs] says what that means for a reader.
var ErrNoRefs = errors.New("its references are not held")

func PartKey(tag byte, height uint64, part int) []byte {
	return binary.BigEndian.AppendUint16(Key(tag, height), uint16(part))
}

// SetOutline adds what there is of a header, with its hints.
func (b *Batch) SetOutline(o chain.Outline) { b.SetHints(o.Brief, b.SetUnhinted(o)) }

// SetUnhinted adds it without those, and returns its traces. These keys follow each other, so they cost no more in a large index.
func (b *Batch) SetUnhinted(o chain.Outline) []chain.Trace {
	b.Set(Key(TagHeader, o.Height), o.Brief.Append(nil))
	if o.Whole() != nil {
		b.SetRefs(o.Whole())
	}
	traces, tails := o.BlobTraces(), o.BlobTails()
	var value []byte
	for i := 0; i < len(traces) && o.Version > 0; i += tracesPerRecord {
		value = value[:0]
		for j := i; j < min(i+tracesPerRecord, len(traces)); j++ {
			if value = append(value, traces[j][:]...); o.Version >= chain.Version3 {
				value = append(value, tails[j][:]...)
			}
		}
		b.Set(PartKey(TagTraces, o.Height, i/tracesPerRecord), value)
	}
	return traces
}

// SetHints adds those of a block.
func (b *Batch) SetHints(o *chain.Brief, traces []chain.Trace) {
	var value []byte
	for _, h := range HintsOf(o, traces) {
		if value = value[:0]; h.Tag != TagNamespace {
			value = binary.AppendUvarint(value, uint64(h.index))
		}
		b.Set(h.Hint(o.Height), value)
	}
}

func (b *Batch) SetRefs(h *chain.Header) {
	if h.Version == 0 {
		return
	}
	var value []byte
	listed := h.Listed()
	for i, row := range h.Rows {
		value = chain.AppendBlobRefs(append(value[:0], row.Root[:rootMark]...), listed[:row.Blobs])
		b.Set(PartKey(TagRefs, h.Height, i), value)
		listed = listed[row.Blobs:]
	}
}

// Brief returns the record of a height, whether or not that is committed.
func (x *Index) Brief(height uint64) (*chain.Brief, error) {
	return Get(x, Key(TagHeader, height), chain.DecodeBrief, nil)
}

// Listed returns the references of one row, the skipped ones too. It hashes nothing.
func (x *Index) Listed(b *chain.Brief, span chain.RowSpan) ([]chain.BlobRef, error) {
	if b.Version == 0 {
		return b.Blobs[span.First : span.First+span.Count], nil
	}
	row := b.Rows[span.Row]
	refs, err := Get(x, PartKey(TagRefs, b.Height, span.Row), func(data []byte) ([]chain.BlobRef, error) {
		if data, ours := bytes.CutPrefix(data, row.Root[:rootMark]); ours {
			return chain.DecodeBlobRefs(data, row.Blobs)
		}
		return nil, nil
	}, func() error { return ErrNoRefs })
	if err == nil && refs == nil {
		err = ErrNoRefs
	}
	return refs, err
}

// Header returns a whole header, or fails with ErrNoRefs.
func (x *Index) Header(height uint64) (*chain.Header, error) {
	b, err := x.Brief(height)
	if err != nil {
		return nil, err
	}
	return x.Complete(b)
}

// Complete hashes nothing: see the store's checkHeld.
func (x *Index) Complete(b *chain.Brief) (*chain.Header, error) {
	if b.Version == 0 {
		return (*chain.Header)(b), nil
	}
	var listed []chain.BlobRef
	for span := range b.RowSpans() {
		refs, err := x.Listed(b, span)
		if err != nil {
			return nil, err
		}
		listed = append(listed, refs...)
	}
	return b.Restore(listed), nil
}

// Traces returns those of a block's blobs from one index up to another, and their tails if its version has any.
func (x *Index) Traces(b *chain.Brief, from, to int) (traces []chain.Trace, tails []chain.Tail, _ error) {
	if b.Version == 0 {
		return (*chain.Header)(b).BlobTraces()[from:to], nil, nil
	} else if from == to {
		return nil, nil, nil
	}
	first, last := from/tracesPerRecord, (to-1)/tracesPerRecord
	iter, err := x.DB.NewIter(&pebble.IterOptions{UpperBound: PartKey(TagTraces, b.Height, last+1)})
	if err != nil {
		return nil, nil, x.Explain(err)
	}
	traces = make([]chain.Trace, 0, to-from)
	index, size := first*tracesPerRecord, TraceSize
	if b.Version >= chain.Version3 {
		tails, size = make([]chain.Tail, 0, to-from), TraceSize+tailSize
	}
	for more := iter.SeekPrefixGE(PartKey(TagTraces, b.Height, first)); more; more = iter.Next() {
		for t := range slices.Chunk(iter.Value(), size) {
			if from <= index && index < to && len(t) == size {
				if traces = append(traces, chain.Trace(t)); size > TraceSize {
					tails = append(tails, chain.Tail(t[TraceSize:]))
				}
			}
			index++
		}
	}
	if err = iter.Close(); err == nil && len(traces) != to-from {
		err = fmt.Errorf("some traces of block %d are missing", b.Height)
	}
	return traces, tails, x.Explain(err)
}

// TracesDown visits the headers of a span with their traces, the highest first, for as long as visit asks for more. It seeks only once.
func (x *Index) TracesDown(within Span, visit func(*chain.Brief, []chain.Trace) (more bool)) error {
	briefs, err := x.DB.NewIter(&pebble.IterOptions{LowerBound: Key(TagHeader, within.Low), UpperBound: Key(TagHeader, within.High+1)})
	if err != nil {
		return x.Explain(err)
	}
	parts, err := x.DB.NewIter(&pebble.IterOptions{LowerBound: Key(TagTraces, within.Low), UpperBound: Key(TagTraces, within.High+1)})
	if err != nil {
		return x.Explain(errors.Join(err, briefs.Close()))
	}
	briefs.Last()
	parts.Last()
	for height, more := within.High, true; height >= within.Low && more && err == nil; height-- {
		var b *chain.Brief
		var traces []chain.Trace
		if !briefs.Valid() || !bytes.Equal(briefs.Key(), Key(TagHeader, height)) {
			err = fmt.Errorf("header %d is missing", height)
		} else if b, err = chain.DecodeBrief(briefs.Value()); err == nil {
			traces, err = previousTraces(parts, b)
		}
		more = err == nil && visit(b, traces)
		briefs.Prev()
	}
	return x.Explain(errors.Join(err, briefs.Close(), parts.Close()))
}

// previousTraces moves down through the records of a block. It passes over those that an abandoned branch has left.
func previousTraces(parts *pebble.Iterator, b *chain.Brief) ([]chain.Trace, error) {
	if b.Version == 0 {
		return (*chain.Header)(b).BlobTraces(), nil
	}
	traces, size := make([]chain.Trace, b.Count()), TraceSize
	if b.Version >= chain.Version3 {
		size += tailSize
	}
	for end := len(traces); end > 0; parts.Prev() {
		part := (end - 1) / tracesPerRecord
		first, key := part*tracesPerRecord, PartKey(TagTraces, b.Height, part)
		for parts.Valid() && bytes.Compare(parts.Key(), key) > 0 {
			parts.Prev()
		}
		if !parts.Valid() || !bytes.Equal(parts.Key(), key) || len(parts.Value()) < (end-first)*size {
			return nil, fmt.Errorf("some traces of block %d are missing", b.Height)
		}
		for value := parts.Value(); end > first; end-- {
			traces[end-1] = chain.Trace(value[(end-1-first)*size:])
		}
	}
	return traces, nil
}

// Outline returns a header, which is whole if that is wanted and its references are held.
func (x *Index) Outline(height uint64, whole bool) (chain.Outline, error) {
	b, err := x.Brief(height)
	if err != nil {
		return chain.Outline{}, err
	}
	if whole {
		if h, err := x.Complete(b); err == nil {
			return h.Outline(), nil
		} else if !errors.Is(err, ErrNoRefs) {
			return chain.Outline{}, err
		}
	}
	return x.Expired(b)
}

// Expired returns what is kept of a header for good.
func (x *Index) Expired(b *chain.Brief) (chain.Outline, error) {
	traces, tails, err := x.Traces(b, 0, b.Count())
	if err != nil {
		return chain.Outline{}, err
	}
	o, err := b.Outline(traces, tails...)
	return o, x.Explain(err)
}

// sweepEvery is how many heights' references are deleted together. Range deletions slow every read until they are flushed.
const sweepEvery = 64

// Sweep deletes the records of the blocks in [from, to) that do not stay for good.
func (b *Batch) Sweep(from, to uint64) {
	for _, tag := range []byte{TagCertificate, TagDamaged, TagLayout} {
		b.DeleteHeights(tag, from, to)
	}
	if from/sweepEvery < to/sweepEvery {
		_ = b.Changes.DeleteRange(Key(TagRefs, from/sweepEvery*sweepEvery), Key(TagRefs, to/sweepEvery*sweepEvery), nil)
	}
}
