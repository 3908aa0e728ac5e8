package proxy

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// crowded is a chain that takes some blobs a second, and keeps them for 20 s.
func crowded(blobs int) func(*chain.Params) {
	return func(p *chain.Params) { p.MaxBlobs, p.Retention.Duration = blobs, 20*time.Second }
}

// Thirty-two puts at a time would store 80 blobs a second.
func TestAnArchiveKeepsUpAtADistantStore(t *testing.T) {
	run(t, func(w *world) {
		check(t, w.keepsUp(w.start((&farStore{Store: w.store, delay: 400 * time.Millisecond}).use)))
	}, crowded(150))
}

func TestAFillAtADistantStoreOutrunsTheWindow(t *testing.T) {
	run(t, func(w *world) {
		receipts := w.postFor(10 * time.Second)
		p := w.start((&farStore{Store: w.store, delay: 200 * time.Millisecond}).use)
		w.prune()
		p.stop()
		w.start().wantArchived(receipts)
	}, crowded(400))
}

// Eight gets at a time would check 40 blobs a second.
func TestADistantStoreIsReadBackWhileTheNodesCanMendIt(t *testing.T) {
	run(t, func(w *world) {
		w.start((&farStore{Store: w.store, delay: 200 * time.Millisecond}).use)
		var lost []chain.Hash
		for range 8 {
			receipts := w.postFor(4 * time.Second)
			lost = append(lost, receipts[0].Commitment)
			w.damageBlob(receipts[0].Commitment, blobDamages["removed"])
		}
		w.postFor(20 * time.Second)
		w.prune()
		stored := w.packed()
		if left := slices.DeleteFunc(lost, func(blob chain.Hash) bool { return stored[blob].key != "" }); len(left) > 0 {
			t.Errorf("%d of 8 lost blobs have expired unmended", len(left))
		}
	}, crowded(80))
}

// One segment at a time would take 26 s.
func TestAStartChecksSeveralSegmentsOfADistantStoreAtOnce(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		time.Sleep(700 * time.Second)
		p.stop()
		p = w.start((&farStore{Store: w.store, delay: 600 * time.Millisecond}).use)
		if r := p.report(); r.Unchecked == 0 {
			t.Fatalf("nothing is left to check: %+v", r)
		}
		time.Sleep(10 * time.Second)
		if r := p.report(); r.Unchecked > 0 || len(r.Gaps) > 0 {
			t.Errorf("the archive reports %+v", r)
		}
	}, longWindow)
}

// queuedStore puts one blob at a time, however many wait.
type queuedStore struct {
	objects.Store
	each time.Duration

	mu      sync.Mutex
	freeAt  time.Time
	longest time.Duration
}

func (s *queuedStore) Put(ctx context.Context, key string, data []byte) error {
	if strings.Contains(key, "/blobs/") {
		s.mu.Lock()
		wait := max(0, time.Until(s.freeAt)) + s.each
		s.freeAt, s.longest = time.Now().Add(wait), max(s.longest, wait)
		s.mu.Unlock()
		time.Sleep(wait)
	}
	return s.Store.Put(ctx, key, data)
}

func TestABacklogDoesNotMakePutsTimeOutAtASlowStore(t *testing.T) {
	run(t, func(w *world) {
		store := &queuedStore{Store: w.store, each: 40 * time.Millisecond}
		p := w.start(func(c *Config) { c.Archive = store })
		receipts := w.postFor(4 * time.Second)
		time.Sleep(time.Minute)
		p.wantArchived(receipts)
		if p.stop(); store.longest > 5*time.Second {
			t.Errorf("a put has waited for %v", store.longest)
		}
	}, longWindow, func(p *chain.Params) { p.MaxBlobs = 300 })
}

// packOf returns the frame of a Submit of one blob, in the Celestia namespace of zeros.
func packOf(data []byte) []byte {
	sum := chain.Sum(data)
	return slices.Concat([]byte("barge/1/celestia\x00"), make([]byte, 29), sum[:], []byte{0, 0, 0, byte(len(data)), 0}, data)
}

func TestADistantStoreGivesACelestiaHeightOfManyFrames(t *testing.T) {
	run(t, func(w *world) {
		p := w.start((&farStore{Store: w.store, delay: 50 * time.Millisecond}).use)
		var want, frames [][]byte
		manifestSize := chain.NewManifest([]chain.Receipt{w.post([]byte("a piece"))}).Blob().Size()
		for range 200 {
			want = append(want, randomBytes(30))
			frames = append(frames, packOf(want[len(want)-1]), randomBytes(manifestSize))
		}
		height := must(w.links[0].node.Load().PostBatch(w.t.Context(), "a", frames...))[0].Height
		w.prune()
		var all struct{ Result []struct{ Data []byte } }
		a := p.getAll(int(height))
		must(0, json.Unmarshal(a.body, &all))
		if !slices.EqualFunc(all.Result, want, func(b struct{ Data []byte }, data []byte) bool { return bytes.Equal(b.Data, data) }) || a.took > 3*time.Second {
			t.Errorf("GetAll gives %d blobs: %v", len(all.Result), a)
		}
		for _, data := range [][]byte{want[0], want[100], want[199]} {
			sum := chain.Sum(data)
			a := p.do("POST", "/celestia/a", must(json.Marshal(map[string]any{"id": 1, "method": "blob.Get", "params": []any{height, make([]byte, 29), sum[:]}})))
			if p.want(200, fmt.Sprintf(`"data":%s`, must(json.Marshal(data))), a); a.took > 3*time.Second {
				t.Errorf("Get: %v", a)
			}
		}
	}, crowded(400))
}
