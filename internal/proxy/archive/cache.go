package archive

import (
	"context"
	"slices"
)

// cachedSegments is enough for a few readers that scan, each of which also looks back for a payload's pieces.
const cachedSegments = 8

type cachedSegment struct {
	key string
	segment
}

// loading is the read of a segment, which all who need it meanwhile share.
type loading struct {
	done chan struct{}
	segment
	err         error
	isAbandoned bool // by the one who began it
}

func (a *Archive) cached(height uint64) []Block {
	key := a.segmentKey(height)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, c := range slices.Backward(a.cache) {
		if c.key == key {
			return c.at(height)
		}
	}
	return nil
}

// loadShared reads a height's segment, and caches it if it has the height.
func (a *Archive) loadShared(ctx context.Context, height uint64) (segment, error) {
	key := a.segmentKey(height)
	a.mu.Lock()
	l, hasBegun := a.loading[key]
	if !hasBegun {
		l = &loading{done: make(chan struct{})}
		a.loading[key] = l
	}
	a.mu.Unlock()
	if hasBegun {
		select {
		case <-l.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if l.isAbandoned {
			return a.loadShared(ctx, height)
		}
		return l.segment, l.err
	}
	defer close(l.done)
	l.segment, l.err = a.partsOf(height).load(ctx)
	l.isAbandoned = l.err != nil && ctx.Err() != nil
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.loading[key] == l {
		if delete(a.loading, key); l.err == nil && len(l.at(height)) > 0 {
			a.cache = append(a.cache[max(0, len(a.cache)+1-cachedSegments):], cachedSegment{key, l.segment})
		}
	}
	return l.segment, l.err
}

// uncache is for a segment that has changed in the store.
func (a *Archive) uncache(key string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.loading, key)
	a.cache = slices.DeleteFunc(a.cache, func(c cachedSegment) bool { return c.key == key })
}
