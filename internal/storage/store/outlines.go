package store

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
	traceSize       = len(chain.Trace{})
	tailSize        = len(chain.Tail{})
	// rootMark is how much of its root begins a row's record. What an abandoned branch has left under the same key then counts as missing.
	rootMark = 8
)

// errNoRefs means that the index lacks the references of a header. [Store.whyNoRefs] says what that means for a reader.
var errNoRefs = errors.New("its references are not held")

func partKey(tag byte, height uint64, part int) []byte {
	return binary.BigEndian.AppendUint16(key(tag, height), uint16(part))
}

// setOutline adds what there is of a header, with its hints.
func (b *batch) setOutline(o chain.Outline) {
	b.set(key(tagHeader, o.Height), o.Brief.Append(nil))
	if o.Whole() != nil {
		b.setRefs(o.Whole())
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
		b.set(partKey(tagTraces, o.Height, i/tracesPerRecord), value)
	}
	for _, h := range hintsOf(o.Brief, traces) {
		if value = value[:0]; h.tag != tagNamespace {
			value = binary.AppendUvarint(value, uint64(h.index))
		}
		b.set(h.hint(o.Height), value)
	}
}

func (b *batch) setRefs(h *chain.Header) {
	if h.Version == 0 {
		return
	}
	var value []byte
	listed := h.Listed()
	for i, row := range h.Rows {
		value = chain.AppendBlobRefs(append(value[:0], row.Root[:rootMark]...), listed[:row.Blobs])
		b.set(partKey(tagRefs, h.Height, i), value)
		listed = listed[row.Blobs:]
	}
}

func (x *index) brief(height uint64) (*chain.Brief, error) {
	return get(x, key(tagHeader, height), chain.DecodeBrief, nil)
}

// listed returns the references of one row, the skipped ones too. It hashes nothing.
func (x *index) listed(b *chain.Brief, span chain.RowSpan) ([]chain.BlobRef, error) {
	if b.Version == 0 {
		return b.Blobs[span.First : span.First+span.Count], nil
	}
	row := b.Rows[span.Row]
	refs, err := get(x, partKey(tagRefs, b.Height, span.Row), func(data []byte) ([]chain.BlobRef, error) {
		if data, ours := bytes.CutPrefix(data, row.Root[:rootMark]); ours {
			return chain.DecodeBlobRefs(data, row.Blobs)
		}
		return nil, nil
	}, func() error { return errNoRefs })
	if err == nil && refs == nil {
		err = errNoRefs
	}
	return refs, err
}

// header returns a whole header, or fails with errNoRefs.
func (x *index) header(height uint64) (*chain.Header, error) {
	b, err := x.brief(height)
	if err != nil {
		return nil, err
	}
	return x.complete(b)
}

// complete hashes nothing: see [Store.checkHeld].
func (x *index) complete(b *chain.Brief) (*chain.Header, error) {
	if b.Version == 0 {
		return (*chain.Header)(b), nil
	}
	var listed []chain.BlobRef
	for span := range b.RowSpans() {
		refs, err := x.listed(b, span)
		if err != nil {
			return nil, err
		}
		listed = append(listed, refs...)
	}
	return b.Restore(listed), nil
}

// traces returns those of a block's blobs from one index up to another, and their tails if its version has any.
func (x *index) traces(b *chain.Brief, from, to int) (traces []chain.Trace, tails []chain.Tail, _ error) {
	if b.Version == 0 {
		return (*chain.Header)(b).BlobTraces()[from:to], nil, nil
	} else if from == to {
		return nil, nil, nil
	}
	first, last := from/tracesPerRecord, (to-1)/tracesPerRecord
	iter, err := x.db.NewIter(&pebble.IterOptions{UpperBound: partKey(tagTraces, b.Height, last+1)})
	if err != nil {
		return nil, nil, x.explain(err)
	}
	traces = make([]chain.Trace, 0, to-from)
	index, size := first*tracesPerRecord, traceSize
	if b.Version >= chain.Version3 {
		tails, size = make([]chain.Tail, 0, to-from), traceSize+tailSize
	}
	for more := iter.SeekPrefixGE(partKey(tagTraces, b.Height, first)); more; more = iter.Next() {
		for t := range slices.Chunk(iter.Value(), size) {
			if from <= index && index < to && len(t) == size {
				if traces = append(traces, chain.Trace(t)); size > traceSize {
					tails = append(tails, chain.Tail(t[traceSize:]))
				}
			}
			index++
		}
	}
	if err = iter.Close(); err == nil && len(traces) != to-from {
		err = fmt.Errorf("some traces of block %d are missing", b.Height)
	}
	return traces, tails, x.explain(err)
}

// outline returns a header, which is whole if that is wanted and its references are held.
func (x *index) outline(height uint64, whole bool) (chain.Outline, error) {
	b, err := x.brief(height)
	if err != nil {
		return chain.Outline{}, err
	}
	if whole {
		if h, err := x.complete(b); err == nil {
			return h.Outline(), nil
		} else if !errors.Is(err, errNoRefs) {
			return chain.Outline{}, err
		}
	}
	return x.expired(b)
}

// expired returns what is kept of a header for good.
func (x *index) expired(b *chain.Brief) (chain.Outline, error) {
	traces, tails, err := x.traces(b, 0, b.Count())
	if err != nil {
		return chain.Outline{}, err
	}
	o, err := b.Outline(traces, tails...)
	return o, x.explain(err)
}

// sweepEvery is how many heights' references are deleted together. Range deletions slow every read until they are flushed.
const sweepEvery = 64

// sweep deletes the records of the blocks in [from, to) that do not stay for good.
func (b *batch) sweep(from, to uint64) {
	for _, tag := range []byte{tagCertificate, tagDamaged, tagLayout} {
		b.deleteHeights(tag, from, to)
	}
	if from/sweepEvery < to/sweepEvery {
		_ = b.changes.DeleteRange(key(tagRefs, from/sweepEvery*sweepEvery), key(tagRefs, to/sweepEvery*sweepEvery), nil)
	}
}
