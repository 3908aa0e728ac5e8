package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
)

// Attestation is a [chain.Attestation] as a node sends it.
type Attestation struct {
	Height    uint64        `json:"height"`
	Era       chain.Era     `json:"era,omitempty" doc:"In which the block was committed"`
	BlockHash chain.Hash    `json:"block_hash"`
	Signers   []int         `json:"signers" doc:"A quorum of the block's charter, in increasing order"`
	Signature bls.Signature `json:"signature" doc:"The sum of their BLS12-381 signatures, compressed"`
}

// NewAttestation describes one.
func NewAttestation(a chain.Attestation) Attestation {
	return Attestation{a.Height, a.Era, a.Hash, slices.Collect(a.Signers.All()), a.Signature}
}

// Verify checks that a quorum has attested a header, which may be brief. The genesis must know the charters that the header names.
func (a Attestation) Verify(g *chain.Genesis, h *chain.Header) (chain.Attested, error) {
	signers, err := setOf(a.Signers)
	if err != nil {
		return chain.Attested{}, fmt.Errorf("the attestation of block %d: %w", a.Height, err)
	}
	return g.VerifyAttestation(h.Brief(), chain.Attestation{Height: a.Height, Era: a.Era, Hash: a.BlockHash, Signers: signers, Signature: a.Signature})
}

// Attestation returns that of a block. The node waits a few seconds for one that it does not have yet.
func (n Node) Attestation(ctx context.Context, height uint64) (Attestation, error) {
	return decode[Attestation](n.get(ctx, fmt.Sprintf("/v1/blocks/%d/attestation", height)))
}

// Attestation returns that of the block at a height, and waits until there is one.
// The error is [ErrNotFound] for a block from before a quorum had BLS keys.
func (c *Client) Attestation(ctx context.Context, height uint64) (chain.Attested, error) {
	block, err := c.block(ctx, brief, height)
	if err != nil {
		return chain.Attested{}, err
	}
	return askUnlessGivenUp(ctx, c, block.Certified, c.attestationOf(block.Header()))
}

func (c *Client) attestationOf(h *chain.Header) attempt[chain.Attested] {
	return func(ctx context.Context, n Node) (chain.Attested, error) {
		a, err := n.Attestation(ctx, h.Height)
		if errors.Is(err, ErrNotFound) && c.genesis.CharterAt(h.Height).Attests() {
			err = fmt.Errorf("it denies that block %d is attested", h.Height)
		}
		if err != nil {
			return chain.Attested{}, err
		}
		if h.Charter.IsPending() && c.genesis.CharterAt(h.Height).Successor() == nil {
			_ = c.learnFrom(ctx, n) // The check says what is wrong.
		}
		return a.Verify(c.genesis, h)
	}
}

// Prove returns what shows a contract that the blob of a receipt was saved. It needs only the receipt's place and reference.
// For a payload that is the manifest's receipt, whose mark stands for all the pieces.
func (c *Client) Prove(ctx context.Context, r chain.Receipt) (chain.BlobProof, error) {
	block, err := c.block(ctx, brief, r.Height)
	if err != nil {
		return chain.BlobProof{}, err
	}
	h := block.Header()
	proven, err := askUnlessGivenUp(ctx, c, block.Certified, func(ctx context.Context, n Node) (Proven, error) {
		proven, err := n.ReceiptAt(ctx, r.Height, r.Index)
		if err == nil && proven.Index != r.Index {
			err = fmt.Errorf("got the receipt of blob %d for index %d", proven.Index, r.Index)
		} else if err == nil {
			err = proven.Verify(c.genesis, h)
		}
		return proven, err
	})
	if err != nil {
		return chain.BlobProof{}, err
	} else if proven.BlobRef != r.BlobRef {
		return chain.BlobProof{}, fmt.Errorf("%w: block %d has another blob at index %d", ErrNotFound, r.Height, r.Index)
	}
	attested, err := askUnlessGivenUp(ctx, c, block.Certified, c.attestationOf(h))
	return chain.BlobProof{Attested: attested, Path: h.Brief().BlobPath(*proven.Path)}, err
}

// Handover returns the word of the charter before one that this follows it. A contract takes that together with its [chain.Charter.Roll]. Nodes keep it for good.
func (c *Client) Handover(ctx context.Context, to *chain.Charter) (chain.Attested, error) {
	if !to.HasHandover() {
		return chain.Attested{}, fmt.Errorf("%w: no charter with BLS keys comes before charter %d", ErrNotFound, to.Number)
	}
	return ask(ctx, c, c.readTimeout(), c.attestationOf(to.Link().Header.Header()))
}

// Testified returns the chain's last block, which is brief, on a quorum's word from after the call. The genesis then knows every charter that had begun.
func (c *Client) Testified(ctx context.Context) (chain.Certified, error) {
	time.Sleep(time.Nanosecond) // A testimony of this very instant may be an earlier call's.
	began := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.calendar.demand(began)
	go c.keepCalendar(ctx)
	err := c.awaitTestimony(ctx, began)
	if err == nil {
		err = c.awaitIntroduction(ctx, began)
	}
	block, _ := c.calendar.testifiedSince(began)
	if err == nil && c.calendar.isRetired(block) {
		return c.Testified(ctx)
	}
	return block, err
}

// ClaimedOrder returns the order that began an era. Unless the client obeys that order, it is one node's word.
func (c *Client) ClaimedOrder(ctx context.Context, era chain.Era) (chain.Order, error) {
	if order, _ := c.genesis.Obeyed(); order.Era == era {
		return order, nil
	}
	return ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) (chain.Order, error) {
		status, err := n.Status(ctx)
		if err == nil && status.Order.Era != era {
			err = fmt.Errorf("it goes by the order of era %d, and not %d", status.Order.Era, era)
		}
		return status.Order, err
	})
}
