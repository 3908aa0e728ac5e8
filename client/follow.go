package client

import (
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Blocks yields every header from a height on, or if from is zero from the
// latest, in order and with no gap, whichever nodes fail or lie. It ends with
// an error when ctx does, when the next block has expired, or with [ErrGivenUp].
func (c *Client) Blocks(ctx context.Context, from uint64) iter.Seq2[chain.Certified, error] {
	return func(yield func(chain.Certified, error) bool) {
		for block, err := range c.blocksFrom(ctx, whole, func(ctx context.Context) (Section, error) { return c.blockOrLatest(ctx, whole, from) }) {
			if !yield(block.Certified, err) {
				return
			}
		}
	}
}

func (c *Client) blocksFrom(ctx context.Context, v view, first func(context.Context) (Section, error)) iter.Seq2[Section, error] {
	return func(yield func(Section, error) bool) {
		ctx, cancel := context.WithCancel(context.WithValue(ctx, streamKey{}, true))
		defer cancel()
		go c.keepCalendar(ctx)
		if !c.allowStale { // The stream renews the testimony for all of its reads.
			ctx = context.WithValue(ctx, hearingKey{}, time.Now())
			go c.keepFresh(ctx)
		}
		// Asking for one block finds a node that has it. That node's stream gives the rest.
		last, err := first(ctx)
		for yield(last, err) && err == nil {
			node := c.preferred.Load()
			for last = range c.stream(ctx, node, v, last) {
				if !yield(last, nil) {
					return
				}
			}
			// If the chain had merely paused, the next block is fresh. If not, the stream held it back.
			if last, err = c.blockAfter(ctx, v, last.Certified); err == nil && c.calendar.age(last.Header()) > c.hedgeAfter {
				c.preferred.CompareAndSwap(node, (node+1)%int32(len(c.nodes)))
			}
		}
	}
}

func (c *Client) blockOrLatest(ctx context.Context, v view, height uint64) (Section, error) {
	if height == 0 {
		latest, err := c.LatestBrief(ctx)
		if err != nil {
			return Section{}, err
		}
		height = latest.Header().Height
	}
	return c.block(ctx, v, height)
}

// stream yields one node's blocks after last, for as long as they keep pace with the chain, in order and genuine.
func (c *Client) stream(ctx context.Context, node int32, v view, last Section) iter.Seq[Section] {
	return func(yield func(Section) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		patience := c.genesis.BlockInterval.Duration + c.hedgeAfter
		silence := time.AfterFunc(patience, cancel)
		defer silence.Stop()
		left, since := patience, time.Now()
		var awaited atomic.Uint64 // the next height, while the node is waited for
		awaited.Store(last.Header().Height + 1)
		go func() { c.awaitLeftBehind(ctx, node, &awaited); cancel() }()
		for block := range c.descendants(ctx, c.nodes[node], v, last) {
			silence.Stop() // The time that the caller takes is not the node's fault.
			awaited.Store(0)
			left -= time.Since(since)
			if !yield(block) {
				return
			}
			// A block earns back only the time that it covers, so a drip runs out.
			// An old one earns a quarter: an honest node sends a backlog at once, and the caller needs the rest of that time to gain on the chain.
			earned := block.Header().Elapsed - last.Header().Elapsed
			if c.calendar.age(block.Header()) > c.hedgeAfter {
				earned /= 4
			}
			left = min(left+earned, patience)
			last, since = block, time.Now()
			silence.Reset(left)
			awaited.Store(last.Header().Height + 1)
		}
	}
}

// awaitLeftBehind returns once the client has turned to another node than a stream's, and has had the stream's next block from elsewhere for a moment.
// Whoever waits for the stream, as a proxy's post does, would otherwise pay for the failed node a second time.
func (c *Client) awaitLeftBehind(ctx context.Context, node int32, awaited *atomic.Uint64) {
	for missed := uint64(0); ctx.Err() == nil; sleep(ctx, minPause) {
		height := awaited.Load()
		if height == 0 || c.preferred.Load() == node || !c.calendar.hasSeen(height) {
			missed = 0
		} else if missed == height {
			return
		} else {
			missed = height
		}
	}
}
