package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

// PostPayload is [Client.Post] for up to [chain.MaxPayloadSize] bytes. It cuts them
// itself and posts the pieces as batches, so each batch is verified and can go to another node.
//
// After an error, post the same bytes again. The pieces that are committed keep their slots.
func (c *Client) PostPayload(ctx context.Context, ns chain.Namespace, data []byte) (chain.PayloadReceipt, error) {
	pieces, err := cutBytes(data)
	if err != nil {
		return chain.PayloadReceipt{}, err
	}
	return c.PostMasked(ctx, ns, chain.NewPayload(pieces))
}

// PostMasked is [Client.PostPayload] for a caller that has cut the bytes as they arrived, and so never held them in one slice.
func (c *Client) PostMasked(ctx context.Context, ns chain.Namespace, payload chain.Payload) (chain.PayloadReceipt, error) {
	if _, err := describe(ns, nil); err != nil {
		return chain.PayloadReceipt{}, err
	}
	if err := c.checkCarries(ctx, payload); err != nil {
		return chain.PayloadReceipt{}, err
	}
	var confirmed eras
	return c.feederFor(ns, &confirmed).Post(context.WithValue(ctx, erasKey{}, &confirmed), payload)
}

// checkCarries refuses a payload that the chain could never save.
func (c *Client) checkCarries(ctx context.Context, payload chain.Payload) error {
	if len(payload.Pieces) == 0 || c.genesis.CharterInForce().CheckCarries(payload) == nil {
		return nil
	} else if _, err := c.Charters(ctx); err != nil { // A later one may carry it.
		return err
	} else if err := c.genesis.CharterInForce().CheckCarries(payload); err != nil {
		return fmt.Errorf("%w: %v", ErrTooLarge, err)
	}
	return nil
}

// feederFor returns one that posts through c. Its context must have confirmed under [erasKey].
func (c *Client) feederFor(ns chain.Namespace, confirmed *eras) Feeder {
	send := func(ctx context.Context, batch []chain.Blob) ([]chain.Receipt, error) {
		return c.postBlobs(context.WithValue(ctx, splitsKey{}, true), ns, batch)
	}
	return Feeder{Genesis: c.genesis, Namespace: ns, Send: send, Line: &c.payloads, uplink: &c.uplink, givenUp: func() bool { return confirmed.endedBefore(c.calendar.era) }}
}

// erasKey has the [eras] of a payload, in the context of its batches.
type erasKey struct{}

// eras has the earliest in which a receipt has been confirmed.
type eras struct {
	mu       sync.Mutex
	earliest *chain.Era
}

func (e *eras) note(era chain.Era) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.earliest == nil || era < *e.earliest {
		e.earliest = &era
	}
}

// endedBefore reports whether one that has been noted is before the latest, and if so forgets it.
func (e *eras) endedBefore(latest func() chain.Era) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.earliest == nil || *e.earliest >= latest() {
		return false
	}
	e.earliest = nil
	return true
}

// Payload is committed bytes that span blobs, and where they are.
type Payload struct {
	chain.PayloadReceipt
	Data []byte `json:"data"`
}

// GetPayload returns a whole payload or an error. Its manifest and each
// of its pieces are borne out by a certified block, and may come from different nodes.
// The receipt is that of the copy of the manifest that was read, which need not be the newest.
// A payload can be read while the chain has no quorum. No testimony then vouches for its block, so the receipt's
// Height and ExpiresAt are zero, unless [Config.AllowStale] is set and most nodes answer. [Client.PayloadReceipt] waits for them.
func (c *Client) GetPayload(ctx context.Context, commitment chain.Hash) (Payload, error) {
	call, began := ctx, time.Now()
	ctx = byCommitment(ctx)
	located, err := c.locatePayload(ctx, commitment)
	if err != nil {
		return Payload{}, err
	}
	read := func(ctx context.Context, i int) ([]byte, error) {
		if located.manifest.Marked { // Its node may have named an older copy than the others still have.
			return c.Get(ctx, located.pieces[i].Commitment)
		}
		blob, err := c.blob(ctx, located.block, located.pieces[i])
		return blob.Data, err
	}
	data := make([]byte, 0, located.receipt.Size)
	for piece, err := range inOrder(ctx, new(window(firstPieces)), len(located.pieces), read) {
		if errors.Is(err, ErrGivenUp) { // The chain may have another copy.
			return c.GetPayload(call, commitment)
		} else if err != nil {
			return Payload{}, err
		}
		head, rest := located.manifest.Unmask(len(data)/chain.FullPiece(located.manifest.Narrow), piece)
		data = append(append(data, head...), rest...)
	}
	return Payload{c.vouched(call, began, located), data}, nil
}

// PayloadReceipt is [Client.Receipt] for a payload: it returns where the manifest was last committed in its own namespace.
func (c *Client) PayloadReceipt(ctx context.Context, commitment chain.Hash) (chain.PayloadReceipt, error) {
	return lastCopy(ctx, c, postTimeout, inOwnNamespace, func(first *chain.PayloadReceipt) attempt[found[chain.PayloadReceipt]] {
		query := "?pieces=true"
		if first != nil { // A node that no longer has the manifest cannot tell which of its copies count.
			query += "&namespace=" + string(first.Namespace)
		}
		return func(ctx context.Context, n Node) (none found[chain.PayloadReceipt], _ error) {
			claimed, err := n.payloadReceipt(ctx, commitment, query)
			if err != nil {
				return none, err
			}
			var located locatedPayload
			era, err := c.confirmInEra(ctx, func() (err error) {
				located, err = c.confirmClaim(ctx, n, commitment, claimed)
				return err
			})
			return found[chain.PayloadReceipt]{located.receipt, located.own, era}, err
		}
	})
}

type locatedPayload struct {
	block    chain.Certified // the manifest's
	own      chain.Receipt   // likewise
	receipt  chain.PayloadReceipt
	manifest chain.Manifest
	pieces   []chain.Receipt
}

// locatePayload finds any copy of a manifest, so a node that is not live will do.
func (c *Client) locatePayload(ctx context.Context, commitment chain.Hash) (locatedPayload, error) {
	ctx, stop := c.hearNodes(ctx)
	defer stop()
	return ask(ctx, c, postTimeout, func(ctx context.Context, n Node) (locatedPayload, error) {
		claimed, err := n.payloadReceipt(ctx, commitment, "?copy=any&pieces=true")
		if err != nil {
			return locatedPayload{}, err
		}
		return c.confirmClaim(ctx, n, commitment, claimed)
	})
}

// confirmClaim has a node prove a receipt that it gave. Having given it, it cannot then refuse, so the error never counts as a refusal.
func (c *Client) confirmClaim(ctx context.Context, n Node, commitment chain.Hash, claimed ProvenPayload) (locatedPayload, error) {
	located, err := c.confirmPayload(ctx, n, commitment, claimed)
	if err != nil {
		err = fmt.Errorf("cannot confirm the receipt: %v", err)
	}
	return located, err
}

// confirmPayload has a node prove that a true manifest was committed, and where its pieces were.
func (c *Client) confirmPayload(ctx context.Context, n Node, commitment chain.Hash, claimed ProvenPayload) (none locatedPayload, _ error) {
	own := claimed.Manifest.Receipt
	if own.Commitment != commitment || own.Height != claimed.Height || len(claimed.Pieces) > chain.MaxPayloadSize/chain.MaxBlobSize {
		return none, errors.New("the receipt is for another payload")
	}
	blocks, err := c.confirmAll(ctx, n, append(claimed.Pieces, claimed.Manifest)...)
	if err != nil {
		return none, err
	}
	data, err := n.BlobAt(ctx, own.Height, own.Index)
	if err != nil {
		return none, err
	}
	if chain.Sum(data) != commitment {
		return none, errors.New("the manifest does not match the commitment")
	}
	manifest, err := chain.ManifestAt(own.BlobRef, data)
	if err != nil {
		return none, err
	}
	signed := blocks[own.Height].Header().Elapsed - c.genesis.PostLifetime()
	pieces, err := manifest.Locate(own.Height, func(i int) (chain.Receipt, bool, error) {
		if i >= len(claimed.Pieces) {
			return chain.Receipt{}, false, nil
		}
		piece := claimed.Pieces[i].Receipt
		return piece, !manifest.Marked || blocks[piece.Height].Header().Elapsed >= signed-c.genesis.CharterAt(piece.Height).RetryWindow(), nil
	})
	return locatedPayload{blocks[own.Height], own, manifest.Receipt(own, pieces), manifest, pieces}, err
}
