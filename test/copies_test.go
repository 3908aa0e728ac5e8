//go:build long

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/barge-chain/barge/internal/lab/bench/report"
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
func TestNodesThatShareOneCoreSaveEveryPost(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has taskset")
	}
	// The script keeps a node to the first of the cores that it may use.
	script := fmt.Sprintf("#!/bin/sh\nexec taskset -c \"$(taskset -cp $$ | sed 's/.*: //; s/[,-].*//')\" '%s' \"$@\"\n", harness.Binary(t))
	pinned := filepath.Join(t.TempDir(), "pinned")
	if err := os.WriteFile(pinned, []byte(script), 0o755); err != nil {
		t.Fatal(err)
	}
	t.Setenv("GOMAXPROCS", "1")
	r := runBench(t, "--seed=1", "--validators=31", "--followers=10", "--block-interval=1s", "--duration=40s", "--binary", pinned)
	expectCopies(t, r, home.Validator, 2.5)
}
