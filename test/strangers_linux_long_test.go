//go:build long && linux

package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/lab/bench/report"
	"github.com/barge-chain/barge/test/harness"
)

// Five validators share one core. It is not parallel, since its strangers would slow the other tests.
func TestStrangersDelayNoTokenHolderAtNodesWithLittleCPU(t *testing.T) {
	bug := known.Sometimes(t, 54, "strangers delayed the posts")
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	core := 0
	for !allowed.IsSet(core) {
		core++
	}
	binary, pinned := harness.Binary(t), filepath.Join(t.TempDir(), "pinned")
	if err := os.WriteFile(pinned, fmt.Appendf(nil, "#!/bin/sh\nexec taskset -c %d %q \"$@\"\n", core, binary), 0o755); err != nil {
		t.Fatal(err)
	}
	// The bench fails if a post is not saved, and reports that too.
	text, _ := exec.CommandContext(t.Context(), binary, "bench", "--pace=steady", "--binary", pinned, "--validators=5", "--followers=0", "--public", "--tls",
		"--seed=1", "--duration=70s", "--drain=90s", "--reads=20", "--json", "--strangers=64").Output()
	var r report.Report
	if err := json.Unmarshal(text, &r); err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	if r.Unsaved > 0 {
		t.Errorf("%d posts are unsaved", r.Unsaved)
	}
	if r.AboveIdeal > 2 {
		bug.Errorf("strangers delayed the posts: the p99 is %.1f s above the ideal", r.AboveIdeal)
	}
}
