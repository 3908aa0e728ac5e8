package node

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/node/home"
)

// The collector's settings are the process's, so the test runs in one of its own.
func TestTheCollectorFollowsTheLiveHeap(t *testing.T) {
	const apart, mib = "BARGE_TEST_COLLECTOR", 1 << 20
	if os.Getenv(apart) == "" {
		cmd := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), apart+"=1", "GOGC=", "GOMEMLIMIT=")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	awaitLimit := func(low, high int64) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(time.Millisecond) {
			runtime.GC()
			if limit := debug.SetMemoryLimit(-1); low*mib <= limit && limit <= high*mib {
				return
			} else if time.Since(began) > 20*time.Second {
				t.Fatalf("the limit is %d MiB, and not %d to %d", limit/mib, low, high)
			}
		}
	}
	TuneCollector(home.Validator, 1*mib)
	awaitLimit(24, 60)
	large := make([]byte, 200*mib)
	awaitLimit(240+24, 240+70)
	runtime.KeepAlive(large)
	awaitLimit(24, 70)
}
