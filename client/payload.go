package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
)

// parallelPieces is how many pieces of one payload are read at once.
const parallelPieces = 6

// PostPayload is [Client.Post] for up to [chain.MaxPayloadSize] bytes. It cuts them
// itself and posts the pieces as batches, so each batch is verified and can go to another node.
//
// After an error, post the same bytes again. The pieces that are committed keep their slots.
func (c *Client) PostPayload(ctx context.Context, ns chain.Namespace, data []byte) (chain.PayloadReceipt, error) {
	var pieces []chain.Blob
	for piece, err := range chain.CutPayload(bytes.NewReader(data)) {
		if errors.Is(err, chain.ErrPayloadTooLarge) {
			return chain.PayloadReceipt{}, fmt.Errorf("%w: %w", ErrTooLarge, err)
		} else if err != nil {
			return chain.PayloadReceipt{}, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		pieces = append(pieces, piece)
	}
	return c.PostMasked(ctx, ns, chain.MaskPayload(pieces))
}

// PostMasked is [Client.PostPayload] for a caller that has cut the bytes as they arrived, and so never held them in one slice.
func (c *Client) PostMasked(ctx context.Context, ns chain.Namespace, payload chain.Payload) (chain.PayloadReceipt, error) {
	send := func(ctx context.Context, batch []chain.Blob) ([]chain.Receipt, error) {
		blobs := make([][]byte, len(batch))
		for i, blob := range batch {
			blobs[i] = blob.Bytes()
		}
		return c.PostBatch(context.WithValue(ctx, splitsKey{}, true), ns, blobs...)
	}
	var confirmed eras
	return Feeder{Genesis: c.genesis, Send: send, spansEras: confirmed.differ}.Post(context.WithValue(ctx, erasKey{}, &confirmed), payload)
}

// erasKey has the [eras] of a payload, in the context of its batches.
type erasKey struct{}

// eras are those in which receipts have been confirmed.
type eras struct {
	mu   sync.Mutex
	seen []chain.Era
}

func (e *eras) note(era chain.Era) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.seen = slices.Compact(append(e.seen, era))
}

// differ reports whether more than one has been noted since it was last called.
func (e *eras) differ() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	count := len(e.seen)
	e.seen = nil
	return count > 1
}

// Payload is committed bytes that span blobs, and where they are.
type Payload struct {
	chain.PayloadReceipt
	Data []byte `json:"data"`
}

// GetPayload returns a whole payload or an error. Its manifest and each
// of its pieces are borne out by a certified block, and may come from different nodes.
// The receipt is that of the copy of the manifest that was read, which need not be the newest.
// No testimony vouches for its block, so that a payload can be read while the chain has no quorum. To rely on its place, ask for the [Client.PayloadReceipt].
func (c *Client) GetPayload(ctx context.Context, commitment chain.Hash) (Payload, error) {
	ctx = byCommitment(ctx)
	located, err := c.locatePayload(ctx, commitment)
	if err != nil {
		return Payload{}, err
	}
	data := make([]byte, located.receipt.Size)
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(parallelPieces)
	for i, piece := range located.pieces {
		reads.Go(func() error {
			blob, err := c.blob(reading, located.block, piece)
			if err != nil {
				return err
			}
			head, rest := located.manifest.Unmask(i, blob.Data)
			copy(data[i*chain.MaxBlobSize:], head)
			copy(data[i*chain.MaxBlobSize+len(head):], rest)
			return nil
		})
	}
	if err := reads.Wait(); errors.Is(err, ErrGivenUp) { // The chain may have another copy.
		return c.GetPayload(ctx, commitment)
	} else if err != nil {
		return Payload{}, err
	}
	return Payload{located.receipt, data}, nil
}

// PayloadReceipt is [Client.Receipt] for a payload: it returns where the manifest was last committed in its own namespace.
func (c *Client) PayloadReceipt(ctx context.Context, commitment chain.Hash) (chain.PayloadReceipt, error) {
	return lastCopy(ctx, c, postTimeout, func(first *chain.PayloadReceipt) attempt[found[chain.PayloadReceipt]] {
		query := ""
		if first != nil { // A node that no longer has the manifest cannot tell which of its copies count.
			query = "?namespace=" + string(first.Namespace)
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
		claimed, err := n.payloadReceipt(ctx, commitment, "?copy=any")
		if err != nil {
			return locatedPayload{}, err
		}
		return c.confirmClaim(ctx, n, commitment, claimed)
	})
}

// confirmClaim has a node prove a receipt that it gave. Having given it, it cannot then refuse, so the error never counts as a refusal.
func (c *Client) confirmClaim(ctx context.Context, n Node, commitment chain.Hash, claimed chain.PayloadReceipt) (locatedPayload, error) {
	located, err := c.confirmPayload(ctx, n, chain.BlobRef{Namespace: claimed.Namespace, Commitment: commitment}, claimed.Height)
	if err != nil {
		err = fmt.Errorf("cannot confirm the receipt: %v", err)
	}
	return located, err
}

// confirmPayload has a node prove that a true manifest was committed at a height.
func (c *Client) confirmPayload(ctx context.Context, n Node, ref chain.BlobRef, height uint64) (locatedPayload, error) {
	header := func(height uint64) (*chain.Header, error) {
		block, err := c.blockFrom(ctx, n, height)
		return block.Header(), err
	}
	block, err := c.blockFrom(ctx, n, height)
	if err != nil {
		return locatedPayload{}, err
	}
	h := block.Header()
	index := slices.IndexFunc(h.Blobs, ref.Repeats)
	if index < 0 {
		return locatedPayload{}, fmt.Errorf("block %d does not have the manifest", height)
	}
	data, err := n.BlobAt(ctx, height, index)
	if err != nil {
		return locatedPayload{}, err
	}
	if chain.Sum(data) != ref.Commitment {
		return locatedPayload{}, errors.New("the manifest does not match the commitment")
	}
	manifest, err := chain.DecodeManifest(data)
	if err != nil {
		return locatedPayload{}, err
	}
	pieces, err := c.genesis.LocatePieces(manifest, ref.Namespace, height, header)
	if err != nil {
		return locatedPayload{}, err
	}
	own := c.genesis.Receipt(h, index)
	return locatedPayload{block, own, manifest.Receipt(own, pieces), manifest, pieces}, nil
}
