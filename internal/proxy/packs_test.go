package proxy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/proxy/archive"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// meter counts the requests for the blobs of the namespace a, and the bytes that they get.
type meter struct {
	objects.Store
	requests, bytes atomic.Int64
	keys            sync.Map
}

func (s *meter) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, from, limit)
	if strings.Contains(key, "/a/blobs") {
		s.requests.Add(1)
		s.keys.Store(key, nil)
		s.bytes.Add(int64(len(data)))
	}
	return data, err
}

func (s *meter) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	if strings.Contains(folder, "/a/blobs") {
		s.requests.Add(1)
	}
	return s.Store.List(ctx, folder, after)
}

func (s *meter) use(c *Config) { c.Archive, c.Namespaces = s, c.Namespaces[:1] }

func TestManyBlobsShareAnObjectAndEachIsReadAlone(t *testing.T) {
	for name, isFilled := range map[string]bool{"followed": false, "filled": true} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				store := &meter{Store: w.store}
				var p *running
				if !isFilled {
					p = w.start(store.use)
				}
				synctest.Wait() // A block is due at this moment. If it took the first batch, there would be eleven.
				receipts := w.postFor(10 * time.Second)
				if isFilled {
					p = w.start(store.use)
				}
				time.Sleep(time.Minute)
				copies := len(w.objects("/sections."))
				packs := len(w.objects("/a/blobs/")) - copies
				if packs+copies > 11 || len(w.packed()) != len(receipts) {
					t.Errorf("%d objects have %d of %d blobs", packs, len(w.packed()), len(receipts))
				}
				p.want(200, fmt.Sprintf("packs_total{namespace=\"a\"} %d\n", packs), p.do("GET", "/metrics", nil))
				p.stop()
				store = &meter{Store: w.store}
				w.fail(dead, 0, 1, 2)
				a := w.start(store.use).archives["a"]
				if requests := store.requests.Swap(0); requests > 11 || store.bytes.Swap(0) != int64(20*len(receipts)) {
					t.Errorf("the check has made %d requests", requests)
				}
				r := receipts[len(receipts)/2]
				if must(a.Blob(w.t.Context(), r.Height, r.Commitment)); store.requests.Load() != 1 || store.bytes.Load() != 20 {
					t.Errorf("a blob of 20 bytes takes %d requests and %d bytes", store.requests.Load(), store.bytes.Load())
				}
			}, longWindow, func(p *chain.Params) { p.MaxBlobs = 200 })
		})
	}
}

// TestDamagedHeadersAreFetchedAgainAfterTheirBlocksHaveExpired takes the other copy away.
func TestAPackWhoseTableIsDamagedLosesNothing(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		frames := p.putSome()
		w.prune()
		for _, at := range w.packed() {
			data := w.load(at.key)
			clear(data[:at.row+rowSize])
			w.overwrite(at.key, data)
		}
		w.wantInStore(p, frames...)
	})
}

// A repeat of a piece gets its first receipt.
func TestAPayloadsPiecesAreFoundAndMendedSegmentsBeforeItsManifest(t *testing.T) {
	run(t, func(w *world) {
		w.post([]byte("It leaves a gap, so the archive cannot rule out that a piece is there."))
		time.Sleep(w.Retention.Duration + time.Minute)
		p := w.start()
		var pieces []chain.Receipt
		f := frame{data: randomBytes(2*chain.MaxBlobSize + 100)}
		for _, masked := range chain.NewPayload(slices.Collect(slices.Chunk(slices.Clone(f.data), chain.MaxBlobSize))).Pieces {
			pieces = append(pieces, w.post(masked.Bytes()))
			time.Sleep(14 * time.Second) // 70 heights
		}
		a := p.do("POST", "/altda/a/put", f.data)
		f.pointer = a.body
		if m := must(p.archives["a"].Blocks(w.t.Context(), confirmed{frame: f}.height()))[0]; len(m.Proof.Blobs) != 1 || m.Header().Height < pieces[0].Height+200 {
			t.Fatalf("the first piece is at height %d, and block %d has %d blobs", pieces[0].Height, m.Header().Height, len(m.Proof.Blobs))
		}
		copies := 0
		for _, key := range w.objects("/a/blobs/") {
			copies += len(rowsOf(w.load(key)))
		}
		if p.want(200, "", a); copies != 4 {
			t.Fatalf("three pieces and their manifest have %d copies", copies)
		}
		w.damageBlob(pieces[0].Commitment, blobDamages["removed"])
		p.wantFrames(time.Second, f)
		time.Sleep(10 * time.Second)
		w.wantInStore(p, f)
	}, seededWindow, func(p *chain.Params) { p.BlockInterval.Duration = 200 * time.Millisecond })
}

// thinLink shares 400 kB a second among the puts of blobs.
type thinLink struct {
	objects.Store
	link chan struct{}
}

func (s thinLink) Put(ctx context.Context, key string, data []byte) error {
	for left := len(data); left > 0 && strings.Contains(key, "/blobs/"); left -= 8000 {
		s.link <- struct{}{}
		time.Sleep(20 * time.Millisecond)
		if <-s.link; ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return s.Store.Put(ctx, key, data)
}

func TestPacksAreNotTooLargeForAThinLink(t *testing.T) {
	run(t, func(w *world) {
		var receipts []chain.Receipt
		for range 4 {
			blobs := make([][]byte, 40)
			for i := range blobs {
				blobs[i] = randomBytes(chain.MaxBlobSize)
			}
			receipts = append(receipts, must(w.links[0].node.Load().PostBatch(w.t.Context(), "a", blobs...))...)
		}
		p := w.start(func(c *Config) { c.Archive = thinLink{w.store, make(chan struct{}, 1)} })
		for range 600 { // The link needs 53 s.
			if time.Sleep(100 * time.Millisecond); p.report().Failure != "" {
				t.Fatalf("the archive reports %+v", p.report())
			}
		}
		p.wantArchived(receipts)
	}, longWindow, func(p *chain.Params) { p.MaxBlobs = 40 })
}

func TestTwoProxiesInOneStoreLoseNothing(t *testing.T) {
	run(t, func(w *world) {
		both, frames := []*running{w.start(), w.start((&farStore{Store: w.store, delay: 300 * time.Millisecond}).use)}, make([][]frame, 2)
		var posts sync.WaitGroup
		for i, p := range both {
			posts.Go(func() { frames[i] = append(w.putEachBlock(p, 40, 15*time.Second), p.putSome()...) })
		}
		posts.Wait()
		w.prune()
		both[1].stop()
		w.wantInStore(both[0], slices.Concat(frames...)...)
	})
}

// Each has lost what the other has, and the nodes have neither.
func TestTwoArchivesMendEachOtherByACopyOfTheirFiles(t *testing.T) {
	run(t, func(w *world) {
		other := &world{t: w.t, Network: w.Network, disk: vfs.NewCrashableMem(), store: &faultyStore{}}
		other.store.Store = must(objects.OpenFolder(other.disk, "archive"))
		p, q := w.start(), w.start((&farStore{Store: other.store, delay: 700 * time.Millisecond}).use)
		frames := w.putEachBlock(p, 10, 3*time.Second)
		w.prune()
		w.flip(frames[2].data)
		other.flip(frames[7].data)
		p.wantUnavailable("gap", frames[2])
		q.wantUnavailable("gap", frames[7])
		fromP, fromQ := w.keyOf(frames[7]), other.keyOf(frames[2])
		toQ, toP := w.load(fromP), other.load(fromQ)
		w.overwrite(fromQ, toP)
		other.overwrite(fromP, toQ)
		time.Sleep(2 * time.Minute)
		for _, p := range []*running{p, q} {
			if p.wantFrames(readTimeout, frames...); len(p.report().Gaps) > 0 {
				t.Errorf("the archive reports %+v", p.report())
			}
		}
	})
}

// A proxy does not serve a node's routes, so it gives another nothing. It must not hold up what the nodes can give.
func TestProxiesThatNameEachOtherAsArchiveNodesAreStillMended(t *testing.T) {
	run(t, func(w *world) {
		var both [2]atomic.Pointer[running]
		for i := range both {
			w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
				if both[i].Load() == nil {
					return dead(r, honest)
				}
				a := both[i].Load().do(r.Method, r.URL.RequestURI(), nil)
				return &http.Response{StatusCode: a.code, Body: io.NopCloser(bytes.NewReader(a.body))}, nil
			}, 1+i)
		}
		naming := func(other int) func(*Config) {
			return func(c *Config) { c.Client.Nodes, c.Client.Archives = c.Client.Nodes[:1], c.Client.Nodes[1+other:][:1] }
		}
		both[1].Store(w.start(naming(0), func(c *Config) { c.Archive = must(objects.OpenFolder(vfs.NewMem(), "other")) }))
		expired := both[1].Load().put(100)
		w.prune()
		frames := both[1].Load().putSome()
		p := w.start(naming(1))
		both[0].Store(p)
		frames = append(frames, p.putSome()...)
		time.Sleep(10 * time.Second)
		w.flip(frames[3].data)
		w.prune()
		p.wantUnavailable("gap", expired)
		w.wantInStore(p, frames...)
	})
}

// postFrames has a blob of 1,000 bytes in each segment of a history.
func (w *world) postFrames(p *running, count int) (frames []frame) {
	for range count {
		frames = append(frames, p.put(1000))
		time.Sleep(31 * time.Second)
	}
	return frames
}

func TestAStartGoesOnWithTheCheckOfTheLastRun(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		p := w.start()
		frames := w.postFrames(p, 40)
		w.prune()
		p.stop()
		w.flip(frames[0].data)
		far := &farStore{Store: w.store, delay: 2 * time.Second}
		p = w.start(far.use, checkpoint)
		for p.report().Unchecked == 0 || p.report().Unchecked > 900 {
			time.Sleep(time.Second)
		}
		time.Sleep(15 * time.Second)
		left := p.report().Unchecked
		if p.stop(); left == 0 || len(p.report().Gaps) > 0 {
			t.Fatalf("the check has ended: %+v", p.report())
		}
		store := &meter{Store: w.store}
		p = w.start(store.use, checkpoint)
		holdsExpired := func() bool {
			return p.archives["a"].Holds(archive.Range{From: confirmed{frame: frames[0]}.height() + 1, To: uint64(len(w.Blocks())) - 70})
		}
		isChecked := false // Expired heights are read back in turn, so some may be in doubt again at any one moment.
		for range 15 {
			time.Sleep(time.Second)
			isChecked = isChecked || holdsExpired()
		}
		if !isChecked {
			t.Errorf("the heights below the window are not checked: %+v", p.report())
		}
		if p.report().Unchecked > 0 { // The window's own check, which comes every 20 s, may have just begun.
			time.Sleep(2 * time.Second)
		}
		if r := p.report(); r.Unchecked > 0 || r.Damaged != 1 || len(r.Gaps) != 1 || r.Gaps[0].Len() != 1 {
			t.Errorf("the archive reports %+v", r)
		}
		for i, f := range frames[1:] {
			if _, isRead := store.keys.Load(w.keyOf(f)); isRead && i >= 32 || !isRead && i < 8 {
				t.Errorf("frame %d has been read after the restart: %v", i+1, isRead)
			}
		}
		p.stop()
		store = &meter{Store: w.store}
		if p = w.start(store.use, checkpoint); store.bytes.Load() >= 10_000 || len(p.report().Gaps) != 1 {
			t.Errorf("a start after a whole check reads %d bytes, and reports %+v", store.bytes.Load(), p.report())
		}
	})
}

func TestAStartChecksEverythingUnlessTheStoreIsAsItWasLeft(t *testing.T) {
	for name, meanwhile := range map[string]func(w *world, backup *vfs.MemFS, bookmark string){
		"a backup is restored": func(w *world, backup *vfs.MemFS, _ string) {
			w.disk, w.store = backup, &faultyStore{Store: must(objects.OpenFolder(backup, "archive"))}
		},
		"the bookmark is deleted": func(_ *world, _ *vfs.MemFS, bookmark string) { must(0, os.Remove(bookmark)) },
		"the bookmark is damaged": func(_ *world, _ *vfs.MemFS, bookmark string) {
			must(0, os.WriteFile(bookmark, []byte(strings.Replace(string(must(os.ReadFile(bookmark))), `"to":`, `"to":1`, 1)), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkpoint := withACheckpoint(t)
			run(t, func(w *world) {
				p := w.start(checkpoint)
				f := p.put(100)
				w.prune()
				backup := w.disk.CrashClone(vfs.CrashCloneCfg{})
				time.Sleep(30 * time.Second)
				p.stop()
				meanwhile(w, backup, p.cfg.Client.Checkpoint+".a.checked")
				w.flip(f.data)
				if r := w.start(checkpoint).report(); r.Damaged != 1 {
					t.Errorf("the archive reports %+v", r)
				}
			})
		})
	}
}

func TestRestartsDoNotPutOffTheCheckOfTheWindow(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		p := w.start(checkpoint)
		f := p.put(100)
		time.Sleep(30 * time.Second)
		w.flip(f.data)
		for range 10 {
			p.stop()
			p = w.start(checkpoint)
			time.Sleep(15 * time.Second)
		}
		w.wantInStore(p, f)
	}, seededWindow)
}

func TestACheckOfTheWindowThatNoNodeAnswersIsMadeUpFor(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		f := p.put(100)
		time.Sleep(10 * time.Second)
		w.flip(f.data)
		time.Sleep(40 * time.Second)
		w.fail(dead, 0, 1, 2) // The check is due after a minute, and again after two.
		time.Sleep(10 * time.Second)
		w.fail(nil, 0, 1, 2)
		time.Sleep(20 * time.Second)
		w.wantInStore(p, f)
	}, seededWindow)
}

func TestRotInExpiredPacksIsFoundWithoutAReaderAndAcrossRestarts(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		p := w.start(checkpoint)
		frames := w.postFrames(p, 12)
		w.prune()
		rotten := []frame{frames[0], frames[11]}
		for _, f := range rotten {
			w.flip(f.data)
		}
		for range 12 { // One run reads back a quarter of the archive.
			p.stop()
			p = w.start(checkpoint)
			time.Sleep(25 * time.Second)
		}
		for _, f := range rotten {
			if r, height := p.reports()["a"], heightIn(f.pointer); r.promises(height, height) {
				t.Errorf("the blob at height %d has rotted, and the archive reports %+v", height, r)
			}
		}
	})
}
