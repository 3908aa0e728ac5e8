package client

import (
	"context"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

const (
	// resetEvery is how often a client in use sets its [calendar] anew. No clock keeps the chain's pace for ever, and a new era may begin.
	resetEvery = 5 * time.Second
	// goodFor is how long after that no call waits for the next time. An operator needs longer to give blocks up, since every node must restart.
	goodFor = 2 * resetEvery
)

// calendar says how late it is on the chain, at least, and in which era. It carries the date of a certified block forward on the monotonic clock.
// This machine's date alone will not do: if that is behind, a liar can replay the chain of that time.
type calendar struct {
	told   chain.Era     // [Config.Era]
	keeper chan struct{} // is full while a call runs [Client.keepCalendar] for all

	mu      sync.Mutex
	highest chain.Certified // of the latest era
	eraFrom uint64          // the lowest height that has been seen in that era
	mark    dated
	setAt   time.Time     // when more than half of the nodes last showed their latest block
	goodAt  time.Time     // the same, or when they last had their time to and did not
	renewed chan struct{} // is closed and replaced when goodAt moves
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
	if c.highest.IsZero() {
		return chain.TimeOf(t)
	}
	return max(chain.TimeOf(t), c.mark.carriedTo(t))
}

// age returns how old a block is, at least.
func (c *calendar) age(h *chain.Header) time.Duration { return c.at(time.Now()).Sub(h.Time) }

// learn takes a certified block from any node. That may be old, so it puts the date back only if it proves that the chain's was set back.
func (c *calendar) learn(b chain.Certified) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h, now := b.Header(), time.Now()
	if c.highest.IsZero() {
		c.highest, c.eraFrom, c.mark = b, h.Height, dated{h.Time, now}
	}
	if eraOf(b) > eraOf(c.highest) || eraOf(b) == eraOf(c.highest) && h.Height < c.eraFrom {
		c.eraFrom = h.Height
	}
	if compareBlocks(b, c.highest) <= 0 {
		return
	}
	if before := c.highest.Header(); h.Time > c.mark.carriedTo(now) || h.Time.Sub(before.Time) < h.Elapsed-before.Elapsed {
		c.mark = dated{h.Time, now}
	}
	c.highest = b
}

// set notes that more than half of the nodes have shown their latest block since a time. One of
// them is honest, so the chain was then no further than the highest block, and a later date is put back.
func (c *calendar) set(since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if date := c.highest.Header().Time; c.mark.carriedTo(since) > date {
		c.mark = dated{date, since}
	}
	c.setAt = time.Now()
	c.renew()
}

// renew needs the mutex.
func (c *calendar) renew() {
	close(c.renewed)
	c.goodAt, c.renewed = time.Now(), make(chan struct{})
}

// giveUpWaiting lets calls go by the calendar as it is for a while, or each would wait for nodes that are down.
func (c *calendar) giveUpWaiting() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.renew()
}

// renewal returns nil if the calendar is good, and otherwise what is closed once it is.
func (c *calendar) renewal() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.goodAt) < goodFor {
		return nil
	}
	return c.renewed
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
			sleep(ctx, lookAfter)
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
	_, err := survey[chain.Certified]{try: try, compare: compareBlocks}.run(ctx, c)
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
// with little or none of its window left. The receipt must have been confirmed.
func (c *Client) isRecent(r chain.Receipt, began time.Time) bool {
	return r.ExpiresAt >= c.calendar.at(began).Add(max(c.genesis.Retention.Duration-c.genesis.RetryWindow()-time.Minute, -c.genesis.ClockBound.Duration))
}

// awaitCalendar returns once the calendar has lately been set, or the other nodes have had their time.
// That counts from now, or from when the caller began to run [Client.keepCalendar].
func (c *Client) awaitCalendar(ctx context.Context, asked time.Time) error {
	renewed := c.calendar.renewal()
	if renewed == nil || len(c.nodes) == 1 {
		return nil
	}
	patience, cancel := context.WithDeadline(ctx, asked.Add(c.othersGet()))
	defer cancel()
	go c.keepCalendar(patience)
	select {
	case <-renewed:
		return nil
	case <-patience.Done():
		if ctx.Err() == nil {
			c.calendar.giveUpWaiting()
		}
		return ctx.Err()
	}
}
