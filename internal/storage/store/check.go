package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Check reads and checks all that is held of one committed block: its place in
// the hash chain, its hints and, unless pruned, its certificate and blobs. A
// scrub calls it for height after height, and fetches the block again on [ErrDamaged].
//
// [chain.ErrUnknownCharter] is no damage. It means that all is sound but for what only the block's charter can show: its signatures, and that its header is valid.
func (s *Store) Check(height uint64) error {
	_, err := read(s, func() (struct{}, error) { return struct{}{}, s.check(height) })
	if IsAbsent(err) {
		return nil
	}
	return err
}

// CheckBytes is [Store.Check] without the signatures and the hints, which only the index has, under its own checksums.
// It reads all the rest, at about the speed of SHA-256.
func (s *Store) CheckBytes(height uint64) error {
	_, err := read(s, func() (struct{}, error) {
		p, err := s.ledger.Proof(height)
		if err == nil {
			err = s.checkCopies(p.Header)
		}
		return struct{}{}, err
	})
	if IsAbsent(err) {
		return nil
	}
	return err
}

// BytesIn returns how much of the segments some blocks take.
func (s *Store) BytesIn(heights Span) (uint64, error) {
	return read(s, func() (bytes uint64, err error) {
		if heights.Low > heights.High {
			return 0, nil
		}
		err = s.index.Layouts(heights, func(_ uint64, l segfile.Layout) error {
			for _, r := range l.Runs {
				bytes += r.Bytes
			}
			return nil
		})
		return bytes, err
	})
}

func (s *Store) check(height uint64) error {
	if err := s.ledger.RequireCommitted(height); err != nil {
		return err
	}
	o, err := s.index.Outline(height, false)
	if err == nil && o.Height != height {
		err = s.fuse.Corrupt(fmt.Errorf("header %d stands where %d belongs", o.Height, height))
	} else if err == nil {
		err = cmp.Or(s.checkLink(o.Brief), s.checkHints(o))
	}
	if err != nil {
		return err
	}
	return s.checkHeld(o.Brief)
}

// checkHeld checks what goes with the block. It has one row in memory at a time.
func (s *Store) checkHeld(b *chain.Brief) error {
	c, err := s.ledger.Certificate(b.Height)
	if err != nil {
		return err
	}
	h, err := s.index.Complete(b)
	if err != nil {
		return s.ledger.WhyNoRefs(b.Height, err)
	}
	parent, err := s.ledger.Anchor(h.Height - 1)
	isLowest := errors.Is(err, ErrUnlinked)
	if err != nil && !isLowest {
		return err
	}
	// To validate a header is also to check its references against its roots.
	_, uncertified := s.genesis.CertifyCommit(chain.Proof{Header: h, Certificate: c})
	if errors.Is(uncertified, chain.ErrUnknownCharter) || isLowest && uncertified == nil {
		_, err = b.Complete(h.Listed())
	} else {
		err = cmp.Or(uncertified, s.genesis.ValidateHeader(parent, h))
	}
	if err != nil {
		return s.fuse.Corrupt(fmt.Errorf("header %d: %w", h.Height, err))
	}
	return cmp.Or(s.checkCopies(h), uncertified)
}

// checkCopies checks what a block has outside the index.
func (s *Store) checkCopies(h *chain.Header) error {
	if err := s.checkRows(h); err != nil {
		return err
	}
	return s.catalog.CheckEntry(h.Height)
}

// checkRows reads the blobs of a block, a row at a time.
func (s *Store) checkRows(h *chain.Header) error {
	for span := range h.Brief().RowSpans() {
		if _, err := s.blobs(h.Height, span.First, h.Blobs[span.First:span.First+span.Count]); err != nil {
			return err
		}
	}
	return nil
}

// checkLink checks a header's place in the hash chain, which ends with the tip.
func (s *Store) checkLink(b *chain.Brief) error {
	parent, err := s.ledger.Anchor(b.Height - 1)
	switch tip := s.Bounds().Tip; {
	case errors.Is(err, ErrUnlinked):
	case err != nil:
		return err
	case b.Parent != parent.Hash:
		return s.fuse.Corrupt(fmt.Errorf("header %d does not follow from the one before", b.Height))
	case b.Height == tip.Height && b.Anchor() != tip:
		return s.fuse.Corrupt(fmt.Errorf("header %d is not the tip that was committed", b.Height))
	}
	return nil
}

func (s *Store) checkHints(h chain.Outline) error {
	if s.Bounds().Unhinted.Has(h.Height) {
		return nil
	}
	for _, t := range indexdb.HintsOf(h.Brief, h.BlobTraces()) {
		found := false
		err := s.index.Hints(t.Topic, h.Height, func(height uint64, _ int) (bool, error) {
			found = height == h.Height
			return false, nil
		})
		if err != nil {
			return err
		}
		if !found {
			return s.fuse.Corrupt(fmt.Errorf("a blob of block %d cannot be looked up", h.Height))
		}
	}
	return nil
}

// SyncCatalog makes the entries that were repaired durable, without waiting for the next commit.
func (s *Store) SyncCatalog() error { return s.write(&s.pruning, s.catalog.Sync) }

// RepairCatalog writes a block's entry in the catalog again if it is damaged or
// missing. The index has all that an entry needs, so this takes no peer.
func (s *Store) RepairCatalog(height uint64) error {
	return s.write(&s.writing, func() error { return s.catalog.RepairEntry(height) })
}
