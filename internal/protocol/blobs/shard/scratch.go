package shard

import (
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// scratch is the working memory of all coders. The library would otherwise
// allocate 32 KiB for each point of a code in every call, which is 8 MiB with 120 validators.
var scratch buffers

// buffers is a [reedsolomon.WorkAllocator] that keeps what it is given back.
type buffers struct {
	mu   sync.Mutex
	free [][]byte
}

func (b *buffers) Get(n, size int) [][]byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	work := make([][]byte, n)
	kept := len(b.free) - copy(work, b.free[max(0, len(b.free)-n):])
	b.free = slices.Delete(b.free, kept, len(b.free))
	for i := range work {
		if cap(work[i]) < size {
			work[i] = reedsolomon.AllocAligned(1, size)[0]
		}
		work[i] = work[i][:size]
	}
	return work
}

func (b *buffers) Put(work [][]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free = append(b.free, work...)
}
