package proxy

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// These tests are of heights whose sections the archive has lost, or never had.

// sampleLog is the first records of the namespace a.
type sampleLog struct {
	at       client.Position
	receipts []client.RecordReceipt
	records  [][]byte
}

// grow adds a record every few seconds. The namespace b has a blob in the same block, and one in a block of its own.
func (l *sampleLog) grow(w *world, count int) {
	node, ctx := w.links[0].node.Load().Node, w.t.Context()
	if l.at.Epoch == 0 {
		l.at = must(node.OpenEpoch(ctx, "a"))
	}
	for range count {
		var beside sync.WaitGroup
		beside.Go(func() { must(node.Post(ctx, "b", randomBytes(10))) })
		data := randomBytes(100)
		l.receipts, l.records = append(l.receipts, must(node.PostRecord(ctx, "a", l.at.Epoch, l.at.Next, data))), append(l.records, data)
		l.at.Next++
		beside.Wait()
		must(node.Post(ctx, "b", randomBytes(10)))
		time.Sleep(2 * time.Second)
	}
}

// wantByEveryRoute reads the log at a proxy that reports no gap: with the Go client, and then with every node dead.
func (l *sampleLog) wantByEveryRoute(w *world, p *running) {
	w.t.Helper()
	p.wantWhole(w.Network)
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
	defer cancel()
	c := must(client.New(client.Config{
		Genesis: must(chain.ParseGenesis(must(json.Marshal(w.Genesis)))), Nodes: []string{"http://0"}, Archives: []string{"http://localhost"},
		HTTP: &http.Client{Transport: viaProxy{w, p}},
	}))
	var read []sseEvent
	for record, err := range c.Records(ctx, "a", 1) {
		if err != nil {
			w.t.Fatalf("after %d records the Go client says: %v", len(read), err)
		} else if read = append(read, sseEvent{Record: record}); len(read) == len(l.records) {
			break
		}
	}
	wantEvents(w, read, l.receipts, l.records)

	host := w.restartAlone(p).stale().asNode()
	for i, data := range l.records {
		if got, err := host.Record(w.t.Context(), "a", uint64(i+1)); !bytes.Equal(got, data) {
			w.t.Fatalf("record %d: %v", i+1, err)
		}
	}
	for _, query := range []string{"from=1", "from_height=0"} {
		wantEvents(w, first(len(l.records), listen(w, host, "a/records?"+query, "")), l.receipts, l.records)
	}
}

func (w *world) remove(word string) {
	for _, key := range w.objects(word) {
		damages["removed"](w, key)
	}
}

func TestSectionsThatWereNotSavedAreFetchedWhileTheNodesHaveThem(t *testing.T) {
	run(t, func(w *world) {
		var log sampleLog
		w.start().stop()
		log.grow(w, 5)
		var hasTraces atomic.Bool // The store takes no sections until it has been given traces in their place.
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/traces") {
				hasTraces.Store(true)
			}
			return honest()
		}, 0, 1, 2)
		w.store.refuses.Store(new(func(key string) bool {
			return !hasTraces.Load() && (strings.Contains(key, firstSegment) || strings.Contains(key, "/sections."))
		}))
		time.Sleep(33*time.Second - time.Duration(len(w.Blocks()))*time.Second)
		p := w.start(func(c *Config) { c.Namespaces = c.Namespaces[:1] })
		if w.prune(); !hasTraces.Load() {
			w.t.Fatal("the proxy has fetched no traces")
		}
		log.wantByEveryRoute(w, p)
	}, apitest.Ordered("a"))
}

func TestRecordsOutliveTheLossOfTheirHeaders(t *testing.T) {
	run(t, func(w *world) {
		var log sampleLog
		p := w.start()
		log.grow(w, 3)
		p.stop() // It leaves a segment unfinished.
		p = w.start()
		log.grow(w, 15)
		w.prune()
		p.stop()
		w.remove("/a/headers/")
		p = w.start()
		time.Sleep(time.Minute)
		log.wantByEveryRoute(w, p)
	}, apitest.Ordered("a"))
}

func TestACopyOfSectionsThatFailedIsPutAgain(t *testing.T) {
	run(t, func(w *world) {
		var log sampleLog
		w.store.refuses.Store(new(func(key string) bool { return strings.Contains(key, "/sections.") }))
		p := w.start()
		log.grow(w, 5)
		time.Sleep(15 * time.Second)
		w.store.refuses.Store(nil)
		w.prune()
		p.stop()
		w.remove("/a/headers/")
		p = w.start()
		time.Sleep(time.Minute)
		log.wantByEveryRoute(w, p)
	}, apitest.Ordered("a"))
}

func TestAnotherProxysPacksBringItsRecords(t *testing.T) {
	run(t, func(w *world) {
		var log sampleLog
		other := &world{t: w.t, Network: w.Network, disk: vfs.NewCrashableMem(), store: &faultyStore{}}
		other.store.Store = must(objects.OpenFolder(other.disk, "archive"))
		q := w.start(func(c *Config) { c.Archive = other.store })
		w.start().stop()
		log.grow(w, 12)
		w.prune()
		q.stop()
		p := w.start()
		time.Sleep(time.Minute)
		var sections []string
		for _, key := range other.objects("/a/blobs/packs/") {
			if strings.Contains(key, "/sections.") {
				sections = append(sections, key)
			} else {
				w.overwrite(key, other.load(key))
			}
		}
		time.Sleep(3 * time.Minute)
		if _, err := p.asNode().Record(w.t.Context(), "a", 5); !errors.Is(err, client.ErrUnavailable) || len(p.report().Gaps) < len(log.records) {
			w.t.Errorf("with only the blobs, a read gets %v, and the archive reports %+v", err, p.report())
		}
		for _, key := range sections {
			w.overwrite(key, other.load(key))
		}
		time.Sleep(11 * time.Minute)
		log.wantByEveryRoute(w, p)
	}, apitest.Ordered("a"))
}

func TestAStoppedProxysPacksHaveItsLastRecords(t *testing.T) {
	run(t, func(w *world) {
		var log sampleLog
		p := w.start()
		log.grow(w, 3)
		if p.stop(); len(w.Blocks()) >= 31 {
			w.t.Fatal("the first segment is finished")
		}
		w.prune()
		w.remove("/a/headers/")
		p = w.start()
		time.Sleep(time.Minute)
		log.wantByEveryRoute(w, p)
	}, apitest.Ordered("a"))
}

func TestTheGoClientPassesExpiredBlocksOfOtherNamespaces(t *testing.T) {
	run(t, func(w *world) {
		var log sampleLog
		p := w.start()
		log.grow(w, 2)
		p.stop()
		for range 40 {
			must(w.links[0].node.Load().Post(w.t.Context(), "b", randomBytes(10)))
		}
		w.prune()
		p = w.start()
		log.grow(w, 2)
		time.Sleep(time.Minute)
		log.wantByEveryRoute(w, p)
	}, apitest.Ordered("a"))
}

// givingTraces puts a block's true traces in place of its section, which hides the namespace's blobs if it has any.
func (w *world) givingTraces(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
	if r.URL.Path == "/v1/events" {
		return dead(r, honest)
	}
	response, err := honest()
	if err != nil || response.StatusCode != http.StatusOK || !strings.HasPrefix(r.URL.Path, "/v1/blocks/") || !r.URL.Query().Has("namespace") {
		return response, err
	}
	defer response.Body.Close()
	var block client.Block
	if err := json.NewDecoder(response.Body).Decode(&block); err != nil {
		return nil, err
	}
	block.Blobs, block.Section = []client.Entry{}, nil
	for _, trace := range w.Blocks()[block.Height-1].Header().BlobTraces() {
		block.BlobTraces = append(block.BlobTraces, chain.Hash(trace))
	}
	return &http.Response{StatusCode: http.StatusOK, Header: response.Header, Body: io.NopCloser(bytes.NewReader(must(json.Marshal(block))))}, nil
}

func TestANodeThatGivesTracesHidesNoRecord(t *testing.T) {
	run(t, func(w *world) {
		var log sampleLog
		w.fail(w.givingTraces, 0)
		p := w.start()
		log.grow(w, 5)
		w.prune()
		w.fail(nil, 0)
		log.wantByEveryRoute(w, p)
	}, apitest.Ordered("a"))
}

func TestACopyOfAProxysFolderIsCheckedAgain(t *testing.T) {
	for name, copied := range map[string][]string{"nothing": nil, "the archive": {"archive"}, "the checkpoint": {"state"}, "both": {"archive", "state"}} {
		t.Run(name, func(t *testing.T) {
			home := t.TempDir()
			must(0, os.Mkdir(filepath.Join(home, "state"), 0o700))
			inHome := func(c *Config) {
				c.Archive, c.Namespaces = must(objects.Open(filepath.Join(home, "archive"))), c.Namespaces[:1]
				c.Client.Checkpoint = filepath.Join(home, "state", "checkpoint")
			}
			run(t, func(w *world) {
				p := w.start(inHome)
				p.put(100)
				time.Sleep(21 * time.Second)
				p.stop()
				for _, folder := range copied {
					path := filepath.Join(home, folder)
					must(0, errors.Join(os.Rename(path, path+".original"), os.CopyFS(path, os.DirFS(path+".original"))))
				}
				packs := must(filepath.Glob(filepath.Join(home, "archive/*/a/blobs/packs/*/*/*-00001")))
				must(0, os.Remove(packs[0]))
				if r := w.start(inHome).report(); r.Damaged != min(1, len(copied)) {
					w.t.Errorf("the archive reports %+v", r)
				}
			}, seededWindow)
		})
	}
}

func TestANewProxyIsFilledByAnothersPacks(t *testing.T) {
	run(t, func(w *world) {
		other := &world{t: w.t, Network: w.Network, disk: vfs.NewCrashableMem(), store: &faultyStore{}}
		other.store.Store = must(objects.OpenFolder(other.disk, "archive"))
		q := w.start(func(c *Config) { c.Archive = other.store })
		frames := q.putSome()
		time.Sleep(40 * time.Second)
		q.stop()
		time.Sleep(6 * retention)
		w.start().stop()
		for _, key := range other.objects("/a/blobs/packs/") {
			w.overwrite(key, other.load(key))
		}
		p := w.start()
		time.Sleep(time.Minute)
		p.wantWhole(w.Network)
		w.wantInStore(p, frames...)
	})
}
