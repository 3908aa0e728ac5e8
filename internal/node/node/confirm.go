package node

import (
	"crypto/rand"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

// gatherFor is how long requests are gathered for one confirmation, so that no number of them keeps the loop busy.
const gatherFor = 20 * time.Millisecond

// confirming carries the API's questions whether the node is current to the replica, and its answers back.
type confirming struct {
	mu        sync.Mutex
	gathering chan struct{} // for the requests that the replica has not been told of; nil if there are none

	confirmed []chan struct{} // only on the loop
}

func (n *node) Confirm() <-chan struct{} {
	c := &n.confirming
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gathering == nil {
		c.gathering = make(chan struct{})
		time.AfterFunc(gatherFor, func() { n.call(n.inquire) })
	}
	return c.gathering
}

// inquire runs on the loop. It draws the nonce after the last of its requests has come.
func (n *node) inquire() {
	c := &n.confirming
	c.mu.Lock()
	gathered := c.gathering
	c.gathering = nil
	c.mu.Unlock()
	var nonce chain.Hash
	rand.Read(nonce[:])
	n.replica.Confirm(nonce, func() { c.confirmed = append(c.confirmed, gathered) })
}

// announce must be called after the replica's status is published, so that whoever wakes finds the confirmed registry.
func (c *confirming) announce() {
	for _, gathered := range c.confirmed {
		close(gathered)
	}
	c.confirmed = nil
}
