package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// test is one test function, or one seed of the simulator.
type test struct {
	dir, name string
	binary    string
	args      []string

	cost    time.Duration // of CPU, with no mutant switched on
	reaches map[int]bool  // the mutants that would have changed something in it
}

func (t *test) String() string { return filepath.Base(t.dir) + "." + t.name }

// outcome is how a test ended.
type outcome int

const (
	passed outcome = iota
	failed
	spun // it used up its CPU time, which the machine's load does not affect
	hung // it ran out of real time, which proves nothing on a busy machine
)

// run plays a test in a process of its own, and returns the CPU time that it took.
func (t *test) run(limit time.Duration, variable string) (outcome, time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second+4*limit)
	defer cancel()
	script := fmt.Sprintf(`ulimit -t %d && exec "$@"`, limit/time.Second)
	cmd := exec.CommandContext(ctx, "sh", append([]string{"-c", script, "sh", t.binary, "-test.failfast"}, t.args...)...)
	cmd.Dir, cmd.Env = t.dir, append(os.Environ(), variable, "GOMAXPROCS=1", "GOGC=400")
	err := cmd.Run()
	if cmd.ProcessState == nil {
		check(err)
	}
	used := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	switch {
	case err == nil:
		return passed, used
	case ctx.Err() != nil:
		return hung, used
	case !cmd.ProcessState.Exited() && used > limit*9/10:
		return spun, used
	}
	return failed, used
}

// measure runs a test with no mutant switched on. One that fails or is too slow then reaches nothing, so it kills nothing.
func (t *test) measure(scratch string, limit time.Duration) {
	file, err := os.CreateTemp(scratch, "reached")
	check(err)
	check(file.Close())
	var result outcome
	if result, t.cost = t.run(limit, "REACHED="+file.Name()); result != passed {
		fmt.Fprintf(os.Stderr, "leaving out %s, which %s without a mutant\n", t, [...]string{failed: "fails", spun: "is too slow", hung: "hangs"}[result])
		return
	}
	ids, err := os.ReadFile(file.Name())
	check(err)
	t.reaches = map[int]bool{}
	for field := range strings.FieldsSeq(string(ids)) {
		id, err := strconv.Atoi(field)
		check(err)
		t.reaches[id] = true
	}
}

// testsOf lists the tests in a package's binary, if it has one.
func testsOf(dir, binary string, seeds int) (tests []*test) {
	if _, err := os.Stat(binary); err != nil {
		return nil
	}
	for name := range strings.FieldsSeq(output(binary, "-test.list", "^(Test|Fuzz)")) {
		only := "-test.run=^" + name + "$"
		if name != "TestSeeds" {
			tests = append(tests, &test{dir: dir, name: name, binary: binary, args: []string{only}})
			continue
		}
		for seed := 1; seed <= seeds; seed++ {
			tests = append(tests, &test{dir: dir, name: fmt.Sprint("seed", seed), binary: binary, args: []string{only, "-seeds=1", fmt.Sprint("-from=", seed)}})
		}
	}
	return tests
}
