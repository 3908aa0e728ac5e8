package client

import (
	"context"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Latest returns the last header that a live node has committed. Any node could replay an old one, so it
// asks all, and returns the highest once more than half have answered. If so many do not, it waits
// for one that is dated after the call began, by more than the chain's clock bound.
func (c *Client) Latest(ctx context.Context) (chain.Certified, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, outcomes := time.Now(), make(chan outcome[chain.Certified])
	for node := range c.nodes {
		go c.pollLatest(ctx, node, outcomes)
	}
	var highest chain.Certified
	answered, failures := map[int]bool{}, make([]error, len(c.nodes))
	for {
		var o outcome[chain.Certified]
		select {
		case o = <-outcomes:
		case <-ctx.Done():
			return chain.Certified{}, c.gaveUp(ctx, failures)
		}
		if failures[o.node] = o.err; o.err != nil {
			if err := verdict(failures); err != nil {
				return chain.Certified{}, err
			}
			continue
		}
		if len(answered) == 0 || o.value.Header().Height > highest.Header().Height {
			highest = o.value
		}
		answered[o.node] = true
		// The others get a moment first, in case this machine's clock is behind.
		isFresh := time.Since(began) >= lookAfter && highest.Header().Time.Std().Sub(began) > c.genesis.ClockBound.Duration
		if 2*len(answered) > len(c.nodes) || isFresh {
			return highest, nil
		}
	}
}

// pollLatest reports a node's latest block again and again, until ctx ends.
func (c *Client) pollLatest(ctx context.Context, node int, outcomes chan<- outcome[chain.Certified]) {
	for pause := minPause; ctx.Err() == nil; {
		bounded, cancel := context.WithTimeout(ctx, c.readTimeout())
		latest, err := c.latestFrom(bounded, c.nodes[node])
		if cancel(); ctx.Err() != nil {
			return
		}
		select {
		case outcomes <- outcome[chain.Certified]{node, latest, err}:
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
