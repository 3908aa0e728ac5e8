//go:build long

package test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

var soakFor = flag.Duration("soak", 4*time.Minute, "how long TestSoak runs")

const (
	soakWindow = 20 * time.Second
	// A node is down for half of a turn, or in every fifth for longer than the window.
	soakTurn = 10 * time.Second
)

// A gauge is flat if its median in the last quarter of a run is within a share
// of that in the second. The first quarter is for warming up.
type gauge struct {
	name  string
	share float64
	read  func(*harness.Network, *devnet.Process) float64
}

func metric(name string, unit float64) func(*harness.Network, *devnet.Process) float64 {
	return func(n *harness.Network, p *devnet.Process) float64 { return n.Metric(p, name) / unit }
}

// Goroutines and handles come and go with connections, of which a node has few.
var (
	residentMB  = gauge{"resident MB", 0.15, metric("process_resident_memory_bytes", 1e6)}
	goroutines  = gauge{"goroutines", 0.3, metric("go_goroutines", 1)}
	fileHandles = gauge{"file handles", 0.3, metric("process_open_fds", 1)}
	storedMB    = gauge{"blob MB on disk", 0.15, func(n *harness.Network, p *devnet.Process) float64 { return float64(blobBytes(n, p)) / 1e6 }}
)

// TestSoak keeps every block full while nodes restart in turn. A restart would
// hide a leak, so four nodes run throughout, and those are judged.
//
//	go test -tags long ./test -run Soak -v -timeout 0 -soak 2h
func TestSoak(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(7, 5), withRetention(soakWindow), oneBlockASecond)
	steady := slices.Concat(n.Validators[:2], n.Followers[:2])
	restarting := harness.Without(n.All, steady...)
	for _, p := range steady {
		n.Post(p, "first", harness.RandomBytes(1000)) // A node has no files to measure before its first blob.
	}
	load := n.FullLoad(n.All...)
	w := newWatch(t, n, steady, residentMB, goroutines, fileHandles, storedMB)
	first := n.Status(steady[0]).Height

	turn := 0
	for ; time.Since(w.began) < *soakFor; turn++ {
		// 8, 5 and 3 share no factor, so every node meets every kind of restart.
		p, away := restarting[turn%len(restarting)], soakTurn/2
		if turn%5 == 4 {
			away = 2 * soakWindow
		}
		if turn%3 == 0 {
			n.Must(p.Stop())
		} else {
			n.Kill(p)
		}
		w.run(away)
		n.Start(p)
		w.run(soakTurn / 2)
		n.WaitReady(p)
	}

	elapsed, blocks, blobs := time.Since(w.began), n.Status(steady[0]).Height-first, len(load.Saved())
	t.Logf("%v: %d restarts, %d blocks, %d blobs saved", elapsed.Round(time.Second), turn, blocks, blobs)
	if slots := int(blocks) * n.Genesis.MaxBlobs; blobs < slots*9/10 {
		t.Errorf("the load filled only %d of %d slots", blobs, slots)
	}
	w.judge()
	// What is flat may still be too much: the window, its grace and a segment come to twice the window.
	most := 3 * int(soakWindow/time.Second) * n.Genesis.MaxBlobs * chain.MaxBlobSize
	for _, p := range n.All {
		if held := blobBytes(n, p); held > most {
			t.Errorf("%s holds %d bytes of blobs, more than three windows", p.Name, held)
		}
	}
	compareDisks(t, n, load, n.All...)
}

func oneBlockASecond(o *devnet.Options) { o.BlockInterval = time.Second }

type series struct{ node, gauge string }

// watch follows some gauges of some nodes.
type watch struct {
	t       *testing.T
	n       *harness.Network
	nodes   devnet.Fleet
	gauges  []gauge
	began   time.Time
	logged  time.Time
	samples map[series][]float64
}

func newWatch(t *testing.T, n *harness.Network, nodes devnet.Fleet, gauges ...gauge) *watch {
	return &watch{t: t, n: n, nodes: nodes, gauges: gauges, began: time.Now(), samples: map[series][]float64{}}
}

// run samples the gauges about once a second, and logs them once a minute.
func (w *watch) run(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second) {
		var line string
		for _, g := range w.gauges {
			line += ", " + g.name
			for _, p := range w.nodes {
				at, value := series{p.Name, g.name}, g.read(w.n, p)
				w.samples[at] = append(w.samples[at], value)
				line += fmt.Sprintf(" %.0f", value)
			}
		}
		if time.Since(w.logged) >= time.Minute {
			w.logged = time.Now()
			w.t.Logf("minute %.0f%s", time.Since(w.began).Minutes(), line)
		}
	}
}

func (w *watch) judge() {
	for _, g := range w.gauges {
		for _, p := range w.nodes {
			all := w.samples[series{p.Name, g.name}]
			var quarters [4]float64
			for i := range quarters {
				quarters[i] = quantile(all[i*len(all)/4:(i+1)*len(all)/4], 0.5)
			}
			w.t.Logf("%s, %s: %.0f by quarter, %.0f at most", p.Name, g.name, quarters, slices.Max(all))
			if quarters[3] > quarters[1]*(1+g.share) {
				w.t.Errorf("%s: %s grew from %.0f to %.0f", p.Name, g.name, quarters[1], quarters[3])
			}
		}
	}
}

func quantile[T float64 | time.Duration](values []T, q float64) T {
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)))]
}
