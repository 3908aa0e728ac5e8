package proxy

import (
	"bytes"
	"context"
	"io"
	"iter"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/proxy/objects"
)

// latePut lets one put of headers time out, and land 30 s later.
type latePut struct {
	objects.Store
	isNext atomic.Bool
}

func (s *latePut) Put(ctx context.Context, key string, data []byte) error {
	if !strings.Contains(key, "/a/headers/") || !s.isNext.Swap(false) {
		return s.Store.Put(ctx, key, data)
	}
	<-ctx.Done()
	time.AfterFunc(30*time.Second, func() { must(0, s.Store.Put(context.Background(), key, data)) })
	return ctx.Err()
}

func TestALatePutTakesNoHeadersOutOfTheStore(t *testing.T) {
	run(t, func(w *world) {
		store := &latePut{Store: w.store}
		p := w.start(func(c *Config) { c.Archive = store })
		store.isNext.Store(true)
		time.Sleep(15 * time.Second)
		f := p.put(100)
		time.Sleep(3 * time.Minute)
		check(t, w.restartAlone(p).serves(f))
	}, longWindow)
}

// narrowStore gives 1 MB of blobs a second, which all gets share.
type narrowStore struct {
	objects.Store
	link chan struct{}
}

func (s narrowStore) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	const packet = 8000
	data, err := s.Store.Get(ctx, key, from, limit)
	for left := len(data); left > 0 && err == nil && strings.Contains(key, "/blobs/"); left -= packet {
		s.link <- struct{}{}
		time.Sleep(packet * time.Microsecond)
		<-s.link
		err = ctx.Err()
	}
	return data, err
}

func TestALargePayloadIsServedOverASlowLinkToTheStore(t *testing.T) {
	run(t, func(w *world) {
		p := w.start(func(c *Config) { c.Archive = narrowStore{w.store, make(chan struct{}, 1)} })
		f := p.put(5 << 20)
		w.prune()
		check(t, p.serves(f))
	})
}

// charterCounter counts the gets of charters.
type charterCounter struct {
	objects.Store
	gets atomic.Int64
}

func (s *charterCounter) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	if strings.Contains(key, "/charters/") {
		s.gets.Add(1)
	}
	return s.Store.Get(ctx, key, from, limit)
}

func (s *charterCounter) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	if strings.Contains(folder, "/charters") {
		s.gets.Add(1)
	}
	return s.Store.List(ctx, folder, after)
}

// Such gets go one at a time, and every save and every uncached read waits behind them.
// They are counted and not timed, because virtual time stands still while a goroutine waits for a mutex.
func TestReadersOfANewFrameDoNotEachAskTheStoreForACharter(t *testing.T) {
	run(t, func(w *world) {
		const readers = 20
		store := &charterCounter{Store: w.store}
		p := w.start(func(c *Config) { c.Archive = slowBlobs{store} })
		node, f := w.links[0].node.Load(), frame{data: []byte("not yet archived")}
		response := must(node.HTTP.Post(node.URL+"/altda/a/put", "", bytes.NewReader(f.data)))
		defer response.Body.Close()
		f.pointer = must(io.ReadAll(response.Body))
		before := store.gets.Load()
		for range readers {
			p.wantFrames(time.Second, f)
		}
		if gets := store.gets.Load() - before; gets >= readers/2 {
			t.Errorf("%d reads made %d gets of a charter", readers, gets)
		}
	})
}
