package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// obeyOrderOf gets the signed order that began a block's era, or a later one.
func (c *Client) obeyOrderOf(ctx context.Context, n Node, b Block) error {
	status, err := n.Status(ctx)
	if err != nil {
		return err
	}
	if c.hasSignedOrder(ctx, n, status) && status.Order.Era >= b.Certificate.Era {
		return c.obey(status)
	}
	if branch, block, err := c.verifyOnItsBranch(ctx, n, b); err == nil && c.isByReturnedOperator(status.Order, branch, block) {
		return c.obey(status)
	} else if err == nil && eraOf(block) > c.calendar.ordered() {
		c.calendar.noteLackOfOrder()
	}
	return fmt.Errorf("block %d is of era %d, and the node shows no order for that with the operator's signature; "+
		"if the operator has settled a fork without signing, name the order in Config.Era (--settled-through)", b.Height, b.Certificate.Era)
}

// hasSignedOrder reports whether the operator has signed a node's last order. If need be it obeys those that the client has missed,
// as it would have in their time: a charter that one of them has voided hides the one that names the next operator.
func (c *Client) hasSignedOrder(ctx context.Context, n Node, status Status) bool {
	last := status.Order
	isSigned := c.isByOperator(ctx, n, last)
	for _, o := range slices.SortedFunc(slices.Values(status.EarlierOrders), func(a, b chain.Order) int { return cmp.Compare(a.Era, b.Era) }) {
		if isSigned || !last.IsSigned() || o.Era >= last.Era || ctx.Err() != nil {
			break
		} else if o.Era <= c.calendar.ordered() {
			continue
		} else if c.genesis.VerifyOrder(o) != nil {
			break
		}
		c.genesis.Obey(o)
		isSigned = c.isByOperator(ctx, n, last)
	}
	return isSigned
}

func (c *Client) isByOperator(ctx context.Context, n Node, o chain.Order) bool {
	if c.genesis.VerifyOrder(o) == nil {
		return true
	}
	_ = c.learnFrom(ctx, n) // A later charter may have another operator.
	return c.genesis.VerifyOrder(o) == nil
}

// obey takes a status whose last order has been verified.
func (c *Client) obey(status Status) error {
	c.genesis.Obey(status.Order)
	// A key that has been replaced since may have been stolen.
	earlier := slices.DeleteFunc(status.EarlierOrders, func(o chain.Order) bool {
		return o.Era >= status.Order.Era || c.genesis.CharterBefore(o.Era).Operator != c.genesis.NewestCharter().Operator
	})
	defer c.checkpoint.keep()
	return c.genesis.Recall(chain.Checkpoint{Genesis: c.genesis.Hash(), Orders: earlier})
}

// MayLackOrder reports whether some quorum has signed a block of an era whose order the client cannot verify, and no testimony speaks against it.
// Any stored block may then have been given up, whatever [Client.IsOverruled] says. It makes no request.
func (c *Client) MayLackOrder() bool {
	c.calendar.mu.Lock()
	defer c.calendar.mu.Unlock()
	return c.calendar.lackedOrder.Sub(c.calendar.testified.asOf) > goodFor
}

func (c *calendar) noteLackOfOrder() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lackedOrder = time.Now()
}

// ordered returns the latest era whose blocks may be believed.
func (c *calendar) ordered() chain.Era {
	order, _ := c.genesis.Obeyed()
	return max(c.told, order.Era)
}

// isOnlyTold reports whether no order of an era has been verified.
func (c *calendar) isOnlyTold(era chain.Era) bool {
	order, _ := c.genesis.Obeyed()
	return era > order.Era
}
