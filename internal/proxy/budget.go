package proxy

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// roomTimeout is how long a request waits for memory.
const roomTimeout = 5 * time.Second

// budget bounds the bytes of frames that requests hold in memory. They get it in the order in which they came.
type budget struct {
	size  int
	bytes *semaphore.Weighted
}

// newBudget has room for two of the largest payloads, or for four full blocks if that is more, up to a bound.
func newBudget(g *chain.Genesis) *budget {
	size := max(2*chain.MaxPayloadSize, min(4*g.NewestCharter().BlockBytes, 256<<20))
	return &budget{size, semaphore.NewWeighted(int64(size))}
}

// take counts a small frame as a full blob, for the buffers that any request needs.
func (b *budget) take(ctx context.Context, bytes int) (release func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, roomTimeout)
	defer cancel()
	weight := int64(min(max(bytes, chain.MaxBlobSize), b.size))
	if b.bytes.Acquire(ctx, weight) != nil {
		return nil, reply.Refuse(client.ErrOverloaded, "This proxy's memory is taken by other requests. Try again.")
	}
	return func() { b.bytes.Release(weight) }, nil
}
