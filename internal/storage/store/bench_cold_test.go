//go:build unix

package store

import (
	"context"
	"flag"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

var (
	coldParent = flag.String("cold.dir", "", "where BenchmarkColdFolders puts its cold folders, which should be another disk than $TMPDIR")
	coldWindow = flag.Int("cold.window", 150, "how many blocks its window has")
)

// BenchmarkColdFolders commits 30 MB/s in real time, with two cold folders whose every call takes 20 ms. Run it with -benchtime 2000x.
//
// Every 10 s it switches between leaving them alone and using them: it then moves twice the load, and scrubs three times the load.
// So both kinds of commit meet the same machine.
func BenchmarkColdFolders(b *testing.B) {
	const blobs, size, pace, phase, hot = 216, 55_555, 400 * time.Millisecond, 25, 25
	parent, err := os.MkdirTemp(*coldParent, "cold")
	ok(b, err)
	defer os.RemoveAll(parent)
	paths, dir := []string{parent + "/a", parent + "/b"}, b.TempDir()
	for _, path := range paths {
		ok(b, os.Mkdir(path, 0o700))
	}
	slow := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileClose {
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	}))
	p := newWideProducer(time.Duration(*coldWindow) * time.Second) // A block takes a second of its time.
	s, err := Open(twoDisks{vfs.Default, slow, parent}, dir, p.Genesis, Options{Hot: hot * time.Second, Cold: ColdOptions{Paths: paths}})
	ok(b, err)
	defer s.Close()

	var inUse atomic.Bool
	var scrubbed, next atomic.Uint64
	var chores sync.WaitGroup
	ctx, stop := context.WithCancel(b.Context())
	every := func(period time.Duration, chore func() error) {
		chores.Go(func() {
			for tick := time.Tick(period); ctx.Err() == nil; <-tick {
				if err := chore(); err != nil {
					b.Error(err)
				}
			}
		})
	}
	every(time.Second, s.Prune)
	for _, path := range paths {
		every(time.Second, func() (err error) {
			for moved := true; moved && inUse.Load() && err == nil; {
				moved, err = s.TendCold(path)
			}
			return err
		})
	}
	for range 4 {
		every(4*pace/3, func() error {
			if held := s.Bounds(); inUse.Load() && held.Tip.Height > 0 {
				defer scrubbed.Add(1)
				return s.CheckBytes(held.Kept + next.Add(1)%(held.Tip.Height+1-held.Kept))
			}
			return nil
		})
	}
	commits, tick := map[bool][]time.Duration{}, time.Tick(pace)
	for b.Loop() {
		block, rows := p.wide(blobs, size, true)
		inUse.Store(p.tip.Height/phase%2 == 1)
		<-tick
		for _, row := range rows {
			ok(b, s.StageRows(p.tip.Height, row))
		}
		ok(b, s.Sync())
		commits[inUse.Load()] = append(commits[inUse.Load()], timed(func() { ok(b, s.Commit(block)) }))
	}
	stop()
	chores.Wait()
	b.ReportMetric(float64(s.ColdMoved())/1e6/(pace*time.Duration(len(commits[true]))).Seconds(), "moved-MB/s")
	b.ReportMetric(float64(scrubbed.Load()*blobs*size)/1e6/(pace*time.Duration(len(commits[true]))).Seconds(), "scrubbed-MB/s")
	reportPercentiles(b, "commit-alone", commits[false])
	reportPercentiles(b, "commit-cold", commits[true])

	ok(b, tend(s))
	segments := bytesIn(b, vfs.Default, dir, ".seg")
	b.ReportMetric(float64(segments)/(hot*blobs*size), "fast-segments/hot")
	b.ReportMetric(float64(bytesIn(b, vfs.Default, dir, "")-segments)/1e6, "fast-other-MB")
	b.ReportMetric(float64(bytesIn(b, vfs.Default, parent, ""))/1e6, "cold-MB")
	for name, check := range map[string]func(uint64) error{"full": s.Check, "bytes": s.CheckBytes} {
		before := cpuTime()
		for i := range uint64(20) {
			ok(b, check(s.Bounds().Kept+i))
		}
		b.ReportMetric((cpuTime()-before).Seconds()*1e3/20, name+"-check-cpu-ms")
	}
}

// twoDisks sends what lies under a folder to another file system. It wraps no other file, so direct writes stay direct.
type twoDisks struct {
	vfs.FS
	other  vfs.FS
	folder string
}

func (t twoDisks) of(name string) vfs.FS {
	if strings.HasPrefix(name, t.folder) {
		return t.other
	}
	return t.FS
}

func (t twoDisks) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return t.of(name).Create(name, c)
}

func (t twoDisks) Open(name string, o ...vfs.OpenOption) (vfs.File, error) {
	return t.of(name).Open(name, o...)
}

func (t twoDisks) OpenDir(name string) (vfs.File, error)  { return t.of(name).OpenDir(name) }
func (t twoDisks) Remove(name string) error               { return t.of(name).Remove(name) }
func (t twoDisks) Rename(from, to string) error           { return t.of(to).Rename(from, to) }
func (t twoDisks) Stat(name string) (vfs.FileInfo, error) { return t.of(name).Stat(name) }
func (t twoDisks) List(name string) ([]string, error)     { return t.of(name).List(name) }
