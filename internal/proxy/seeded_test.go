package proxy

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/proxy/archive"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

var seeds = flag.Uint64("seeds", defaultSeeds, "how many histories of faults the archive is put through")

// The seed fixes the faults, and not the order of goroutines. One history in three has an order, and one an outage that outlasts the window.
func TestEveryConfirmedFrameIsServedOrWasReportedMissing(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run(t, func(w *world) {
				h := &history{world: w, random: rand.New(rand.NewPCG(seed, 0)), rival: w.newChain(seededWindow)}
				h.moody = &moodyStore{Store: w.store, t: w.t, random: rand.New(rand.NewPCG(seed, 1))}
				h.rival.Enter(1000)
				h.proxy = h.startOn(h.moody)
				for round := range 3 {
					for range 4 {
						h.fault()
					}
					if round == 1 && seed%3 == 1 {
						h.order()
					} else if round == 1 && seed%3 == 2 {
						h.outage()
					}
					time.Sleep(time.Minute)
				}
				time.Sleep(w.Retention.Duration)
				h.judge()
			}, seededWindow)
		})
	}
}

func seededWindow(p *chain.Params) { p.Retention.Duration = 3 * time.Minute }

type history struct {
	*world
	random *rand.Rand
	rival  *apitest.Network
	moody  *moodyStore
	proxy  *running
	copies []storeCopy

	mu     sync.Mutex
	frames []confirmed
}

type confirmed struct {
	frame
	wasReported bool // When it was confirmed, the proxy said that its archive lacked something.
	mayBeLost   bool // The nodes have then given it up, or let it expire, before the store was back.
}

func (c confirmed) height() uint64 { return binary.BigEndian.Uint64(c.pointer[len(c.pointer)-40:]) }

// storeCopy was begun after so many frames had been confirmed.
type storeCopy struct {
	objects.Store
	frames int
}

// said is what /v1/archive says of the namespace a.
type said struct {
	Through, Behind uint64
	Gaps            []archive.Range
	Failure         string
}

func (p *running) said() said {
	var all map[string]said
	must(0, json.Unmarshal(p.do("GET", "/v1/archive", nil).body, &all))
	return all["a"]
}

// lacks allows that a payload's pieces are some blocks before its manifest.
func (s said) lacks(c confirmed) bool {
	first := c.height()
	if len(c.data) > chain.MaxBlobSize {
		first -= min(first, 30)
	}
	return slices.ContainsFunc(s.Gaps, func(gap archive.Range) bool { return gap.From <= c.height() && gap.To >= first })
}

func (h *history) startOn(store objects.Store) *running {
	return h.start(func(c *Config) { c.Archive, c.Namespaces = store, c.Namespaces[:1] })
}

// load puts a frame every two seconds or so.
func (h *history) load(d time.Duration) {
	var puts sync.WaitGroup
	defer puts.Wait()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Duration(h.random.IntN(4000)) * time.Millisecond) {
		data := randomBytes([]int{100, 100, 100, 100, 2 * chain.MaxBlobSize}[h.random.IntN(5)])
		puts.Go(func() {
			if a := h.proxy.do("POST", "/altda/a/put", data); a.code == http.StatusOK {
				c, s := confirmed{frame: frame{data, a.body}}, h.proxy.said()
				c.wasReported = s.Failure != "" || s.lacks(c) || s.Through < c.height() && c.height() <= s.Through+s.Behind
				h.mu.Lock()
				defer h.mu.Unlock()
				h.frames = append(h.frames, c)
			}
		})
	}
}

// fault troubles the store and one node for some seconds under load, and may then copy the store or restart the proxy.
func (h *history) fault() {
	i := h.random.IntN(len(h.links))
	switch node := h.links[i].node.Load(); h.random.IntN(5) {
	case 0:
		node.CutOff(client.Live)
		defer node.Heal()
	case 1, 2:
		h.fail([]fault{dead, frozen, garbling}[h.random.IntN(3)], i)
		defer h.fail(nil, i)
	}
	h.moody.set(mood(h.random.IntN(int(moods))), []float64{0.1, 0.4, 1}[h.random.IntN(3)])
	defer h.moody.set(calm, 0)
	var copying sync.WaitGroup
	if h.random.IntN(4) == 0 {
		c := storeCopy{must(objects.OpenFolder(vfs.NewMem(), "copy")), len(h.frames)}
		h.copies = append(h.copies, c)
		copying.Go(func() { h.copyTo(c) })
	}
	h.load(time.Duration(3+h.random.IntN(8)) * time.Second)
	if copying.Wait(); h.random.IntN(5) == 0 {
		h.copies = append(h.copies, storeCopy{must(objects.OpenFolder(h.disk.CrashClone(vfs.CrashCloneCfg{}), "archive")), len(h.frames)})
		h.proxy.stop()
		h.proxy = h.startOn(h.moody)
	}
}

// copyTo goes by name, as a backup does.
func (h *history) copyTo(to objects.Store) {
	for _, kind := range []string{"/blobs/", "/charters/", "/headers/", "/progress"} {
		for _, key := range h.objects("") {
			if data, err := h.store.Get(context.Background(), key, 0, 1<<24); err == nil && strings.Contains(key, kind) {
				must(0, to.Put(context.Background(), key, data))
			}
		}
		time.Sleep(2 * time.Second)
	}
}

func (h *history) excuse(frames []confirmed) {
	for i := range frames {
		frames[i].mayBeLost = frames[i].wasReported
	}
}

func (h *history) order() {
	h.excuse(h.frames)
	h.Network = h.rival
	h.connect(h.rival)
}

func (h *history) outage() {
	h.moody.set(failing, 1)
	defer h.moody.set(calm, 0)
	h.load(10 * time.Second)
	h.excuse(h.frames)
	time.Sleep(h.Retention.Duration + 30*time.Second)
}

// judge reads every frame from the store and from each copy, with all nodes dead.
func (h *history) judge() {
	last := h.proxy.said()
	h.proxy.stop()
	h.fail(dead, 0, 1, 2)
	isServed := func(p *running, c confirmed) bool {
		a := p.get(c.frame)
		if a.code != http.StatusServiceUnavailable && (a.code != http.StatusOK || !bytes.Equal(a.body, c.data)) {
			h.t.Errorf("a wrong answer at height %d: %v", c.height(), a)
		}
		return a.code == http.StatusOK
	}
	p := h.startOn(h.store)
	for _, c := range h.frames {
		if !isServed(p, c) && !(c.mayBeLost && (last.lacks(c) || h.Network == h.rival)) {
			h.t.Errorf("the frame at height %d is lost, and the archive had said %+v", c.height(), last)
		}
	}
	if p.stop(); len(h.frames) < 20 || len(last.Gaps) > 0 && !slices.ContainsFunc(h.frames, func(c confirmed) bool { return c.mayBeLost }) {
		h.t.Errorf("after %d frames the archive says %+v", len(h.frames), last)
	}
	for i, store := range h.copies {
		p := h.startOn(store)
		s := p.said()
		for j, c := range h.frames {
			isClaimed := c.height() <= s.Through && !s.lacks(c) && h.Network != h.rival
			if (isClaimed || j < store.frames && !c.wasReported) && !isServed(p, c) {
				h.t.Errorf("copy %d lacks the frame at height %d, and says %+v", i, c.height(), s)
			}
		}
		p.stop()
	}
}
