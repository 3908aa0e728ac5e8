package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

// A path does not cover a blob's mark, so a node could leave that out of a receipt. Only blobs of ordered namespaces have one.
// So a path is enough if the block's registry shows that the namespace is not ordered. Otherwise a receipt takes the section.

// registryWithin is how long a node gets to give its registry, and how often one is asked.
const registryWithin = 4 * time.Second

// orderedNames is what the client knows of one registry's ordered namespaces.
type orderedNames struct {
	mu       sync.Mutex
	registry chain.Hash
	names    []chain.Namespace
	askedAt  time.Time
}

// mayHaveMarks reports whether a namespace may be ordered in a block. It makes no caller wait: if it lacks the block's registry, it asks a node for later calls.
func (c *Client) mayHaveMarks(ctx context.Context, n Node, h *chain.Header, ns chain.Namespace) bool {
	if h.Version < chain.Version4 {
		return false
	}
	o := &c.ordered
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.registry.IsZero() {
		o.registry, o.names = c.genesis.FirstRegistry.Hash(), c.genesis.FirstRegistry.Ordered
	}
	if o.registry == h.Registry.InForce {
		return slices.Contains(o.names, ns)
	}
	if time.Since(o.askedAt) >= registryWithin {
		o.askedAt = time.Now()
		go o.learn(context.WithoutCancel(ctx), n, h.Registry.InForce)
	}
	return true
}

// learn takes a node's registry if it has a hash.
func (o *orderedNames) learn(ctx context.Context, n Node, hash chain.Hash) {
	ctx, cancel := context.WithTimeout(ctx, registryWithin)
	defer cancel()
	described, err := n.Namespaces(ctx)
	if err != nil {
		return
	}
	if r, err := described.Registry(); err == nil && r.Hash() == hash {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.registry, o.names = hash, r.Ordered
	}
}
