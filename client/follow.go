package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Blocks yields every header from a height on, or if from is zero from the
// latest, in order and with no gap, whichever nodes fail or lie. It ends with
// an error when ctx does, when the next block has expired, or with [ErrGivenUp].
func (c *Client) Blocks(ctx context.Context, from uint64) iter.Seq2[chain.Certified, error] {
	return c.blocksFrom(ctx, func(ctx context.Context) (chain.Certified, error) { return c.blockOrLatest(ctx, from) })
}

func (c *Client) blocksFrom(ctx context.Context, first func(context.Context) (chain.Certified, error)) iter.Seq2[chain.Certified, error] {
	return func(yield func(chain.Certified, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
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
			for last = range c.stream(ctx, c.nodes[node], last) {
				if !yield(last, nil) {
					return
				}
			}
			// If the chain had merely paused, the next block is fresh. If not, the stream held it back.
			if last, err = c.blockAfter(ctx, last); err == nil && c.calendar.age(last.Header()) > c.hedgeAfter {
				c.preferred.CompareAndSwap(node, (node+1)%int32(len(c.nodes)))
			}
		}
	}
}

func (c *Client) blockOrLatest(ctx context.Context, height uint64) (chain.Certified, error) {
	if height == 0 {
		latest, err := c.Latest(ctx)
		if err != nil {
			return latest, err
		}
		height = latest.Header().Height
	}
	return c.Block(ctx, height)
}

// stream yields one node's blocks after last, for as long as they keep pace with the chain, in order and genuine.
func (c *Client) stream(ctx context.Context, n Node, last chain.Certified) iter.Seq[chain.Certified] {
	return func(yield func(chain.Certified) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		patience := c.genesis.BlockInterval.Duration + c.hedgeAfter
		silence := time.AfterFunc(patience, cancel)
		defer silence.Stop()
		left, since := patience, time.Now()
		for block := range c.descendants(ctx, n, last) {
			silence.Stop() // The time that the caller takes is not the node's fault.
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
		}
	}
}

// Follow yields a namespace's blobs in chain order, starting as [Client.Blocks]
// does. It checks every header on the way, so no node can hide a blob from it.
func (c *Client) Follow(ctx context.Context, ns chain.Namespace, from uint64) iter.Seq2[Blob, error] {
	return func(yield func(Blob, error) bool) {
		if _, err := describe(ns, nil); err != nil {
			yield(Blob{}, err)
			return
		}
		lost := make([]time.Duration, len(c.nodes))
		for block, err := range c.Blocks(ctx, from) {
			if err != nil {
				yield(Blob{}, err)
				return
			}
			for i, ref := range block.Header().Blobs {
				if ref.Namespace != ns {
					continue
				}
				if blob, err := c.followedBlob(ctx, block, i, lost); !yield(blob, err) || err != nil {
					return
				}
			}
		}
	}
}

// followedBlob reads a blob for a follower. One that is behind stays with a node only while that is twice as fast as
// full blocks need. Otherwise it turns to the node at which it has lost the least time, which lost counts.
// So a node that is slow, by whatever margin, gets no more of a follower's time than any other.
func (c *Client) followedBlob(ctx context.Context, block chain.Certified, index int, lost []time.Duration) (Blob, error) {
	h, began, node := block.Header(), time.Now(), c.preferred.Load()
	blob, err := c.blob(ctx, block, c.genesis.Receipt(h, index))
	took, enough := time.Since(began), c.genesis.BlockInterval.Duration/time.Duration(2*c.genesis.NewestCharter().MaxBlobs)
	if err == nil && took > enough && c.calendar.at(began).Sub(h.Time) > c.hedgeAfter {
		lost[node] += took
		c.preferred.CompareAndSwap(node, int32(slices.Index(lost, slices.Min(lost))))
	}
	return blob, err
}
