package node

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// gatherEvery is the least time between two confirmations, so that no number of requests keeps the loop busy.
	gatherEvery = 10 * time.Millisecond
	// maxNonces bounds what clients can add to one, which matters only while the loop is stuck.
	maxNonces = 4096
)

// confirming carries the API's questions whether the node is current to the replica, and its answers back.
type confirming struct {
	mu        sync.Mutex
	gathering *gathered // the requests that the replica has not been told of; nil if there are none
	toldAt    time.Time // of the last ones

	confirmed []*gathered // only on the loop
}

// gathered is the requests that share one confirmation.
type gathered struct {
	nonces []chain.Hash // of those clients that check it for themselves
	done   chan struct{}
	// Those may read the rest once done is closed.
	tree      chain.Tree
	testimony chain.Testimony
}

// gather needs the mutex.
func (n *node) gather() *gathered {
	c := &n.confirming
	if c.gathering == nil {
		c.gathering = &gathered{done: make(chan struct{})}
		time.AfterFunc(max(gatherEvery-time.Since(c.toldAt), time.Microsecond), func() { n.call(n.askReadIndex) })
	}
	return c.gathering
}

func (n *node) Confirm() <-chan struct{} {
	n.confirming.mu.Lock()
	defer n.confirming.mu.Unlock()
	return n.gather().done
}

func (n *node) Testify(ctx context.Context, nonce chain.Hash) (chain.Testimony, bool) {
	if ctx.Err() != nil {
		return chain.Testimony{}, false
	}
	n.confirming.mu.Lock()
	g := n.gather()
	leaf := len(g.nonces)
	if leaf < maxNonces {
		g.nonces = append(g.nonces, nonce)
	}
	if n.confirming.mu.Unlock(); leaf == maxNonces {
		return chain.Testimony{}, false
	}
	select {
	case <-g.done:
		return g.testimony.Behind(g.tree.Path(leaf)), true
	case <-ctx.Done():
		return chain.Testimony{}, false
	}
}

// askReadIndex runs on the loop. It draws its own nonce after the last of its requests has come.
func (n *node) askReadIndex() {
	c := &n.confirming
	c.mu.Lock()
	g := c.gathering
	c.gathering, c.toldAt = nil, monotonic.Now()
	c.mu.Unlock()
	var nonce chain.Hash
	rand.Read(nonce[:])
	g.tree = chain.NewTree(append(g.nonces, nonce))
	patience := timing.ReadPatience(n.home.Genesis.BlockInterval.Duration)
	if len(g.nonces) > 0 {
		patience = timing.TestimonyPatience
	}
	n.replica.Confirm(g.tree.Root(), patience, func(t chain.Testimony) { g.testimony, c.confirmed = t, append(c.confirmed, g) })
}

// announce must be called after the replica's status is published, so that whoever wakes finds the confirmed registry.
func (c *confirming) announce() {
	for _, g := range c.confirmed {
		close(g.done)
	}
	c.confirmed = nil
}
