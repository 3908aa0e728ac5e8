package proxy

import (
	"bytes"
	"context"
	"iter"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// longWindow keeps the periodic check of the window from finding what a test has damaged.
func longWindow(p *chain.Params) { p.Retention.Duration = time.Hour }

// wantInStore stops a proxy and the nodes, and reads frames through another.
func (w *world) wantInStore(p *running, frames ...frame) {
	w.t.Helper()
	p.stop()
	w.fail(dead, 0, 1, 2)
	w.start().wantFrames(0, frames...)
}

// putPair puts two frames in one block, and waits until the archive has had time for them.
func (p *running) putPair() []frame {
	frames := make([]frame, 2)
	var puts sync.WaitGroup
	for i := range frames {
		puts.Go(func() { time.Sleep(time.Second / 2); frames[i] = p.put(100) })
	}
	puts.Wait()
	if !bytes.Equal(frames[0].pointer[:23], frames[1].pointer[:23]) {
		p.t.Fatal("the frames are in two blocks")
	}
	time.Sleep(3 * time.Second)
	return frames
}

// A copy that goes by name takes the blobs first, then the headers, and the progress last.
func TestAStartFindsWhatACopyOfARunningArchiveLacks(t *testing.T) {
	for _, kind := range []string{"/a/blobs/", "/a/headers/"} {
		t.Run(kind, func(t *testing.T) {
			run(t, func(w *world) {
				p := w.start()
				frames := p.putSome()
				copied := w.objects(kind)
				time.Sleep(40 * time.Second)
				frames = append(frames, p.putSome()...)
				time.Sleep(40 * time.Second)
				p.stop()
				for _, key := range w.objects(kind) {
					if !slices.Contains(copied, key) {
						damages["removed"](w, key)
					}
				}
				p = w.start()
				time.Sleep(10 * time.Second)
				if p.wantWhole(w.Network); p.report().Unchecked > 0 {
					t.Errorf("the archive reports %+v", p.report())
				}
				w.wantInStore(p, frames...)
			}, longWindow)
		})
	}
}

func TestAStartReportsAHoleThatHasExpiredWithEveryNodeDead(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		f := p.put(100)
		w.prune()
		p.stop()
		damages["removed"](w, w.keyOf(f))
		w.fail(dead, 0, 1, 2)
		if r := w.start().report(); len(r.Gaps) != 1 || r.Gaps[0].Len() != 1 || r.Damaged != 1 {
			t.Errorf("the archive reports %+v", r)
		}
	})
}

func TestDamageThatNobodyReadsIsRepairedInsideTheWindow(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		frames := p.putSome()
		w.flip(frames[0].data)
		w.prune()
		w.wantInStore(p, frames...)
	})
}

func TestDamageIsSavedAlthoughNoBlockComes(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		f := p.putSome()[0]
		w.fail(dead, 0, 1, 2)
		time.Sleep(20 * time.Second)
		key := w.keyOf(f)
		w.flip(f.data)
		p.wantUnavailable("gap", f)
		p.stop()
		slow := &badSector{Store: w.store, key: key, err: context.DeadlineExceeded} // so that it cannot find the damage anew
		p = w.start(func(c *Config) { c.Archive = slow })
		if r := p.report(); len(r.Gaps) != 1 {
			t.Errorf("the archive reports %+v", r)
		}
		w.fail(nil, 0, 1, 2)
		time.Sleep(time.Minute)
		w.wantInStore(p, f)
	}, longWindow)
}

// The nodes are slow, so the second read tries the store, and finds the damage while the first frame is being repaired.
func TestARepairDoesNotCloseAGapThatHasNewDamage(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		frames := p.putPair()
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if strings.Contains(r.URL.Path, chain.Sum(frames[1].data).String()) {
				return dead(r, honest)
			} else if r.URL.Query().Has("indexes") { // That would give the second frame too.
				return refusing(client.ErrNotFound)(r, honest)
			} else if strings.HasPrefix(r.URL.Path, "/v1/blobs/") {
				time.Sleep(2 * time.Second)
			}
			return honest()
		}, 0, 1, 2)
		var reads sync.WaitGroup
		for _, f := range frames {
			w.flip(f.data)
			reads.Go(func() { p.get(f) })
			time.Sleep(time.Second)
		}
		for range 500 {
			if time.Sleep(10 * time.Millisecond); len(p.report().Gaps) == 0 {
				w.t.Fatal("the gap has been closed")
			}
		}
		reads.Wait()
		w.fail(nil, 0, 1, 2)
		time.Sleep(time.Minute)
		w.wantInStore(p, frames...)
	}, longWindow)
}

// The store is slow to write. So the second frame is damaged and read after the repair has found it whole, while their height is still a gap.
func TestAFrameThatIsDamagedDuringTheRepairOfItsBlockIsRepairedToo(t *testing.T) {
	for name, damage := range blobDamages {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				p := w.start(func(c *Config) { c.Archive = slowBlobs{w.store} })
				frames := p.putPair()
				for _, f := range frames {
					w.damageBlob(chain.Sum(f.data), damage)
					p.wantFrames(time.Second, f)
					time.Sleep(slowPut / 2)
				}
				time.Sleep(3 * time.Second)
				w.wantInStore(p, frames...)
			}, longWindow)
		})
	}
}

const slowPut = 100 * time.Millisecond

type slowBlobs struct{ objects.Store }

func (s slowBlobs) Put(ctx context.Context, key string, data []byte) error {
	if strings.Contains(key, "/blobs/") {
		time.Sleep(slowPut)
	}
	return s.Store.Put(ctx, key, data)
}

// swappable is whichever store has been put in its place.
type swappable struct{ atomic.Pointer[objects.Store] }

func (s *swappable) swap(store objects.Store) { s.Store(&store) }

func (s *swappable) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	return (*s.Load()).Get(ctx, key, from, limit)
}

func (s *swappable) Put(ctx context.Context, key string, data []byte) error {
	return (*s.Load()).Put(ctx, key, data)
}

func (s *swappable) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	return (*s.Load()).List(ctx, folder, after)
}

func TestWhatWentToAnotherStoreIsFetchedAgain(t *testing.T) {
	for name, isEmpty := range map[string]bool{"an empty one": true, "a copy": false} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				var store swappable
				store.swap(w.store)
				p := w.start(func(c *Config) { c.Archive = &store })
				frames := p.putSome()
				time.Sleep(time.Second / 3) // between two saves
				other := w.disk.CrashClone(vfs.CrashCloneCfg{})
				if isEmpty {
					other = vfs.NewMem()
				}
				store.swap(must(objects.OpenFolder(other, "archive")))
				frames = append(frames, p.putSome()...)
				if time.Sleep(40 * time.Second); isEmpty {
					p.want(503, "not the store that was opened", p.do("GET", "/readyz", nil))
				}
				store.swap(w.store)
				time.Sleep(30 * time.Second)
				p.wantWhole(w.Network)
				w.wantInStore(p, frames...)
			}, longWindow)
		})
	}
}

func TestAStoreThatIsSwappedInTheMiddleOfASaveIsChecked(t *testing.T) {
	run(t, func(w *world) {
		var store swappable
		var older atomic.Pointer[objects.Store]
		w.store.beforePut = func() {
			if next := older.Load(); next != nil {
				store.swap(*next)
			}
		}
		store.swap(w.store)
		inStore := func(c *Config) { c.Archive, c.Namespaces = &store, c.Namespaces[:1] }
		p := w.start(inStore)
		copied := must(objects.OpenFolder(w.disk.CrashClone(vfs.CrashCloneCfg{}), "archive"))
		frames := p.putSome()
		for p.report().Through < 30 { // The next save ends the segment, which so does not give the swap away.
			time.Sleep(10 * time.Millisecond)
		}
		older.Store(&copied)
		time.Sleep(20 * time.Second)
		p.stop()
		w.fail(dead, 0, 1, 2)
		w.start(inStore).wantFrames(0, frames...)
	}, longWindow)
}

func TestAnOrderThatReturnsToABranchFindsTheGapThatItHad(t *testing.T) {
	run(t, func(w *world) {
		first, second := w.Network, w.newChain(longWindow)
		second.Enter(1000)
		second.Halt(20 * time.Second)
		frames := w.putElsewhere()
		time.Sleep(30 * time.Second)
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if strings.HasPrefix(r.URL.Path, "/v1/blobs/") {
				return dead(r, honest)
			}
			return honest()
		}, 0, 1, 2)
		p := w.start()
		second.Halt(15 * time.Second)
		time.Sleep(15 * time.Second)
		w.connect(second)
		time.Sleep(30 * time.Second)
		p.wantWhole(second)
		w.fail(nil, 0, 1, 2)
		first.Enter(2000)
		w.connect(first)
		time.Sleep(time.Minute)
		p.wantWhole(first)
		w.wantInStore(p, frames...)
	}, longWindow)
}
