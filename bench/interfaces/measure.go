package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func lines(from io.Reader, prefix string, most int) (count int) {
	s := bufio.NewScanner(from)
	s.Buffer(make([]byte, 1<<20), 64<<20)
	for began := time.Now(); count < most && time.Since(began) < span && s.Scan(); {
		if bytes.HasPrefix(s.Bytes(), []byte(prefix)) {
			count++
		}
	}
	return count
}

func perSecond(count int, read func(int)) string {
	var next atomic.Int64
	var readers sync.WaitGroup
	took := timed(func() {
		for range 4 {
			readers.Go(func() {
				for i := int(next.Add(1)); i <= count; i = int(next.Add(1)) {
					read(i - 1)
				}
			})
		}
		readers.Wait()
	})
	return fmt.Sprintf("%.0f/s", float64(count)/took.Seconds())
}

func timed(f func()) time.Duration { began := time.Now(); f(); return time.Since(began) }

func median(tries int, f func()) string {
	var times []time.Duration
	for range tries {
		times = append(times, timed(f))
	}
	return middle(times)
}

// inARow repeats a call without a pause, for long enough to use up any allowance for bursts. It returns the median.
func inARow(f func()) string {
	var times []time.Duration
	for began := time.Now(); time.Since(began) < span; {
		times = append(times, timed(f))
	}
	return middle(times)
}

func middle(times []time.Duration) string {
	slices.Sort(times)
	ms := times[len(times)/2].Seconds() * 1000
	if ms >= 10 {
		return fmt.Sprintf("%.0f", ms)
	}
	return fmt.Sprintf("%.2g", ms)
}

func row(cells ...string) { fmt.Println("|", strings.Join(cells, " | "), "|") }

func size(bytes int) string {
	if bytes >= 1<<20 {
		return fmt.Sprintf("%.3g MiB", float64(bytes)/(1<<20))
	}
	return fmt.Sprint(bytes>>10, " KiB")
}
