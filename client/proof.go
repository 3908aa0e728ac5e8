package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
)

// A node that has lost a block's certificate gives the header alone, if it is asked with lost=link.
// A later block that has one then proves it, through the hashes of those between. Those are read downward, so none is held on a node's word.

// certifiedEvery is how many heights share a certificate in a proxy's archive. It is that of the last, so a search for one asks for those.
const certifiedEvery = 32

// footholdEvery is how far apart the blocks are that a client remembers of such a descent.
const footholdEvery = 1024

// footholds are blocks that one node's headers have proved, in rising order. By them a descent outlasts an attempt, and is made once for a whole run.
// No other node uses them, since they may be of a branch that was given up.
type footholds struct {
	mu     sync.Mutex
	blocks []chain.Certified
}

func (f *footholds) search(height uint64) (index int, found bool) {
	return slices.BinarySearchFunc(f.blocks, height, func(b chain.Certified, height uint64) int { return cmp.Compare(b.Header().Height, height) })
}

// above returns the lowest that is above a height, or the zero value.
func (f *footholds) above(height uint64) chain.Certified {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i, _ := f.search(height + 1); i < len(f.blocks) {
		return f.blocks[i]
	}
	return chain.Certified{}
}

func (f *footholds) add(b chain.Certified) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i, found := f.search(b.Header().Height); found {
		f.blocks[i] = b
	} else {
		f.blocks = slices.Insert(f.blocks, i, b)
	}
}

func (f *footholds) clear() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.blocks = nil
}

// shown asks a node for a block, which has no certificate if the node has lost that.
func (n Node) shown(ctx context.Context, v view, height uint64) (Block, error) {
	return decode[Block](n.get(ctx, fmt.Sprintf("/v1/blocks/%d?lost=link%s", height, v.query())))
}

// ownCertified returns a node's brief block with its own certificate, or the zero value if the node has lost that.
func (c *Client) ownCertified(ctx context.Context, n Node, height uint64) (chain.Certified, error) {
	block, err := n.shown(ctx, brief, height)
	if err != nil || len(block.Certificate.Signers) == 0 {
		return chain.Certified{}, err
	}
	verified, err := c.verify(ctx, n, block, brief, height)
	return verified.Certified, err
}

// certifiedFrom proves that a block was once committed. [Client.blockFrom] also checks that it has been kept.
func (c *Client) certifiedFrom(ctx context.Context, n Node, v view, height uint64) (Section, error) {
	block, err := n.shown(ctx, v, height)
	if err != nil {
		return Section{}, err
	} else if len(block.Certificate.Signers) > 0 {
		return c.verify(ctx, n, block, v, height)
	}
	run, err := c.descend(ctx, n, height)
	if err != nil { // Having given the header, the node cannot refuse.
		return Section{}, fmt.Errorf("cannot prove block %d, which has no certificate: %v", height, err)
	}
	return c.fill(run[0], block, v)
}

// fill adds the blobs that a node lists to a brief header that has been proved by a later block.
func (c *Client) fill(proved chain.Certified, block Block, v view) (Section, error) {
	proof, section, err := block.open(c.genesis, v)
	if err == nil {
		section.Certified, err = proved.With(proof.Header)
	}
	return section, err
}

// descend proves the block at a height by a later one. It returns that block and some that follow it, in order.
func (c *Client) descend(ctx context.Context, n Node, height uint64) (run []chain.Certified, _ error) {
	block, err := c.provedAbove(ctx, n, height)
	if err != nil {
		return nil, err
	}
	for block.Header().Height > height {
		headers, err := n.headers(ctx, block.Header().Height-1, height)
		if err != nil {
			return nil, err
		}
		for _, h := range headers {
			if block, err = block.Parent(h); err != nil {
				n.footholds.clear() // The node may have left their branch.
				return nil, err
			}
			if h.Height%footholdEvery == 0 && h.Height > height {
				n.footholds.add(block)
				run = run[:0]
			}
			run = append(run, block)
		}
	}
	slices.Reverse(run)
	return run, nil
}

// provedAbove returns a block that is not much further above a height than the next whose certificate a node has. Its tip always has one.
func (c *Client) provedAbove(ctx context.Context, n Node, height uint64) (chain.Certified, error) {
	status, err := n.Status(ctx)
	if err != nil {
		return chain.Certified{}, err
	}
	foothold := n.footholds.above(height)
	for probe := height; probe < status.Height; {
		if step := probe - height + 1; step == 1 {
			probe++
		} else {
			probe = min((probe+step)|(certifiedEvery-1), status.Height)
		}
		if !foothold.IsZero() && foothold.Header().Height <= probe+footholdEvery {
			return foothold, nil
		}
		block, err := c.ownCertified(ctx, n, probe)
		if _, isSkipped := errors.AsType[*Problem](err); !block.IsZero() || err != nil && !isSkipped {
			return block, err
		}
	}
	return chain.Certified{}, errors.New("it has no later block with a certificate")
}

// proven yields a node's blocks from a height on, each once it is proved, and at last an error.
func (c *Client) proven(ctx context.Context, n Node, v view, height uint64) iter.Seq2[Section, error] {
	return func(yield func(Section, error) bool) {
		if v.paged {
			for block := range c.paged(ctx, n, v, height) {
				if height++; !yield(block, nil) {
					return
				}
			}
		}
		var run []chain.Certified // from height on
		for event, err := range n.events(ctx, fmt.Sprint("/v1/events?lost=link&from=", height, v.query())) {
			var block Section
			switch {
			case err != nil:
			case len(event.Certificate.Signers) > 0:
				block, err = c.verify(ctx, n, event, v, height)
			case len(run) == 0:
				run, err = c.descend(ctx, n, height)
			}
			if err == nil && len(run) > 0 {
				if block.IsZero() {
					block, err = c.fill(run[0], event, v)
				}
				run = run[1:]
			}
			if !yield(block, err) || err != nil {
				return
			}
			height++
		}
	}
}

func (c *Client) verify(ctx context.Context, n Node, block Block, v view, height uint64) (Section, error) {
	if block.Height != height {
		return Section{}, fmt.Errorf("got block %d for height %d", block.Height, height)
	}
	if err := c.prepareFor(ctx, n, block, v); err != nil {
		return Section{}, err
	}
	verified, err := block.verifyAs(c.genesis, v)
	if err == nil {
		c.calendar.learn(verified.Certified)
		c.checkpoint.keep()
	}
	return verified, err
}
