//go:build unix

package store

import (
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

var manyBlobs = flag.Int("blobs", 20_000_000, "how many blobs BenchmarkManyBlobs stores")

func newWideProducer(retention time.Duration) *producer {
	n := chaintest.New(120, func(p *chain.Params) {
		p.Validators[0].Power, p.MaxBlobs, p.BlockBytes, p.Retention.Duration = 1000, 4096, 64<<20, retention
	})
	return &producer{n, n.Anchor()}
}

// wide returns the next block with its rows. Each blob is a post of its own, in one of 200 namespaces.
func (p *producer) wide(blobs, size int, signed bool) (chain.Block, []*chain.Row) {
	data, perRow := make([]byte, blobs*size), min(128, p.RowBytes()/size)
	rand.Read(data)
	var rows []*chain.Row
	var all []chain.Blob
	for len(all) < blobs {
		var refs []chain.BlobRef
		var posts []chain.SignedPost
		for range min(perRow, blobs-len(all)) {
			b := chaintest.Blob(data[len(all)*size:][:size])
			refs, all = append(refs, b.Ref(chain.Namespace(fmt.Sprint("rollup-", mathrand.N(200))))), append(all, b)
			if signed {
				posts = append(posts, p.SignPost(p.Keys[0], nil, refs[len(refs)-1:], 0))
			}
		}
		rows = append(rows, chain.NewRow(refs, all[len(all)-len(refs):], posts))
	}
	draft := *p.Header(p.tip, "")
	draft.SetRows(rows, nil)
	h := p.Extend(p.tip, draft)
	p.tip = h.Anchor()
	return p.Commit(h, all...), rows
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRows writes large blocks as a validator does, a row and an fsync at a time.
func BenchmarkRows(b *testing.B) {
	for _, shape := range []struct{ blobs, size int }{{128, chain.MaxBlobSize}, {4096, 2048}} {
		for _, direct := range []bool{true, false} {
			b.Run(fmt.Sprintf("%dx%dB/direct=%t", shape.blobs, shape.size, direct), func(b *testing.B) {
				p, dir := newWideProducer(time.Hour), b.TempDir()
				s := p.open(b, vfs.Default, dir)
				var staging, cpu time.Duration
				var commits []time.Duration
				for b.Loop() {
					block, rows := p.wide(shape.blobs, shape.size, true)
					s.segments.Writer.Buffered, cpu = !direct, cpu-cpuTime()
					staging += timed(func() {
						for _, row := range rows {
							ok(b, s.StageRows(p.tip.Height, row))
							ok(b, s.Sync())
						}
					})
					cpu += cpuTime()
					commits = append(commits, timed(func() { ok(b, s.Commit(block)) }))
				}
				bytes := float64(b.N * shape.blobs * shape.size)
				b.ReportMetric(bytes/1e6/staging.Seconds(), "staged-MB/s")
				b.ReportMetric(float64(cpu)/bytes, "cpu-ns/byte")
				b.ReportMetric(float64(bytesIn(b, vfs.Default, dir, ""))/bytes, "disk/byte")
				reportPercentiles(b, "commit", commits)
			})
		}
	}
}

// BenchmarkManyBlobs times all that depends on the number of blobs. They have 16 bytes each, and take 300 with their records. Run it once.
func BenchmarkManyBlobs(b *testing.B) {
	const perBlock = 2000
	p, dir := newWideProducer(432*time.Hour), b.TempDir()
	s := p.open(b, vfs.Default, dir)
	report := func(name string, f func()) { b.ReportMetric(timed(f).Seconds(), name+"-s") }
	sample := func(name string, f func(height uint64, index int, ref chain.BlobRef) error) {
		var times []time.Duration
		for range 5000 {
			height, index := 1+mathrand.Uint64N(p.tip.Height), mathrand.N(perBlock)
			ref, err := s.Ref(height, index)
			ok(b, err)
			height, index = 1+mathrand.Uint64N(p.tip.Height), mathrand.N(perBlock)
			times = append(times, timed(func() { ok(b, f(height, index, ref)) }))
		}
		reportPercentiles(b, name, times)
	}
	var commits []time.Duration
	for range *manyBlobs / perBlock {
		block, _ := p.wide(perBlock, 16, false)
		commits = append(commits, timed(func() { ok(b, s.Commit(block)) }))
		ok(b, s.Prune())
	}
	reportPercentiles(b, "commit", commits)
	ok(b, s.Close())
	b.ReportMetric(float64(bytesIn(b, vfs.Default, dir, ""))/float64(*manyBlobs), "B/blob")

	report("open", func() { s = p.open(b, vfs.Default, dir) })
	report("survey", func() {
		for next := uint64(1); next > 0; {
			var err error
			_, next, err = s.Survey(next)
			ok(b, err)
		}
	})
	report("recall", func() {
		for below := uint64(0); below != s.recent.below.Height; ok(b, s.RecallRecent()) {
			below = s.recent.below.Height
		}
	})
	sample("read", func(height uint64, index int, _ chain.BlobRef) error { return errorOf(s.Blob(height, index)) })
	sample("path", func(height uint64, index int, _ chain.BlobRef) error { return errorOf(s.Path(height, index)) })
	sample("lookup", func(_ uint64, _ int, ref chain.BlobRef) error { _, _, err := s.Newest(ref.Commitment); return err })
	sample("new", func(_ uint64, _ int, ref chain.BlobRef) error {
		ref.Commitment[0]++
		_, _, err := s.Repeat(ref, p.tip.Elapsed)
		return err
	})
	ok(b, s.Close())
	report("verify", func() {
		ok(b, Verify(vfs.Default, dir, p.Genesis, func(_ uint64, _ Bounds, damage error) { ok(b, damage) }))
	})
	ok(b, DiscardIndex(vfs.Default, dir))
	ok(b, s.salvage.RemoveDiscarded())
	report("rebuild", func() {
		s = p.open(b, vfs.Default, dir)
		for _, rebuilding := s.Rebuilding(); rebuilding; _, rebuilding = s.Rebuilding() {
			ok(b, s.StepRebuild())
		}
	})
	next := *s.ledger.State()
	next.Earliest, next.Kept = next.Tip.Height, next.Tip.Height
	ok(b, s.ledger.Apply(s.index.NewBatch(), next))
	report("prune", func() { ok(b, s.Commit(p.blocks(1, 16)...)); ok(b, s.Prune()) })
	b.ReportMetric(procCounter("status", "VmHWM")/1e3, "peak-rss-MB")
}
