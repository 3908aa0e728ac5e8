//go:build long

package test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/proxy/archive"
	"github.com/barge-chain/barge/test/harness"
	"github.com/barge-chain/barge/test/harness/s3"
)

func wantFrame(p *devnet.Process, path string, frame []byte) error {
	if status, body, err := harness.Get(p.API + path); status != http.StatusOK || body != string(frame) || err != nil {
		return fmt.Errorf("%s answers %s with %d and %d other bytes, %.300q, %v", p.Name, path, status, len(body), body, err)
	}
	return nil
}

func startProxy(t testing.TB, n *harness.Network, inBucket bool) (*devnet.Process, s3.Bucket) {
	p, bucket := n.Proxy("proxy", n.Followers, "--namespace", "rollup"), s3.Bucket{}
	if inBucket {
		bucket = s3.Start(t)
		p.Command = append(p.Command, "--archive", bucket.URL)
		p.Env = []string{"AWS_ACCESS_KEY_ID=" + s3.KeyID, "AWS_SECRET_ACCESS_KEY=" + s3.Secret, "AWS_SESSION_TOKEN="}
	}
	n.Start(p)
	n.WaitReady(p)
	return p, bucket
}

// waitArchived waits until a proxy's archive has all heights from one through another.
func waitArchived(n *harness.Network, p *devnet.Process, from, through uint64) {
	n.Eventually("the archive has caught up", func() error {
		var reports map[string]archive.Report
		_, body, err := harness.Get(p.API + "/v1/archive")
		if err == nil {
			err = json.Unmarshal([]byte(body), &reports)
		}
		if r := reports["rollup"]; err != nil || r.Through < through || slices.ContainsFunc(r.Gaps, func(gap archive.Range) bool { return gap.To >= from }) {
			return fmt.Errorf("it reports %+v, %v", r, err)
		}
		return nil
	})
}

func TestAProxyOutlivesItsNodesAndTheWindow(t *testing.T) {
	t.Parallel()
	for name, inBucket := range map[string]bool{"folder": false, "bucket": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := harness.Start(t, harness.Size(4, 3), func(o *devnet.Options) { o.Retention = 20 * time.Second })
			p, bucket := startProxy(t, n, inBucket)
			first, frames := n.Status(n.Validators[0]).Height, map[string][]byte{}
			putSome := func() {
				for _, size := range []int{100, 1_000_000} {
					frame := harness.RandomBytes(size)
					path, err := harness.Put(p, "rollup", frame)
					n.Must(err)
					n.Must(wantFrame(p, path, frame))
					frames[path] = frame
				}
			}
			wantAll := func() {
				for path, frame := range frames {
					n.Must(wantFrame(p, path, frame))
				}
			}
			putSome()
			n.Followers[0].Pause()
			putSome()
			n.Kill(n.Followers[1])
			putSome()
			n.Kill(p) // before it has archived the last frame
			n.WaitBlocks(4, n.Followers[2])
			n.Start(p)
			last := n.Status(n.Followers[2]).Height
			waitArchived(n, p, first, last)
			n.WaitStatus(n.Followers[2], "has pruned the frames", func(s client.Status) bool { return s.EarliestHeight > last })
			wantAll()

			n.Kill(p, n.Followers[0], n.Followers[2])
			n.Start(p)
			wantAll()
			if !inBucket {
				return
			}
			bucket.Pause()
			var reads sync.WaitGroup
			for path := range frames {
				reads.Go(func() {
					if status, body, err := harness.Get(p.API + path); status != http.StatusServiceUnavailable {
						t.Errorf("with the bucket frozen: %d %.300q, %v", status, body, err)
					}
				})
			}
			reads.Wait()
			bucket.Resume()
			wantAll()
		})
	}
}

// BenchmarkProxyLoad puts frames for 30 s, and reads each back twice: at once from the nodes, and later from the archive.
func BenchmarkProxyLoad(b *testing.B) {
	for _, load := range []struct {
		name                  string
		maxBlobs, size, inAir int
		inBucket              bool
	}{
		{"6-blobs/128KiB/folder", 6, chain.MaxBlobSize, 12, false},
		{"6-blobs/128KiB/bucket", 6, chain.MaxBlobSize, 12, true},
		{"6-blobs/8MiB/folder", 6, 8 << 20, 2, false},
		{"240-blobs/8MiB/folder", 240, 8 << 20, 12, false},
		{"240-blobs/8MiB/bucket", 240, 8 << 20, 12, true},
	} {
		b.Run(load.name, func(b *testing.B) {
			n := harness.Start(b, harness.Size(1, 1), func(o *devnet.Options) { o.BlockInterval, o.MaxBlobs = time.Second, load.maxBlobs })
			p, _ := startProxy(b, n, load.inBucket)
			var putters sync.WaitGroup
			var saved atomic.Int64
			var sums sync.Map
			began := time.Now()
			for range load.inAir {
				putters.Go(func() {
					for time.Since(began) < 30*time.Second {
						frame := harness.RandomBytes(load.size)
						path, err := harness.Put(p, "rollup", frame)
						if err == nil {
							err = wantFrame(p, path, frame)
						}
						if err != nil {
							b.Error(err)
							return
						}
						saved.Add(int64(load.size))
						sums.Store(path, chain.Sum(frame))
					}
				})
			}
			putters.Wait()
			b.ReportMetric(float64(saved.Load())/1e6/time.Since(began).Seconds(), "put-MB/s")
			began = time.Now()
			waitArchived(n, p, 1, n.Status(n.Followers[0]).Height)
			b.ReportMetric(time.Since(began).Seconds(), "archive-lag-s")
			n.Kill(n.All...)
			began = time.Now()
			for path, sum := range sums.Range {
				if _, body, err := harness.Get(p.API + path.(string)); chain.Sum([]byte(body)) != sum {
					b.Errorf("from the archive: %.300q, %v", body, err)
				}
			}
			b.ReportMetric(float64(saved.Load())/1e6/time.Since(began).Seconds(), "archive-MB/s")
			b.ReportMetric(p.PeakMemory()/1e6, "peak-MB")
			b.ReportMetric(n.Metric(p, "process_cpu_seconds_total"), "cpu-s")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkProxyHarbor offers Harbor's large rollup for 30 s: 20 MB/s in frames of 1 to 16 MiB, each read back at once.
func BenchmarkProxyHarbor(b *testing.B) {
	const rate, length = 20e6, 30 * time.Second
	n := harness.Start(b, harness.Size(1, 1), func(o *devnet.Options) {
		o.BlockInterval, o.Pace, o.MaxBlobs, o.BlockBytes = time.Second, chain.Eager, 4096, 64<<20
	})
	p, _ := startProxy(b, n, false)
	var putters sync.WaitGroup
	var mu sync.Mutex
	var waits []time.Duration
	began, offered := time.Now(), 0
	for due := began; due.Sub(began) < length; due = began.Add(time.Duration(float64(offered) / rate * float64(time.Second))) {
		frame := harness.RandomBytes(1<<20 + rand.IntN(15<<20))
		offered += len(frame)
		time.Sleep(time.Until(due))
		putters.Go(func() {
			path, err := harness.Put(p, "rollup", frame)
			mu.Lock()
			waits = append(waits, time.Since(due))
			if mu.Unlock(); err == nil {
				err = wantFrame(p, path, frame)
			}
			if err != nil {
				b.Error(err)
			}
		})
	}
	putters.Wait()
	b.ReportMetric(float64(offered)/1e6/max(length, time.Since(began)).Seconds(), "put-MB/s")
	began = time.Now()
	waitArchived(n, p, 1, n.Status(n.Followers[0]).Height)
	b.ReportMetric(time.Since(began).Seconds(), "archive-lag-s")
	b.ReportMetric(slices.Max(waits).Seconds(), "slowest-put-s")
	b.ReportMetric(p.PeakMemory()/1e6, "peak-MB")
	b.ReportMetric(n.Metric(p, "process_cpu_seconds_total"), "cpu-s")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkProxyFailover times a put, and a get of a frame that is not yet archived, just after the proxy's first node has failed.
func BenchmarkProxyFailover(b *testing.B) {
	for name, fail := range map[string]func(*devnet.Process){"healthy": func(*devnet.Process) {}, "dead": (*devnet.Process).Kill, "frozen": (*devnet.Process).Pause} {
		b.Run(name, func(b *testing.B) {
			n := harness.Start(b, harness.Size(4, 3), func(o *devnet.Options) { o.BlockInterval = time.Second })
			var puts, gets []time.Duration
			for b.Loop() {
				putter, _ := startProxy(b, n, false)
				getter, _ := startProxy(b, n, false)
				time.Sleep(3*time.Second + time.Duration(len(puts))*137*time.Millisecond%time.Second) // at another moment of a block each time
				fail(n.Followers[0])
				frame, began := harness.RandomBytes(chain.MaxBlobSize), time.Now()
				path, err := harness.Put(putter, "rollup", frame)
				n.Must(err)
				puts, began = append(puts, time.Since(began)), time.Now()
				n.Must(wantFrame(getter, path, frame))
				gets = append(gets, time.Since(began))
				n.Kill(putter, getter)
				if n.Followers[0].Resume(); !n.Followers[0].Running() {
					n.Start(n.Followers[0])
				}
				n.WaitBlocks(2, n.Followers...)
			}
			b.ReportMetric(slices.Max(puts).Seconds(), "slowest-put-s")
			b.ReportMetric(slices.Max(gets).Seconds(), "slowest-get-s")
			b.ReportMetric(0, "ns/op")
		})
	}
}
