package proxy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/proxy/archive"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// badSector fails to get one object, until that is put again.
type badSector struct {
	objects.Store
	key      string
	err      error
	isMended atomic.Bool
}

func (s *badSector) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	if key == s.key && !s.isMended.Load() {
		return nil, s.err
	}
	return s.Store.Get(ctx, key, from, limit)
}

func (s *badSector) Put(ctx context.Context, key string, data []byte) error {
	if key == s.key {
		s.isMended.Store(true)
	}
	return s.Store.Put(ctx, key, data)
}

func (w *world) startWithBadSector(key string) (*running, *badSector) {
	store := &badSector{Store: w.store, key: key, err: errors.New("input/output error")}
	return w.start(func(c *Config) { c.Archive = store }), store
}

func (p *running) wantReadyFor(d time.Duration) {
	p.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if a := p.do("GET", "/readyz", nil); a.code != 200 {
			p.t.Errorf("the proxy is not ready: %v", a)
			return
		}
	}
}

func TestAnUnreadableBlobIsReplaced(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		frames := p.putPair()
		p.stop()
		p, _ = w.startWithBadSector(w.keyOf(frames[0]))
		p.wantReadyFor(20 * time.Second)
		if p.wantWhole(w.Network); p.report().Damaged != 1 {
			t.Errorf("the archive reports %+v", p.report())
		}
		w.prune()
		p.wantFrames(time.Minute, frames...)
	})
}

func TestAnUnreadableBlobThatHasExpiredIsAGapUntilItCanBeRead(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		f := p.put(100)
		w.prune()
		p.stop()
		p, store := w.startWithBadSector(w.keyOf(f))
		p.wantReadyFor(20 * time.Second)
		p.wantUnavailable("gap", f)
		if _, err := p.archives["a"].Blob(w.t.Context(), confirmed{frame: f}.height(), chain.Sum(f.data)); err == nil || errors.Is(err, archive.ErrLacks) {
			t.Errorf("a search for the blob, which must not take it for absent, gets %v", err)
		}
		store.isMended.Store(true)
		time.Sleep(time.Minute)
		p.wantWhole(w.Network)
		p.wantFrames(time.Minute, f)
	})
}

func TestABlobWhoseReplacementIsUnreadableStaysAGap(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		f := p.putPair()[0]
		p.stop()
		p = w.start(func(c *Config) { c.Archive = unreadable{w.store, w.keyOf(f)} })
		if r := p.report(); len(r.Gaps) != 1 || r.Gaps[0].Len() != 1 {
			t.Errorf("the archive reports %+v", r)
		}
	}, longWindow)
}

func TestAnUnreadableSegmentIsReplacedAndLeavesTheProxyReady(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		f := p.put(100)
		w.prune()
		p.stop()
		var store objects.Store = w.store
		for _, key := range w.objects(firstSegment) {
			store = unreadable{store, key}
		}
		p = w.start(func(c *Config) { c.Archive = store })
		p.wantReadyFor(20 * time.Second)
		if p.wantWhole(w.Network); p.report().Unchecked > 0 || p.report().Damaged == 0 {
			t.Errorf("the archive reports %+v", p.report())
		}
		w.restartAlone(p, func(c *Config) { c.Archive = store }).wantFrames(0, f)
	})
}

func TestAStoreThatIsDownIsNotTakenForDamaged(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		f := p.put(100)
		w.prune()
		p.wantFrames(time.Minute, f) // Its header is then in memory, so the next read gets as far as the blob.
		w.store.isDown.Store(true)
		p.wantUnavailable("", f)
		if r := p.report(); r.Failure == "" || r.Damaged > 0 {
			t.Errorf("the archive reports %+v", r)
		}
	})
}

func TestAStoreThatThrottlesGivesNoGap(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		f := p.put(100)
		w.prune()
		p.stop()
		p = w.start(func(c *Config) { c.Archive = &badSector{Store: w.store, key: w.keyOf(f), err: objects.ErrBusy} })
		if r := p.report(); len(r.Gaps) > 0 || r.Unchecked == 0 {
			t.Errorf("the archive reports %+v", r)
		}
	})
}

func TestAServersErrorsAreDamageOnlyIfTheyLast(t *testing.T) {
	for lasts, damaged := range map[time.Duration]int{20 * time.Second: 0, time.Hour: 1} {
		t.Run(lasts.String(), func(t *testing.T) {
			run(t, func(w *world) {
				p := w.start()
				f := p.putPair()[0]
				p.stop()
				store := &badSector{Store: w.store, key: w.keyOf(f), err: objects.ErrInternal}
				defer time.AfterFunc(lasts, func() { store.isMended.Store(true) }).Stop()
				p = w.start(func(c *Config) { c.Archive = store })
				p.wantReadyFor(90 * time.Second)
				if p.wantWhole(w.Network); p.report().Damaged != damaged || !store.isMended.Load() {
					t.Errorf("the archive reports %+v", p.report())
				}
			}, longWindow)
		})
	}
}

func TestBlocksThatWereGivenUpAreNotCountedAsDamage(t *testing.T) {
	run(t, func(w *world) {
		kept := w.newChain()
		kept.Enter(1000)
		p := w.start()
		p.putSome()
		p.stop()
		w.moveTo(kept)
		var hasWritten atomic.Bool
		w.store.beforePut = func() { // The check of a start then meets the order before the archive follows it.
			if !hasWritten.Swap(true) {
				time.Sleep(3 * time.Second)
			}
		}
		p = w.start((&farStore{Store: w.store, delay: 50 * time.Millisecond}).use)
		time.Sleep(30 * time.Second)
		if p.wantWhole(kept); p.report().Damaged > 0 {
			t.Errorf("the archive reports %+v", p.report())
		}
	})
}

func TestHeadersThatCannotBeReadAreNotCalledExpired(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		height := heightIn(p.put(100).pointer)
		w.prune()
		p.stop()
		var store objects.Store = w.store
		for _, key := range w.objects(firstSegment) {
			store = unreadable{store, key}
		}
		w.fail(withholding(0, -1), 0, 1, 2)
		p = w.start(func(c *Config) { c.Archive = store })
		p.want(http.StatusServiceUnavailable, "", p.do("GET", fmt.Sprintf("/v1/blocks/%d?namespace=a", height), nil))
	})
}

// flaky is a store that denies some objects, whose keys it has as one text.
type flaky struct {
	objects.Store
	hides atomic.Pointer[string]
}

func (s *flaky) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	if hidden := s.hides.Load(); hidden != nil && strings.Contains(*hidden, key) {
		return nil, objects.ErrMissing
	}
	return s.Store.Get(ctx, key, from, limit)
}

func TestALoadThatMissedAPartDoesNotHideItsBlocks(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		store := &flaky{Store: w.store}
		p := w.start(checkpoint, func(c *Config) { c.Archive = store })
		time.Sleep(10 * time.Second)
		old := w.objects(firstSegment)
		branch := w.RollBack(3, 1000)
		w.t.Cleanup(branch.Close)
		w.moveTo(branch)
		time.Sleep(100 * time.Second)
		w.fail(dead, 0, 1, 2)
		p.stop()
		p = w.start(checkpoint, func(c *Config) { c.Archive = store })
		later := strings.Join(slices.DeleteFunc(w.objects(firstSegment), func(key string) bool { return slices.Contains(old, key) }), " ")
		store.hides.Store(&later)
		p.archives["a"].Blocks(w.t.Context(), 10) // It gets the given-up block alone.
		store.hides.Store(nil)
		p.want(http.StatusOK, w.Blocks()[9].Hash().String(), p.stale().do("GET", "/v1/blocks/10?namespace=a", nil))
	}, longWindow)
}

// limited is a bucket behind a gateway that takes so many bytes.
type limited struct {
	objects.Store
	most int
}

func (s limited) Put(ctx context.Context, key string, data []byte) error {
	if len(data) > s.most {
		return objects.ErrTooLarge
	}
	return s.Store.Put(ctx, key, data)
}

func TestPacksStayBelowASizeThatTheStoreHasRefused(t *testing.T) {
	run(t, func(w *world) {
		p := w.start(func(c *Config) { c.Archive = limited{w.store, 1 << 20} })
		frames := []frame{p.put(2 << 20), p.put(2 << 20), p.put(2 << 20)}
		w.prune()
		p.wantWhole(w.Network)
		p.wantFrames(time.Minute, frames...)
	}, func(p *chain.Params) { p.MaxBlobs = 32 })
}

func TestAListThatHangsKeepsNoGapOpen(t *testing.T) {
	run(t, func(w *world) {
		store := &flaky{Store: w.store}
		p := w.start(func(c *Config) { c.Archive = store })
		f := p.put(100)
		w.prune()
		key := w.keyOf(f)
		store.hides.Store(&key)
		p.wantUnavailable("", f)
		w.store.hangs.Store(true) // The requests that begin meanwhile end only with their contexts.
		time.Sleep(20 * time.Second)
		w.store.hangs.Store(false)
		store.hides.Store(nil)
		time.Sleep(2 * time.Minute)
		p.wantWhole(w.Network)
	})
}

func TestASegmentThatTheStoreRefusesIsSavedInParts(t *testing.T) {
	run(t, func(w *world) {
		p := w.start(func(c *Config) { c.Archive = limited{w.store, 24 << 10} })
		for range 70 {
			blobs := make([][]byte, 32)
			for i := range blobs {
				blobs[i] = randomBytes(10)
			}
			must(w.links[0].node.Load().PostBatch(w.t.Context(), "a", blobs...))
		}
		last := uint64(len(w.Blocks()))
		w.prune()
		if r := p.report(); r.Through < last || len(r.Gaps) > 0 && r.Gaps[0].From <= last {
			w.t.Errorf("the blobs end at height %d, and the archive reports %+v", last, r)
		}
	}, func(p *chain.Params) { p.MaxBlobs = 32 })
}
