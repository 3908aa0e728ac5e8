package proxy

import (
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/connector/records"
	"github.com/barge-chain/barge/internal/node/reply"
)

// roomTimeout is how long a request waits for memory.
const roomTimeout = 5 * time.Second

var errNoMemory = reply.Refuse(client.ErrOverloaded, "This proxy's memory is taken by other requests. Try again.")

// budget bounds the bytes of frames that requests hold in memory. They get it in the order in which they came.
type budget struct {
	genesis *chain.Genesis
	kind    records.Rooms
	bytes   *semaphore.Weighted // of mostBudget, of which the budget itself holds all but its size

	resizing sync.Mutex
	size     int

	overdraft sync.Mutex // see [chargedBody.extend]
}

const mostBudget = 256 << 20

// Records take room of two kinds.
const forSmallPosts, forPosts records.Rooms = 1, 2

func newBudget(g *chain.Genesis, kind records.Rooms) *budget {
	b := &budget{genesis: g, kind: kind, bytes: semaphore.NewWeighted(mostBudget), size: mostBudget}
	b.follow()
	return b
}

// follow makes room for two of the largest payloads, or for four full blocks if that is more, and returns the size.
// After a charter has made blocks smaller, the budget shrinks once enough of it is free.
func (b *budget) follow() int {
	block := max(b.genesis.CharterInForce().BlockBytes, b.genesis.NewestCharter().BlockBytes)
	size := max(2*chain.MaxPayloadSize, min(4*block, mostBudget))
	b.resizing.Lock()
	defer b.resizing.Unlock()
	if size > b.size {
		b.bytes.Release(int64(size - b.size))
		b.size = size
	} else if size < b.size && b.bytes.TryAcquire(int64(b.size-size)) {
		b.size = size
	}
	return size
}

func (b *budget) take(ctx context.Context, bytes int) (release func(), _ error) {
	return b.takeFor(ctx, bytes, nil)
}

// takeFor waits for room, which a record gets before the later ones of its log. It counts a small frame as a full blob, for the buffers that any request needs.
func (b *budget) takeFor(ctx context.Context, bytes int, seat *records.Seat) (release func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, roomTimeout)
	defer cancel()
	weight := int64(min(max(bytes, chain.MaxBlobSize), b.follow()))
	try, wait := func() bool { return b.bytes.TryAcquire(weight) }, func(ctx context.Context) bool { return b.bytes.Acquire(ctx, weight) == nil }
	if !seat.Await(ctx, b.kind, try, wait) {
		return nil, errNoMemory
	}
	return func() { b.bytes.Release(weight) }, nil
}

// tryTake does not wait. It returns nil if there is no room.
func (b *budget) tryTake(bytes int) (release func()) {
	if b.follow(); !b.bytes.TryAcquire(int64(bytes)) {
		return nil
	}
	return func() { b.bytes.Release(int64(bytes)) }
}

// chargedBody sets memory aside for a post. One of unknown length gets it while it arrives, so it takes little from others if it stalls.
type chargedBody struct {
	from    io.Reader
	proxy   *Proxy
	ctx     context.Context
	seat    *records.Seat
	step    int // bytes of the body
	cost    int // of a step, in memory
	left    int // of the steps so far, and not yet read
	held    int
	returns []func()

	isOverdrawn bool
}

func (b *chargedBody) Read(p []byte) (int, error) {
	if b.left == 0 {
		if err := b.reserve(); err != nil {
			return 0, err
		}
	}
	n, err := b.from.Read(p[:min(len(p), b.left)])
	b.left -= n
	return n, err
}

// reserve pays for a step. Posts of up to a blob have a budget of their own, which large ones cannot fill.
func (b *chargedBody) reserve() error {
	budget := b.proxy.posts
	if b.held == 0 && b.cost <= chain.MaxBlobSize {
		budget = b.proxy.smallPosts
	}
	if b.held == 0 {
		release, err := budget.takeFor(b.ctx, b.cost, b.seat)
		if err != nil {
			return err
		}
		b.returns = append(b.returns, release)
	}
	for began := time.Now(); b.held > 0 && !b.seat.Take(b.ctx, forPosts, b.extend); monotonic.Sleep(b.ctx, roomPoll) {
		if b.ctx.Err() != nil || time.Since(began) >= roomTimeout {
			return errNoMemory
		}
	}
	b.held, b.left = b.held+b.cost, b.step
	return nil
}

// extend pays for a later step. One upload at a time may go on beyond the budget, or several would wait for each other's memory.
func (b *chargedBody) extend() bool {
	if b.isOverdrawn {
		return true
	}
	budget := b.proxy.posts
	if release := budget.tryTake(b.cost); release != nil {
		b.returns = append(b.returns, release)
	} else if budget.overdraft.TryLock() {
		b.isOverdrawn, b.returns = true, append(b.returns, budget.overdraft.Unlock)
	} else {
		return false
	}
	return true
}

func (b *chargedBody) release() {
	for _, release := range b.returns {
		release()
	}
}
