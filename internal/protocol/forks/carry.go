package forks

import (
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Carry makes a polka [Order.Carried], or says why it cannot be. The caller must know that some node has the block's rows.
func (o *Order) Carry(g *chain.Genesis, polka chain.Proof) error {
	branch, err := o.Charters(g)
	if err != nil {
		return err
	}
	carried, err := branch.CertifyPolka(polka)
	if err != nil {
		return err
	}
	_, hasDocument := polka.Header.Document()
	switch era := polka.Certificate.Era; {
	case polka.Header.Height != o.Height+1 || polka.Header.Parent != o.Hash:
		return errors.New("the locked block does not follow the one that the order keeps")
	case era >= o.Era:
		return errors.New("the order's era is not later than that of the locked block")
	case hasDocument:
		return errors.New("the locked block changes the registry or the charter, and such a change is signed for one era only")
	}
	o.Carried = carried
	return nil
}

// carryLater is [Order.Carry] for one of several polkas. It keeps the latest that can be carried, since only that block may have been decided.
func (o *Order) carryLater(g *chain.Genesis, polka chain.Proof) {
	if !o.Carried.IsZero() {
		own, other := o.Carried.Proof().Certificate, polka.Certificate
		if other.Era < own.Era || other.Era == own.Era && other.Round <= own.Round {
			return
		}
	}
	_ = o.Carry(g, polka) // Such a block stays among those that the order names as given up.
}

// NoteLocks has a node's draft carry over the latest locked block that follows its own, if the store has all its rows.
// A block that the node's last order carries over counts as locked. [Order.MergeLocks] must follow.
func (o *Order) NoteLocks(g *chain.Genesis, locks []signer.Lock, last Order, s *store.Store) {
	if !last.Carried.IsZero() {
		polka := last.Carried.Proof()
		locks = append(slices.Clip(locks), signer.Lock{At: polka.Certificate.Position, Digest: polka.Certificate.Digest, Polka: &polka})
	}
	isLacking := func(ref chain.RowRef) bool { _, isStaged := s.StagedRow(ref); return !isStaged }
	for _, lock := range locks {
		if o.Locked = append(o.Locked, lock.Block()); lock.Polka != nil && !slices.ContainsFunc(lock.Polka.Header.Rows, isLacking) {
			o.carryLater(g, *lock.Polka)
		}
	}
}

// MergeLocks has an order carry over the latest block that any of its drafts does, and name the other locked blocks above its own.
func (o *Order) MergeLocks(g *chain.Genesis, drafts []Order) {
	var locked []signer.LockedBlock
	o.Locked, o.Carried = nil, chain.Polka{}
	for _, d := range drafts {
		if locked = append(locked, d.Locked...); !d.Carried.IsZero() {
			locked = append(locked, signer.LockedBlock{Height: d.Height + 1, Hash: d.CarriedHash()})
			o.carryLater(g, d.Carried.Proof())
		}
	}
	slices.SortFunc(locked, signer.LockedBlock.Compare)
	for _, block := range slices.Compact(locked) {
		if block.Height > o.Height && block.Hash != o.CarriedHash() {
			o.Locked = append(o.Locked, block)
		}
	}
}

// CarriedHash returns that of the block which is carried over, or zero.
func (o Order) CarriedHash() chain.Hash {
	if o.Carried.IsZero() {
		return chain.Hash{}
	}
	return o.Carried.Hash()
}

// isOldCarry reports whether a commit is that of a carried block in its old era, or builds on such a one in the store.
// The block is of the chain, but clients refuse a certificate that an order has given up. So no store may go on with it.
func (o Order) isOldCarry(commit chain.Proof, believed chain.Era, w *watch) bool {
	if believed != o.Era {
		return false
	} else if commit.Certificate.Era < o.Era {
		return commit.Header.Height == o.Height+1
	}
	return w.hasOldTip && commit.Header.Parent == w.ledger.Bounds().Tip.Hash
}
