package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// followKeptBranch has the genesis go by the header of the last order's block. Without that, it may
// hold a charter which an earlier order has voided. The order has the header's hash, and the header names its charters.
func (c *Client) followKeptBranch(ctx context.Context, n Node) error {
	order, kept := c.genesis.Obeyed()
	if order.Height == 0 || kept != nil {
		return nil
	}
	headers, err := n.headers(ctx, order.Height, order.Height)
	if err != nil {
		return err
	} else if kept = headers[0]; kept.Hash() != order.Hash {
		return errors.New("it lacks the block that the operator's order keeps")
	}
	shown := c.genesis.Copy()
	if err := n.teach(ctx, shown); err != nil {
		return err
	}
	if err := c.genesis.RememberBranch(shown, kept); err != nil {
		return err
	}
	c.genesis.ObeyKeeping(order, kept)
	return c.learnFrom(ctx, n)
}

// verifyOnItsBranch checks a block by the charters that it names, and returns those. They may be void, and their keys anybody's.
// The client's own genesis learns nothing.
func (c *Client) verifyOnItsBranch(ctx context.Context, n Node, b Block, v view) (branch *chain.Genesis, none chain.Certified, _ error) {
	if known, err := c.genesis.Branch(b.Height, b.Charter); err == nil { // A long history may take more than one attempt to fetch.
		if block, err := b.verifyAs(known, v); err == nil {
			return known, block.Certified, nil
		}
	}
	shown := c.genesis.Copy()
	errTeach := n.teach(ctx, shown) // The block may need only the first few.
	block, err := b.verifyAs(shown, v)
	if err != nil {
		return nil, none, cmp.Or(errTeach, err)
	}
	branch, err = shown.Branch(b.Height, b.Charter)
	return branch, block.Certified, err
}

// isByReturnedOperator reports whether an order is signed by the operator of a void charter which it has brought back. Neither that key nor
// that charter's quorum is believed alone: an honest member of the charter that counts must have signed a block on that branch since.
func (c *Client) isByReturnedOperator(o chain.Order, branch *chain.Genesis, block chain.Certified) bool {
	if last, _ := c.genesis.Obeyed(); last.Era == 0 || o.Era <= last.Era || o.Era != eraOf(block) {
		return false
	}
	counting, own := c.genesis.NewestCharter(), branch.CharterAt(block.Header().Height)
	var known chain.Set
	for signer := range block.Certificate().Signers.All() { // Each charter numbers its members anew.
		if i := counting.IndexOfVoter(own.Validators[signer].VotingKey); i >= 0 {
			known.Add(i)
		}
	}
	return counting.IncludesHonest(counting.Power(known)) && branch.VerifyOrder(o) == nil && c.genesis.ValidateOrder(o) == nil
}

// hasComeBack reports whether a node proves that the chain has gone on from a link in the era of [Config.Era].
func (c *Client) hasComeBack(ctx context.Context, n Node, l chain.Link) bool {
	shown := c.genesis.Copy()
	if _, err := shown.Learn(l); err != nil || n.teach(ctx, shown) != nil {
		return false
	}
	b, err := n.Latest(ctx)
	if err != nil {
		return false
	}
	block, err := b.verifyAs(shown, brief)
	return err == nil && block.Header().Height >= l.Header.Height && block.Certificate().Era >= c.calendar.told
}

// Recall is [chain.Genesis.Recall] for what the caller has stored. It makes no request.
// If [Config.Era] is later than any order that is known, a link from before it is only remembered, since it may be void.
func (c *Client) Recall(stored chain.Checkpoint) error {
	told := c.calendar.told
	if c.calendar.isOnlyTold(told) && areAllBefore(stored.Orders, told) {
		stored.Orders, stored.Void = nil, slices.Concat(stored.Void, stored.Links)
		stored.Links = slices.DeleteFunc(slices.Clone(stored.Links), func(l chain.Link) bool { return l.Certificate.Era < told })
	}
	return c.genesis.Recall(stored)
}

func areAllBefore(orders chain.Orders, era chain.Era) bool {
	return !slices.ContainsFunc(orders, func(o chain.Order) bool { return o.Era >= era })
}

// CertifyStored is [chain.Genesis.CertifyCommit] for a commit that the caller has stored. It makes no request.
// It also takes one whose charters an order has voided, and [Client.IsOverruled] then holds for the result.
func (c *Client) CertifyStored(commit chain.Proof) (chain.Certified, error) {
	certified, err := c.genesis.CertifyCommit(commit)
	if !errors.Is(err, chain.ErrUnknownCharter) {
		return certified, err
	}
	if commit.Certificate.Era < c.calendar.era() {
		return c.genesis.CertifyOnItsBranch(commit)
	}
	// A commit of the last era shows that the charters which it names were kept.
	branch, err := c.genesis.Branch(commit.Header.Height, commit.Header.Charter)
	if err == nil {
		_, err = branch.CertifyCommit(commit)
	}
	if err == nil {
		err = c.genesis.Recall(branch.Checkpoint())
	}
	if err != nil {
		return chain.Certified{}, err
	}
	return c.genesis.CertifyCommit(commit)
}
