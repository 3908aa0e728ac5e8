package posts

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// clients has the callback of each request that waits in a pool, which knows them only by number.
type clients struct {
	pool    *pool.Pool
	waiting map[pool.Client]func([]chain.Receipt, error)
	last    pool.Client
}

// open numbers a request. forget cancels the call of done.
func (c *clients) open(done func([]chain.Receipt, error)) (_ pool.Client, forget func()) {
	c.last++
	client := c.last
	c.waiting[client] = done
	return client, func() {
		if _, waits := c.waiting[client]; waits {
			delete(c.waiting, client)
			c.pool.Forget(client)
		}
	}
}

// answer tells those whose requests have ended.
func (c *clients) answer() {
	for _, a := range c.pool.Answers() {
		if done, waits := c.waiting[a.Client]; waits {
			delete(c.waiting, a.Client)
			done(a.Receipts, a.Err)
		}
	}
}
