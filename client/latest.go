package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Latest returns the last header that a live node has committed. Any node could replay an old one, so it
// asks all, and returns the highest once more than half have answered. If so many do not, it waits
// for one that is dated after the call began, by more than the chain's clock bound and by this machine's clock.
func (c *Client) Latest(ctx context.Context) (chain.Certified, error) {
	began := time.Now()
	return survey[chain.Certified]{
		try:    c.latestFrom,
		height: func(b chain.Certified) uint64 { return b.Header().Height },
		suffices: func(b chain.Certified) bool { // The others get a moment first, in case this machine's clock is behind.
			return time.Since(began) >= lookAfter && b.Header().Time.Std().Sub(began) > c.genesis.ClockBound.Duration
		},
	}.run(ctx, c)
}

// Receipt returns where a commitment was last committed. Any node could give the receipt of an earlier copy, with little or none
// of its window left. So one from before the retry window stands only once more than half of the nodes know of no later one.
// A node that has none speaks only for its window, so the call then also waits for each of [Config.Archives],
// and for any other node that may be an archive and gives its status.
func (c *Client) Receipt(ctx context.Context, commitment chain.Hash) (chain.Receipt, error) {
	oldest, began := c.oldestExpiry(), time.Now()
	isRecent := func(r chain.Receipt) bool { return r.ExpiresAt >= oldest }
	first, err := ask(ctx, c, c.readTimeout(), func(ctx context.Context, n Node) (chain.Receipt, error) {
		return c.receiptFrom(ctx, n, commitment)
	})
	if err != nil || isRecent(first) {
		return first, err
	}
	var lacked atomic.Bool
	return survey[chain.Receipt]{
		try: func(ctx context.Context, n Node) (chain.Receipt, error) {
			receipt, err := c.receiptFrom(ctx, n, commitment)
			if errors.Is(err, ErrNotFound) || errors.Is(err, ErrExpired) {
				lacked.Store(true)
				return first, nil // It knows of no later one.
			}
			return receipt, err
		},
		height: func(r chain.Receipt) uint64 { return r.Height }, suffices: isRecent, known: &first,
		needs: func(ctx context.Context, node int) bool {
			return lacked.Load() && c.mayBeArchive(node, began) && (slices.Contains(c.archives, node) || !c.look(ctx, node, firstLookEvery).silent())
		},
	}.run(ctx, c)
}

// survey is a question to all nodes, whose answers are each true as of some height.
type survey[T any] struct {
	try      attempt[T]
	height   func(T) uint64
	suffices func(T) bool // if not nil, reports whether an answer needs no other node's
	known    *T           // if not nil, an answer that is at hand
	// needs, if not nil, reports whether no majority can speak for a node.
	needs func(ctx context.Context, node int) bool
}

// run returns the highest answer, once more than half of the nodes and all that it needs have given one, or once it suffices.
func (s survey[T]) run(ctx context.Context, c *Client) (none T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome[T])
	for node := range c.nodes {
		go s.poll(ctx, c, node, outcomes)
	}
	highest, answered, failures := s.known, map[int]bool{}, make([]error, len(c.nodes))
	for {
		var o outcome[T]
		select {
		case o = <-outcomes:
		case <-ctx.Done():
			return none, c.gaveUp(ctx, failures)
		}
		if failures[o.node] = o.err; o.err != nil {
			if err := verdict(failures); err != nil {
				return none, err
			}
			continue
		}
		if highest == nil || s.height(o.value) > s.height(*highest) {
			highest = &o.value
		}
		answered[o.node] = true
		complete := 2*len(answered) > len(c.nodes)
		for node := range c.nodes {
			complete = complete && (answered[node] || isFinal(failures[node]) || s.needs == nil || !s.needs(ctx, node))
		}
		if complete || s.suffices != nil && s.suffices(*highest) {
			return *highest, nil
		}
	}
}

// poll reports a node's answer again and again, until ctx ends.
func (s survey[T]) poll(ctx context.Context, c *Client, node int, outcomes chan<- outcome[T]) {
	for pause := minPause; ctx.Err() == nil; {
		bounded, cancel := context.WithTimeout(ctx, c.readTimeout())
		value, err := s.try(bounded, c.nodes[node])
		if cancel(); ctx.Err() != nil {
			return
		}
		select {
		case outcomes <- outcome[T]{node, value, err}:
		case <-ctx.Done():
		}
		if err == nil {
			c.pauseForBlock(ctx)
		} else {
			sleep(ctx, pause)
			pause = min(2*pause, maxPause)
		}
	}
}
