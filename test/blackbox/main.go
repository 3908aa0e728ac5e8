//go:build linux

// Command blackbox checks Barge's promises from outside. It runs each node as a process of its own, makes nodes fail under load,
// records what clients send and get back, and judges that record. It imports nothing of Barge, and knows it from its documents.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
)

const usage = `usage: blackbox run -barge PATH [-seed N] [-out FOLDER] [-phases LIST] [-large]
       blackbox check RECORD
       blackbox selftest RECORD [RECORD]`

// errBreach ends the program with 1. Any other error is the harness's own, and ends it with 2.
var errBreach = errors.New("breach")

func main() {
	err := errors.New(usage)
	switch args := os.Args[1:]; {
	case len(args) > 1 && args[0] == "run":
		err = runCommand(args[1:])
	case len(args) == 2 && args[0] == "check":
		err = checkCommand(args[1])
	case len(args) > 1 && args[0] == "selftest":
		err = selftest(args[1:])
	}
	if errors.Is(err, errBreach) {
		os.Exit(1)
	}
	must(err)
}

// must ends the program if the harness has failed. The nodes end with it.
func must(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "blackbox:", err)
		os.Exit(2)
	}
}

func runCommand(args []string) error {
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	barge := flags.String("barge", "./barge", "the binary to check")
	seed := flags.Uint64("seed", 0, "picks the settings and the faults; 0 to 7 cover all settings")
	out := flags.String("out", "", "the folder for the record and the nodes' logs (default: a new temporary one)")
	only := flags.String("phases", strings.Join(phaseNames(), ","), "the phases to run, in that order")
	large := flags.Bool("large", false, "give the chain blocks of 4,096 blobs and 64 MiB, and add bulk to the everyday traffic")
	must(flags.Parse(args))
	for name := range strings.SplitSeq(*only, ",") {
		if !slices.Contains(phaseNames(), name) {
			return fmt.Errorf("there is no phase %q", name)
		}
	}
	if os.Getenv("BLACKBOX_ISOLATED") == "" {
		return isolate()
	}
	binary, err := filepath.Abs(*barge)
	if must(err); *out == "" {
		*out, err = os.MkdirTemp("", fmt.Sprintf("blackbox-%d-", *seed))
	}
	must(errors.Join(err, os.MkdirAll(*out, 0o755)))
	path := filepath.Join(*out, "record.jsonl")
	fmt.Println("recording to", path)
	homes := filepath.Join(*out, "homes") // in memory, so that a busy disk spoils no timing
	memory := filepath.Join(*out, "memory")
	for _, dir := range []string{homes, memory} {
		must(errors.Join(os.MkdirAll(dir, 0o755), syscall.Mount("tmpfs", dir, "tmpfs", 0, "mode=755")))
	}
	loopbackUp()
	record(binary, *seed, *large, strings.Split(*only, ","), true, homes, memory, 7000, path)
	return checkCommand(path)
}

// isolate runs this command again with a network, mounts and process ids of its own.
func isolate() error {
	runtime.LockOSThread() // The child is killed when this thread ends.
	again := exec.Command("/proc/self/exe", os.Args[1:]...)
	again.Stdout, again.Stderr, again.Env = os.Stdout, os.Stderr, append(os.Environ(), "BLACKBOX_ISOLATED=1")
	again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if os.Getuid() != 0 {
		again.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		again.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		again.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	err := again.Run()
	if again.ProcessState.ExitCode() == 1 {
		return errBreach
	}
	return err
}

func checkCommand(path string) error {
	lines, err := readRecord(path)
	if err != nil {
		return err
	}
	return check(lines).report(os.Stdout)
}
