package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// CheckKept returns nil if a block that the caller has stored is still on the chain, and [ErrGivenUp] if the operator has given it up.
// It works for a block that has expired too. It needs a [Testimony], so it waits while the chain has no quorum.
func (c *Client) CheckKept(ctx context.Context, block chain.Certified) error {
	ctx, stop := c.hearValidators(ctx)
	defer stop()
	c.calendar.learn(block)
	_, err := c.confirmInEra(ctx, func() error { return c.requireKept(ctx, block) })
	return err
}

// IsOverruled reports whether the client knows of an order or a charter from after a block that the caller has stored, and learns the block's own era.
// Such a block may have been given up, or forged with retired keys. It makes no request.
func (c *Client) IsOverruled(block chain.Certified) bool {
	c.calendar.learn(block)
	return c.calendar.isOverruled(block)
}

// IsProvedBy reports whether headers that the caller has stored lead to a block from one that is not overruled. It makes no request.
// The function returns nil for a header that it lacks.
func (c *Client) IsProvedBy(block chain.Certified, stored func(chain.Ancestor) *chain.Header) bool {
	for {
		f, l, from := c.calendar.locate(block)
		if f != unproved || l == nil {
			return f == kept
		}
		h := stored(from)
		if h == nil || h.Hash() != from.Hash {
			return false
		}
		c.calendar.extend(l, h)
	}
}

// ClaimedHeight returns the height at which a node says that a namespace last had a commitment, also if that copy has expired.
// Nothing is verified, so look in that block.
func (c *Client) ClaimedHeight(ctx context.Context, ns chain.Namespace, commitment chain.Hash) (uint64, error) {
	return ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) (uint64, error) {
		return n.claimedHeight(ctx, ns, commitment)
	})
}

// ClaimedHeights yields each node's [Client.ClaimedHeight] as it comes, so that one liar hides nothing. It asks each once.
func (c *Client) ClaimedHeights(ctx context.Context, ns chain.Namespace, commitment chain.Hash) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		ctx, cancel := context.WithTimeout(ctx, c.readTimeout())
		defer cancel()
		claims := make(chan uint64, len(c.nodes))
		for _, n := range c.nodes {
			go func() {
				height, err := n.claimedHeight(ctx, ns, commitment)                        // It is zero after an error.
				if p, ok := errors.AsType[*Problem](err); ok && p.Code == ErrUnavailable { // A stalled node names a block too.
					height = p.Height
				}
				claims <- height
			}()
		}
		for range c.nodes {
			if height := <-claims; height > 0 && !yield(height) {
				return
			}
		}
	}
}

// Unvouched returns a context whose reads of blocks are as with [Config.AllowStale]. It is for a caller that knows the block's hash.
func Unvouched(ctx context.Context) context.Context { return byCommitment(ctx) }

func (n Node) claimedHeight(ctx context.Context, ns chain.Namespace, commitment chain.Hash) (uint64, error) {
	receipt, err := n.ReceiptIn(ctx, ns, commitment)
	if p, ok := errors.AsType[*Problem](err); ok && p.Code == ErrExpired && p.Height > 0 {
		return p.Height, nil
	}
	return receipt.Height, err
}

// CheckCommitted returns nil once a node has proved that a namespace has had a blob, even one that has expired, and [ErrNotFound] if most deny it.
// Every node knows that for good, so they are counted with or without the further archives.
func (c *Client) CheckCommitted(ctx context.Context, ns chain.Namespace, commitment chain.Hash) error {
	_, err := ask(context.WithValue(ctx, entriesDenyKey{}, true), c, c.readTimeout(), func(ctx context.Context, n Node) (uint64, error) {
		height, err := n.claimedHeight(ctx, ns, commitment)
		if err != nil {
			return 0, err
		}
		if _, traces, err := c.tracesAt(ctx, n, height); err != nil {
			return 0, fmt.Errorf("cannot prove what its block %d has: %v", height, err)
		} else if !slices.Contains(traces, chain.TraceOf(chain.BlobRef{Namespace: ns, Commitment: commitment})) {
			return 0, fmt.Errorf("it names block %d, which has no such blob", height)
		}
		return height, nil
	})
	return err
}

// TracesAt returns the brief header at a height, and its [Client.Traces]. It works for a block that has expired.
func (c *Client) TracesAt(ctx context.Context, height uint64) (*chain.Header, []chain.Trace, error) {
	type traced struct {
		header *chain.Header
		traces []chain.Trace
	}
	found, err := ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) (traced, error) {
		header, traces, err := c.tracesAt(ctx, n, height)
		return traced{header, traces}, err
	})
	return found.header, found.traces, err
}

// tracesAt proves them by the headers below a node's last block.
func (c *Client) tracesAt(ctx context.Context, n Node, height uint64) (*chain.Header, []chain.Trace, error) {
	last, _, err := c.lastFrom(ctx, n)
	if err != nil {
		return nil, nil, err
	} else if c.calendar.isOverruled(last) {
		return nil, nil, errOverruled
	}
	at := chain.Ancestor{Height: last.Header().Height, Hash: last.Hash()}
	for at.Height > height {
		if _, at, err = n.descend(ctx, at, height); err != nil {
			return nil, nil, err
		}
	}
	headers, err := n.headers(ctx, height, height)
	if err != nil {
		return nil, nil, err
	} else if headers[0].Hash() != at.Hash {
		return nil, nil, errors.New("that header is not on its chain")
	}
	traces, err := n.traces(ctx, headers[0])
	return headers[0], traces, err
}

// Ancestors returns the blocks from a height up to the parent of a block, in order, each proved by hashes. Their headers are [chain.Brief].
// Nodes keep headers for good, so it works for blocks that have expired.
func (c *Client) Ancestors(ctx context.Context, block chain.Certified, from uint64) ([]chain.Certified, error) {
	return ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) (ancestors []chain.Certified, _ error) {
		for lowest := block; lowest.Header().Height > from; {
			headers, err := n.headers(ctx, lowest.Header().Height-1, from)
			if err != nil {
				return nil, err
			}
			for _, h := range headers {
				if lowest, err = lowest.Parent(h); err != nil {
					return nil, err
				}
				ancestors = append(ancestors, lowest)
			}
		}
		slices.Reverse(ancestors)
		return ancestors, nil
	})
}

// longestPath is more than a path of landmarks takes besides the far ones. Headers of version 0 have none.
const longestPath = 1024

// Path returns a block, and then the shortest path of brief headers from it down to a lower height. It works for blocks that have expired.
func (c *Client) Path(ctx context.Context, from chain.Certified, height uint64) ([]chain.Certified, error) {
	return ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) ([]chain.Certified, error) {
		path := []chain.Certified{from}
		for last := from; last.Header().Height > height; {
			var headers []*chain.Header
			var err error
			if next := (*chain.Brief)(last.Header()).Toward(height); len(path) > longestPath+int(from.Header().Height/chain.FarStride) {
				err = &Problem{Code: ErrTooLarge, Detail: "No landmarks lead to that block."}
			} else if next.Height == height {
				headers, err = n.headers(ctx, height, height)
			} else {
				headers, _, err = n.descend(ctx, next, height)
			}
			for i := 0; i < len(headers) && err == nil; i++ {
				last, err = last.Ancestor(headers[i])
				path = append(path, last)
			}
			if err != nil {
				return nil, err
			}
		}
		return path, nil
	})
}

// Traces returns what nodes keep for good of each of a block's blobs, verified. It works for a block that has expired.
func (c *Client) Traces(ctx context.Context, block chain.Certified) ([]chain.Trace, error) {
	return ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) ([]chain.Trace, error) { return n.traces(ctx, block.Header()) })
}

func (n Node) traces(ctx context.Context, h *chain.Header) (traces []chain.Trace, _ error) {
	data, err := readAll(n.get(ctx, fmt.Sprintf("/v1/blocks/%d/traces", h.Height)))
	if err != nil {
		return nil, err
	}
	for size := len(chain.Trace{}); len(data) >= size; data = data[size:] {
		traces = append(traces, chain.Trace(data))
	}
	return traces, (*chain.Brief)(h).CheckTraces(traces)
}

// Era returns the latest that the client knows of. It makes no request.
func (c *Client) Era() chain.Era { return c.calendar.era() }

// Certify returns a block that is [chain.Certified.IsIndirect] with its own certificate, or [ErrNotFound] if no node has that.
func (c *Client) Certify(ctx context.Context, block chain.Certified) (chain.Certified, error) {
	return ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) (chain.Certified, error) {
		own, err := c.ownCertified(ctx, n, block.Header().Height)
		if err != nil {
			return own, err
		} else if own.IsZero() {
			return own, &Problem{Code: ErrNotFound, Detail: "It has lost the block's certificate."}
		}
		return own.With(block.Header())
	})
}
