package client

import (
	"context"
	"fmt"

	"github.com/barge-chain/barge/chain"
)

// checkPost refuses what no node would take, so that it is not signed in vain.
func (c *Client) checkPost(ctx context.Context, refs []chain.BlobRef) error {
	if !c.genesis.NewestCharter().Fits(refs) && !c.genesis.CharterInForce().Fits(refs) && len(refs) <= chain.MaxBlobsPerBlock {
		if _, err := c.Testified(ctx); err != nil { // Only a quorum can say that no later charter is in force.
			return err
		}
	}
	ch, err := c.charterFor(ctx, refs)
	if err != nil {
		return err
	} else if ch == nil {
		return fmt.Errorf("%w: %w", ErrTooLarge, chain.ErrNotAPost)
	} else if err := ch.CheckPost(refs); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// charterFor returns the newest charter that some blobs fit, unless it has ended before the retry window. Until then the post may be a repeat.
func (c *Client) charterFor(ctx context.Context, refs []chain.BlobRef) (*chain.Charter, error) {
	ch, end := c.genesis.NewestCharter(), uint64(0)
	for ; !ch.Fits(refs); ch = c.genesis.CharterAt(end) {
		if ch.From <= 1 {
			return nil, nil
		}
		end = ch.From - 1
	}
	if ch.Number >= c.genesis.CharterInForce().Number {
		return ch, nil
	} else if ArePieces(ctx) { // They are sent in halves, which are repeats too.
		return nil, nil
	}
	last, _, err := c.TracesAt(ctx, end) // The block may have expired.
	if err != nil {
		return nil, err
	}
	if tip, err := c.Testified(ctx); err != nil || !ch.IsRepeat(tip.Header().Elapsed, last.Elapsed) {
		return nil, err
	}
	return ch, nil
}
