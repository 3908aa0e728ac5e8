package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
)

// An overruled block has been kept exactly if it is an ancestor of a block of the latest era. A header names only its parent, so the proof
// is every header between the two. A client gets those once, downward from where the era begins, and remembers their hashes.

// closeEnough is how near to where the latest era begins a search for that place ends. About so many headers come in one answer.
const closeEnough = 128

// fate is what a client knows of whether a block is on the chain.
type fate int

const (
	unproved fate = iota
	kept
	givenUp
)

// line is the ancestry of a block of an era, as far down as it is known.
type line struct {
	eraFrom   uint64       // that block's height
	ancestors []chain.Hash // its parent first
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

// extend adds to the line what follows from some headers, which are in falling order.
func (c *calendar) extend(headers []*chain.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, h := range headers {
		if l := &c.line; h.Height == l.end() && h.Hash() == l.ancestors[len(l.ancestors)-1] {
			l.ancestors = append(l.ancestors, h.Parent)
		}
	}
}

// checkKept has a node prove that a block which it has given is still on the chain. Having given the block, it cannot refuse.
// That can take millions of headers, and more than one attempt. What one has proved serves the next, at any node.
func (c *Client) checkKept(ctx context.Context, n Node, block chain.Certified) error {
	height := block.Header().Height
	for next := c.approach; ; next = c.extendLine {
		switch c.calendar.fateOf(block) {
		case kept:
			return nil
		case givenUp:
			return fmt.Errorf("its block %d has been given up", height)
		}
		if err := next(ctx, n, height); err != nil {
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

// approach brings the line's end down toward a height without headers, as far as a node has blocks of the latest era.
// Each of those moves the end, so this is a bisection. A height that the node refuses may be one that it has skipped in a jump.
func (c *Client) approach(ctx context.Context, n Node, height uint64) error {
	if err := c.requireLatestEra(ctx, n); err != nil {
		return err
	}
	for from, to := height, c.calendar.lineEnd(); to > from+closeEnough; to = min(to, c.calendar.lineEnd()) {
		middle := (from + to) / 2
		switch block, err := c.ownCertified(ctx, n, middle); {
		case errors.Is(err, ErrExpired) || errors.Is(err, ErrUnavailable) || err == nil && block.IsZero():
			to = middle
		case err != nil:
			return err
		case c.calendar.lineEnd() >= to:
			from = middle
		}
	}
	return nil
}

// extendLine brings the line's end nearer to a height, by one answer of a node's headers.
func (c *Client) extendLine(ctx context.Context, n Node, height uint64) error {
	end := c.calendar.lineEnd()
	if end <= height {
		return nil // Another call has moved it.
	}
	headers, err := n.headers(ctx, end, height+1)
	if err != nil {
		return err
	}
	if c.calendar.extend(headers); c.calendar.lineEnd() == end {
		return errors.New("its headers do not lead to the latest era")
	}
	return nil
}
