package files

import (
	"errors"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// maxIdleThreads is how many threads of [Apart] wait for work.
const maxIdleThreads = 8

// Apart returns a function that runs a task on a thread with a table of descriptors of its own, and waits for it.
// It returns nil if the system cannot make one.
//
// A thread that waits in the kernel for a dead disk outlives even SIGKILL. With the process's table it would keep
// the home's lock and the ports, and no node could start. These threads have only the log, and what Go's runtime needs.
//
// So a task must use no other file that is open, must close each that it opens, and must give none to another goroutine.
func Apart(log *os.File) func(task func()) {
	kept, err := runtimeDescriptors()
	if err != nil {
		return nil
	}
	raw, err := log.SyscallConn()
	if err != nil || raw.Control(func(fd uintptr) { kept = append(kept, uint(fd)) }) != nil {
		return nil
	}
	t := &threads{slices.Compact(slices.Sorted(slices.Values(kept))), make(chan chan func(), maxIdleThreads)}
	first := t.start()
	if first == nil {
		return nil
	}
	t.idle <- first
	return t.run
}

// runtimeDescriptors returns the standard ones and those of the poller, which any thread may wake.
func runtimeDescriptors() ([]uint, error) {
	entries, err := os.ReadDir("/proc/self/fd") // To open any file starts the poller.
	kept, hasPoller := []uint{0, 1, 2}, false
	for _, entry := range entries {
		fd, _ := strconv.ParseUint(entry.Name(), 10, 31)
		if target, _ := os.Readlink("/proc/self/fd/" + entry.Name()); target == "anon_inode:[eventpoll]" || target == "anon_inode:[eventfd]" {
			kept, hasPoller = append(kept, uint(fd)), hasPoller || target == "anon_inode:[eventfd]"
		}
	}
	if err == nil && !hasPoller {
		err = errors.New("the runtime has a poller of another kind")
	}
	return kept, err
}

type threads struct {
	kept []uint           // in order
	idle chan chan func() // each takes one thread's tasks
}

func (t *threads) run(task func()) {
	var thread chan func()
	select {
	case thread = <-t.idle:
	default:
		if thread = t.start(); thread == nil {
			task()
			return
		}
	}
	done := make(chan struct{})
	thread <- func() { defer close(done); task() }
	<-done
	select {
	case t.idle <- thread:
	default:
		close(thread)
	}
}

// start returns nil if the thread cannot have its own table.
func (t *threads) start() chan func() {
	started := make(chan chan func())
	go func() {
		runtime.LockOSThread()              // It stays so. The runtime then clones no thread from this one, and ends it with the goroutine.
		if unix.Gettid() == unix.Getpid() { // The first thread never ends, and its table is the one that /proc shows.
			defer runtime.UnlockOSThread()
			started <- t.start()
			return
		}
		if t.dropOthers() != nil {
			started <- nil
			return
		}
		tasks := make(chan func())
		started <- tasks
		for task := range tasks {
			task()
		}
	}()
	return <-started
}

// dropOthers gives the calling thread its own table, with only the descriptors that are kept.
func (t *threads) dropOthers() error {
	err := unix.CloseRange(slices.Max(t.kept)+1, math.MaxUint32, unix.CLOSE_RANGE_UNSHARE)
	for i := 1; i < len(t.kept) && err == nil; i++ {
		if low, high := t.kept[i-1]+1, t.kept[i]-1; low <= high {
			err = unix.CloseRange(low, high, 0)
		}
	}
	return err
}
