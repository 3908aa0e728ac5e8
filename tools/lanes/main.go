// Lanes runs make targets side by side, each on cores of its own.
//
//	lanes [-logs FOLDER] TARGET:CORES...
//
// Lanes start in the given order, each as soon as enough cores are free. One that asks for 0 cores, or for more than
// there are, runs alone on all. A failure stops no other lane. Lanes needs Linux.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// memoryPerCore is what a lane may need for each of its cores. On a machine with less, some cores stay unused.
const memoryPerCore = 3 << 30

func main() {
	log.SetFlags(0)
	logs := flag.String("logs", "out/test", "the folder for each lane's log")
	flag.Parse()
	lanes, err := parseLanes(flag.Args(), *logs)
	if err != nil {
		log.Fatal(err)
	}
	cores, err := usableCores()
	if err != nil {
		log.Fatal(err)
	}
	if err := os.MkdirAll(*logs, 0o777); err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGINT, unix.SIGTERM, unix.SIGHUP)
	defer stop()
	began := time.Now()
	schedule(lanes, cores, func(l *lane) {
		l.began = time.Since(began)
		fmt.Printf("%s %s starts on cores %s\n", minutes(l.began), l.name, l.coreList())
		l.run(ctx, os.Stdout)
		fmt.Printf("%s %s: %s\n", minutes(time.Since(began)), l.name, l.verdict())
	})
	if !summarise(os.Stdout, lanes, time.Since(began)) {
		os.Exit(1)
	}
}

func parseLanes(args []string, logs string) (lanes []*lane, err error) {
	for _, arg := range args {
		name, count, _ := strings.Cut(arg, ":")
		wanted, err := strconv.ParseUint(count, 10, 16)
		if err != nil {
			return nil, fmt.Errorf("%q is not TARGET:CORES", arg)
		}
		lanes = append(lanes, &lane{name: name, wanted: int(wanted), path: filepath.Join(logs, strings.ReplaceAll(name, "/", "-"))})
	}
	if lanes == nil {
		return nil, fmt.Errorf("there is no lane to run")
	}
	return lanes, nil
}

func usableCores() (cores []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return nil, err
	}
	most := max(2, int(uint64(system.Totalram)*uint64(system.Unit)/memoryPerCore))
	for core := 0; len(cores) < min(allowed.Count(), most); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// schedule gives each lane its cores and runs it. It returns when all have ended.
func schedule(lanes []*lane, cores []int, run func(*lane)) {
	free := make(chan int, len(cores))
	release := func(cores []int) {
		for _, core := range cores {
			free <- core
		}
	}
	take := func(count int) (taken []int) {
		if count == 0 || count > len(cores) {
			count = len(cores)
		}
		for range count {
			taken = append(taken, <-free)
		}
		slices.Sort(taken)
		return taken
	}
	release(cores)
	for _, l := range lanes {
		l.cores = take(l.wanted)
		go func() {
			run(l)
			release(l.cores)
		}()
	}
	take(0)
}

// summarise prints each lane's time and then what failed. It reports whether all passed.
func summarise(w io.Writer, lanes []*lane, took time.Duration) bool {
	fmt.Fprintf(w, "\n%-28s %5s %6s %6s %5s %8s %6s\n", "lane", "cores", "start", "time", "busy", "largest", "tests")
	for _, l := range lanes {
		busy := 100 * l.cpu.Seconds() / l.took.Seconds() / float64(len(l.cores))
		fmt.Fprintf(w, "%-28s %5d %6s %6s %4.0f%% %5.1f GB %6d  %s\n", l.name, len(l.cores), minutes(l.began), minutes(l.took), busy, float64(l.largest)/1e9, l.tests, l.verdict())
	}
	failed := slices.DeleteFunc(slices.Clone(lanes), func(l *lane) bool { return l.err == nil })
	for _, l := range failed {
		fmt.Fprintf(w, "\n%s failed (%v); see %s.log\n", l.name, l.err, l.path)
		for _, failure := range l.failures {
			fmt.Fprintln(w, "   ", failure)
		}
	}
	fmt.Fprintf(w, "\n%d of %d lanes passed in %s\n", len(lanes)-len(failed), len(lanes), minutes(took))
	return len(failed) == 0
}

func minutes(d time.Duration) string { return fmt.Sprintf("%d:%02d", d/time.Minute, d/time.Second%60) }
