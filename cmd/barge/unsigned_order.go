package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
)

// A client takes no block of an unsigned order's era unless it is told of that order, and would ask the nodes until its timeout.

var errUnsignedOrder = errors.New("the nodes go by an order that has no signature")

// trustOrderOf takes an unsigned order from the home in whose name the command acts. Whoever loads that home next reports any fault of it.
func (f *clientFlags) trustOrderOf(dir home.Dir) {
	if h, err := home.Load(dir); err == nil {
		if order, err := h.ObeyLastOrder(); err == nil && !order.IsSigned() {
			f.era = max(f.era, uint64(order.Era))
		}
	}
}

// checkOrder ends a command that is still at work, if an unsigned order is why. No single node can make it do so while another answers.
func (f *clientFlags) checkOrder(ctx context.Context, c *client.Client, abandon context.CancelCauseFunc) {
	select {
	case <-ctx.Done():
		return
	case <-time.After(askTimeout):
	}
	g := c.Genesis()
	newest := g.NewestCharter()
	if !c.MayLackOrder() && (f.era == 0 || newest.Number == 0) {
		return
	}
	var order chain.Order
	statuses, failures := askEach(ctx, f, client.Node.Status)
	for i, s := range statuses {
		if failures[i] != nil {
			continue
		} else if s.Order.Era == 0 || s.Order.IsSigned() || order.Era > 0 && s.Order != order {
			return
		}
		order = s.Order
	}
	files := []string{f.checkpoint(g)}
	if f.genesis == "" {
		files = client.DefaultCheckpoints(g, slices.Concat(f.nodes, f.archives))
	}
	switch link := newest.Link(); {
	case uint64(order.Era) > f.era && c.MayLackOrder():
		abandon(fmt.Errorf("%w: if the operator confirms its number, add --settled-through %d", errUnsignedOrder, order.Era))
	case uint64(order.Era) == f.era && len(files) > 0 && newest.Number > 0 && link.Certificate.Era < order.Era && link.Header.Height > order.Height:
		abandon(fmt.Errorf("%w, and that undoes charter %d: delete %s", errUnsignedOrder, newest.Number, strings.Join(files, " ")))
	}
}
