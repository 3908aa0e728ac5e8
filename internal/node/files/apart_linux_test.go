package files

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAThreadApartHasNoOtherFileAndDisturbsNone(t *testing.T) {
	dir := t.TempDir()
	own, err := os.Create(filepath.Join(dir, "own"))
	if err != nil {
		t.Fatal(err)
	}
	defer own.Close()
	apart := Apart(os.Stderr)
	if apart == nil {
		t.Fatal("this system gives a thread no table of its own")
	}
	var hasOwn, hasFailed atomic.Bool
	var tasks sync.WaitGroup
	for i := range 4 * maxIdleThreads {
		tasks.Go(func() {
			for range 10 {
				apart(func() {
					// Package os would write to the test's own log of files, which this thread lacks.
					if unix.Access(fmt.Sprint("/proc/thread-self/fd/", own.Fd()), unix.F_OK) == nil {
						hasOwn.Store(true)
					}
					fd, errOpen := unix.Open(filepath.Join(dir, fmt.Sprint(i)), unix.O_WRONLY|unix.O_CREAT, 0o600)
					if _, err := unix.Write(fd, []byte("theirs")); errors.Join(errOpen, err, unix.Close(fd)) != nil {
						hasFailed.Store(true)
					}
					time.Sleep(time.Millisecond) // Timers and collections use the poller.
					runtime.GC()
				})
				if _, err := own.WriteString("x"); err != nil {
					t.Error(err)
				}
			}
		})
	}
	if tasks.Wait(); hasOwn.Load() || hasFailed.Load() {
		t.Errorf("a thread has the process's file: %v; one cannot write its own: %v", hasOwn.Load(), hasFailed.Load())
	}
	if data, err := os.ReadFile(own.Name()); len(data) != 40*maxIdleThreads {
		t.Errorf("the process's file has %q: %v", data, err)
	}
}
