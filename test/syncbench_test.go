//go:build long

package test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// These benchmarks need Linux. Each iteration is a whole run, so use, for example:
//
//	go test -tags long ./test -run - -bench CatchUpFull/loopback -benchtime 3x -timeout 2h -v
//
// Each run is logged, and the metrics are those of the last.

var fullBlocks = flag.Uint64("full-blocks", 10_000, "blocks for BenchmarkCatchUpFull, which needs 1.6 MB of disk for each")

const eighteenDays = 18 * 24 * 3600

func everySecond(o *devnet.Options) { o.BlockInterval = time.Second }

func withBlobs(blobs, size int) func(*devnet.Options) {
	return func(o *devnet.Options) { o.History.Blobs, o.History.BlobSize = blobs, size }
}

// runWithout starts all but one node, under load.
func runWithout(n *harness.Network, late *devnet.Process) {
	others := harness.Without(n.All, late)
	n.Start(others...)
	n.WaitReady(others...)
	n.Load(others...)
}

// rejoin empties a node's disk, and times it from its start until it is live and, if a validator, votes.
func rejoin(n *harness.Network, p *devnet.Process) time.Duration {
	n.Must(errors.Join(p.Stop(), p.Wipe()))
	began := time.Now()
	n.Start(p)
	for s := n.Status(p); s.State != client.Live || s.Role == "validator" && !s.Voting; s = n.Status(p) {
		time.Sleep(50 * time.Millisecond)
	}
	return time.Since(began)
}

// memory reads a figure such as VmHWM, the peak, in MB.
func memory(n *harness.Network, p *devnet.Process, field string) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID()))
	n.Must(err)
	var kB float64
	_, err = fmt.Sscan(matches(field+`:\s*(\d+)`, string(status))[0], &kB)
	n.Must(err)
	return kB * 1024 / 1e6
}

// reportRun takes pairs of a value and its unit.
func reportRun(b *testing.B, pairs ...any) {
	b.Helper()
	line := ""
	for pair := range slices.Chunk(pairs, 2) {
		b.ReportMetric(pair[0].(float64), pair[1].(string))
		line += fmt.Sprintf("  %.4g %s", pair...)
	}
	b.Log(line)
}

func BenchmarkCatchUpFull(b *testing.B) {
	for _, link := range []string{"loopback", "100Mbit"} {
		b.Run(link, func(b *testing.B) {
			n := harness.New(b, harness.Size(4, 1), everySecond, withHistory(*fullBlocks, "f000"), withBlobs(6, chain.MaxBlobSize),
				func(o *devnet.Options) { o.Proxied = link == "100Mbit" })
			late := n.Followers[0]
			runWithout(n, late)
			for b.Loop() {
				seconds := rejoin(n, late).Seconds()
				rate, peak := float64(*fullBlocks)*6*chain.MaxBlobSize/1e6/seconds, memory(n, late, "VmHWM")
				n.Must(errors.Join(late.Stop(), late.Wipe()))
				limit := 100.0 / 8
				if link == "loopback" {
					limit = copyRate(b, n, filesOf(n, n.All[0], segments))
				}
				reportRun(b, seconds, "s", rate, "MB/s", limit, "limit-MB/s", 100*rate/limit, "%-of-limit", peak, "peak-MB")
			}
		})
	}
}

// copyRate returns how many MB a second can be copied, hashed and synced.
func copyRate(b *testing.B, n *harness.Network, paths []string) float64 {
	dir, buffer := b.TempDir(), make([]byte, 1<<20)
	defer os.RemoveAll(dir)
	began, bytes := time.Now(), int64(0)
	for _, path := range paths {
		from, errFrom := os.Open(path)
		to, errTo := os.Create(filepath.Join(dir, filepath.Base(path)))
		n.Must(errors.Join(errFrom, errTo))
		copied, err := io.CopyBuffer(io.MultiWriter(to, sha256.New()), struct{ io.Reader }{from}, buffer)
		n.Must(errors.Join(err, to.Sync(), to.Close(), from.Close()))
		bytes += copied
	}
	return float64(bytes) / 1e6 / time.Since(began).Seconds()
}

// BenchmarkARegionReturns cuts a region off for 90 s at 3 full blobs a second, with and without the limit on sync.
func BenchmarkARegionReturns(b *testing.B) {
	for name, uplinkMbit := range map[string]int{"paced": 100, "unpaced": 0} {
		b.Run(name, func(b *testing.B) {
			n := harness.Start(b, harness.Size(10, 35), everySecond, slowLinks, func(o *devnet.Options) {
				o.Regions, o.Configure = wan.Regions, func(c *home.Config) { c.P2P.UplinkMbit = uplinkMbit }
			})
			var away devnet.Fleet
			var sides [2][]string
			for _, p := range n.All {
				if p.Region == wan.Regions[4] {
					away, sides[0] = append(away, p), append(sides[0], p.Name)
				} else {
					sides[1] = append(sides[1], p.Name)
				}
			}
			entry := n.Followers[0]
			for b.Loop() {
				n.Links.Partition(sides[:]...)
				sendEvery(b.Context(), time.Second/3, 90*time.Second, func(int) (*devnet.Process, chain.Namespace) { return entry, "steady" })
				missed, healed := n.Status(entry).Height, time.Now()
				n.Links.Heal()
				back := map[home.Role]float64{}
				for _, p := range away { // Validators come first.
					n.WaitStatus(p, "the tip", func(s client.Status) bool { return s.State == client.Live && s.Height > missed })
					back[p.Role] = time.Since(healed).Seconds()
				}
				reportRun(b, back[home.Validator], "validators-s", back[home.Follower], "all-s")
			}
		})
	}
}

func BenchmarkRejoinAmong120Validators(b *testing.B) {
	n := harness.New(b, harness.Size(120, 0), everySecond, withHistory(50_000, "v119"))
	late := n.Validators[119]
	taskset, err := exec.LookPath("taskset")
	n.Must(err)
	first, last := allowedCores(b)
	for _, p := range n.All {
		cores := fmt.Sprint(first+4, "-", last)
		if p == late {
			cores, p.Env = fmt.Sprint(first, "-", first+3), nil // Without the limit on threads that nodes on one machine get.
		}
		p.Command = append([]string{taskset, "-c", cores}, p.Command...)
	}
	runWithout(n, late)
	for b.Loop() {
		seconds := rejoin(n, late).Seconds()
		reportRun(b, seconds, "s", n.Metric(late, "process_cpu_seconds_total"), "cpu-s", queued(n, late), "queued-s", memory(n, late, "VmHWM"), "peak-MB")
	}
}

// allowedCores returns the range of cores that this process may use, which must be five or more in a row.
func allowedCores(b *testing.B) (first, last int) {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		b.Fatal(err)
	}
	list := matches(`Cpus_allowed_list:\s*(\S+)`, string(status))[0]
	if _, err := fmt.Sscanf(list, "%d-%d", &first, &last); err != nil || last-first < 4 {
		b.Fatalf("this needs five cores in a row, and has %s", list)
	}
	return first, last
}

// queued returns the seconds for which a node's threads waited for a core. If
// that is large, the node did not have its cores to itself.
func queued(n *harness.Network, p *devnet.Process) (seconds float64) {
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.PID()))
	n.Must(err)
	for _, path := range threads {
		var ran, waited float64
		text, _ := os.ReadFile(path) // The thread may just have ended.
		_, _ = fmt.Sscan(string(text), &ran, &waited)
		seconds += waited / 1e9
	}
	return seconds
}

func BenchmarkJoinByHeadersAfter18Days(b *testing.B) {
	n := harness.New(b, harness.Size(4, 1), everySecond, withHistory(eighteenDays, "f000"), withBlobs(6, 16), withRetention(time.Hour))
	late := n.Followers[0]
	runWithout(n, late)
	for b.Loop() {
		seconds := rejoin(n, late).Seconds()
		reportRun(b, seconds, "s", memory(n, late, "VmHWM"), "peak-MB")
	}
}

func BenchmarkRestartWith18Days(b *testing.B) {
	n := harness.Start(b, harness.Size(4, 0), everySecond, withHistory(eighteenDays), withBlobs(6, 16))
	p := n.Validators[3]
	load := n.Load(harness.Without(n.All, p)...)
	for b.Loop() {
		load.WaitSaved(20)
		var commitments []chain.Hash
		for range 2000 { // Not of the first day, whose blocks are about to expire.
			block, err := harness.Client(n.All[0]).Block(b.Context(), 24*3600+rand.Uint64N(eighteenDays-24*3600))
			n.Must(err)
			commitments = append(commitments, block.Blobs[rand.N(6)].Commitment)
		}
		n.Kill(p)
		evict(n, filesOf(n, p, "store/*/*"))

		began := time.Now()
		n.Must(p.Start())
		n.Eventually("it serves a blob", func() error { _, err := harness.Client(p).Blob(b.Context(), commitments[0]); return err })
		serving := time.Since(began)
		n.WaitReady(p)
		ready := time.Since(began)
		var reads []float64
		for _, commitment := range commitments[1:] {
			began = time.Now()
			n.Read(p, commitment)
			reads = append(reads, time.Since(began).Seconds()*1000)
		}
		slices.Sort(reads)
		reportRun(b, serving.Seconds(), "serving-s", ready.Seconds(), "ready-s", reads[len(reads)/2], "cold-p50-ms", reads[len(reads)*99/100], "cold-p99-ms",
			memory(n, p, "VmRSS"), "resident-MB", memory(n, p, "VmHWM"), "peak-MB")
	}
}

// evict drops files from the page cache.
func evict(n *harness.Network, paths []string) {
	for _, path := range paths {
		n.Must(exec.Command("dd", "if="+path, "iflag=nocache", "count=0", "status=none").Run())
	}
}
