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
func (s *Store) Check(height uint64) error {
	_, err := read(s, func() (struct{}, error) { return struct{}{}, s.check(height) })
	if errors.Is(err, ErrPruned) {
		return nil
	}
	return err
}

func (s *Store) check(height uint64) error {
	h, err := s.header(height)
	if err != nil {
		return err
	}
	if err := cmp.Or(s.checkChain(h), s.checkHints(h)); err != nil {
		return err
	}
	proof, err := s.proof(height)
	if err != nil {
		return err
	}
	if _, err := s.genesis.CertifyCommit(proof); err != nil {
		return s.fuse.corrupt(err)
	}
	if _, err = s.blobs(h); err != nil {
		return err
	}
	return s.checkEntry(height)
}

func (s *Store) checkChain(h *chain.Header) error {
	parent, err := s.anchor(h.Height - 1)
	if err != nil {
		return err
	}
	err = s.genesis.ValidateHeader(parent, h)
	if tip := s.Bounds().Tip; h.Height == tip.Height && h.Anchor() != tip {
		err = errors.New("it is not the tip that was committed")
	}
	if err != nil {
		return s.fuse.corrupt(fmt.Errorf("header %d: %w", h.Height, err))
	}
	return nil
}

// anchor returns what the block after a height builds on.
func (s *Store) anchor(height uint64) (chain.Anchor, error) {
	if height == 0 {
		return s.genesis.Anchor(), nil
	}
	h, err := s.header(height)
	if err != nil {
		return chain.Anchor{}, err
	}
	return h.Anchor(), nil
}

func (s *Store) checkHints(h *chain.Header) error {
	for _, t := range topicsOf(h) {
		found := false
		err := s.index.hints(t, h.Height, func(height uint64) (bool, error) {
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
