package store

import "github.com/barge-chain/barge/chain"

// Brief returns a header without its lists.
func (s *Store) Brief(height uint64) (*chain.Brief, error) {
	h, err := s.Header(height)
	if err != nil {
		return nil, err
	}
	return h.Brief(), nil
}

// BriefProof is [Store.Proof] with a brief header.
func (s *Store) BriefProof(height uint64) (chain.Proof, error) {
	p, err := s.Proof(height)
	if err == nil {
		p.Header = (*chain.Header)(p.Header.Brief())
	}
	return p, err
}

// Traces returns what is kept for good of a block's blobs.
func (s *Store) Traces(height uint64) ([]chain.Trace, error) {
	h, err := s.Header(height)
	if err != nil {
		return nil, err
	}
	return h.BlobTraces(), nil
}

// Receipt returns the receipt of one blob of a block.
func (s *Store) Receipt(height uint64, index int) (chain.Receipt, error) {
	h, err := s.Header(height)
	if err != nil {
		return chain.Receipt{}, err
	}
	return s.genesis.Receipt(h, index), nil
}

// Path returns the Merkle path of one blob of a block.
func (s *Store) Path(height uint64, index int) (chain.Path, error) {
	h, err := s.Header(height)
	if err != nil {
		return chain.Path{}, err
	}
	return h.Paths().Of(index), nil
}

// CopyOf is [Store.CopyIn] for a reference with its mark.
func (s *Store) CopyOf(ref chain.BlobRef) (Placement, bool, error) {
	return s.heldCopy(postTopic(ref.Namespace, ref.Commitment), ref.Repeats)
}

// NewestOf finds the last block through a height that has a reference with its mark.
func (s *Store) NewestOf(ref chain.BlobRef, through uint64) (Placement, bool, error) {
	found, err := read(s, func() (found []Placement, err error) {
		err = s.index.hints(postTopic(ref.Namespace, ref.Commitment), min(through, s.Bounds().Tip.Height), func(height uint64) (bool, error) {
			found, err = s.placements(height, ref.Repeats)
			return len(found) == 0, err
		})
		return found, err
	})
	if err != nil || len(found) == 0 {
		return Placement{}, false, err
	}
	return found[len(found)-1], true, nil
}
