package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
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
	_, err = s.blobs(h)
	return err
}

func (s *Store) checkChain(h *chain.Header) error {
	parent := s.genesis.Anchor()
	if h.Height > 1 {
		below, err := s.header(h.Height - 1)
		if err != nil {
			return err
		}
		parent = below.Anchor()
	}
	err := s.genesis.ValidateHeader(parent, h)
	if tip := s.Bounds().Tip; h.Height == tip.Height && h.Anchor() != tip {
		err = errors.New("it is not the tip that was committed")
	}
	if err != nil {
		return s.fuse.corrupt(fmt.Errorf("header %d: %w", h.Height, err))
	}
	return nil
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

// Verify runs [Store.Check] on every height of a store that is not open, and
// changes nothing. It calls report for each height in order, with nil or what
// is wrong there. Its own error says why the store could not be checked at all.
func Verify(fs vfs.FS, dir string, g *chain.Genesis, report func(height uint64, bounds Bounds, damage error)) error {
	if _, err := fs.Stat(dir); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("there is no store to verify: %w", err)
	}
	s := newStore(fs, dir, g, Options{})
	if err := s.load(fs, dir, true); err != nil {
		return err
	}
	defer s.Close() // It can only repeat damage that has been reported.
	bounds := s.Bounds()
	for height := uint64(1); height <= bounds.Tip.Height; height++ {
		err := s.Check(height)
		if diskerr.Is(err) {
			return fmt.Errorf("the check ended early, at what is no damage: %w", err)
		}
		report(height, bounds, err)
	}
	return nil
}
