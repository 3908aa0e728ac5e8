package sim

import (
	"bufio"
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/barge-chain/barge/internal/audit"
)

var (
	firstSeed = flag.Uint64("from", 1, "the first seed of TestSeeds")
	seedCount = flag.Uint64("seeds", defaultSeeds, "how many seeds TestSeeds runs")
	giveUp    = flag.Int("failures", 10, "after how many failing seeds TestSeeds stops")
	replayed  = flag.Uint64("seed", 0, "the seed whose trace TestReplay prints")
)

// survey is the sum of many runs.
type survey struct {
	runs, failures int
	report         audit.Report
	reached        map[string]int // how many runs, by kind of event
	counts         map[string]int
}

// runSeeds plays seeds on every core.
func runSeeds(t *testing.T, count uint64, seed func(i uint64) uint64) survey {
	s := survey{reached: map[string]int{}, counts: map[string]int{}}
	var next atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				result := Run(seed(i), nil)
				mu.Lock()
				if s.add(result); result.Err != nil {
					t.Errorf("seed %d: %v", seed(i), result.Err)
				}
				if s.failures >= *giveUp {
					next.Store(count)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	if s.failures > 0 {
		t.Log("For a trace: go test ./internal/sim -run TestReplay -v -seed N")
	}
	return s
}

func (s *survey) add(r Result) {
	if s.runs++; r.Err != nil {
		s.failures++
	}
	s.report.Add(r.Report)
	for kind, count := range r.Coverage {
		s.reached[kind]++
		s.counts[kind] += count
	}
}

func (s survey) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d seeds, %d failed\n%s\n%-40s %8s %10s\n", s.runs, s.failures, s.report, "", "runs", "times")
	for _, kind := range slices.Sorted(maps.Keys(s.counts)) {
		fmt.Fprintf(&b, "%-40s %8d %10d\n", kind, s.reached[kind], s.counts[kind])
	}
	return b.String()
}

func TestSeeds(t *testing.T) {
	s := runSeeds(t, *seedCount, func(i uint64) uint64 { return *firstSeed + i })
	t.Log(s)
}

func TestReplay(t *testing.T) {
	if *replayed == 0 {
		t.Skip("needs -seed")
	}
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	if err := Run(*replayed, out).Err; err != nil {
		t.Error(err)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			first, second := sha256.New(), sha256.New()
			traced, untraced := Run(seed, first), Run(seed, nil)
			Run(seed, second)
			if !slices.Equal(first.Sum(nil), second.Sum(nil)) {
				t.Error("two runs have different traces")
			}
			if !maps.Equal(traced.Coverage, untraced.Coverage) {
				t.Error("tracing changes the run")
			}
		})
	}
}
