// Lanes runs make targets side by side.
//
//	lanes [-logs FOLDER] [-skips FILE] TARGET:CORES... [+ TARGET:CORES...]
//
// Lanes start in the given order, each as soon as there is room for it. Those before the plus sign get cores of their
// own, and one that asks for 0 cores, or for more than there are, runs alone on all. Those after it have no real clocks,
// and share all the cores that the others have left. A failure stops no other lane. Lanes needs Linux.
//
// A skipped test fails its lane, unless the file of skips has a line "LANE TEST REASON" for it. TEST may be a star.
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

func main() {
	log.SetFlags(0)
	logs := flag.String("logs", "out/test", "the folder for each lane's log")
	skips := flag.String("skips", os.DevNull, "the file that lists the tests which a lane may skip")
	flag.Parse()
	lanes, err := parseLanes(flag.Args(), *logs)
	if err != nil {
		log.Fatal(err)
	}
	if err := allowSkips(lanes, *skips); err != nil {
		log.Fatal(err)
	}
	host, err := thisMachine()
	if err != nil {
		log.Fatal(err)
	}
	if err := os.MkdirAll(*logs, 0o777); err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGINT, unix.SIGTERM, unix.SIGHUP)
	defer stop()
	began := time.Now()
	host.schedule(lanes, func(l *lane) {
		l.began = time.Since(began)
		fmt.Printf("%s %s starts on cores %s\n", minutes(l.began), l.name, coreList(l.cores()))
		l.run(ctx, os.Stdout)
		fmt.Printf("%s %s: %s\n", minutes(time.Since(began)), l.name, l.verdict())
	})
	if !summarise(os.Stdout, lanes, time.Since(began)) {
		os.Exit(1)
	}
}

func parseLanes(args []string, logs string) (lanes []*lane, err error) {
	shares := false
	for _, arg := range args {
		if arg == "+" {
			shares = true
			continue
		}
		name, count, _ := strings.Cut(arg, ":")
		wanted, err := strconv.ParseUint(count, 10, 16)
		if err != nil {
			return nil, fmt.Errorf("%q is not TARGET:CORES", arg)
		}
		lanes = append(lanes, &lane{name: name, wanted: int(wanted), shares: shares, path: filepath.Join(logs, strings.ReplaceAll(name, "/", "-"))})
	}
	if lanes == nil {
		return nil, fmt.Errorf("there is no lane to run")
	}
	return lanes, nil
}

// allowSkips tells each lane which tests it may skip.
func allowSkips(lanes []*lane, file string) error {
	text, err := os.ReadFile(file)
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(line, "#") {
			continue
		}
		if len(fields) < 3 {
			return fmt.Errorf("%s: %q is not LANE TEST REASON", file, line)
		}
		for _, l := range lanes {
			if l.name == fields[0] {
				l.maySkip = append(l.maySkip, fields[1])
			}
		}
	}
	return err
}

// summarise prints each lane's time and then what failed. It reports whether all passed.
func summarise(w io.Writer, lanes []*lane, took time.Duration) bool {
	fmt.Fprintf(w, "\n%-28s %5s %6s %6s %5s %8s %6s\n", "lane", "cores", "start", "time", "busy", "largest", "tests")
	for _, l := range lanes {
		busy := 100 * l.cpu.Seconds() / l.took.Seconds() / float64(l.wanted)
		fmt.Fprintf(w, "%-28s %5d %6s %6s %4.0f%% %5.1f GB %6d  %s\n", l.name, l.wanted, minutes(l.began), minutes(l.took), busy, float64(l.largest)/1e9, l.tests, l.verdict())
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
