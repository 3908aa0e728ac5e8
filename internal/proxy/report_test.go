package proxy

import (
	"cmp"
	"net/http"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// These tests are of what /v1/archive says while no node can tell the proxy how far the chain is.

func TestAPostThatTheStoreMissedIsStillMissingAfterARestart(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		p := w.start(checkpoint)
		w.store.isDown.Store(true)
		height := heightIn(p.put(100).pointer)
		p.stop()
		w.store.isDown.Store(false)
		if r := w.restartAlone(p, checkpoint).reports()["a"]; r.Through+r.Behind < height {
			w.t.Errorf("without the confirmed height %d, the proxy reports %+v", height, r)
		}
	})
}

func TestAPeriodWhoseEndTheStoreMissedCountsAsMissing(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		p := w.start(checkpoint)
		time.AfterFunc(2500*time.Millisecond, func() { w.store.isDown.Store(true) })
		p.want(200, `"result":1`, p.do("POST", "/celestia/a/every/12s", rpcCall("blob.Submit", []any{map[string]any{"namespace": make([]byte, 29), "data": "AAAB"}}, nil)))
		p.stop()
		w.store.isDown.Store(false)
		if r := w.restartAlone(p, checkpoint).reports()["a"]; r.Through+r.Behind < 12 {
			w.t.Errorf("without the period's last blocks, the proxy reports %+v", r)
		}
	})
}

// withholding gives neither some blocks nor any headers, so that a gap stays.
func withholding(from, to int) fault {
	return func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
		height, _ := strconv.Atoi(cmp.Or(r.URL.Query().Get("from"), path.Base(r.URL.Path))) // Other requests have none.
		if from <= height && height <= to || strings.HasSuffix(r.URL.Path, "/headers") {
			return dead(r, honest)
		}
		return honest()
	}
}

// addressed is a bucket.
type addressed struct {
	objects.Store
	address string
}

func (s addressed) Address() string { return s.address }

func TestACopyOfARunningProxysBucketIsCheckedThoughItHasTheLastStamp(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		p := w.start(checkpoint, func(c *Config) { c.Archive = addressed{w.store, "old"} })
		height := heightIn(p.put(100).pointer)
		time.Sleep(12 * time.Second)
		p.stop()
		copied := addressed{must(objects.OpenFolder(vfs.NewMem(), "copy")), "new"}
		for _, key := range w.objects("/a/") {
			if !strings.Contains(key, "/blobs/") { // Those were copied before the post.
				must(0, copied.Put(w.t.Context(), key, w.load(key)))
			}
		}
		p = w.restartAlone(p, checkpoint, func(c *Config) { c.Archive = copied })
		if r := p.reports()["a"]; r.promises(height, height) {
			w.t.Errorf("without the blob at height %d, the proxy reports %+v", height, r)
		}
	})
}

// learnOfOrder has a proxy with a failed store see the branch that keeps so many blocks, and stops it.
func (w *world) learnOfOrder(p *running, kept uint64) {
	w.store.isDown.Store(true)
	defer w.store.isDown.Store(false)
	branch := w.RollBack(kept, 1000)
	w.t.Cleanup(branch.Close)
	w.moveTo(branch)
	time.Sleep(5 * time.Second)
	p.stop()
}

func TestAnArchiveThatHasYetToEnterAnEraCountsOnlyTheKeptBlocks(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		p := w.start(checkpoint)
		at := must(p.asNode().OpenEpoch(w.t.Context(), "a"))
		kept := appendAll(w, p.asNode(), at, []byte("kept"))[0]
		time.Sleep(5 * time.Second)
		appendAll(w, p.asNode(), client.Position{Epoch: at.Epoch, Next: 2}, []byte("given up"))
		time.Sleep(30 * time.Second)
		w.learnOfOrder(p, kept.Height+1)
		p = w.restartAlone(p, checkpoint)
		if r := p.reports()["a"]; r.Through != kept.Height+1 {
			w.t.Errorf("the order keeps %d blocks, and the proxy reports %+v", kept.Height+1, r)
		}
		p.want(http.StatusOK, "kept", p.stale().do("GET", "/v1/namespaces/a/records/1", nil))
	}, apitest.Ordered("a"))
}

func TestAnArchiveThatEndsBelowAnOrdersKeptBlockIsBehind(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		p := w.start(checkpoint)
		w.store.isDown.Store(true)
		time.Sleep(5 * time.Second)
		kept := uint64(len(w.Blocks()))
		w.learnOfOrder(p, kept)
		if r := w.restartAlone(p, checkpoint).reports()["a"]; r.Through+r.Behind < kept {
			w.t.Errorf("the order keeps %d blocks, and the proxy reports %+v", kept, r)
		}
	})
}

func TestHeightsWithTheBlocksOfTwoErasAreCheckedWithoutTheNodes(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		p := w.start(checkpoint)
		time.Sleep(20 * time.Second)
		branch := w.RollBack(3, 1000)
		w.t.Cleanup(branch.Close)
		w.moveTo(branch)
		time.Sleep(30 * time.Second)
		p.stop()
		copied := addressed{w.store, "a copy"}
		if r := w.restartAlone(p, checkpoint, func(c *Config) { c.Archive = copied }).reports()["a"]; r.Unchecked > 0 || len(r.Gaps) > 0 || r.Through < 30 {
			w.t.Errorf("the proxy reports %+v", r)
		}
	})
}

// A put of the progress that has failed may land much later.
func TestAProgressFromBeforeAnOrderHidesNoLaterBlock(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		p := w.start(checkpoint)
		key := w.objects("/a/progress")[0]
		old := w.load(key)
		time.Sleep(10 * time.Second)
		branch := w.RollBack(12, 1000)
		w.t.Cleanup(branch.Close)
		w.moveTo(branch)
		time.Sleep(30 * time.Second)
		p.stop()
		w.overwrite(key, old)
		p = w.restartAlone(p, checkpoint)
		time.Sleep(5 * time.Second)
		p.want(http.StatusOK, `"height":"10"`, p.stale().do("POST", "/celestia/a/every/3s", rpcCall("header.GetByHeight", 10)))
	})
}

func TestAGapJustAfterAnOrderHidesNoKeptBlock(t *testing.T) {
	checkpoint := withACheckpoint(t)
	run(t, func(w *world) {
		p := w.start(checkpoint)
		time.Sleep(38*time.Second + time.Second/2)
		w.Halt(time.Hour) // The archive then ends exactly at the kept block.
		time.Sleep(3 * time.Second)
		w.learnOfOrder(p, 43)
		time.Sleep(40 * time.Second)
		w.fail(withholding(44, 79), 0, 1, 2)
		p = w.start(checkpoint)
		time.Sleep(10 * time.Second)
		p = w.restartAlone(p, checkpoint)
		if r := p.reports()["a"]; len(r.Gaps) != 1 || r.Gaps[0].From != 44 {
			w.t.Fatalf("the proxy reports %+v", r)
		}
		for _, height := range []int{2, 33, 43} {
			p.want(http.StatusOK, `"result":null`, p.stale().getAll(height))
		}
	})
}
