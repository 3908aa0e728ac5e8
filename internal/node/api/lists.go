package api

import "github.com/barge-chain/barge/internal/node/api/fair"

// lists is the memory that a request keeps from one turn to the next, such as a block's receipts.
// While it waits it has no room for an answer, so only the number of connections would bound that memory.
type lists struct {
	unclaimed int // bytes
	claims    []*fair.Claim
}

// carry says that the request keeps so many more entries until it ends. One that ends within its turn pays nothing for them.
func (c *connection) carry(entries int) { c.lists.unclaimed += entries * entryBytes }

// claimLists reports whether the request may wait with what it carries.
func (c *connection) claimLists() bool {
	if c.lists.unclaimed <= freeListBytes {
		return true
	}
	claim := c.limits.listBytes.TakeFromLarger(c.client(), c.lists.unclaimed, c.evict)
	if claim != nil {
		c.lists = lists{claims: append(c.lists.claims, claim)}
	}
	return claim != nil
}

// finish gives back all that a request has taken.
func (c *connection) finish() {
	c.rest()
	for _, claim := range c.lists.claims {
		claim.Release()
	}
	c.lists = lists{}
}
