package wan

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// BenchmarkHarbor carries what 16 validators and 10 followers exchange at 30 and 50 MB/s of blobs, with
// no node at work. Each validator gets 2.5 or 1.3 times the load, evenly from all the others, and feeds at most one follower.
// "late" is how much longer than the distance a message took. The cores include those of the senders and receivers.
func BenchmarkHarbor(b *testing.B) {
	for _, c := range []struct {
		load, toValidator float64 // bytes a second
		message           int
	}{{30e6, 75e6, 16 << 10}, {30e6, 75e6, 128 << 10}, {50e6, 65e6, 128 << 10}} {
		b.Run(fmt.Sprintf("%.0fMBps/%dKiB", c.load/1e6, c.message>>10), func(b *testing.B) {
			const validators, followers = 16, 10
			var regions []string
			for i := range validators + followers {
				regions = append(regions, Regions[i%len(Regions)])
			}
			w := newWorld(b, 1000, regions...)
			var streams []*stream
			for from := range validators {
				for to := range validators {
					if to != from {
						streams = append(streams, w.newStream(from, to, c.toValidator/(validators-1)))
					}
				}
				if from < followers {
					streams = append(streams, w.newStream(from, validators+from, c.load))
				}
			}
			began, cpuBefore := time.Now(), cpuTime()
			for b.Loop() {
				var all sync.WaitGroup
				for i, s := range streams {
					s.play(&all, c.message, float64(i*97%len(streams))/float64(len(streams)))
				}
				all.Wait()
			}
			var late []time.Duration
			for _, s := range streams {
				late = append(late, s.late...)
			}
			slices.Sort(late)
			b.ReportMetric(float64(len(late)*c.message)/1e6/time.Since(began).Seconds(), "MB/s")
			b.ReportMetric(late[len(late)/2].Seconds()*1e3, "late-p50-ms")
			b.ReportMetric(late[len(late)*99/100].Seconds()*1e3, "late-p99-ms")
			b.ReportMetric(float64(cpuTime()-cpuBefore)/float64(time.Since(began)), "cores")
		})
	}
}

type stream struct {
	io.Writer
	io.Reader
	rate     float64 // bytes a second
	distance time.Duration
	late     []time.Duration
}

func (w *world) newStream(from, to int, rate float64) *stream {
	caller, callee := w.connect(from, to)
	return &stream{Writer: caller, Reader: callee, rate: rate, distance: w.path(w.host(fmt.Sprint(from)), w.host(fmt.Sprint(to))).delay}
}

// play sends messages at an even pace for five seconds, from some part of the first gap on.
func (s *stream) play(all *sync.WaitGroup, size int, phase float64) {
	began, gap := time.Now(), time.Duration(float64(size)/s.rate*float64(time.Second))
	count := int(5 * time.Second / gap)
	all.Go(func() {
		message := make([]byte, size)
		for i := range count {
			due := time.Duration((float64(i) + phase) * float64(gap))
			time.Sleep(due - time.Since(began))
			binary.BigEndian.PutUint64(message, uint64(due))
			s.Write(message)
		}
	})
	all.Go(func() {
		message := make([]byte, size)
		for range count {
			if _, err := io.ReadFull(s, message); err != nil {
				panic(err)
			}
			s.late = append(s.late, time.Since(began)-time.Duration(binary.BigEndian.Uint64(message))-s.distance)
		}
	})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
