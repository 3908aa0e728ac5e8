package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
)

// Wait is the validators that cannot prove their signing records current, as after a reboot, and whose answers they lack.
type Wait struct {
	Missing []string       `json:"missing" doc:"The validators that must answer, unless the operator runs barge resume"`
	Starts  []WaitingStart `json:"starts" doc:"The validators that wait, as far as this one knows"`

	Followers []string `json:"followers,omitempty" doc:"The remembered followers that have not been heard, while those that have are not over half"`

	Restored bool       `json:"restored,omitempty" doc:"Too many validators were restored, and a node that may have later blocks is absent. So barge resume is refused"`
	Locked   chain.Hash `json:"locked,omitzero" doc:"The hash of the next block, if the validators are locked on one. It may have receipts already"`
}

// WaitingStart names one run of a validator's process.
type WaitingStart struct {
	Name  string `json:"name"`
	Nonce string `json:"nonce" doc:"16 hex digits, drawn anew at each start"`
}

// NewWait describes the wait that an order would end.
func NewWait(g *chain.Genesis, order chain.Resume) *Wait {
	w := &Wait{Missing: append([]string{}, g.CharterInForce().Names(order.Without)...)}
	for _, s := range order.Starts {
		var one chain.Set
		one.Add(s.Validator)
		w.Starts = append(w.Starts, WaitingStart{strings.Join(g.CharterInForce().Names(one), ""), fmt.Sprintf("%016x", s.Nonce)})
	}
	return w
}

// Order is the inverse of [NewWait]. The order has no signature yet.
func (w *Wait) Order(g *chain.Genesis) (order chain.Resume, err error) {
	if order.Without, err = g.CharterInForce().Named(w.Missing...); err != nil {
		return order, err
	}
	for _, s := range w.Starts {
		named, err := g.CharterInForce().Named(s.Name)
		if err != nil {
			return order, err
		}
		start := chain.Start{Validator: slices.Collect(named.All())[0]}
		if _, err := fmt.Sscanf(s.Nonce, "%x", &start.Nonce); err != nil {
			return order, fmt.Errorf("the nonce of %s: %w", s.Name, err)
		}
		order.Starts = append(order.Starts, start)
	}
	return order, nil
}

// Resume gives a validator the operator's order to go on, which it passes to the others. It returns before the order has had its effect.
func (n Node) Resume(ctx context.Context, order chain.Resume) error {
	_, err := decode[Status](n.do(ctx, http.MethodPost, "/v1/resume", rawBytes(), order.Append(nil)))
	return err
}
