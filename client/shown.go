package client

import (
	"context"
	"errors"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Until the new era has a block, only a node's status tells of an order. The chain may yet refuse that order, so the client neither
// obeys nor saves it. It only doubts the blocks that the order would give up, until a testimony shows that the chain goes on without it.

var errInDoubt = errors.New("a node shows an order that would give it up, and no quorum has spoken since")

// shownOrder is the last order that one node has shown before the client could obey it.
type shownOrder struct {
	chain.Order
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
	if o := status.Order; o.Era > c.calendar.ordered() && c.genesis.ValidateOrder(o) == nil {
		c.calendar.noteOrder(n, o, o.IsSigned() && c.isByOperator(ctx, n, o))
	} else {
		c.calendar.noteNoOrder(n, askedAt)
	}
	return status, nil
}

func (c *calendar) noteOrder(n Node, o chain.Order, isByOperator bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, now := c.shown[n.URL], time.Now()
	if s.Era <= c.ordered() || isByOperator && o.Era > c.lastSigned { // A liar cannot outrun every testimony with new orders.
		s.first = now
	}
	if isByOperator {
		c.lastSigned = max(c.lastSigned, o.Era)
	}
	if s.Order != o {
		s.Order, s.kept = o, &line{known: []chain.Ancestor{{Height: o.Height, Hash: o.Hash}}}
	}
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

// doubts reports whether a shown order may have given a block up. If headers could prove otherwise, it says where they must begin. It needs the mutex.
func (c *calendar) doubts(b chain.Certified) (_ bool, l *line, from chain.Ancestor) {
	height := b.Header().Height
	for _, s := range c.shown {
		if eraOf(b) >= s.Era || !c.mayHold(s) {
			continue
		} else if height > s.Height {
			return true, nil, from
		} else if nearest := s.kept.nearest(height); nearest.Height > height {
			l, from = s.kept, nearest
		} else if nearest.Hash != b.Hash() {
			return true, nil, from
		}
	}
	return l != nil, l, from
}

// IsInDoubt reports whether a node shows an order that is not yet known to be in force, nor to keep a block that the caller has stored.
// [Client.IsProvedBy] or [Client.CheckKept] can end the doubt. It makes no request.
func (c *Client) IsInDoubt(block chain.Certified) bool {
	c.calendar.mu.Lock()
	defer c.calendar.mu.Unlock()
	isInDoubt, _, _ := c.calendar.doubts(block)
	return isInDoubt
}
