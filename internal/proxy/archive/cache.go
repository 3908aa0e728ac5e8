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
	err, unreadable error
	isAbandoned     bool // by the one who began it
}

func (p parts) cached(height uint64) []Block { return p.cachedSegment().at(height) }

func (p parts) cachedSegment() segment {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range slices.Backward(p.cache) {
		if c.key == p.key {
			return c.segment
		}
	}
	return nil
}

// loadShared reads the segment, and caches it if it has a height. If it has not, and a part cannot be read, it also returns [errUnreadable].
func (p parts) loadShared(ctx context.Context, height uint64) (segment, error) {
	p.mu.Lock()
	l, hasBegun := p.loading[p.key]
	if !hasBegun {
		l = &loading{done: make(chan struct{})}
		p.loading[p.key] = l
	}
	p.mu.Unlock()
	if hasBegun {
		select {
		case <-l.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if l.isAbandoned {
			return p.loadShared(ctx, height)
		}
		return l.result(height)
	}
	defer close(l.done)
	l.segment, l.unreadable, l.err = p.loadNoting(ctx)
	l.isAbandoned = l.err != nil && ctx.Err() != nil
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.loading[p.key] == l {
		if delete(p.loading, p.key); l.err == nil && len(l.at(height)) > 0 {
			p.cache = append(p.cache[max(0, len(p.cache)+1-cachedSegments):], cachedSegment{p.key, l.segment})
		}
	}
	return l.result(height)
}

func (l *loading) result(height uint64) (segment, error) {
	if l.err == nil && len(l.at(height)) == 0 {
		return l.segment, l.unreadable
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
