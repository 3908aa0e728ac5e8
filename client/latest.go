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
	return newest(ctx, c, c.latestFrom)
}

// dated is an answer that is true as of a certified header.
type dated interface{ Header() *chain.Header }

// newest asks all nodes, and chooses among their answers as [Client.Latest] says.
func newest[T dated](ctx context.Context, c *Client, try attempt[T]) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, outcomes := time.Now(), make(chan outcome[T])
	for node := range c.nodes {
		go poll(ctx, c, node, try, outcomes)
	}
	var highest, none T
	answered, failures := map[int]bool{}, make([]error, len(c.nodes))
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

// poll reports a node's answer again and again, until ctx ends.
func poll[T any](ctx context.Context, c *Client, node int, try attempt[T], outcomes chan<- outcome[T]) {
	for pause := minPause; ctx.Err() == nil; {
		bounded, cancel := context.WithTimeout(ctx, c.readTimeout())
		value, err := try(bounded, c.nodes[node])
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
