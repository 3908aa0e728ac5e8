package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// An overruled block has been kept exactly if it is an ancestor of a block of the latest era. A header names only its parent, so the proof
// is every header between the two. A client gets those once, downward from where the era begins, and remembers their hashes.

const (
	// stride is how many headers are fetched at a time. A slow link must carry them within a read's time.
	stride = 128
	// nearby is how far below the last kept block nothing but that proof will do.
	nearby = 1024
)

// fate is what a client knows of whether a block is on the chain.
type fate int

const (
	unproved fate = iota
	remote        // unproved, and proved to be more than nearby below where the latest era begins
	kept
	givenUp
)

// line is the ancestry of the lowest block that has been seen in an era.
type line struct {
	eraFrom   uint64       // that block's height
	ancestors []chain.Hash // its parent first
	earlierTo uint64       // the height of the highest of them that was shown with a certificate of an earlier era, or zero
}

func lineBelow(h *chain.Header) line {
	return line{eraFrom: h.Height, ancestors: []chain.Hash{h.Parent}}
}

// end returns the lowest height whose hash is known.
func (l *line) end() uint64 { return l.eraFrom - uint64(len(l.ancestors)) }

func (c *calendar) fateOf(b chain.Certified) fate {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch height, l := b.Header().Height, &c.line; {
	case eraOf(b) >= max(c.told, eraOf(c.highest)):
		return kept
	case eraOf(c.highest) < c.told: // The line is of an era that has ended.
		return unproved
	case height+nearby < l.earlierTo && height < l.end():
		return remote
	case height < l.end():
		return unproved
	case height < l.eraFrom && l.ancestors[l.eraFrom-1-height] == b.Hash():
		return kept
	}
	return givenUp
}

func (c *calendar) lineEnd() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.line.end()
}

// extend adds to the line what follows from some blocks, which are in rising order.
func (c *calendar) extend(blocks []chain.Certified) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, b := range slices.Backward(blocks) {
		if l := &c.line; b.Hash() == l.ancestors[len(l.ancestors)-1] {
			if l.ancestors = append(l.ancestors, b.Header().Parent); eraOf(b) < eraOf(c.highest) {
				l.earlierTo = max(l.earlierTo, b.Header().Height)
			}
		}
	}
}

// checkKept has a node prove that a block which it has given is still on the chain. For a remote block that can take
// millions of headers, so there the word of most nodes is tried first. Having given the block, the node cannot refuse.
func (c *Client) checkKept(ctx context.Context, n Node, block chain.Certified) error {
	height := block.Header().Height
	for hasPolled := false; ; {
		switch fate := c.calendar.fateOf(block); {
		case fate == kept:
			return nil
		case fate == givenUp:
			return fmt.Errorf("its block %d has been given up", height)
		case fate == remote && !hasPolled:
			if hasPolled = true; c.mostVouchFor(ctx, block) {
				return nil
			}
		}
		if err := c.extendLine(ctx, n, height); err != nil {
			return fmt.Errorf("cannot prove that its block %d has been kept: %v", height, err)
		}
	}
}

// requireLatestEra fails unless a node shows a block of the latest era.
func (c *Client) requireLatestEra(ctx context.Context, n Node) error {
	last, _, err := c.lastFrom(ctx, n)
	if err == nil && c.calendar.isOverruled(last) {
		return errEarlierEra
	}
	return err
}

// extendLine brings the line's end nearer to a height, by a node's headers.
func (c *Client) extendLine(ctx context.Context, n Node, height uint64) error {
	if err := c.requireLatestEra(ctx, n); err != nil {
		return err
	}
	// Each block of the latest era moves the end, so this bisection also finds where that era begins.
	// A height that the node refuses may be one that it has skipped in a jump. If it can give the proof at all, that lies lower.
	before, from := c.calendar.lineEnd(), height
	to := before
	for ; to > from+stride; to = min(to, c.calendar.lineEnd()) {
		middle := (from + to) / 2
		switch _, err := c.certifiedFrom(ctx, n, middle); {
		case errors.Is(err, ErrExpired) || errors.Is(err, ErrUnavailable):
			to = middle
		case err != nil:
			return err
		case c.calendar.lineEnd() >= to:
			from = middle
		}
	}
	if c.calendar.lineEnd() <= height {
		return nil
	}
	var blocks []chain.Certified
	for block, err := range c.proven(ctx, n, min(from+1, c.calendar.lineEnd())) {
		if err != nil {
			return err
		}
		if blocks = append(blocks, block); block.Header().Height >= min(to, c.calendar.lineEnd()) {
			break
		}
	}
	if c.calendar.extend(blocks); c.calendar.lineEnd() == before {
		return errors.New("its blocks do not lead to the latest era")
	}
	return nil
}

// mostVouchFor reports whether more than half of the nodes have a block, and one of the latest era too.
func (c *Client) mostVouchFor(ctx context.Context, block chain.Certified) bool {
	ctx, cancel := context.WithTimeout(ctx, c.hedgeAfter)
	defer cancel()
	words := make(chan bool, len(c.nodes))
	for _, n := range c.nodes {
		go func() { words <- c.requireLatestEra(ctx, n) == nil && c.has(ctx, n, block) }()
	}
	yes, no := 0, 0
	for 2*yes <= len(c.nodes) && 2*no < len(c.nodes) {
		if <-words {
			yes++
		} else {
			no++
		}
	}
	return 2*yes > len(c.nodes)
}

// has reports whether a node says that a block is on its chain. It knows the hash also of one that has expired.
func (c *Client) has(ctx context.Context, n Node, block chain.Certified) bool {
	theirs, err := c.certifiedFrom(ctx, n, block.Header().Height)
	if p, ok := errors.AsType[*Problem](err); ok {
		return p.BlockHash == block.Hash()
	}
	return err == nil && theirs.Hash() == block.Hash()
}
