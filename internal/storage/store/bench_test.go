package store

import (
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

var (
	longChain      = flag.String("chain", "", "a folder for the store of BenchmarkLongChain or BenchmarkVerifyExpired, which is built there on the first run")
	expiredHeights = flag.Uint64("expired", 3_000_000, "how many heights BenchmarkVerifyExpired's store has, at 600 bytes each")
)

// producer makes blocks of the size that 120 validators would, without their signing.
type producer struct {
	*chaintest.Network
	tip chain.Anchor
}

func newProducer() *producer {
	n := chaintest.New(120, func(p *chain.Params) { p.Validators[0].Power = 1000 }) // One signature is a quorum.
	return &producer{n, n.Anchor()}
}

func randomBlob(size int) chain.Blob {
	data := make([]byte, size)
	rand.Read(data)
	return chaintest.Blob(data)
}

// blocks returns the next blocks, each with six blobs of a size from 40 namespaces.
func (p *producer) blocks(count, size int) []chain.Block {
	blocks := make([]chain.Block, count)
	for i := range blocks {
		h, blobs := p.Header(p.tip, ""), make([]chain.Blob, p.MaxBlobs)
		for j := range blobs {
			blobs[j] = randomBlob(size)
			h.Blobs = append(h.Blobs, blobs[j].Ref(chain.Namespace(fmt.Sprintf("rollup-%02d", mathrand.N(40)))))
		}
		for v := range 120 {
			h.Heard.Add(v)
		}
		h = p.Extend(p.tip, *h)
		blocks[i], p.tip = p.Commit(h, blobs...), h.Anchor()
		for c := blocks[i].Certificate(); len(c.Signatures) < 81; {
			var filler chain.Signature
			rand.Read(filler[:])
			c.Signers.Add(len(c.Signatures))
			c.Signatures = append(c.Signatures, filler)
		}
	}
	return blocks
}

// expire fills an empty store with expired headers, each with six blobs from 40 namespaces, and a tip.
func (p *producer) expire(t testing.TB, s *Store, heights uint64) {
	for headers := make([]*chain.Header, 500); p.tip.Height < heights; {
		for i := range headers {
			h := p.Header(p.tip, "")
			for range p.MaxBlobs {
				h.Blobs = append(h.Blobs, randomBlob(16).Ref(chain.Namespace(fmt.Sprintf("rollup-%02d", mathrand.N(40)))))
			}
			h = p.Extend(p.tip, *h)
			headers[i], p.tip = h, h.Anchor()
		}
		ok(t, s.Backfill(chaintest.Outlines(headers)))
	}
	ok(t, s.FastForward(p.Commit(p.Header(p.tip, ""))))
}

func (p *producer) open(b *testing.B, fs vfs.FS, dir string) *Store {
	s, err := Open(fs, dir, p.Genesis, Options{})
	ok(b, err)
	b.Cleanup(func() { ok(b, s.Close()) })
	return s
}

// procCounter reads a number from a file of Linux's /proc/self, or returns 0.
func procCounter(file, name string) float64 {
	text, _ := os.ReadFile("/proc/self/" + file)
	match := regexp.MustCompile(`(?m)^` + name + `:\s+(\d+)`).FindSubmatch(text)
	if match == nil {
		return 0
	}
	n, _ := strconv.ParseFloat(string(match[1]), 64)
	return n
}

func reportPercentiles(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2].Seconds()*1e6, name+"-p50-µs")
	b.ReportMetric(times[len(times)*99/100].Seconds()*1e6, name+"-p99-µs")
}

// BenchmarkLive writes full blocks as a validator does.
func BenchmarkLive(b *testing.B) {
	p := newProducer()
	s := p.open(b, vfs.Default, b.TempDir())
	var commits []time.Duration
	before := procCounter("io", "write_bytes")
	for b.Loop() {
		block := p.blocks(1, chain.MaxBlobSize)[0]
		for _, blob := range block.Blobs() {
			ok(b, s.Stage(blob))
		}
		ok(b, s.Sync())
		start := time.Now()
		ok(b, s.Commit(block))
		commits = append(commits, time.Since(start))
	}
	b.ReportMetric((procCounter("io", "write_bytes")-before)/float64(b.N*p.MaxBlockBytes()), "written/byte")
	reportPercentiles(b, "commit", commits)
}

// BenchmarkCatchUp commits batches as sync does, beside a plain file that takes the same blobs.
func BenchmarkCatchUp(b *testing.B) {
	for _, batch := range []struct{ blocks, blobSize int }{{16, chain.MaxBlobSize}, {250, 16}} {
		b.Run(fmt.Sprintf("%dx6x%dB", batch.blocks, batch.blobSize), func(b *testing.B) {
			p, dir := newProducer(), b.TempDir()
			s := p.open(b, vfs.Default, dir)
			plain, err := os.Create(filepath.Join(dir, "plain"))
			ok(b, err)
			defer plain.Close()
			var storing, copying, hashing time.Duration
			for b.Loop() {
				blocks := p.blocks(batch.blocks, batch.blobSize)
				storing += timed(func() { ok(b, s.Commit(blocks...)) })
				for _, block := range blocks {
					for _, blob := range block.Blobs() {
						hashing += timed(func() { sha256.Sum256(blob.Bytes()) })
						copying += timed(func() { _, err = plain.Write(blob.Bytes()) })
						ok(b, err)
					}
				}
				copying += timed(func() { ok(b, plain.Sync()) })
			}
			b.ReportMetric(float64(b.N*batch.blocks)/(hashing+storing).Seconds(), "blocks/s")
			b.ReportMetric(float64(b.N*batch.blocks)/(hashing+copying).Seconds(), "plain-blocks/s")
		})
	}
}

func timed(f func()) time.Duration {
	start := time.Now()
	f()
	return time.Since(start)
}

func BenchmarkBlob(b *testing.B) {
	p := newProducer()
	s := p.open(b, vfs.Default, b.TempDir())
	ok(b, s.Commit(p.blocks(60, chain.MaxBlobSize)...))
	b.SetBytes(chain.MaxBlobSize)
	for b.Loop() {
		_, err := s.Blob(1+mathrand.Uint64N(60), mathrand.N(6))
		ok(b, err)
	}
}

func BenchmarkOpenInMemory(b *testing.B) {
	p := newProducer()
	b.ReportAllocs()
	for b.Loop() {
		s, err := Open(vfs.NewCrashableMem(), testDir, p.Genesis, Options{})
		ok(b, err)
		ok(b, s.Close())
	}
}

// BenchmarkLongChain opens and reads 18 days of heights, which take 10 GB.
func BenchmarkLongChain(b *testing.B) {
	const heights, batch = 1_555_200, 200
	if *longChain == "" {
		b.Skip("needs -chain")
	}
	p := newProducer()
	var s *Store
	opening := timed(func() { s = p.open(b, vfs.Default, *longChain) })
	for p.tip = s.Bounds().Tip; p.tip.Height < heights; {
		ok(b, s.Commit(p.blocks(batch, 16)...))
	}
	var absent, present []time.Duration
	for b.Loop() {
		c := randomBlob(16).Commitment()
		absent = append(absent, timed(func() {
			_, _, err := s.NewestIn("rollup-00", c)
			ok(b, err)
		}))
		h, err := s.Header(p.tip.Height - mathrand.Uint64N(heights))
		ok(b, err)
		present = append(present, timed(func() {
			at, _, err := s.Newest(h.Blobs[0].Commitment)
			ok(b, err)
			_, err = s.Blob(at.Height, at.Index)
			ok(b, err)
		}))
	}
	b.ReportMetric(opening.Seconds()*1e3, "open-ms")
	reportPercentiles(b, "absent", absent)
	reportPercentiles(b, "read", present)
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	b.ReportMetric(float64(m.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(procCounter("status", "VmHWM")/1e3, "peak-rss-MB")
	for _, tag := range []byte{indexdb.TagCertificate, indexdb.TagHeader, indexdb.TagLayout, indexdb.TagNamespace, indexdb.TagPost, indexdb.TagCommitment} {
		size, err := s.index.DB.EstimateDiskUsage([]byte{tag}, []byte{tag + 1})
		ok(b, err)
		b.ReportMetric(float64(size)/heights, string(tag)+"-B/height")
	}
}

// BenchmarkVerifyExpired verifies a store of which only the tip has not expired.
func BenchmarkVerifyExpired(b *testing.B) {
	if *longChain == "" {
		b.Skip("needs -chain")
	}
	p := newProducer()
	s := p.open(b, vfs.Default, *longChain)
	if s.Bounds().Tip.Height == 0 {
		p.expire(b, s, *expiredHeights)
	}
	ok(b, s.Close())
	for b.Loop() {
		ok(b, Verify(vfs.Default, *longChain, p.Genesis, func(_ uint64, _ Bounds, damage error) {
			if damage != nil {
				b.Fatal(damage)
			}
		}))
	}
	b.ReportMetric(float64(s.Bounds().Tip.Height)*float64(b.N)/b.Elapsed().Seconds(), "heights/s")
	b.ReportMetric(procCounter("status", "VmHWM")/1e3, "peak-rss-MB")
}
