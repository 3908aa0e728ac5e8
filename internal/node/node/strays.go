package node

import (
	"context"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// callStrays takes the operator's order to a validator that still goes by a network key which that order has voided.
// No node admits such a key, so it cannot ask. But its forwards name the key, and a node that dials that has it as a guest.
func (n *node) callStrays(ctx context.Context) error {
	called := map[chain.PublicKey]bool{}
	for n.order.IsSigned() && sleep(ctx, gossipEvery) {
		n.locator.mu.Lock()
		contacts, peers := n.locator.book.ContactsUnder(n.charter(), n.home.Contacts(), n.home.Twins()), slices.Clone(n.locator.book.Peers())
		n.locator.mu.Unlock()
		for _, c := range contacts {
			named := n.network.Successor(c.Key)
			if _, isKnown := n.home.Charter().NameOf(named); named == c.Key || isKnown { // The replica dials that.
				continue
			}
			if isBack := slices.Contains(peers, c.Key); isBack && called[named] {
				n.network.Hangup(named)
				delete(called, named)
			} else if !isBack && !called[named] {
				c.Key, called[named] = named, true
				n.network.Dial(c)
			}
		}
	}
	return nil
}
