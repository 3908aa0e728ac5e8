package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
)

// A certificate says nothing of how long ago it was made, or of what has happened since. So a client draws a nonce, and any node
// has a quorum sign it with how far they are. That proves a block to be the latest, whatever the clocks say and however many nodes lie.

var (
	errNoTestimony = errors.New("no node has shown a quorum's word of how far the chain is (while it has no quorum, only stale reads and reads by commitment work)")
	errNoMajority  = errors.New("no node has shown a quorum's word of how far the chain is, and no more than half have shown their last block (in an outage, name only nodes that answer)")
)

// testified is a block beyond which nothing had been committed at some time.
type testified struct {
	asOf  time.Time // when the nonce was drawn
	wall  time.Time // the same, by the wall clock alone
	block chain.Certified
	mark  dated
}

// testify has a node prove its latest block.
func (c *Client) testify(ctx context.Context, n Node) error {
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	asOf, nonce := time.Now(), chain.Hash{}
	rand.Read(nonce[:])
	answer, err := decode[Testimony](n.get(ctx, "/v1/testimony/"+nonce.String()+"?blobs=none"))
	if err == nil {
		err = c.prepareFor(ctx, n, answer.Block, brief)
	}
	if err != nil {
		return err
	}
	block, err := answer.VerifyBrief(c.genesis, nonce)
	if err != nil {
		return err
	}
	c.calendar.learn(block)
	c.checkpoint.keep()
	// A Byzantine node may have held it back, so the block is taken to be no younger than a read's would be.
	arrived := asOf.Add(min(time.Since(asOf), c.readTimeout()))
	c.calendar.take(testified{asOf, asOf.Round(0), block, dated{block.Header().Time, arrived}})
	return nil
}

func (c *calendar) take(t testified) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.asOf.After(c.testified.asOf) {
		c.testified = t
		c.announce()
	}
}

// demand has every node asked for a testimony, until one is as of a time or later.
func (c *calendar) demand(since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if since.After(c.demanded) {
		c.demanded = since
		c.announce()
	}
}

// countSleep ages the testimony by any time for which the machine was suspended, since the monotonic clock then stands still.
// A step of the wall clock looks the same, and costs one more testimony. It needs the mutex.
func (c *calendar) countSleep() {
	t := &c.testified
	if slept := time.Since(t.wall) - time.Since(t.asOf); !t.asOf.IsZero() && slept > time.Second {
		t.asOf, t.wall = t.asOf.Add(-min(slept, goodFor)), t.wall.Add(slept-min(slept, goodFor))
		c.announce()
	}
}

func (c *calendar) lacksTestimony() (_ bool, changed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.countSleep()
	return c.testified.asOf.Before(c.demanded), c.changed
}

// testifiedSince returns the block of a testimony that is as of a time or later, or the zero value.
func (c *calendar) testifiedSince(since time.Time) (_ chain.Certified, changed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.countSleep(); c.testified.asOf.Before(since) {
		return chain.Certified{}, c.changed
	}
	return c.testified.block, c.changed
}

func (c *Client) keepTestifying(ctx context.Context, node int) {
	for ctx.Err() == nil {
		if lacks, changed := c.calendar.lacksTestimony(); !lacks {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		} else if c.testify(ctx, c.nodes[node]) != nil {
			sleep(ctx, lookAfter)
		}
	}
}

// freshen has the testimony renewed before it is too old, so that a busy reader waits for none. It asks only the preferred node at first.
// It reports whether all are to be asked, which takes a call in [Client.keepCalendar].
func (c *Client) freshen(ctx context.Context) (asksAll bool) {
	now := time.Now()
	c.calendar.demand(now.Add(-(resetEvery + goodFor) / 2))
	if asksAll, _ = c.calendar.lacksTestimony(); !asksAll && c.calendar.claimRenewal(now) {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, goodFor-resetEvery)
			defer cancel()
			_ = c.testify(ctx, c.nodes[c.preferred.Load()]) // If it fails, a later call asks all.
		}()
	}
	return asksAll
}

// claimRenewal reports whether a renewal is due, and lets only one caller make it.
func (c *calendar) claimRenewal(now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.testified.asOf) < resetEvery || now.Sub(c.renewedAt) < resetEvery {
		return false
	}
	c.renewedAt = now
	return true
}

// keepFresh calls [Client.freshen] for as long as a stream lasts.
func (c *Client) keepFresh(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, lookAfter) {
		c.freshen(ctx)
	}
}

// hearValidators is [Client.hearNodes] for a call that will believe a receipt. It has the testimony renewed before that is too old, so a busy client waits for none.
func (c *Client) hearValidators(ctx context.Context) (context.Context, context.CancelFunc) {
	c.calendar.demand(time.Now().Add(-resetEvery))
	ctx, stop := c.hearNodes(ctx)
	if lacks, _ := c.calendar.lacksTestimony(); lacks {
		go c.keepCalendar(ctx)
	}
	return ctx, stop
}

// renewTestimony has one at hand until ctx ends, for a call that may get none when it needs it. ctx comes from [Client.hearValidators].
func (c *Client) renewTestimony(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, lookAfter) {
		c.calendar.demand(time.Now().Add(-resetEvery))
	}
}

// AwaitQuorum returns once the client has a testimony from the last ten seconds, or at once with [Config.AllowStale].
// It is for a caller that has stored blocks: [Client.IsOverruled] then knows of every order under which the chain has gone on.
func (c *Client) AwaitQuorum(ctx context.Context) error {
	if c.takesStale(ctx) {
		return nil
	}
	ctx, stop := c.hearNodes(ctx)
	defer stop()
	_, err := c.awaitValidators(ctx)
	return err
}

// awaitValidators returns the latest era, once a testimony is at most [goodFor] old. It shows the date by which a receipt is judged, and the era by which its block is.
func (c *Client) awaitValidators(ctx context.Context) (chain.Era, error) {
	for {
		since := time.Now().Add(-goodFor)
		if block, _ := c.calendar.testifiedSince(since); !block.IsZero() {
			began, _ := ctx.Value(hearingKey{}).(time.Time)
			err := c.awaitIntroduction(ctx, began)
			return c.calendar.era(), err
		}
		if err := c.awaitTestimony(ctx, since); err != nil {
			return 0, err
		}
	}
}

// confirmInEra has a receipt confirmed, and returns the era in which that holds now. A node can draw either step out until the operator has given blocks up.
func (c *Client) confirmInEra(ctx context.Context, confirm func() error) (chain.Era, error) {
	for {
		era, err := c.awaitValidators(ctx)
		if err != nil {
			return 0, err
		}
		if err := confirm(); err != nil {
			return 0, err
		}
		if now, err := c.awaitValidators(ctx); err != nil || now == era {
			return era, err
		}
	}
}

// awaitTestimony returns once there is one that is as of a time or later. ctx comes from [Client.hearNodes].
func (c *Client) awaitTestimony(ctx context.Context, since time.Time) error {
	for c.calendar.demand(since); ; {
		block, changed := c.calendar.testifiedSince(since)
		if !block.IsZero() {
			noteLack(ctx, nil)
			return nil
		}
		lack := cmp.Or(c.genesis.NewestCharter().CheckVersion(), errNoTestimony) // This release can verify no testimony under a later version.
		noteLack(ctx, &lack)
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", lack, ctx.Err())
		}
	}
}
