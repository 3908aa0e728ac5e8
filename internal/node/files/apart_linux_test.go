package files

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"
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
	var tasks sync.WaitGroup
	for i := range 4 * maxIdleThreads {
		tasks.Go(func() {
			for range 10 {
				apart(func() {
					if target, _ := os.Readlink(fmt.Sprint("/proc/thread-self/fd/", own.Fd())); target == own.Name() {
						t.Error("the thread has the process's file")
					}
					if err := os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), []byte("theirs"), 0o600); err != nil {
						t.Error(err)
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
	tasks.Wait()
	if data, err := os.ReadFile(own.Name()); len(data) != 40*maxIdleThreads {
		t.Errorf("the process's file has %q: %v", data, err)
	}
}
