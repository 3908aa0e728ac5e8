package forks

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// Order is the operator's last decision to give up blocks, as a node goes by it. It is zero if there has been none.
type Order struct {
	chain.Order
	Chosen chain.Certified // the last commit that is kept, or zero if only the genesis is
	// Ancestors are the hashes of blocks below that one, its parent first. An order's file has them, and a peer sends none.
	Ancestors []chain.Hash
	// Drafted is when the kept block was read from a store. It is zero in an order that is in force already, as one from a peer is.
	Drafted chain.Time
	// Undone are earlier orders whose eras it gives up, and which this node may never have gone by. They can only add to its [Uptake].
	Undone []chain.Order
	// Later are the links of charters that it gives up, and which this node may never have seen. They too can only add to its [Uptake].
	Later []chain.Link
	// Carried is the polka of a locked block just above the kept one, or zero. Its era commits that block first, so its receipts stay true.
	Carried chain.Polka
	// Annex is the operator's signed list of those three, or nil.
	Annex *chain.Annex
	// IsPartial says that a peer has passed the order on without its annex, or without a link or the polka that this names. Its era does not begin at this node.
	IsPartial bool
	// IsDraft says that it was never compared with the operator's notes, so that Undone and Later have only what its drafts' nodes knew.
	IsDraft bool
	// Locked are the blocks above the kept one on which its drafts' validators were locked, and which it gives up. They are only shown to the operator.
	Locked []signer.LockedBlock
	// SettledThrough is the highest height of a branch that was abandoned before there were eras. It needs no order.
	SettledThrough uint64
}

// NewOrder returns an unsigned order that keeps a commit, or only the genesis if that is zero.
func NewOrder(charter *chain.Charter, era chain.Era, chosen chain.Certified, earliest uint64, ancestors []chain.Hash) Order {
	o := Order{Order: chain.Order{Era: era, Hash: charter.Genesis.Hash(), Earliest: earliest, Ancestry: chain.Ancestry(ancestors)}, Chosen: chosen, Ancestors: ancestors}
	if !chosen.IsZero() {
		o.Height, o.Hash, o.Branch = chosen.Header().Height, chosen.Hash(), chosen.Certificate().Era
	}
	return o
}

// named returns what the kept block says of the charters.
func (o Order) named() chain.Succession {
	if o.Chosen.IsZero() {
		return chain.Succession{}
	}
	return o.Chosen.Header().Charter
}

// Charters returns the [chain.Genesis.Branch] of the kept block.
func (o Order) Charters(g *chain.Genesis) (*chain.Genesis, error) {
	return g.Branch(o.Height, o.named())
}

// LinksBeyond returns what [Order.Later] should have: the links of g that are not of the kept block's branch, and whose charters may have been in force since.
func (o Order) LinksBeyond(g *chain.Genesis) ([]chain.Link, error) {
	branch, err := o.Charters(g)
	if err != nil {
		return nil, err
	}
	kept, known := branch.Links(), g.Checkpoint()
	return slices.DeleteFunc(slices.Concat(known.Links, known.Void), func(l chain.Link) bool {
		era := l.Certificate.Era
		return era >= o.Era || era < o.Branch && len(o.Undone) == 0 || slices.ContainsFunc(kept, func(k chain.Link) bool { return k.Certificate.Digest == l.Certificate.Digest })
	}), nil
}

// Sign gives the order, and the lists of what it undoes, the operator's signatures.
func (o *Order) Sign(g *chain.Genesis, operator chain.PrivateKey) {
	annex := chain.Annex{Orders: o.Undone, Carried: o.CarriedHash()}
	for _, link := range o.Later {
		annex.Charters = append(annex.Charters, link.Certificate.Digest)
	}
	o.Order, o.Annex = g.SignOrder(operator, o.Order), new(g.SignAnnex(operator, o.Order, annex))
}

// takeAnnex fills the lists in from the annex, and from the links that g knows. It reports whether they are complete.
func (o *Order) takeAnnex(g *chain.Genesis) bool {
	if o.Annex == nil {
		return false
	}
	known, lacking := g.Checkpoint(), slices.Clone(o.Annex.Charters)
	o.Undone, o.Later = o.Undoing(o.Annex.Orders), nil
	for _, link := range slices.Concat(known.Links, known.Void) {
		if i := slices.Index(lacking, link.Certificate.Digest); i >= 0 {
			o.Later, lacking = append(o.Later, link), slices.Delete(lacking, i, i+1)
		}
	}
	return len(lacking) == 0 && o.CarriedHash() == o.Annex.Carried
}

// AddLater verifies a link for [Order.Later], and has g remember it. One whose parent is not known is left out.
func (o *Order) AddLater(g *chain.Genesis, link chain.Link) error {
	if link.Certificate.Era >= o.Era {
		return errors.New("the order comes with a charter that it cannot give up")
	}
	err := g.Remember(link)
	if err == nil {
		o.Later = append(o.Later, link)
	} else if errors.Is(err, chain.ErrUnknownCharter) {
		return nil
	}
	return err
}

// Impose has g go by the charters that count under an order which has been checked.
func (o Order) Impose(g *chain.Genesis) {
	if g.ObeyKeeping(o.Order, o.Chosen.Header()); !o.Chosen.IsZero() {
		_, _ = g.CertifyCommit(o.Chosen.Proof()) // It shows how far the chain is, unless a later order has given it up.
	}
}

// Check fails unless the parts of an order fit each other, and any signature is by the operator of the branch that it keeps.
func (o Order) Check(charter *chain.Charter) error {
	branch, err := o.Charters(charter.Genesis)
	if err == nil && o.IsSigned() {
		err = branch.VerifyOrder(o.Order)
	}
	if err == nil && o.Annex != nil {
		err = branch.VerifyAnnex(o.Order, *o.Annex)
	}
	switch err := cmp.Or(err, charter.ValidateOrder(o.Order), charter.ValidateBranch(o.Order, o.named())); {
	case err != nil:
		return err
	case o.Chosen.IsZero() != (o.Height == 0), o.Height > 0 && (o.Chosen.Hash() != o.Hash || o.Chosen.Header().Height != o.Height):
		return errors.New("the order does not come with the block that it keeps")
	case o.Height > 0 && o.Chosen.Certificate().Era >= o.Era:
		return errors.New("the order's era is not later than that of the block that it keeps")
	case o.Annex != nil && o.Annex.Carried != o.CarriedHash() && !(o.IsPartial && o.Carried.IsZero()):
		return errors.New("the order does not come with the locked block that it carries over")
	case len(o.Ancestors) > 0 && chain.Ancestry(o.Ancestors) != o.Ancestry:
		return errors.New("the order's list of ancestors is damaged")
	}
	return nil
}

// KeptAt returns the hash of the kept block at a height, if the order has it.
func (o Order) KeptAt(height uint64) (_ chain.Hash, known bool) {
	switch {
	case height == o.Height:
		return o.Hash, true
	case height > o.Height || o.Height-height > uint64(len(o.Ancestors)):
		return chain.Hash{}, false
	}
	return o.Ancestors[o.Height-height-1], true
}

// Message returns what passes a signed order on.
func (o Order) Message() *wire.Order {
	m := &wire.Order{Order: o.Order}
	if o.Annex != nil && len(o.Annex.Append(nil)) <= wire.MaxAnnexBytes {
		m.Annex = o.Annex
	}
	if !o.Chosen.IsZero() {
		m.Kept = new(o.Chosen.Proof())
	}
	if m.Annex != nil && !o.Carried.IsZero() {
		m.Carried = new(o.Carried.Proof())
	}
	room := wire.MaxLinkBytes
	for _, link := range o.Later[:min(len(o.Later), wire.MaxLinks)] { // A validator that lacks one which does not fit needs the file.
		if room -= len(link.Append(nil)); room >= 0 {
			m.Links = append(m.Links, link)
		}
	}
	return m
}

// VerifyOrder returns the order that a peer has passed on. Its block may be of any branch, so it must first have the signature of the present operator.
func VerifyOrder(charter *chain.Charter, m *wire.Order) (o Order, err error) {
	if o.Order, o.Annex = m.Order, m.Annex; !o.IsSigned() {
		return Order{}, errors.New("an order lacks its signature")
	}
	if err := charter.VerifyOrder(o.Order); err != nil {
		if m.Kept != nil { // A charter that is not known may have another operator.
			_, unknown := charter.CharterNamed(m.Kept.Header.Height, m.Kept.Header.Charter)
			err = errors.Join(err, unknown)
		}
		return Order{}, err
	}
	if m.Kept != nil {
		if o.Chosen, err = charter.CertifyOnItsBranch(*m.Kept); err != nil {
			return Order{}, err
		}
	}
	for _, link := range m.Links {
		if err := o.AddLater(charter.Genesis, link); err != nil {
			return Order{}, err
		}
	}
	if m.Carried != nil && o.Annex != nil {
		if err := o.Carry(charter.Genesis, *m.Carried); err != nil {
			return Order{}, err
		}
	}
	o.IsPartial = !o.takeAnnex(charter.Genesis)
	return o, o.Check(charter)
}

// Superseded is the error with which a replica stops when it learns of a later order.
// Its node must store that order, and then start a new replica with it.
type Superseded struct{ By Order }

func (s *Superseded) Error() string {
	return fmt.Sprintf("the operator's order %d gives up all blocks but those through %d", s.By.Era, s.By.Height)
}
