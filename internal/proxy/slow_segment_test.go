package proxy

import (
	"context"
	"iter"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/proxy/objects"
)

// slowSegment delays the requests for the first segment, or leaves one without an answer.
type slowSegment struct {
	objects.Store
	isSlow, losesNext atomic.Bool
}

func (s *slowSegment) wait(ctx context.Context, key string) error {
	if !strings.Contains(key, firstSegment) {
		return nil
	} else if s.losesNext.Swap(false) {
		<-ctx.Done()
	} else if s.isSlow.Load() {
		time.Sleep(1100 * time.Millisecond)
	}
	return ctx.Err()
}

func (s *slowSegment) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	if err := s.wait(ctx, key); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, key, from, limit)
}

func (s *slowSegment) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	if err := s.wait(ctx, folder); err != nil {
		return func(yield func(string, error) bool) { yield("", err) }
	}
	return s.Store.List(ctx, folder, after)
}

func TestOneLostRequestFailsNoReadOfItsSegment(t *testing.T) {
	run(t, func(w *world) {
		p, store := w.start(), &slowSegment{Store: w.store}
		f := p.put(100)
		w.prune()
		p.stop()
		p = w.start(func(c *Config) { c.Archive = store })
		time.Sleep(time.Minute)
		store.losesNext.Store(true)
		if p.wantFrames(2*time.Second, f, f); store.losesNext.Load() {
			t.Error("no request was lost")
		}
	})
}

func TestAFrameThatWasSavedInAStallIsServedFromASlowStore(t *testing.T) {
	run(t, func(w *world) {
		f, store := w.putElsewhere()[0], &slowSegment{Store: w.store}
		w.Halt(time.Hour)
		for i := range w.links {
			w.links[i].node.Load().Stall()
		}
		p := w.start(func(c *Config) { c.Archive = store })
		time.Sleep(time.Minute)
		w.fail(dead, 0, 1, 2)
		store.isSlow.Store(true)
		p.wantFrames(readTimeout, f)
	})
}
