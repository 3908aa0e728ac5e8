package store

import (
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// A store may meet a genesis that lacks its charters, as after a restore, or that goes by those of another branch, as after an order.
// It then takes what it can from its own blocks, and otherwise waits: it expires nothing, and calls nothing damaged.

// checkCharters fails with [chain.ErrUnknownCharter] if the known charters are not those of a tip. They may be too few, or of another branch.
func (s *Store) checkCharters(tip chain.Anchor, header func(height uint64) (*chain.Brief, error)) error {
	var named chain.Succession // The genesis and headers of version 0 name none.
	if tip.Version > 0 {
		h, err := header(tip.Height)
		if err != nil {
			return err
		}
		named = h.Charter
	}
	_, err := s.genesis.CharterNamed(tip.Height, named)
	return err
}

// awaitingCharters drops the error of what can wait for the charters. The first commit or start that has them makes up for an expiry.
func awaitingCharters(err error) error {
	if errors.Is(err, chain.ErrUnknownCharter) {
		return nil
	}
	return err
}

// BranchOf returns a genesis with the charters of a store's own tip, even if an order has given those up. It fails with [chain.ErrUnknownCharter] if one is lacking.
func BranchOf(s *Store) (*chain.Genesis, error) {
	if s.Bounds().Tip.Height == 0 {
		return s.genesis, nil
	}
	tip, err := s.Brief(s.Bounds().Tip.Height)
	if err != nil {
		return nil, err
	}
	return s.genesis.Branch(tip.Height, tip.Charter)
}

// recallCharters gives the genesis the links that it lacks, as far as the store still holds the blocks that announced them.
// No peer may have those, if all were restored alike. A block that cannot be read leaves the rest to the peers.
func (s *Store) recallCharters() {
	tip := s.Bounds().Tip
	if !errors.Is(s.checkCharters(tip, s.index.Brief), chain.ErrUnknownCharter) {
		return
	}
	hasLinks := func(height uint64) (bool, error) {
		h, err := s.index.Brief(s.Bounds().Linked(height))
		if err != nil {
			return false, err
		}
		if _, announces := h.Charter.Announced(); announces { // The next header is the first that needs its link.
			h = &chain.Brief{Charter: chain.Succession{InForce: h.Charter.InForce}}
		}
		_, lacking := s.genesis.Branch(s.Bounds().Linked(height), h.Charter)
		return lacking == nil, nil
	}
	for from := uint64(2); ; from++ {
		var err error
		if from, err = firstNot(from, tip.Height+1, hasLinks); err != nil || from > tip.Height {
			return
		}
		link, found := s.linkAt(from - 1)
		if !found || s.genesis.Remember(link) != nil {
			return
		}
		_, _ = s.genesis.Learn(link) // It refuses one that an order has given up.
	}
}

// recallAndKeepCharters comes before pruning, since the blocks that announced them may be their only copy.
func (s *Store) recallAndKeepCharters() error {
	known := s.genesis.NewestCharter()
	if s.recallCharters(); s.genesis.NewestCharter() == known {
		return nil
	}
	return s.options.keepCharters()
}

func (o Options) keepCharters() error {
	if o.KeepCharters == nil {
		return nil
	}
	return o.KeepCharters()
}

// linkAt returns that of the charter which a block announces.
func (s *Store) linkAt(height uint64) (_ chain.Link, found bool) {
	p, err := s.ledger.Proof(height)
	if err != nil {
		return chain.Link{}, false
	}
	i := slices.IndexFunc(p.Header.Blobs, func(ref chain.BlobRef) bool { return ref.Commitment == p.Header.Charter.Next })
	if i < 0 {
		return chain.Link{}, false
	}
	change, err := s.placed(Placement{Height: height, Index: i})
	return chain.Link{Header: p.Header.Brief(), Certificate: p.Certificate, Change: change}, err == nil
}
