package client

import (
	"context"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

// resetEvery is how often a client in use sets its [calendar] anew, since no clock keeps the chain's pace for ever.
const resetEvery = time.Minute

// calendar says how late it is on the chain, at least. It carries the date of a certified block forward on the monotonic clock.
// This machine's date alone will not do: if that is behind, a liar can replay the chain of that time.
type calendar struct {
	keeper chan struct{} // is full while a call runs [Client.keepCalendar] for all
	isSet  chan struct{} // is closed once more than half of the nodes have shown their latest block

	mu      sync.Mutex
	highest *chain.Header
	mark    dated
	setAt   time.Time
}

// dated is the chain's date at a moment.
type dated struct {
	date   chain.Time
	moment time.Time
}

func (d dated) carriedTo(t time.Time) chain.Time { return d.date.Add(t.Sub(d.moment)) }

// at returns the chain's date at a time, or this machine's if that is later.
func (c *calendar) at(t time.Time) chain.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.highest == nil {
		return chain.TimeOf(t)
	}
	return max(chain.TimeOf(t), c.mark.carriedTo(t))
}

// age returns how old a block is, at least.
func (c *calendar) age(h *chain.Header) time.Duration { return c.at(time.Now()).Sub(h.Time) }

// learn takes a certified block from any node. That may be old, so it puts the date back only if it proves that the chain's was set back.
func (c *calendar) learn(h *chain.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.highest != nil && h.Height <= c.highest.Height {
		return
	}
	now := time.Now()
	if c.highest == nil || h.Time > c.mark.carriedTo(now) || h.Time.Sub(c.highest.Time) < h.Elapsed-c.highest.Elapsed {
		c.mark = dated{h.Time, now}
	}
	c.highest = h
}

// set notes that more than half of the nodes have shown their latest block since a time. One of
// them is honest, so the chain was then no further than the highest block, and a later date is put back.
func (c *calendar) set(since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mark.carriedTo(since) > c.highest.Time {
		c.mark = dated{c.highest.Time, since}
	}
	if c.setAt.IsZero() {
		close(c.isSet)
	}
	c.setAt = time.Now()
}

func (c *calendar) untilReset() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Until(c.setAt.Add(resetEvery))
}

// keepCalendar sets the calendar whenever that is due, until ctx ends. Of the calls that are under way, one does it for all.
func (c *Client) keepCalendar(ctx context.Context) {
	if len(c.nodes) == 1 {
		return // It has only that node's word, which every block gives.
	}
	select {
	case c.calendar.keeper <- struct{}{}:
		defer func() { <-c.calendar.keeper }()
	case <-ctx.Done():
		return
	}
	for ctx.Err() == nil {
		if wait := c.calendar.untilReset(); wait > 0 {
			sleep(ctx, wait)
		} else if c.setCalendar(ctx) != nil {
			sleep(ctx, maxPause)
		}
	}
}

// setCalendar asks all nodes for their latest block, until more than half have given it or a read's time is up.
func (c *Client) setCalendar(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.readTimeout())
	defer cancel()
	try := func(ctx context.Context, n Node) (chain.Certified, error) {
		block, err := c.latestFrom(ctx, n)
		_ = c.learnLastBlock(ctx, n, err) // That may be long past, so it does not count toward the half.
		return block, err
	}
	began := time.Now()
	_, err := survey[chain.Certified]{try: try, height: heightOf}.run(ctx, c)
	if err == nil {
		c.calendar.set(began)
	}
	return err
}

// othersGet is how long the other nodes have to show a later date, before one node's is believed.
// It is a second for each, and two at most, so that a request with failed nodes still takes less than three.
func (c *Client) othersGet() time.Duration {
	return time.Duration(min(len(c.nodes)-1, 2)) * time.Second
}

// isRecent reports whether a receipt could answer a post that began at a time. A node could pass off that of an earlier post,
// with little or none of its window left. The receipt must have been confirmed, and the call must run [Client.keepCalendar].
func (c *Client) isRecent(r chain.Receipt, began time.Time) bool {
	return r.ExpiresAt >= c.calendar.at(began).Add(max(c.genesis.Retention.Duration-c.genesis.RetryWindow()-time.Minute, -c.genesis.ClockBound.Duration))
}

// awaitCalendar returns once the calendar has been set, or the other nodes have had their time since a call began.
func (c *Client) awaitCalendar(ctx context.Context, began time.Time) error {
	patience, cancel := context.WithDeadline(ctx, began.Add(c.othersGet()))
	defer cancel()
	select {
	case <-c.calendar.isSet:
		return nil
	case <-patience.Done():
		return ctx.Err()
	}
}
