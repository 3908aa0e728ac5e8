package pool

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// hasBacklog reports whether more large posts wait here than a turn fetches on request, payloads apart.
// Their backups would then take the links from the shards, and so make the backlog last longer.
func (c *contents) hasBacklog(charter *chain.Charter, w World) bool {
	left := max(w.Shares().Capacity()/4, modestMemory)
	if !order.IsWide(charter) || c.memory <= left {
		return false
	}
	count := 0
	for _, post := range c.posts {
		if !post.pieces && post.isLarge(charter) {
			left, count = left-post.weight, count+1
		}
	}
	return left < 0 && count > 1
}

// isLarge reports whether a post's bytes cost enough to be kept track of. Those of a batch of many tiny blobs do not.
// It must be offered to every proposer, or it would miss the heights at which a batch has its turn.
func (p *Post) isLarge(charter *chain.Charter) bool {
	if p.weight > modestMemory && !order.IsBulk(charter, p.refs, false) {
		return false
	}
	return order.HasBulk(charter) && !order.IsCarried(charter, p.refs) && !p.refs[0].IsDocument() && !p.isOrdered()
}

// isBacklog reports whether a post is part of that backlog. A burst within a share is not, unless it is large and blocks are full.
// Nor is the only post of a namespace, if the others have far more waiting.
func (c *contents) isBacklog(charter *chain.Charter, w World, r Ranked) bool {
	waiting := c.namespaces[r.Pooled.source.namespace]
	isAlone := waiting == r.Pooled.weight && 2*waiting*len(c.namespaces) <= c.weight
	return r.Pooled.isLarge(charter) && !r.Pooled.pieces && !isAlone && (!r.Reserved() || waiting > modestMemory && w.Shares().HasBacklog())
}
