package posts

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// clients has the callback of each request that waits in a pool, which knows them only by number.
type clients struct {
	pool     *pool.Pool
	waiting  map[pool.Client]func([]chain.Receipt, error)
	watching map[pool.Client]func() // see [pool.Request.Released]
	last     pool.Client
}

// open numbers a request. forget cancels the call of done.
func (c *clients) open(r pool.Request, done func([]chain.Receipt, error)) (_ pool.Client, forget func()) {
	c.last++
	client := c.last
	if c.waiting[client] = done; r.Released != nil {
		c.watching[client] = r.Released
	}
	return client, func() {
		if _, waits := c.waiting[client]; waits {
			delete(c.waiting, client)
			c.pool.Forget(client)
		}
	}
}

// answer tells those whose requests have ended. Releases come first, so that a client who has its answer finds its room free.
func (c *clients) answer() {
	for _, client := range c.pool.Released() {
		released := c.watching[client]
		delete(c.watching, client)
		released()
	}
	for _, a := range c.pool.Answers() {
		if done, waits := c.waiting[a.Client]; waits {
			delete(c.waiting, a.Client)
			done(a.Receipts, a.Err)
		}
	}
}
