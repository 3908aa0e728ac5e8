package p2p

import (
	"slices"
	"sync"

	"github.com/barge-chain/barge/internal/net/wire"
)

// partialFrame is a frame that has begun to arrive.
//
// A large one can be evicted from its [memory] at any moment, by another session's reader. It then holds nothing,
// and the rest of it is read and thrown away. So a slow peer loses that frame, and keeps its session.
type partialFrame struct {
	kind          wire.Kind
	size, arrived int

	mu      sync.Mutex
	data    []byte
	lease   *lease
	evicted bool
}

// hold gives the frame its buffer, and its share of the memory if it is large.
func (f *partialFrame) hold(buffer []byte, l *lease) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.evicted {
		l.release()
		return
	}
	f.data, f.lease = buffer, l
}

func (f *partialFrame) add(bytes []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.arrived += len(bytes); f.evicted {
		return
	}
	if f.arrived > cap(f.data) {
		f.data = slices.Grow(f.data, min(f.size, 2*f.arrived)-len(f.data))
	}
	f.data = append(f.data, bytes...)
}

// take hands over all that the frame holds, which is nothing once it has been evicted or taken.
func (f *partialFrame) take() (data []byte, l *lease) {
	f.mu.Lock()
	defer f.mu.Unlock()
	data, l = f.data, f.lease
	f.data, f.lease, f.evicted = nil, nil, true
	return data, l
}

// evict may be called on nil.
func (f *partialFrame) evict() {
	if f != nil {
		_, l := f.take()
		l.release()
	}
}
