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

// sharedLink divides its speed among the reads of a store.
type sharedLink struct {
	objects.Store
	bytesPerSecond int64
	readers        atomic.Int64
}

func (s *sharedLink) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, from, limit)
	s.readers.Add(1)
	defer s.readers.Add(-1)
	for left := int64(len(data)); left > 0; left -= s.bytesPerSecond / 100 / s.readers.Load() {
		if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return data, err
}

func TestReadersOfLargeFramesShareASlowBucket(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		f := p.put(firstReads * chain.MaxBlobSize)
		w.prune()
		p.stop()
		p = w.start(func(c *Config) { c.Archive = &sharedLink{Store: w.store, bytesPerSecond: 25e6 / 8} })
		time.Sleep(time.Minute)
		must(p.wholeFrames.take(w.t.Context(), p.wholeFrames.size))
		check(t, p.serves(f))
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 16 {
			readers.Go(func() {
				if err := p.serves(f); err != nil {
					t.Errorf("a reader fails: %.200v", err)
				}
			})
		}
	})
}

func TestReadersWhoKeepAskingAreServedOnceASlowBucketNoLongerHangs(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		var frames []frame
		for range 8 {
			frames = append(frames, p.put(firstReads*chain.MaxBlobSize-999))
		}
		w.prune()
		p.stop()
		p = w.start(func(c *Config) { c.Archive = &sharedLink{Store: w.store, bytesPerSecond: 400e3} })
		time.Sleep(time.Minute)
		w.fail(dead, 0, 1, 2)
		var readers sync.WaitGroup
		var served atomic.Int64
		end := time.Now().Add(69 * time.Second)
		for _, f := range frames {
			readers.Go(func() {
				for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					if p.serves(f) == nil {
						served.Add(1)
					}
				}
			})
		}
		defer readers.Wait()
		time.Sleep(3 * time.Second)
		w.store.hangs.Store(true)
		time.Sleep(6 * time.Second)
		w.store.hangs.Store(false)
		served.Store(0)
		time.Sleep(time.Until(end))
		if got := served.Load(); got < 8 {
			w.t.Errorf("%d frames were served in the minute after the hang, and the link carries 22", got)
		}
	})
}

func TestThePaceOfReadsNeitherSlowsADistantStoreNorWaitsForOneThatHangs(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		f := p.put(firstReads * chain.MaxBlobSize)
		w.prune()
		p.stop()
		p = w.start((&farStore{Store: w.store, delay: 200 * time.Millisecond}).use)
		time.Sleep(time.Minute)
		check(t, p.serves(f))
		for _, want := range []answer{{code: 200, took: 1500 * time.Millisecond}, {code: 503, took: 2 * readTimeout}} { // A pointer is tried twice.
			var readers sync.WaitGroup
			for range 16 {
				readers.Go(func() {
					if a := p.get(f); a.code != want.code || a.took > want.took {
						t.Errorf("got %d after %v, want %d within %v", a.code, a.took, want.code, want.took)
					}
				})
			}
			readers.Wait()
			w.store.hangs.Store(true)
		}
	})
}
