package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// lastHeaders has a few committed headers that were lately stored or read, by their heights' last bits.
type lastHeaders [8]atomic.Pointer[chain.Header]

func (c *lastHeaders) Add(h *chain.Header) { c[h.Height%uint64(len(c))].Store(h) }

func (c *lastHeaders) Find(height uint64) *chain.Header {
	if h := c[height%uint64(len(c))].Load(); h != nil && h.Height == height {
		return h
	}
	return nil
}

func (c *lastHeaders) Clear() {
	for i := range c {
		c[i].Store(nil)
	}
}

// RequireCommitted fails with ErrNotFound above the tip, and with ErrUnlinked where the header is missing.
func (l *Ledger) RequireCommitted(height uint64) error {
	if height == 0 || height > l.Bounds().Tip.Height {
		return fmt.Errorf("block %d: %w", height, folder.ErrNotFound)
	}
	return l.RequireHeaders(height, height)
}

// RequireHeaders fails with ErrUnlinked if any is missing from one height through another.
func (l *Ledger) RequireHeaders(from, through uint64) error {
	if missing := l.State().Unlinked; missing.Overlaps(from, through) {
		return fmt.Errorf("block %d: %w", min(through, missing.High), folder.ErrUnlinked)
	}
	return nil
}

// Brief returns that of any committed header.
func (l *Ledger) Brief(height uint64) (*chain.Brief, error) {
	if err := l.RequireCommitted(height); err != nil {
		return nil, err
	}
	if h := l.LastHeaders.Find(height); h != nil {
		return h.Brief(), nil
	}
	return l.Index.Brief(height)
}

// Header returns a committed header with its references, which go with its block.
func (l *Ledger) Header(height uint64) (*chain.Header, error) {
	b, err := l.Brief(height)
	if err == nil && b.Version > 0 {
		err = l.Pruned(height)
	}
	if err != nil {
		return nil, err
	} else if h := l.LastHeaders.Find(height); h != nil {
		return h, nil
	}
	h, err := l.Index.Complete(b)
	if err != nil {
		return nil, l.WhyNoRefs(height, err)
	}
	l.LastHeaders.Add(h)
	return h, nil
}

// Listed returns the references of a row, the skipped ones too.
func (l *Ledger) Listed(b *chain.Brief, span chain.RowSpan) ([]chain.BlobRef, error) {
	if err := l.Pruned(b.Height); err != nil && b.Version > 0 {
		return nil, err
	}
	if h := l.LastHeaders.Find(b.Height); h != nil && span.Count == b.Rows[span.Row].Blobs {
		return slices.Clip(h.Blobs[span.First : span.First+span.Count]), nil
	}
	listed, err := l.Index.Listed(b, span)
	return listed, l.WhyNoRefs(b.Height, err)
}

// WhyNoRefs explains an ErrNoRefs. A block is held without them only if a rebuild has found no copy.
func (l *Ledger) WhyNoRefs(height uint64, err error) error {
	if !errors.Is(err, indexdb.ErrNoRefs) {
		return err
	}
	if found, err := l.Layout(height); err != nil {
		return err
	} else if _, again := l.Index.Header(height); len(found.Runs) > 0 && errors.Is(again, indexdb.ErrNoRefs) { // A repair may have brought both meanwhile.
		if err := l.Pruned(height); err != nil {
			return err
		}
		return l.Fuse.Corrupt(fmt.Errorf("record %c/%d: %w", indexdb.TagRefs, height, indexdb.ErrNoRefs))
	}
	return fmt.Errorf("the references of block %d: %w, and lost with an earlier index", height, folder.ErrDamaged)
}

// RowOf returns the row that has a blob, and all of its references.
func (l *Ledger) RowOf(b *chain.Brief, index int) (chain.RowSpan, []chain.BlobRef, error) {
	span, found := b.RowOf(index)
	if !found {
		return span, nil, fmt.Errorf("blob %d of block %d: %w", index, b.Height, folder.ErrNotFound)
	}
	listed, err := l.Listed(b, span)
	return span, listed, err
}

// Ref returns the reference of one blob.
func (l *Ledger) Ref(b *chain.Brief, index int) (chain.BlobRef, error) {
	span, listed, err := l.RowOf(b, index)
	if err != nil {
		return chain.BlobRef{}, err
	}
	return b.Committed(span, listed)[index-span.First], nil
}

// Proof returns a header with its certificate.
func (l *Ledger) Proof(height uint64) (chain.Proof, error) {
	c, err := l.Certificate(height)
	if err != nil {
		return chain.Proof{}, err
	}
	h, err := l.Header(height)
	if err != nil {
		return chain.Proof{}, err
	}
	return chain.Proof{Header: h, Certificate: c}, nil
}

// Certificate fails with ErrDamaged if a rebuild has found no copy.
func (l *Ledger) Certificate(height uint64) (*chain.Certificate, error) {
	if err := l.RequireCommitted(height); err != nil {
		return nil, err
	}
	c, err := GetKept(l, indexdb.TagCertificate, height, func(data []byte) (*chain.Certificate, error) {
		if len(data) == 0 {
			return nil, nil
		}
		return chain.DecodeCertificate(data)
	})
	if err == nil && c == nil {
		err = fmt.Errorf("the certificate of block %d: %w, and lost with an earlier index", height, folder.ErrDamaged)
	}
	return c, err
}

// Layout returns that of a block that is held. It fails with ErrPruned or ErrSkipped for any other.
func (l *Ledger) Layout(height uint64) (segfile.Layout, error) {
	return GetKept(l, indexdb.TagLayout, height, segfile.DecodeLayout)
}

// Places returns where the blobs of some rows of a committed block are. They begin at an index.
func (l *Ledger) Places(height uint64, first int, refs []chain.BlobRef) ([]segfile.Location, error) {
	found, err := l.Layout(height)
	if err != nil {
		return nil, err
	}
	places, fits := found.Places(first, refs)
	if !fits {
		return nil, l.Fuse.Corrupt(fmt.Errorf("the layout of block %d does not fit its header", height))
	}
	return places, nil
}

// GetKept reads a record that goes when its block is pruned.
func GetKept[T any](l *Ledger, tag byte, height uint64, decode func([]byte) (T, error)) (T, error) {
	if err := l.Pruned(height); err != nil {
		var zero T
		return zero, err
	}
	return indexdb.Get(l.Index, indexdb.Key(tag, height), decode, func() error { return l.absent(height) })
}

// Pruned fails if a block has been given up. Kept moves before anything is
// deleted, so a read that finds something missing asks again, and only then
// calls it damage.
func (l *Ledger) Pruned(height uint64) error {
	if height < l.Bounds().Kept {
		return fmt.Errorf("block %d: %w", height, folder.ErrPruned)
	}
	return nil
}

// Anchor returns what the block after a height builds on.
func (l *Ledger) Anchor(height uint64) (chain.Anchor, error) {
	if height == 0 {
		return l.Genesis.Anchor(), nil
	} else if err := l.RequireHeaders(height, height); err != nil {
		return chain.Anchor{}, err
	}
	h, err := l.Index.Brief(height)
	if err != nil {
		return chain.Anchor{}, err
	}
	return h.Anchor(), nil
}
