package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
)

// Check reads and checks all that is held of one committed block: its place in
// the hash chain, its hints and, unless pruned, its certificate and blobs. A
// scrub calls it for height after height, and fetches the block again on [ErrDamaged].
//
// [chain.ErrUnknownCharter] is no damage. It means that all is sound but for what only the block's charter can show: its signatures, and that its header is valid.
func (s *Store) Check(height uint64) error {
	_, err := read(s, func() (struct{}, error) { return struct{}{}, s.check(height) })
	if errors.Is(err, ErrPruned) {
		return nil
	}
	return err
}

func (s *Store) check(height uint64) error {
	if err := s.requireCommitted(height); err != nil {
		return err
	}
	o, err := s.index.outline(height, false)
	if err == nil && o.Height != height {
		err = s.fuse.corrupt(fmt.Errorf("header %d stands where %d belongs", o.Height, height))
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
	c, err := s.certificate(b.Height)
	if err != nil {
		return err
	}
	h, err := s.index.complete(b)
	if err != nil {
		return s.whyNoRefs(b.Height, err)
	}
	parent, err := s.anchor(h.Height - 1)
	if err != nil {
		return err
	}
	// To validate a header is also to check its references against its roots.
	_, uncertified := s.genesis.CertifyCommit(chain.Proof{Header: h, Certificate: c})
	if errors.Is(uncertified, chain.ErrUnknownCharter) {
		_, err = b.Complete(h.Listed())
	} else {
		err = cmp.Or(uncertified, s.genesis.ValidateHeader(parent, h))
	}
	if err != nil {
		return s.fuse.corrupt(fmt.Errorf("header %d: %w", h.Height, err))
	}
	for span := range b.RowSpans() {
		if _, err := s.blobs(h.Height, span.First, h.Blobs[span.First:span.First+span.Count]); err != nil {
			return err
		}
	}
	return cmp.Or(s.checkEntry(h.Height), uncertified)
}

// checkLink checks a header's place in the hash chain, which ends with the tip.
func (s *Store) checkLink(b *chain.Brief) error {
	parent, err := s.anchor(b.Height - 1)
	switch tip := s.Bounds().Tip; {
	case err != nil:
		return err
	case b.Parent != parent.Hash:
		return s.fuse.corrupt(fmt.Errorf("header %d does not follow from the one before", b.Height))
	case b.Height == tip.Height && b.Anchor() != tip:
		return s.fuse.corrupt(fmt.Errorf("header %d is not the tip that was committed", b.Height))
	}
	return nil
}

// anchor returns what the block after a height builds on.
func (s *Store) anchor(height uint64) (chain.Anchor, error) {
	if height == 0 {
		return s.genesis.Anchor(), nil
	}
	h, err := s.index.brief(height)
	if err != nil {
		return chain.Anchor{}, err
	}
	return h.Anchor(), nil
}

func (s *Store) checkHints(h chain.Outline) error {
	for _, t := range hintsOf(h.Brief, h.BlobTraces()) {
		found := false
		err := s.index.hints(t.topic, h.Height, func(height uint64, _ int) (bool, error) {
			found = height == h.Height
			return false, nil
		})
		if err != nil {
			return err
		}
		if !found {
			return s.fuse.corrupt(fmt.Errorf("a blob of block %d cannot be looked up", h.Height))
		}
	}
	return nil
}
