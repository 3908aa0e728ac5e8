//go:build long

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/lab/bench/report"
	"github.com/barge-chain/barge/internal/lab/yardstick"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// These tests are not parallel, because the nodes of other tests would change how late theirs are.

// expectCopies fails if the nodes of a role received more than so many bytes, on average, for each byte saved.
func expectCopies(t *testing.T, r report.Report, role home.Role, most float64) {
	t.Helper()
	for _, u := range r.Usage {
		if u.Role == role && u.Received.Mean > 0 && u.Received.Mean <= most {
			t.Logf("%ss received %.2f bytes for each one saved", role, u.Received.Mean)
			return
		}
	}
	t.Errorf("%ss must receive at most %v bytes for each one saved:\n%s", role, most, r.Text())
}

func TestNodesReceiveFewCopiesOfABlob(t *testing.T) {
	r := runBench(t, "--seed=1", "--validators=10", "--followers=5", "--block-interval=1s", "--rate=5", "--duration=20s")
	expectCopies(t, r, home.Validator, 2.5)
	expectCopies(t, r, home.Follower, 1.1)
}

// So many nodes need about all of a core to keep the pace, and so are often late.
// The slowest core on which that has been seen to work checks a signature in 58 µs. A slower one gets only as many of them as load it equally.
func TestNodesThatShareOneCoreSaveEveryPost(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has taskset")
	}
	const validators, followers, referenceCheck = 31, 10, 58 * time.Microsecond
	began := time.Now()
	measure := func() time.Duration {
		return yardstick.SignatureCheck(20_000, func() time.Duration { return time.Since(began) })
	}
	check := min(measure(), measure(), measure()) // A moment's load must not make the test easier.
	perCore := max(1, int((validators+followers)*referenceCheck/max(check, referenceCheck)))
	if t.Logf("a check takes %v, so a core gets %d nodes", check, perCore); perCore*runtime.NumCPU() < validators+followers {
		t.Fatalf("this host is too slow for the test: its %d cores together do less than one that checks a signature in %v", runtime.NumCPU(), referenceCheck)
	}
	// The script keeps each node to one of the cores that it may use, and fills those in turn.
	script := fmt.Sprintf(`#!/bin/bash
started=$(flock "$0.count" sh -c 'wc -l <"$1" && echo >>"$1"' - "$0.count")
cores=($(for range in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do seq "${range%%-*}" "${range#*-}"; done))
exec taskset -c "${cores[started / %d %% ${#cores[@]}]}" '%s' "$@"
`, perCore, harness.Binary(t))
	pinned := filepath.Join(t.TempDir(), "pinned")
	if err := os.WriteFile(pinned, []byte(script), 0o755); err != nil {
		t.Fatal(err)
	}
	t.Setenv("GOMAXPROCS", "1")
	r := runBench(t, "--seed=1", fmt.Sprint("--validators=", validators), fmt.Sprint("--followers=", followers), "--block-interval=1s", "--duration=40s", "--binary", pinned)
	expectCopies(t, r, home.Validator, 2.5)
}
