package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

const (
	// resetEvery is how often a client in use sets its [calendar] anew. No clock keeps the chain's pace for ever, and a new era may begin.
	resetEvery = 5 * time.Second
	// goodFor is how long after that no call waits for the next time. An operator needs longer to stop a live chain, give blocks up and restart it.
	goodFor = 2 * resetEvery
)

// calendar says how late it is on the chain, at least, and in which era. It carries the date of a certified block forward on the monotonic clock.
// This machine's date alone will not do: if that is behind, a liar can replay the chain of that time.
type calendar struct {
	told chain.Era // [Config.Era]

	mu       sync.Mutex
	highest  chain.Certified // of the latest era
	line     line            // of that era
	mark     dated
	setAt    time.Time     // since when more than half of the nodes have shown their latest block
	wantedAt time.Time     // when the last call began that waits for the nodes
	asked    []asked       // by node
	changed  chan struct{} // is closed and replaced when one of those three changes

	keepers    int                // how many calls are in [Client.keepCalendar]
	stopAsking context.CancelFunc // ends the asking that they share
}

// asked says when a node was last asked for its last block.
type asked struct {
	at    time.Time // however that ended
	heard time.Time // and gave it, or could not be reached
	live  time.Time // and gave it as the chain's latest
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
		c.highest, c.line, c.mark = b, lineBelow(h), dated{h.Time, now}
	}
	if eraOf(b) > eraOf(c.highest) || eraOf(b) == eraOf(c.highest) && h.Height <= c.line.end() {
		c.line = lineBelow(h)
	}
	if compareBlocks(b, c.highest) <= 0 {
		return
	}
	if before := c.highest.Header(); h.Time > c.mark.carriedTo(now) || h.Time.Sub(before.Time) < h.Elapsed-before.Elapsed {
		c.mark = dated{h.Time, now}
	}
	c.highest = b
}

// note records how the asking of a node has ended that began at a time. Once more than half are live,
// one of them is honest. So the chain was then no further than the highest block, and a later date is put back.
func (c *calendar) note(node int, began time.Time, isHeard, isLive bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.announce()
	a := &c.asked[node]
	if a.at = began; isHeard {
		a.heard = began
	}
	if !isLive {
		return
	}
	a.live = began
	byLive := slices.SortedFunc(slices.Values(c.asked), func(a, b asked) int { return b.live.Compare(a.live) })
	if since := byLive[len(byLive)/2].live; since.After(c.setAt) {
		if date := c.highest.Header().Time; c.mark.carriedTo(since) > date {
			c.mark = dated{date, since}
		}
		c.setAt = since
	}
}

// announce needs the mutex.
func (c *calendar) announce() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// want has every node asked anew for a call that begins at a time, unless the calendar is good. It reports whether it was not.
func (c *calendar) want(began time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if began.Sub(c.setAt) < goodFor {
		return false
	}
	if began.After(c.wantedAt) {
		c.wantedAt = began
		c.announce()
	}
	return true
}

// untilDue returns how long it is until a node is to be asked, unless something changes.
func (c *calendar) untilDue(node int) (_ time.Duration, changed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	untilReset, last := time.Until(c.setAt.Add(resetEvery)), c.asked[node].at
	if c.wantedAt.After(last) {
		return untilReset, c.changed
	}
	return max(untilReset, time.Until(last.Add(lookAfter))), c.changed
}

// serves reports whether a call that began at a time need wait for no node. A stalled node's block may be long past, and a dead one
// may be back at any moment. So short of a live majority every node must have been heard, and that serves no later call.
func (c *calendar) serves(began time.Time) (_ bool, changed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return began.Sub(c.setAt) < goodFor || !slices.ContainsFunc(c.asked, func(a asked) bool { return a.heard.Before(began) }), c.changed
}

// join counts a call among the keepers. The first gets the context for the asking, which lasts until all have left.
func (c *calendar) join(ctx context.Context) (asking context.Context, isFirst bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.keepers++; c.keepers == 1 {
		asking, c.stopAsking = context.WithCancel(context.WithoutCancel(ctx))
	}
	return asking, c.keepers == 1
}

func (c *calendar) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.keepers--; c.keepers == 0 {
		c.stopAsking()
	}
}

// keepCalendar has the nodes asked whenever that is due, until ctx ends. All calls that are under way share the asking,
// and it ends only with the last of them: a node may need longer to answer than any one call has left.
func (c *Client) keepCalendar(ctx context.Context) {
	if len(c.nodes) == 1 {
		return // It has only that node's word, which every block gives.
	}
	if ctx.Err() != nil {
		return
	}
	if asking, isFirst := c.calendar.join(ctx); isFirst {
		for node := range c.nodes {
			go c.keepAsking(asking, node)
		}
	}
	<-ctx.Done()
	c.calendar.leave()
}

func (c *Client) keepAsking(ctx context.Context, node int) {
	for ctx.Err() == nil {
		if wait, changed := c.calendar.untilDue(node); wait > 0 {
			select {
			case <-time.After(wait):
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		began := time.Now()
		bounded, cancel := context.WithTimeout(ctx, c.readTimeout())
		_, isLive, err := c.lastFrom(bounded, c.nodes[node])
		if cancel(); ctx.Err() == nil {
			c.calendar.note(node, began, err == nil || errors.Is(err, errEarlierEra) || isUnreached(err), isLive)
		}
	}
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

// hearingKey has the time at which [Client.hearNodes] was first called, in the context that it returns.
type hearingKey struct{}

// hearNodes keeps the calendar during a call that will believe a block. It comes first,
// so that the time which the other nodes get runs beside any that is lost at a failed one.
func (c *Client) hearNodes(ctx context.Context) (context.Context, context.CancelFunc) {
	if ctx.Value(hearingKey{}) != nil {
		return ctx, func() {}
	}
	began := time.Now()
	ctx, cancel := context.WithCancel(context.WithValue(ctx, hearingKey{}, began))
	isWanted := c.calendar.want(began)
	go func() {
		if !isWanted {
			sleep(ctx, lookAfter) // A short call would only break its requests off.
		}
		c.keepCalendar(ctx)
	}()
	return ctx, cancel
}

// awaitCalendar returns once the calendar serves the call, or the other nodes have had their time. ctx comes from [Client.hearNodes].
func (c *Client) awaitCalendar(ctx context.Context) error {
	began := ctx.Value(hearingKey{}).(time.Time)
	for {
		serves, changed := c.calendar.serves(began)
		left := time.Until(began.Add(c.othersGet()))
		if serves || left <= 0 {
			return nil
		}
		select {
		case <-changed:
		case <-time.After(left):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
