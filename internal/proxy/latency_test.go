package proxy

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// farStore takes the same time for every request, however many are under way.
type farStore struct {
	objects.Store
	delay time.Duration
	lists atomic.Int64 // of the first segment
}

func (s *farStore) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	time.Sleep(s.delay)
	return s.Store.Get(ctx, key, from, limit)
}

func (s *farStore) Put(ctx context.Context, key string, data []byte) error {
	time.Sleep(s.delay)
	return s.Store.Put(ctx, key, data)
}

func (s *farStore) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	if time.Sleep(s.delay); strings.Contains(folder, firstSegment) {
		s.lists.Add(1)
	}
	return s.Store.List(ctx, folder, after)
}

func (s *farStore) use(c *Config) { c.Archive, c.Namespaces = s, c.Namespaces[:1] }

// putEachBlock does not wait for one answer before the next put.
func (w *world) putEachBlock(p *running, count int, within time.Duration) []frame {
	var puts sync.WaitGroup
	defer puts.Wait()
	frames := make([]frame, count)
	for i := range frames {
		puts.Go(func() {
			data := randomBytes(100)
			a := p.do("POST", "/altda/a/put", data)
			if frames[i] = (frame{data, a.body}); a.code != http.StatusOK || a.took > within {
				w.t.Errorf("put %d: %v", i, a)
			}
		})
		time.Sleep(w.BlockInterval.Duration)
	}
	return frames
}

func TestPostsDoNotStarveTheArchiveAtADistantStore(t *testing.T) {
	run(t, func(w *world) {
		p := w.start((&farStore{Store: w.store, delay: 1500 * time.Millisecond}).use)
		time.Sleep(20 * time.Second)
		frames := w.putEachBlock(p, 60, 15*time.Second)
		if r := p.report(); int(r.Through)+25 < len(w.Blocks()) {
			t.Errorf("at height %d the archive reports %+v", len(w.Blocks()), r)
		}
		w.restartAlone(p).wantFrames(time.Second, frames...)
	})
}

func TestASlowStoreGivesExpiredFramesWhilePostsGoOn(t *testing.T) {
	run(t, func(w *world) {
		store := &farStore{Store: w.store, delay: 900 * time.Millisecond}
		p := w.start(store.use)
		frames := w.putEachBlock(p, 24, 15*time.Second)
		w.prune()
		if parts := w.objects(firstSegment); len(parts) > 4 { // two drafts, the full segment and the start's gap
			t.Errorf("a segment has %d parts", len(parts))
		}
		var posts sync.WaitGroup
		defer posts.Wait()
		posts.Go(func() { w.putEachBlock(p, 15, 15*time.Second) })
		time.Sleep(5 * time.Second)
		before := store.lists.Load()
		p.wantFrames(3*store.delay, frames[0])
		p.wantFrames(store.delay, frames[1:6]...)
		// The check of expired heights may load it once too. A load that a later read waited for would not fit into that one delay.
		if loads := store.lists.Load() - before; loads > 2 {
			t.Errorf("the segment was loaded %d times", loads)
		}
	})
}

func TestADistantStoreGivesAGivenUpFrameAtTheFirstRead(t *testing.T) {
	run(t, func(w *world) {
		kept := w.newChain()
		kept.Enter(1000)
		p := w.start()
		f := p.put(100)
		w.moveTo(kept)
		time.Sleep(40 * time.Second)
		p.stop()
		store := &farStore{Store: w.store, delay: 400 * time.Millisecond}
		w.start(store.use).wantFrames(3*store.delay, f)
	})
}

func TestAnArchiveKeepsUpWithOldNodesOfWhichOneIsFrozen(t *testing.T) {
	run(t, func(w *world) {
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if !strings.HasPrefix(r.URL.Path, "/v1/blobs/of/") {
				return honest()
			}
			return &http.Response{StatusCode: 404, Body: io.NopCloser(strings.NewReader(`{"status":404,"code":"not_found"}`))}, nil
		}, 0)
		w.fail(frozen, 1)
		check(t, w.keepsUp(w.start(func(c *Config) { c.Client.Nodes, c.Namespaces = c.Client.Nodes[:2], c.Namespaces[:1] })))
	}, busy, func(p *chain.Params) { p.MaxBlobs = 40 })
}

func TestAFrameThatWasSavedInAStallIsServedAfterIt(t *testing.T) {
	run(t, func(w *world) {
		f := w.putElsewhere()[0]
		w.Halt(time.Minute)
		for i := range w.links {
			w.links[i].node.Load().Stall()
		}
		p := w.start()
		time.Sleep(45 * time.Second)
		p.stop()
		w.connect(w.Network)
		time.Sleep(6 * time.Minute) // The gap is then too long to be relinked for its shortness.
		p = w.start()
		check(t, p.serves(f))
		time.Sleep(30 * time.Second)
		if height := (confirmed{frame: f}).height(); !p.archives["a"].Offers(height) {
			t.Errorf("height %d is not held: %+v", height, p.report())
		}
	})
}

func TestADistantStoreGivesARestoredPayloadWithinASecond(t *testing.T) {
	run(t, func(w *world) {
		kept := w.newChain()
		kept.Enter(1000)
		lost := w.start(func(c *Config) { c.Archive = must(objects.OpenFolder(w.disk, "lost")) })
		f := lost.put(2 * chain.MaxBlobSize)
		lost.stop()
		w.moveTo(kept)
		p := w.start((&farStore{Store: w.store, delay: 50 * time.Millisecond}).use)
		p.want(200, "", p.do("POST", "/altda/a/put", f.data))
		p.want(200, "", p.do("POST", fmt.Sprintf("/altda/a/restore/%#x", f.pointer), nil))
		time.Sleep(5 * time.Minute)
		p.wantFrames(time.Second, f, f)
	})
}
