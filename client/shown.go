package client

import (
	"context"
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Until the new era has a block, only a node's status tells of an order. The chain may yet refuse that order, so the client neither
// obeys nor saves it. It only doubts the blocks that the order would give up, until a testimony shows that the chain goes on without it.

// shownOrder is the last order that one node has shown before the client could obey it.
type shownOrder struct {
	chain.Order
	node         string // its address
	isByOperator bool
	isWithdrawn  bool // The rest is kept, so that a liar gains nothing by showing an order on and off.
	kept         *line
	first, last  time.Time // when it was shown
	lackedAt     time.Time // when the node has since shown none
}

// statusFrom returns the status of a node that is not live, and notes any order in it.
func (c *Client) statusFrom(ctx context.Context, n Node) (Status, error) {
	askedAt := time.Now()
	status, err := n.Status(ctx)
	if err != nil {
		return status, err
	}
	if !c.noteShown(ctx, n, status.Order) {
		c.calendar.noteNoOrder(n, askedAt)
	}
	return status, nil
}

// noteShown reports whether a node's order is one that the client may yet have to obey.
func (c *Client) noteShown(ctx context.Context, n Node, o chain.Order) bool {
	if o.Era <= c.calendar.ordered() || c.genesis.ValidateOrder(o) != nil {
		return false
	}
	c.calendar.noteOrder(n, o, o.IsSigned() && c.isByOperator(ctx, n, o))
	return true
}

func (c *calendar) noteOrder(n Node, o chain.Order, isByOperator bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, now := c.shown[n.URL], time.Now()
	if s.Era <= c.ordered() || isByOperator && o.Era > c.lastSigned { // A liar cannot outrun every testimony with new orders.
		if s.first = now; c.testified.asOf.IsZero() { // A new client has asked for a testimony and for this status together.
			s.first = now.Add(-lookAfter)
		}
	}
	if isByOperator {
		c.lastSigned = max(c.lastSigned, o.Era)
	}
	if s.Order != o {
		s.Order, s.kept = o, &line{known: []chain.Ancestor{{Height: o.Height, Hash: o.Hash}}}
	}
	s.node, _ = n.Address() // New has checked it.
	s.isByOperator, s.isWithdrawn, s.last, s.lackedAt = isByOperator, false, now, time.Time{}
	if c.shown[n.URL] = s; c.mayHold(s) {
		c.demanded = now
		c.announce()
	}
}

func (c *calendar) noteNoOrder(n Node, askedAt time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.shown[n.URL]
	s.lackedAt = time.Now()
	if askedAt.After(s.last) { // A slow answer may be older than the order.
		s.isWithdrawn = true
	}
	c.shown[n.URL] = s
}

// mayHold reports whether the chain may be going by an order. A testimony speaks against it only while it is good, since validators
// may get the order later. Anybody can make up an unsigned one, so most nodes can speak against that too. It needs the mutex.
func (c *calendar) mayHold(s shownOrder) bool {
	if asOf := c.testified.asOf; s.isWithdrawn || s.Era <= c.ordered() || !asOf.Before(s.first) && s.last.Sub(asOf) <= goodFor {
		return false
	}
	lacking := 0
	for _, other := range c.shown {
		if s.last.Sub(other.lackedAt) < resetEvery {
			lacking++
		}
	}
	return s.isByOperator || 2*lacking <= len(c.asked)
}

// doubts returns a shown order that may have given a block up, or nil. If headers could prove otherwise, it says where they must begin. It needs the mutex.
func (c *calendar) doubts(b chain.Certified) (by *shownOrder, l *line, from chain.Ancestor) {
	height := b.Header().Height
	for _, s := range c.shown {
		if eraOf(b) >= s.Era || !c.mayHold(s) {
			continue
		} else if height > s.Height {
			return new(s), nil, from
		} else if nearest := s.kept.nearest(height); nearest.Height > height {
			by, l, from = new(s), s.kept, nearest
		} else if nearest.Hash != b.Hash() {
			return new(s), nil, from
		}
	}
	return by, l, from
}

// Doubt names a node and its order, if that is not yet known to be in force, nor to keep a block that the caller has stored.
// [Client.IsProvedBy] or [Client.CheckKept] can end the doubt. It makes no request.
func (c *Client) Doubt(block chain.Certified) error {
	c.calendar.mu.Lock()
	defer c.calendar.mu.Unlock()
	s, _, _ := c.calendar.doubts(block)
	if s == nil {
		return nil
	}
	signature := "without the operator's signature"
	if s.isByOperator {
		signature = "signed"
	}
	return fmt.Errorf("%s has shown an order (era %d, last kept block %d, %s) that may give block %d up, and no quorum has spoken since",
		s.node, s.Era, s.Height, signature, block.Header().Height)
}
