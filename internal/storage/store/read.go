package store

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
)

// Brief returns that of any header from 1 to the tip. Briefs are kept for good.
func (s *Store) Brief(height uint64) (*chain.Brief, error) {
	return read(s, func() (*chain.Brief, error) { return s.brief(height) })
}

// Header returns a header with the references of all its blobs. They go
// with the block, so it fails as [Store.Proof] does, unless the header is of version 0.
func (s *Store) Header(height uint64) (*chain.Header, error) {
	return read(s, func() (*chain.Header, error) { return s.header(height) })
}

// Outline returns what is kept for good of any header from 1 to the tip, or on request the whole header if that is held.
// During a rebuild it returns those that are linked to the last commit so far, since a peer's rebuild may wait for one.
func (s *Store) Outline(height uint64, whole bool) (chain.Outline, error) {
	return read(s, func() (chain.Outline, error) {
		if r := s.rebuild.Load(); r == nil || !r.hasLinked(height) {
			if err := s.requireCommitted(height); err != nil {
				return chain.Outline{}, err
			}
		}
		return s.index.outline(height, whole)
	})
}

// Proof returns a header with its certificate, or [ErrPruned] below [Bounds.Kept].
// It fails with [ErrDamaged] if a rebuild found no copy of the certificate.
func (s *Store) Proof(height uint64) (chain.Proof, error) {
	return read(s, func() (chain.Proof, error) { return s.proof(height) })
}

// BriefProof is [Store.Proof] for one who needs no more of the header than its brief.
func (s *Store) BriefProof(height uint64) (chain.Proof, error) {
	return withBrief(s, height, func(b *chain.Brief) (chain.Proof, error) {
		c, err := s.certificate(height)
		if err != nil {
			return chain.Proof{}, err
		}
		return chain.Proof{Header: b.Header(), Certificate: c}, nil
	})
}

// LastCommit returns the proof of the highest block that this node has committed, or nil if there is none.
// Unlike [Store.Bounds], it knows that block while the index is being rebuilt.
func (s *Store) LastCommit() (*chain.Proof, error) {
	return read(s, func() (*chain.Proof, error) {
		st := s.current.Load()
		height := max(st.Tip.Height, st.Rebuild.Goal.Tip.Height)
		if height == 0 {
			return nil, nil
		}
		header, err := s.index.header(height)
		if err != nil {
			return nil, s.whyNoRefs(height, err)
		}
		certificate, err := getKept(s, tagCertificate, height, chain.DecodeCertificate)
		if err != nil {
			return nil, err
		}
		return &chain.Proof{Header: header, Certificate: certificate}, nil
	})
}

// Ref returns the reference of one blob of a block. Like all calls for one blob, it reads those of only that blob's row.
func (s *Store) Ref(height uint64, index int) (chain.BlobRef, error) {
	return withBrief(s, height, func(b *chain.Brief) (chain.BlobRef, error) { return s.ref(b, index) })
}

// Receipt returns the receipt for one blob of a block.
func (s *Store) Receipt(height uint64, index int) (chain.Receipt, error) {
	return withBrief(s, height, func(b *chain.Brief) (chain.Receipt, error) {
		ref, err := s.ref(b, index)
		if err != nil {
			return chain.Receipt{}, err
		}
		return s.genesis.ReceiptIn(b, index, ref), nil
	})
}

// Path returns what leads from one blob of a block to its brief.
func (s *Store) Path(height uint64, index int) (chain.Path, error) {
	return withBrief(s, height, func(b *chain.Brief) (chain.Path, error) {
		span, listed, err := s.rowOf(b, index)
		if err != nil {
			return chain.Path{}, err
		}
		return b.PathIn(span, listed, index), nil
	})
}

// Blob returns one blob of a block, checked against the header. It fails with
// [ErrPruned] below [Bounds.Kept], and with [ErrDamaged] if the bytes are bad.
func (s *Store) Blob(height uint64, index int) (chain.Blob, error) {
	return read(s, func() (chain.Blob, error) { return s.placed(Placement{Height: height, Index: index}) })
}

// Row is [Store.Blob] for all that a block commits of one of its rows.
func (s *Store) Row(height uint64, row int) ([]chain.Blob, error) {
	return withBrief(s, height, func(b *chain.Brief) ([]chain.Blob, error) {
		for span := range b.RowSpans() {
			if span.Row != row {
				continue
			}
			listed, err := s.listed(b, span)
			if err != nil {
				return nil, err
			}
			return s.blobs(height, span.First, b.Committed(span, listed))
		}
		return nil, fmt.Errorf("row %d of block %d: %w", row, height, ErrNotFound)
	})
}

// Blobs is [Store.Blob] for all the blobs of a block, in order.
func (s *Store) Blobs(height uint64) ([]chain.Blob, error) {
	return read(s, func() ([]chain.Blob, error) {
		h, err := s.header(height)
		if err != nil {
			return nil, err
		}
		return s.blobs(height, 0, h.Blobs)
	})
}

func withBrief[T any](s *Store, height uint64, f func(*chain.Brief) (T, error)) (T, error) {
	return read(s, func() (value T, err error) {
		b, err := s.brief(height)
		if err != nil {
			return value, err
		}
		return f(b)
	})
}

// lastHeaders has a few committed headers that were lately stored or read, by their heights' last bits.
type lastHeaders [8]atomic.Pointer[chain.Header]

func (c *lastHeaders) add(h *chain.Header) { c[h.Height%uint64(len(c))].Store(h) }

func (c *lastHeaders) find(height uint64) *chain.Header {
	if h := c[height%uint64(len(c))].Load(); h != nil && h.Height == height {
		return h
	}
	return nil
}

func (c *lastHeaders) clear() {
	for i := range c {
		c[i].Store(nil)
	}
}

func (s *Store) requireCommitted(height uint64) error {
	if height == 0 || height > s.Bounds().Tip.Height {
		return fmt.Errorf("block %d: %w", height, ErrNotFound)
	}
	return nil
}

func (s *Store) brief(height uint64) (*chain.Brief, error) {
	if err := s.requireCommitted(height); err != nil {
		return nil, err
	}
	if h := s.lastHeaders.find(height); h != nil {
		return h.Brief(), nil
	}
	return s.index.brief(height)
}

func (s *Store) header(height uint64) (*chain.Header, error) {
	b, err := s.brief(height)
	if err == nil && b.Version > 0 {
		err = s.pruned(height)
	}
	if err != nil {
		return nil, err
	} else if h := s.lastHeaders.find(height); h != nil {
		return h, nil
	}
	h, err := s.index.complete(b)
	if err != nil {
		return nil, s.whyNoRefs(height, err)
	}
	s.lastHeaders.add(h)
	return h, nil
}

// listed returns the references of a row, the skipped ones too.
func (s *Store) listed(b *chain.Brief, span chain.RowSpan) ([]chain.BlobRef, error) {
	if err := s.pruned(b.Height); err != nil && b.Version > 0 {
		return nil, err
	}
	if h := s.lastHeaders.find(b.Height); h != nil && span.Count == b.Rows[span.Row].Blobs {
		return slices.Clip(h.Blobs[span.First : span.First+span.Count]), nil
	}
	listed, err := s.index.listed(b, span)
	return listed, s.whyNoRefs(b.Height, err)
}

// whyNoRefs explains an errNoRefs. A block is held without them only if a rebuild has found no copy.
func (s *Store) whyNoRefs(height uint64, err error) error {
	if !errors.Is(err, errNoRefs) {
		return err
	}
	if l, err := s.layout(height); err != nil {
		return err
	} else if _, again := s.index.header(height); len(l.Runs) > 0 && errors.Is(again, errNoRefs) { // A repair may have brought both meanwhile.
		if err := s.pruned(height); err != nil {
			return err
		}
		return s.fuse.corrupt(fmt.Errorf("record %c/%d: %w", tagRefs, height, errNoRefs))
	}
	return fmt.Errorf("the references of block %d: %w, and lost with an earlier index", height, ErrDamaged)
}

func (s *Store) rowOf(b *chain.Brief, index int) (chain.RowSpan, []chain.BlobRef, error) {
	span, found := b.RowOf(index)
	if !found {
		return span, nil, fmt.Errorf("blob %d of block %d: %w", index, b.Height, ErrNotFound)
	}
	listed, err := s.listed(b, span)
	return span, listed, err
}

func (s *Store) ref(b *chain.Brief, index int) (chain.BlobRef, error) {
	span, listed, err := s.rowOf(b, index)
	if err != nil {
		return chain.BlobRef{}, err
	}
	return b.Committed(span, listed)[index-span.First], nil
}

func (s *Store) placed(p Placement) (chain.Blob, error) {
	ref, at, err := s.locate(p.Height, p.Index)
	if err != nil {
		return chain.Blob{}, err
	}
	return s.blob(p.Height, p.Index, ref, at)
}

func (s *Store) locate(height uint64, index int) (chain.BlobRef, location, error) {
	b, err := s.brief(height)
	if err != nil {
		return chain.BlobRef{}, location{}, err
	}
	span, listed, err := s.rowOf(b, index)
	if err != nil {
		return chain.BlobRef{}, location{}, err
	}
	refs := b.Committed(span, listed)
	places, err := s.places(height, span.First, refs)
	if err != nil {
		return chain.BlobRef{}, location{}, err
	}
	return refs[index-span.First], places[index-span.First], nil
}

func (s *Store) proof(height uint64) (chain.Proof, error) {
	c, err := s.certificate(height)
	if err != nil {
		return chain.Proof{}, err
	}
	h, err := s.header(height)
	if err != nil {
		return chain.Proof{}, err
	}
	return chain.Proof{Header: h, Certificate: c}, nil
}

func (s *Store) certificate(height uint64) (*chain.Certificate, error) {
	if err := s.requireCommitted(height); err != nil {
		return nil, err
	}
	c, err := getKept(s, tagCertificate, height, func(data []byte) (*chain.Certificate, error) {
		if len(data) == 0 {
			return nil, nil
		}
		return chain.DecodeCertificate(data)
	})
	if err == nil && c == nil {
		err = fmt.Errorf("the certificate of block %d: %w, and lost with an earlier index", height, ErrDamaged)
	}
	return c, err
}

func (s *Store) layout(height uint64) (layout, error) {
	return getKept(s, tagLayout, height, decodeLayout)
}

// places returns where the blobs of some rows of a committed block are. They begin at an index.
func (s *Store) places(height uint64, first int, refs []chain.BlobRef) ([]location, error) {
	l, err := s.layout(height)
	if err != nil {
		return nil, err
	}
	places, fits := l.places(first, refs)
	if !fits {
		return nil, s.fuse.corrupt(fmt.Errorf("the layout of block %d does not fit its header", height))
	}
	return places, nil
}

// blobs reads the records that follow each other with one call.
func (s *Store) blobs(height uint64, first int, refs []chain.BlobRef) ([]chain.Blob, error) {
	places, err := s.places(height, first, refs)
	if err != nil {
		return nil, err
	}
	blobs := make([]chain.Blob, 0, len(refs))
	for len(blobs) < len(refs) {
		i := len(blobs)
		end := i + 1
		for end < len(refs) && places[end] == places[end-1].after(refs[end-1]) && places[end].Offset-places[i].Offset < chain.MaxRowSize {
			end++
		}
		if blobs, err = s.segments.readRun(blobs, places[i], refs[i:end], NoWait); err != nil {
			return nil, s.whyUnread(height, first+len(blobs), err)
		}
	}
	return blobs, nil
}

func (s *Store) blob(height uint64, index int, ref chain.BlobRef, at location) (chain.Blob, error) {
	b, err := s.segments.read(at, ref, NoWait)
	if err != nil {
		return chain.Blob{}, s.whyUnread(height, index, err)
	}
	return b, nil
}

func (s *Store) whyUnread(height uint64, index int, err error) error {
	if pruned := s.pruned(height); errors.Is(err, ErrDamaged) && pruned != nil {
		return pruned
	}
	return fmt.Errorf("blob %d of block %d: %w", index, height, err)
}

// getKept reads a record that goes when its block is pruned.
func getKept[T any](s *Store, tag byte, height uint64, decode func([]byte) (T, error)) (T, error) {
	if err := s.pruned(height); err != nil {
		var zero T
		return zero, err
	}
	return get(s.index, key(tag, height), decode, func() error { return s.absent(height) })
}

// pruned fails if a block has been given up. Kept moves before anything is
// deleted, so a read that finds something missing asks again, and only then
// calls it damage.
func (s *Store) pruned(height uint64) error {
	if height < s.Bounds().Kept {
		return fmt.Errorf("block %d: %w", height, ErrPruned)
	}
	return nil
}
