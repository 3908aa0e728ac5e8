package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

const (
	// resetEvery is how often a client in use sets its [calendar] anew. No clock keeps the chain's pace for ever, and a new era may begin.
	resetEvery = 5 * time.Second
	// goodFor is how long after that no call waits for the next time. Validators wait longer than this before they sign in a new era.
	goodFor = 2 * resetEvery
)

// calendar says how late it is on the chain, at least, and in which era. It carries the date of a certified block forward on the monotonic clock.
// This machine's date alone will not do: if that is behind, a Byzantine node can replay the chain of that time.
type calendar struct {
	genesis *chain.Genesis
	told    chain.Era // [Config.Era]
	entries int       // how many of the nodes, from the first, are [Config.Nodes]

	mu           sync.Mutex
	highest      chain.Certified // of the latest era
	line         *line
	belowOrder   *line       // see [calendar.orderedLine]
	isIntroduced atomic.Bool // see [Client.awaitIntroduction]
	mark         dated
	setAt        time.Time     // since when more than half of the nodes have shown their latest block
	wantedAt     time.Time     // when the last call began that waits for the nodes
	asked        []asked       // by node
	testified    testified     // the newest
	demanded     time.Time     // as of when one is wanted
	renewedAt    time.Time     // when [Client.freshen] last asked one node for the next
	lackedOrder  time.Time     // when a node last showed a block whose order could not be verified
	changed      chan struct{} // is closed and replaced when setAt, wantedAt, asked, testified or demanded changes

	shown      map[string]shownOrder // by the node's URL
	lastSigned chain.Era             // the latest of those orders that the operator has signed

	keepers errand // the calls in [Client.keepCalendar]
}

// asked says when a node was last asked for its last block.
type asked struct {
	at    time.Time // however that ended
	heard time.Time // and gave it, or could not be reached
	shown time.Time // and gave it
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

// provedAt returns the chain's date at a time by the last testimony alone, which no word of the nodes puts back.
func (c *calendar) provedAt(t time.Time) chain.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.testified.mark.carriedTo(t)
}

// age returns how old a block is, at least.
func (c *calendar) age(h *chain.Header) time.Duration { return c.at(time.Now()).Sub(h.Time) }

// learn takes a certified block from any node. That may be old, so it puts the date back only if it proves that the chain's was set back.
func (c *calendar) learn(b chain.Certified) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isRetired(b) {
		return
	}
	h, now := b.Header(), time.Now()
	if c.moveLine(b); c.highest.IsZero() {
		c.highest, c.mark = b, dated{h.Time, now}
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
func (c *calendar) note(node int, began time.Time, err error, isLive bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.announce()
	a := &c.asked[node]
	if a.at = began; err == nil || errors.Is(err, errOverruled) {
		a.heard, a.shown = began, began
	} else if isUnreached(err) {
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

// standing is how much a call knows of whether blocks have been given up.
type standing struct {
	isSettled bool // by a live majority or a testimony, which serve later calls too
	mostShown bool // more than half of the nodes have given their last block since the call began, with or without the further archives
	allHeard  bool // each has, or cannot be reached
}

// standingOf returns that of a call that began at a time. A stalled node's block may be long past,
// and a dead one may be back at any moment. So their word serves no later call.
func (c *calendar) standingOf(began time.Time) (_ standing, changed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	haveMostShown := func(nodes []asked) bool {
		shown := 0
		for _, a := range nodes {
			if !a.shown.Before(began) {
				shown++
			}
		}
		return 2*shown > len(nodes)
	}
	return standing{
		isSettled: began.Sub(c.setAt) < goodFor || began.Sub(c.testified.asOf) < goodFor,
		mostShown: haveMostShown(c.asked[:c.entries]) || haveMostShown(c.asked),
		allHeard:  !slices.ContainsFunc(c.asked, func(a asked) bool { return a.heard.Before(began) }),
	}, c.changed
}

// keepCalendar has the nodes asked whenever that is due, until ctx ends. All calls that are under way share the asking,
// and it ends only with the last of them: a node may need longer to answer than any one call has left.
func (c *Client) keepCalendar(ctx context.Context) {
	if ctx.Err() != nil {
		return
	}
	if asking, isFirst := c.calendar.keepers.join(ctx); isFirst {
		for node := range c.nodes {
			go c.keepTestifying(asking, node)
			if len(c.nodes) > 1 { // The only node's word is in every block that it gives.
				go c.keepAsking(asking, node)
			}
		}
	}
	<-ctx.Done()
	c.calendar.keepers.leave()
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
		_, isLive, err := c.tipFrom(bounded, c.nodes[node], func(s Status) bool { return s.CannotCommit != "" || s.State == Stalled })
		if cancel(); ctx.Err() == nil {
			c.calendar.note(node, began, err, isLive)
		}
	}
}

// othersGet is how long the other nodes have to show a later era, before the word of most is believed in a stall.
// It is a second for each, and two at most, so that a request with failed nodes still takes less than three.
func (c *Client) othersGet() time.Duration {
	return time.Duration(min(len(c.nodes)-1, 2)) * time.Second
}

// isRecent reports whether a receipt could answer a post that began at a time. A node could pass off that of an earlier post,
// with little or none of its window left. The receipt must have been confirmed.
func (c *Client) isRecent(r chain.Receipt, began time.Time) bool {
	return c.isRecentAt(r, max(c.calendar.provedAt(began), c.calendar.at(began)))
}

func (c *Client) isRecentAt(r chain.Receipt, date chain.Time) bool {
	ch := c.genesis.CharterAt(r.Height)
	return r.WindowEnd() >= date.Add(max(ch.Retention.Duration-ch.RetryWindow()-time.Minute, -c.genesis.ClockBound.Duration))
}

// requireRecent refuses a receipt that is not recent. If only the testimony speaks against it, it gets a new one: the chain's date may have been set back.
func (c *Client) requireRecent(ctx context.Context, r chain.Receipt, began time.Time) error {
	if c.isRecentAt(r, c.calendar.at(began)) && !c.isRecent(r, began) {
		if err := c.awaitTestimony(ctx, time.Now()); err != nil {
			return err
		}
	}
	if c.isRecent(r, began) {
		return nil
	}
	return fmt.Errorf("the receipt expires at %s: it is for an earlier post, or this machine's clock is far ahead of the chain's", r.ExpiresAt)
}

// hearingKey has the time at which a call began, in the context that [Client.hearNodes] returns.
type hearingKey struct{}

// hearNodes keeps the calendar during a call that will believe a block. It comes first,
// so that the time which the other nodes get runs beside any that is lost at a failed one.
func (c *Client) hearNodes(ctx context.Context) (context.Context, context.CancelFunc) {
	if ctx.Value(hearingKey{}) != nil {
		return ctx, func() {}
	}
	began := beginningOf(ctx, time.Now())
	ctx, cancel := context.WithCancel(context.WithValue(ctx, hearingKey{}, began))
	isWanted := c.calendar.want(began)
	if !c.takesStale(ctx) && c.freshen(context.Background()) { // A read-index request takes longer than a read, so it outlives the call.
		isWanted = true
	}
	go func() {
		if !isWanted {
			sleep(ctx, lookAfter) // A short call would only break its requests off.
		}
		c.keepCalendar(ctx)
	}()
	return ctx, cancel
}

// oneCallKey has the time at which [Client.AsOneCall] was called, in the context that it returns.
type oneCallKey struct{}

// beginningOf returns since when the nodes' word counts for a read that begins at a time.
func beginningOf(ctx context.Context, began time.Time) time.Time {
	if first, ok := ctx.Value(oneCallKey{}).(time.Time); ok && began.Sub(first) <= resetEvery {
		return first
	}
	return began
}

// AsOneCall returns a context for a few reads in a row, and a function to call after the last. In a stall each read that
// needs no testimony waits for a silent node, but these share one wait. A read that begins over 5 s later has its own, since the operator may have given blocks up by then.
func (c *Client) AsOneCall(ctx context.Context) (_ context.Context, done func()) {
	ctx = context.WithValue(ctx, oneCallKey{}, time.Now())
	_, done = c.hearNodes(byCommitment(ctx)) // Only a read that needs a testimony asks for one.
	return ctx, done
}

// byCommitmentKey is in the context of a read whose bytes are right on any branch.
type byCommitmentKey struct{}

func byCommitment(ctx context.Context) context.Context {
	return context.WithValue(ctx, byCommitmentKey{}, true)
}

// takesStale reports whether a call does without a testimony.
func (c *Client) takesStale(ctx context.Context) bool {
	return c.allowStale || ctx.Value(byCommitmentKey{}) != nil
}

// awaitEra returns once a call knows the era, and so which blocks may have been given up. ctx comes from [Client.hearNodes].
func (c *Client) awaitEra(ctx context.Context) error {
	if c.takesStale(ctx) {
		return c.awaitMostNodes(ctx)
	}
	_, err := c.awaitValidators(ctx)
	return err
}

// awaitMostNodes takes the word of most nodes for the era, once the others have had their time. The word of fewer never does.
// A read by commitment is right in any era, so it then goes on without that word.
func (c *Client) awaitMostNodes(ctx context.Context) error {
	began := ctx.Value(hearingKey{}).(time.Time)
	for len(c.nodes) > 1 {
		s, changed := c.calendar.standingOf(began)
		waited := time.Since(began)
		if s.isSettled || (s.mostShown || ctx.Value(byCommitmentKey{}) != nil) && (s.allHeard || waited >= c.othersGet()) {
			break
		}
		var timer <-chan time.Time
		if waited < lookAfter {
			timer = time.After(lookAfter - waited)
		} else if waited < c.othersGet() {
			timer = time.After(c.othersGet() - waited)
		}
		if s.allHeard || waited >= lookAfter {
			c.calendar.demand(began)
		}
		noteLack(ctx, &errNoMajority)
		select {
		case <-changed:
		case <-timer:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", errNoMajority, ctx.Err())
		}
	}
	noteLack(ctx, nil)
	return nil
}
