package proxy

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// These tests are of reads that take longer than one attempt may. Each try must go on where the last one ended.

func TestAnOldRecordIsFoundInADistantStore(t *testing.T) {
	run(t, func(w *world) {
		node, ctx := w.links[0].node.Load().Node, w.t.Context()
		p := w.start(func(c *Config) { c.Namespaces = c.Namespaces[:1] })
		epoch := must(node.OpenEpoch(ctx, "a")).Epoch
		for number := uint64(1); len(w.Blocks()) < 1000; number++ {
			must(node.PostRecord(ctx, "a", epoch, number, []byte("a record")))
			time.Sleep(8 * time.Second)
		}
		far := &farStore{Store: w.store, delay: 400 * time.Millisecond}
		p = w.restartAlone(p, far.use).stale()
		time.Sleep(5 * time.Minute) // The check ends.
		for tries := 1; ; tries++ {
			if a := p.do("GET", "/v1/namespaces/a/records/1", nil); a.code == http.StatusOK && tries > 1 {
				break
			} else if a.code != http.StatusServiceUnavailable || tries == 5 {
				w.t.Fatalf("try %d: %v", tries, a)
			}
			for segment := range uint64(9) { // Other readers take the cache.
				must(p.archives["a"].Blocks(ctx, 600+32*segment))
			}
		}
	}, apitest.Ordered("a"))
}

func TestAPieceLongBeforeItsManifestIsFoundInADistantStore(t *testing.T) {
	run(t, func(w *world) {
		p := w.start(func(c *Config) { c.Namespaces = c.Namespaces[:1] })
		f := frame{data: randomBytes(chain.MaxBlobSize + 100)}
		w.post(chain.NewPayload(slices.Collect(slices.Chunk(slices.Clone(f.data), chain.MaxBlobSize))).Pieces[0].Bytes())
		time.Sleep(500 * time.Second)
		f.pointer = p.do("POST", "/altda/a/put", f.data).body
		time.Sleep(5 * time.Second)
		far := &farStore{Store: w.store, delay: 200 * time.Millisecond}
		p = w.restartAlone(p, far.use)
		time.Sleep(5 * time.Minute) // The check ends.
		for tries := 1; ; tries++ {
			if a := p.get(f); bytes.Equal(a.body, f.data) && tries > 1 {
				break
			} else if a.code != http.StatusServiceUnavailable || tries == 5 {
				w.t.Fatalf("try %d: %v", tries, a)
			}
		}
	}, func(p *chain.Params) { p.Retention.Duration = 24 * time.Hour })
}
