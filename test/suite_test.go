package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/bench/report"
	"github.com/barge-chain/barge/internal/lab/bench/suite"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/test/harness"
)

// It judges no wait from above, so a busy machine cannot fail it.
func TestTheSuitePlaysASlowDiskOverRealTCP(t *testing.T) {
	t.Parallel()
	if err := wan.CanRoute(); err != nil {
		t.Skip(err)
	}
	out := t.TempDir()
	text, err := harness.Barge(t, "bench", "suite", "validator-disks", "--binary", harness.Binary(t), "--out", out, "--", "--seed=1",
		"--validators=1", "--followers=2", "--load=0.5", "--warmup=0s", "--duration=3s", "--drain=2m", "--retention=1h", "--slow-fsync=150ms")
	if err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	var results []suite.Result
	data, err := os.ReadFile(filepath.Join(out, "suite.json"))
	if err == nil {
		err = json.Unmarshal(data, &results)
	}
	if err != nil || len(results) != 1 {
		t.Fatalf("%v\n%s", err, text)
	}
	r := results[0].Report
	if len(r.Faults) != 1 || r.Faults[0].Kind != bench.ValidatorDisks || r.Unsaved > 0 || r.Wait.P50 < 0.15 {
		t.Errorf("the faults were %v:\n%s", r.Faults, text)
	}
	if !slices.ContainsFunc(r.Harbor.Goals, func(g report.Goal) bool { return g.Target == report.Routine && g.Limit == 1 && g.Worst.Count > 0 }) {
		t.Errorf("the small posts were not held against their target:\n%s", text)
	}
}
