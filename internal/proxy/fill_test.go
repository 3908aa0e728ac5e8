package proxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// postFor fills every block for some time.
func (w *world) postFor(d time.Duration) (receipts []chain.Receipt) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		blobs := make([][]byte, w.Genesis.MaxBlobs)
		for i := range blobs {
			blobs[i] = randomBytes(20)
		}
		receipts = append(receipts, must(w.links[0].node.Load().PostBatch(w.t.Context(), "a", blobs...))...)
	}
	return receipts
}

func (p *running) wantArchived(receipts []chain.Receipt) {
	p.t.Helper()
	lost := 0
	for _, r := range receipts {
		if _, err := p.archives["a"].Blob(p.t.Context(), r.Height, r.Commitment); err != nil || !p.archives["a"].Offers(r.Height) {
			lost++
		}
	}
	if lost > 0 {
		p.t.Errorf("%d of %d blobs are lost, and the archive reports %+v", lost, len(receipts), p.report())
	}
}

func TestAFillOutrunsTheEdgeOfTheWindow(t *testing.T) {
	for name, f := range map[string]fault{
		"a round trip takes longer than a block": func(_ *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			time.Sleep(450 * time.Millisecond)
			defer time.Sleep(450 * time.Millisecond)
			return honest()
		},
		"a refusal takes longer than a blob": func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if !strings.HasPrefix(r.URL.Path, "/v1/blobs/") {
				return honest()
			}
			time.Sleep(1500 * time.Millisecond)
			response, err := honest()
			if err == nil && response.StatusCode == http.StatusGone {
				time.Sleep(3 * time.Second)
			}
			return response, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				w.postFor(retention)
				young := w.postFor(retention / 4)
				w.fail(f, 0, 1, 2)
				p := w.start()
				w.prune()
				p.wantArchived(young)
			}, func(p *chain.Params) { p.BlockInterval.Duration = 500 * time.Millisecond })
		})
	}
}

// Each attempt at the heights that the liar claims takes all of the archive's patience.
func TestAFalseClaimOfOldBlocksDoesNotHoldUpANewGap(t *testing.T) {
	run(t, func(w *world) {
		time.Sleep(6 * retention)
		old := regexp.MustCompile(`^/v1/blocks/(1?\d?\d|2[0-8]\d)$`)
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if old.MatchString(r.URL.Path) {
				return frozen(r, honest)
			}
			response, err := honest()
			if err == nil && r.URL.Host == "0" && r.URL.Path == "/v1/status" {
				defer response.Body.Close()
				changed := *response
				status := regexp.MustCompile(`"earliest_height": ?\d+`).ReplaceAll(must(io.ReadAll(response.Body)), []byte(`"earliest_height":1`))
				changed.Body, changed.ContentLength = io.NopCloser(bytes.NewReader(status)), int64(len(status))
				return &changed, nil
			}
			return response, err
		}, 0, 1, 2)
		p := w.start()
		f := p.putPair()[0]
		w.damageBlob(chain.Sum(f.data), blobDamages["removed"])
		p.wantFrames(time.Second, f)
		time.Sleep(15 * time.Second)
		w.wantInStore(p, f)
	})
}

func TestAnArchiveThatFallsBehindSaysSo(t *testing.T) {
	run(t, func(w *world) {
		var hangs atomic.Bool
		w.store.beforePut = func() { // as a disk does, which heeds no context
			for hangs.Load() {
				time.Sleep(time.Second)
			}
		}
		p := w.start()
		hangs.Store(true)
		f := p.put(100)
		time.Sleep(30 * time.Second)
		p.want(503, "behind", p.do("GET", "/readyz", nil))
		if page := p.do("GET", "/metrics", nil); bytes.Contains(page.body, []byte(`missing_heights{namespace="a"} 0`)) {
			t.Error("no height counts as missing")
		}
		hangs.Store(false)
		time.Sleep(15 * time.Second)
		p.want(200, "ok", p.do("GET", "/readyz", nil))
		w.wantInStore(p, f)
	})
}

// wantSavedWhenAnswered puts a frame through a proxy with a store that leads to the world's disk, and cuts the power.
func (w *world) wantSavedWhenAnswered(store objects.Store, size int) {
	p := w.start(func(c *Config) { c.Archive = store })
	f := p.put(size)
	disk := w.disk.CrashClone(vfs.CrashCloneCfg{})
	p.stop()
	w.fail(dead, 0, 1, 2)
	p = w.start(func(c *Config) { c.Archive = must(objects.OpenFolder(disk, "archive")) })
	p.wantFrames(0, f)
}

func TestAFrameIsInTheArchiveWhenItsPutIsAnswered(t *testing.T) {
	for _, size := range []int{100, 7 * chain.MaxBlobSize} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			run(t, func(w *world) { w.wantSavedWhenAnswered(slowBlobs{w.store}, size) })
		})
	}
}

func TestAFrameIsInASlowArchiveWhenItsPutIsAnswered(t *testing.T) {
	run(t, func(w *world) {
		var store objects.Store = w.store
		for range 2 * time.Second / slowPut {
			store = slowBlobs{store}
		}
		w.wantSavedWhenAnswered(store, 100)
	})
}

func TestAFillFindsTheBlocksBetweenAnArchiveNodesAbsences(t *testing.T) {
	run(t, func(w *world) {
		keeper := w.Add(func(c *api.Config) { c.Archive = true })
		var kept []chain.Receipt
		for range 3 {
			kept = append(kept, w.postFor(3*time.Second)...)
			time.Sleep(time.Second / 2)
			keeper.CutOff(client.Syncing)
			time.Sleep(5 * retention)
			skipped := w.Blocks()[keeper.Store.Bounds().Tip.Height:]
			last := skipped[len(skipped)-1]
			for _, b := range skipped[:len(skipped)-1] {
				must(0, keeper.Store.Backfill(chaintest.Outlines([]*chain.Header{b.Header()})))
			}
			must(0, keeper.Store.FastForward(last))
			keeper.SetOlder(&client.Older{Through: last.Header().Height - 1, Newest: last.Header().Height - 1})
			keeper.Heal()
		}
		w.links[2].node.Store(keeper)
		p := w.start()
		time.Sleep(time.Minute)
		p.wantArchived(kept)
	})
}

// unreadable fails to get one object.
type unreadable struct {
	objects.Store
	key string
}

func (s unreadable) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	if key == s.key {
		return nil, errors.New("input/output error")
	}
	return s.Store.Get(ctx, key, from, limit)
}

func TestAnUnreadableSegmentKeepsNoLaterOneFromBeingFilled(t *testing.T) {
	run(t, func(w *world) {
		w.start().stop()
		time.Sleep(28 * time.Second)
		later := w.postFor(5 * time.Second)
		time.Sleep(2 * time.Second)
		p := w.start(func(c *Config) { c.Archive = unreadable{w.store, w.objects("/a/headers/")[0]} })
		for range 100 { // Each attempt at the unreadable one marks the store as failed for a moment.
			if p.report().Failure != "" {
				time.Sleep(100 * time.Millisecond)
			}
		}
		p.wantArchived(later)
	})
}
