package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

// shownLines is how much of a failure goes to the terminal. The log has all of it.
const shownLines = 60

type lane struct {
	name    string
	wanted  int      // cores
	shares  bool     // It has none of its own.
	path    string   // of its log and its list of tests, without the ending
	maySkip []string // tests, or a star for all
	cores   func() []int

	began, took, cpu time.Duration
	largest          int64 // the resident bytes of its largest process
	tests            int
	failures         []string
	err              error
}

func (l *lane) verdict() string {
	if l.err != nil {
		return "FAILED"
	}
	return "ok"
}

// run makes the lane's target, and shows each failure on the terminal as it happens.
func (l *lane) run(ctx context.Context, terminal io.Writer) {
	began := time.Now()
	l.err = l.make(ctx, terminal)
	l.took = time.Since(began)
}

func (l *lane) make(ctx context.Context, terminal io.Writer) error {
	log, err := os.Create(l.path + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	list, err := os.Create(l.path + ".tsv")
	if err != nil {
		return err
	}
	defer list.Close()

	cmd := exec.CommandContext(ctx, "taskset", "-c", coreList(l.cores()), "make", "--no-print-directory", "--keep-going", l.name, "JSON=-json")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	if l.shares {
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", l.wanted))
	}
	output, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		return err
	}
	following, stop := context.WithCancel(ctx)
	if l.shares {
		go follow(following, cmd.Process.Pid, l.cores)
	}
	other := l.record(output, log, list, terminal)
	stop()
	err = cmd.Wait()
	if usage, ok := cmd.ProcessState.SysUsage().(*syscall.Rusage); ok {
		l.cpu, l.largest = time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), int64(usage.Maxrss)<<10
	}
	if err != nil && l.failures == nil {
		l.show(terminal, other)
	}
	if err == nil && l.failures != nil {
		return errors.New("it skipped a test that is not listed")
	}
	return err
}

// event is a line of `go test -json`.
type event struct {
	Action, Package, Test, Output string
	Elapsed                       float64
}

// record writes a test's output to the log, and its verdict and time to the list, when it ends.
// All other output goes to the log at once, and is returned.
func (l *lane) record(output io.Reader, log, list, terminal io.Writer) (other []string) {
	running := map[string][]string{}
	for reader := bufio.NewReader(output); ; {
		line, err := reader.ReadString('\n')
		if line == "" && err != nil {
			return other
		}
		var e event
		if json.Unmarshal([]byte(line), &e) != nil || e.Package == "" {
			other = append(other, cmp.Or(e.Output, line))
			io.WriteString(log, other[len(other)-1])
			continue
		}
		name := e.Package + " " + e.Test
		switch e.Action {
		case "output":
			if !strings.HasPrefix(e.Output, "=== ") {
				running[name] = append(running[name], e.Output)
			}
		case "pass", "skip", "fail":
			text := running[name]
			delete(running, name)
			if e.Test != "" {
				l.tests++
				fmt.Fprintf(list, "%s\t%s\t%s\t%.2f\n", e.Package, e.Test, e.Action, e.Elapsed)
			} else { // After a panic or a timeout, tests are left without a verdict.
				for _, left := range slices.Sorted(maps.Keys(running)) {
					if strings.HasPrefix(left, name) {
						text = append(running[left], text...)
						delete(running, left)
					}
				}
			}
			io.WriteString(log, strings.Join(text, ""))
			if e.Action == "fail" {
				l.failures = append(l.failures, strings.TrimSpace(name))
				l.show(terminal, text)
			} else if e.Action == "skip" && e.Test != "" && !slices.Contains(l.maySkip, e.Test) && !slices.Contains(l.maySkip, "*") {
				l.failures = append(l.failures, name+" was skipped")
				l.show(terminal, text)
			}
		}
	}
}

func (l *lane) show(terminal io.Writer, text []string) {
	if half := shownLines / 2; len(text) > shownLines {
		text = slices.Concat(text[:half], []string{"...\n"}, text[len(text)-half:])
	}
	fmt.Fprintf(terminal, "A failure in %s.log:\n%s", l.path, strings.Join(text, ""))
}
