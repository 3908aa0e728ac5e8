package store

import (
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/ledger"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Brief returns that of any header from 1 to the tip. Briefs are kept for good.
func (s *Store) Brief(height uint64) (*chain.Brief, error) {
	return read(s, func() (*chain.Brief, error) { return s.ledger.Brief(height) })
}

// Header returns a header with the references of all its blobs. They go
// with the block, so it fails as [Store.Proof] does, unless the header is of version 0.
func (s *Store) Header(height uint64) (*chain.Header, error) {
	return read(s, func() (*chain.Header, error) { return s.ledger.Header(height) })
}

// Outline returns what is kept for good of any header from 1 to the tip, or on request the whole header if that is held.
// During a rebuild it returns those that are linked to the last commit so far, since a peer's rebuild may wait for one.
func (s *Store) Outline(height uint64, whole bool) (chain.Outline, error) {
	return read(s, func() (chain.Outline, error) {
		if r := s.rebuild.Load(); r == nil || !r.HasLinked(height) {
			if err := s.ledger.RequireCommitted(height); err != nil {
				return chain.Outline{}, err
			}
		}
		return s.index.Outline(height, whole)
	})
}

// Proof returns a header with its certificate, or [ErrPruned] below [Bounds.Kept].
// It fails with [ErrDamaged] if a rebuild found no copy of the certificate.
func (s *Store) Proof(height uint64) (chain.Proof, error) {
	return read(s, func() (chain.Proof, error) { return s.ledger.Proof(height) })
}

// BriefProof is [Store.Proof] for one who needs no more of the header than its brief.
func (s *Store) BriefProof(height uint64) (chain.Proof, error) {
	return withBrief(s, height, func(b *chain.Brief) (chain.Proof, error) {
		c, err := s.ledger.Certificate(height)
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
		st := s.ledger.State()
		height := max(st.Tip.Height, st.Rebuild.Goal.Tip.Height)
		if height == 0 {
			return nil, nil
		}
		header, err := s.index.Header(height)
		if err != nil {
			return nil, s.ledger.WhyNoRefs(height, err)
		}
		certificate, err := ledger.GetKept(s.ledger, indexdb.TagCertificate, height, chain.DecodeCertificate)
		if err != nil {
			return nil, err
		}
		return &chain.Proof{Header: header, Certificate: certificate}, nil
	})
}

// Ref returns the reference of one blob of a block. Like all calls for one blob, it reads those of only that blob's row.
func (s *Store) Ref(height uint64, index int) (chain.BlobRef, error) {
	return withBrief(s, height, func(b *chain.Brief) (chain.BlobRef, error) { return s.ledger.Ref(b, index) })
}

// Receipt returns the receipt for one blob of a block.
func (s *Store) Receipt(height uint64, index int) (chain.Receipt, error) {
	return withBrief(s, height, func(b *chain.Brief) (chain.Receipt, error) {
		ref, err := s.ledger.Ref(b, index)
		if err != nil {
			return chain.Receipt{}, err
		}
		return s.genesis.ReceiptIn(b, index, ref), nil
	})
}

// Path returns what leads from one blob of a block to its brief.
func (s *Store) Path(height uint64, index int) (chain.Path, error) {
	return withBrief(s, height, func(b *chain.Brief) (chain.Path, error) {
		span, listed, err := s.ledger.RowOf(b, index)
		if err != nil {
			return chain.Path{}, err
		}
		return b.PathIn(span, listed, index), nil
	})
}

// Blob returns one blob of a block, checked against the header. It fails with
// [ErrPruned] below [Bounds.Kept], and with [ErrDamaged] if the bytes are bad.
func (s *Store) Blob(height uint64, index int) (chain.Blob, error) {
	return read(s, func() (chain.Blob, error) {
		b, err := s.placed(Placement{Height: height, Index: index})
		if err != nil {
			return s.looseOr(height, index, err)
		}
		return b, nil
	})
}

// looseOr takes the failure of a read. A skipped block's blob may lie in a file that a rebuild has set aside.
func (s *Store) looseOr(height uint64, index int, failure error) (chain.Blob, error) {
	if errors.Is(failure, ErrSkipped) {
		if b, found := s.salvage.Loose(height, index); found {
			return b, nil
		}
	}
	return chain.Blob{}, failure
}

// Row is [Store.Blob] for all that a block commits of one of its rows.
func (s *Store) Row(height uint64, row int) ([]chain.Blob, error) {
	return withBrief(s, height, func(b *chain.Brief) ([]chain.Blob, error) {
		for span := range b.RowSpans() {
			if span.Row != row {
				continue
			}
			listed, err := s.ledger.Listed(b, span)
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
		h, err := s.ledger.Header(height)
		if err != nil {
			return nil, err
		}
		return s.blobs(height, 0, h.Blobs)
	})
}

func withBrief[T any](s *Store, height uint64, f func(*chain.Brief) (T, error)) (T, error) {
	return read(s, func() (value T, err error) {
		b, err := s.ledger.Brief(height)
		if err != nil {
			return value, err
		}
		return f(b)
	})
}

func (s *Store) placed(p Placement) (chain.Blob, error) {
	ref, at, err := s.locate(p.Height, p.Index)
	if err != nil {
		return chain.Blob{}, err
	}
	return s.blob(p.Height, p.Index, ref, at)
}

func (s *Store) locate(height uint64, index int) (chain.BlobRef, segfile.Location, error) {
	b, err := s.ledger.Brief(height)
	if err != nil {
		return chain.BlobRef{}, segfile.Location{}, err
	}
	span, listed, err := s.ledger.RowOf(b, index)
	if err != nil {
		return chain.BlobRef{}, segfile.Location{}, err
	}
	refs := b.Committed(span, listed)
	places, err := s.ledger.Places(height, span.First, refs)
	if err != nil {
		return chain.BlobRef{}, segfile.Location{}, err
	}
	return refs[index-span.First], places[index-span.First], nil
}

// blobs reads the records that follow each other with one call.
func (s *Store) blobs(height uint64, first int, refs []chain.BlobRef) ([]chain.Blob, error) {
	places, err := s.ledger.Places(height, first, refs)
	if err != nil {
		return nil, err
	}
	blobs := make([]chain.Blob, 0, len(refs))
	for len(blobs) < len(refs) {
		i := len(blobs)
		end := i + 1
		for end < len(refs) && places[end] == places[end-1].After(refs[end-1]) && places[end].Offset-places[i].Offset < chain.MaxRowSize {
			end++
		}
		if blobs, err = s.segments.ReadRun(blobs, places[i], refs[i:end], NoWait); err != nil {
			return nil, s.whyUnread(height, first+len(blobs), err)
		}
	}
	return blobs, nil
}

func (s *Store) blob(height uint64, index int, ref chain.BlobRef, at segfile.Location) (chain.Blob, error) {
	b, err := s.segments.Read(at, ref, NoWait)
	if err != nil {
		return chain.Blob{}, s.whyUnread(height, index, err)
	}
	return b, nil
}

func (s *Store) whyUnread(height uint64, index int, err error) error {
	if pruned := s.ledger.Pruned(height); errors.Is(err, ErrDamaged) && pruned != nil {
		return pruned
	}
	return fmt.Errorf("blob %d of block %d: %w", index, height, err)
}
