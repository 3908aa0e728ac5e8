package proxy

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// stuckPieces is a store that notes the full blobs that are read, and can then hang on those.
type stuckPieces struct {
	objects.Store
	keys         sync.Map
	notes, hangs atomic.Bool
}

func (s *stuckPieces) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	if _, isNoted := s.keys.Load(key); isNoted && s.hangs.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	data, err := s.Store.Get(ctx, key, from, limit)
	if s.notes.Load() && len(data) == chain.MaxBlobSize {
		s.keys.Store(key, nil)
	}
	return data, err
}

func TestReadersOfAFrameThatHangsDoNotHoldUpOthers(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		stuck, small, large := p.put(firstReads*chain.MaxBlobSize), p.put(2000), p.put(firstReads*chain.MaxBlobSize)
		w.prune()
		p.stop()
		store := &stuckPieces{Store: w.store}
		p = w.start(func(c *Config) { c.Archive = store })
		time.Sleep(time.Minute)
		w.fail(dead, 0, 1, 2)
		store.notes.Store(true)
		check(t, p.serves(stuck))
		store.notes.Store(false)
		time.Sleep(readTimeout)
		store.hangs.Store(true)
		var readers sync.WaitGroup
		defer readers.Wait()
		defer store.hangs.Store(false)
		for range 4 {
			readers.Go(func() {
				for p.serves(stuck) != nil && store.hangs.Load() {
					time.Sleep(100 * time.Millisecond)
				}
			})
			time.Sleep(time.Second)
			p.wantFrames(time.Second/2, small)
		}
		for range 10 { // By now the pieces have timed out once.
			p.wantFrames(time.Second/2, small, large)
			time.Sleep(700 * time.Millisecond)
		}
		p.wantUnavailable("Ask again", stuck)
	})
}
