package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
)

// obeyOrderOf gets the signed order that began a block's era, or that of the node's last block. Nothing undoes an order,
// so it takes a verified block of that very era. A later order that the node shows only puts blocks in doubt.
func (c *Client) obeyOrderOf(ctx context.Context, n Node, b Block, v view) error {
	status, err := n.Status(ctx)
	if err != nil {
		return err
	}
	defer c.noteShown(ctx, n, status.Order)
	if status.Order.Era > b.Certificate.Era {
		if last, err := n.shown(ctx, brief, status.Height); err == nil && last.Certificate.Era > b.Certificate.Era && c.obeyOrderIn(ctx, n, status, last, brief) == nil {
			return nil
		}
	}
	return c.obeyOrderIn(ctx, n, status, b, v)
}

// obeyOrderIn obeys that one of a status's orders which began a block's era.
func (c *Client) obeyOrderIn(ctx context.Context, n Node, status Status, b Block, v view) error {
	branch, block, err := c.verifyOnItsBranch(ctx, n, b, v)
	if err != nil {
		return fmt.Errorf("cannot verify block %d, which is of era %d: %v", b.Height, b.Certificate.Era, err)
	}
	o, earlier := status.Order, status.EarlierOrders
	if i := slices.IndexFunc(earlier, func(o chain.Order) bool { return o.Era == eraOf(block) }); i >= 0 && eraOf(block) > c.calendar.ordered() {
		o = earlier[i]
	}
	if o.Era == eraOf(block) && (c.isByOperator(ctx, n, o) || c.catchUpWith(ctx, n, o, earlier) || c.isByReturnedOperator(o, branch, block)) {
		return c.obey(o, earlier)
	}
	if eraOf(block) > c.calendar.ordered() {
		c.calendar.noteLackOfOrder()
	}
	return fmt.Errorf("block %d is of era %d, and the node shows no order for that with the operator's signature; "+
		"if the operator has settled a fork without signing, name the order in Config.Era (--settled-through)", b.Height, b.Certificate.Era)
}

// obeyOrdersBefore is for a block of an era that the client is only told of, and that does not fit its charters. An earlier order may have voided one.
func (c *Client) obeyOrdersBefore(ctx context.Context, n Node, b Block, v view) {
	status, err := n.Status(ctx)
	fits := func(trial *chain.Genesis) bool { _, err := b.verifyAs(trial, v); return err == nil }
	obeyed, _ := c.genesis.Obeyed()
	if err == nil && b.Certificate.Era == c.calendar.told && c.obeyMissed(ctx, n, status.EarlierOrders, obeyed.Era, c.calendar.told, fits) {
		c.checkpoint.keep()
	}
}

// catchUpWith obeys the orders that the client has missed, if that shows a later one to be the operator's.
// A charter that one of them has voided hides the one that names the next operator.
func (c *Client) catchUpWith(ctx context.Context, n Node, last chain.Order, earlier chain.Orders) bool {
	return last.IsSigned() && c.obeyMissed(ctx, n, earlier, c.calendar.ordered(), last.Era, func(trial *chain.Genesis) bool { return trial.VerifyOrder(last) == nil })
}

// obeyMissed obeys the signed orders between two eras, as the client would have in their time, until its charters fit what it has been shown.
// It tries them on a copy first, since each has been replaced.
func (c *Client) obeyMissed(ctx context.Context, n Node, orders chain.Orders, after, before chain.Era, fits func(trial *chain.Genesis) bool) bool {
	missed := slices.DeleteFunc(slices.Clone(orders), func(o chain.Order) bool { return o.Era <= after || o.Era >= before })
	trial := c.genesis.Copy()
	if len(missed) == 0 || trial.Recall(c.genesis.Checkpoint()) != nil {
		return false
	}
	slices.SortFunc(missed, func(a, b chain.Order) int { return cmp.Compare(a.Era, b.Era) })
	for i, o := range missed {
		if ctx.Err() != nil || trial.VerifyOrder(o) != nil {
			break
		}
		trial.Obey(o)
		if _ = c.teachFrom(ctx, n, trial); fits(trial) {
			for _, o := range missed[:i+1] {
				c.genesis.Obey(o)
			}
			_ = c.genesis.Recall(chain.Checkpoint{Genesis: c.genesis.Hash(), Links: trial.Links()}) // They have been verified.
			return true
		}
	}
	return false
}

func (c *Client) isByOperator(ctx context.Context, n Node, o chain.Order) bool {
	if c.genesis.VerifyOrder(o) == nil {
		return true
	}
	_ = c.learnFrom(ctx, n) // A later charter may have another operator.
	return c.genesis.VerifyOrder(o) == nil
}

// obey takes an order that has been verified, and others that have not.
func (c *Client) obey(last chain.Order, others chain.Orders) error {
	c.genesis.Obey(last)
	// A key that has been replaced since may have been stolen.
	earlier := slices.DeleteFunc(slices.Clone(others), func(o chain.Order) bool {
		return o.Era >= last.Era || c.genesis.CharterBefore(o.Era).Operator != c.genesis.NewestCharter().Operator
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
