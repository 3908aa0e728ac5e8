package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// edgeBlocks is by how much the windows of honest nodes may seem to differ, since they move while the nodes answer.
const edgeBlocks = 16

// claim is a node's refusal of what has expired.
type claim struct {
	node int
	*Problem
}

// checkEarliest takes a verdict, which has the lowest [Problem.EarliestHeight] of some failures, so that no node can make a reader skip blocks.
// A height that is well below most nodes' stands only if its node shows a block from there. Otherwise a liar could keep a reader from ever resuming.
func (c *Client) checkEarliest(ctx context.Context, verdict error, failures []error) error {
	if p, ok := errors.AsType[*Problem](verdict); !ok || p.Code != ErrExpired {
		return verdict
	}
	var claims []claim
	for node, failure := range failures {
		if p, ok := errors.AsType[*Problem](failure); ok && p.Code == ErrExpired && p.EarliestHeight > 0 {
			claims = append(claims, claim{node, p})
		}
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(a.EarliestHeight, b.EarliestHeight) })
	for majority := len(failures)/2 + 1; len(claims) > majority; claims = claims[1:] {
		lowest, agreed := claims[0], claims[len(claims)-majority]
		if c.bearsOut(ctx, lowest, agreed.EarliestHeight) {
			break
		} else if ctx.Err() != nil {
			return c.gaveUp(ctx, failures)
		} else if c.isArchive(lowest.node) {
			return &ExpiredElsewhere{agreed.Problem, []string{c.publicURL(lowest.node)}}
		}
		var others []*Problem
		for _, other := range claims[1:] {
			others = append(others, other.Problem)
		}
		verdict = merge(others)
	}
	return verdict
}

// bearsOut reports whether a claim is close to an agreed height, or its node has a block near it. It aims further ahead while that node's window outruns it.
func (c *Client) bearsOut(ctx context.Context, lowest claim, agreed uint64) bool {
	if agreed-lowest.EarliestHeight <= edgeBlocks {
		return true
	}
	patience := lookTimeout
	if c.isArchive(lowest.node) {
		patience = c.readTimeout()
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ahead := uint64(edgeBlocks); ahead <= 4*edgeBlocks && ahead < agreed-lowest.EarliestHeight; ahead *= 2 {
		if _, err := c.certifiedFrom(ctx, c.nodes[lowest.node], brief, lowest.EarliestHeight+ahead); !errors.Is(err, ErrExpired) {
			return err == nil
		}
	}
	return false
}

// merge makes one refusal of several of a kind. A reader may resume at the
// earliest height, so no node may raise it, neither in the field nor in the sentence.
func merge(alike []*Problem) *Problem {
	if alike[0].Code != ErrExpired {
		return alike[0]
	}
	// One that names no height comes last.
	p := *slices.MinFunc(alike, func(a, b *Problem) int { return cmp.Compare(a.EarliestHeight-1, b.EarliestHeight-1) })
	if p.EarliestHeight > 0 && slices.ContainsFunc(alike, func(other *Problem) bool { return other.Detail != p.Detail }) {
		p.Detail = fmt.Sprintf("It has left the retention window, which starts at height %d or later. Only an archive node may still have it.", p.EarliestHeight)
	}
	return &p
}
