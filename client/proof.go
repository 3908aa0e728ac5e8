package client

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// A node that has lost a block's certificate gives the header alone, if it is asked with lost=link.
// The next block that has one then proves it, through the hashes of those between.

// maxUnproven is how many such headers in a row a client holds on a node's word.
const maxUnproven = 16 << 10

// certifiedFrom proves that a block was once committed. [Client.blockFrom] also checks that it has been kept.
func (c *Client) certifiedFrom(ctx context.Context, n Node, height uint64) (chain.Certified, error) {
	block, err := decode[Block](n.get(ctx, fmt.Sprintf("/v1/blocks/%d?lost=link", height)))
	if err != nil {
		return chain.Certified{}, err
	}
	if len(block.Certificate.Signers) > 0 {
		return c.verify(block, height)
	}
	var certified chain.Certified
	for certified, err = range c.proven(ctx, n, height) {
		break
	}
	if err != nil { // Having given the header, the node cannot refuse.
		return chain.Certified{}, fmt.Errorf("cannot prove block %d, which has no certificate: %v", height, err)
	}
	return certified, nil
}

// proven yields a node's blocks from a height on, each once it is proved, and at last an error.
func (c *Client) proven(ctx context.Context, n Node, from uint64) iter.Seq2[chain.Certified, error] {
	return func(yield func(chain.Certified, error) bool) {
		var unproven []*chain.Header
		for event, err := range n.events(ctx, fmt.Sprint("/v1/events?lost=link&from=", from)) {
			var blocks []chain.Certified
			switch {
			case err != nil:
			case len(event.Certificate.Signers) > 0:
				blocks, err = c.verifyRun(unproven, event, from)
				unproven, from = nil, from+uint64(len(blocks))
			case len(unproven) == maxUnproven || len(event.Blobs) > c.genesis.MaxBlobs:
				err = fmt.Errorf("too much follows block %d without a certificate", from)
			default:
				var p chain.Proof
				p, err = event.proof(c.genesis)
				unproven = append(unproven, p.Header)
			}
			if err != nil {
				yield(chain.Certified{}, err)
				return
			}
			for _, block := range blocks {
				if !yield(block, nil) {
					return
				}
			}
		}
	}
}

// verifyRun proves the headers from a height on by the block that follows them, and returns all in order.
func (c *Client) verifyRun(headers []*chain.Header, end Block, from uint64) ([]chain.Certified, error) {
	block, err := c.verify(end, from+uint64(len(headers)))
	blocks := []chain.Certified{block}
	for i := len(headers) - 1; i >= 0 && err == nil; i-- {
		block, err = block.Parent(headers[i])
		blocks = append(blocks, block)
	}
	slices.Reverse(blocks)
	return blocks, err
}

func (c *Client) verify(block Block, height uint64) (chain.Certified, error) {
	if block.Height != height {
		return chain.Certified{}, fmt.Errorf("got block %d for height %d", block.Height, height)
	}
	certified, err := block.Verify(c.genesis)
	if err == nil {
		c.calendar.learn(certified)
	}
	return certified, err
}
