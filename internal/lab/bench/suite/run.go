package suite

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/barge-chain/barge/internal/lab/bench/report"
)

// Result is how a scenario went.
type Result struct {
	Scenario string   `json:"scenario"`
	Args     []string `json:"args"` // of barge
	// Cores is how many the run had, and CoresUsed how many it took on average, from its launch to its end.
	Cores     int     `json:"cores"`
	CoresUsed float64 `json:"cores_used"`
	// Error is why the run failed: a wrong answer, or what kept it from a report. A missed target is no error.
	Error  string         `json:"error,omitempty"`
	IsMet  bool           `json:"met"`
	Bounds []report.Bound `json:"bounds"`
	Report *report.Report `json:"report"`
}

// Play runs a program with a scenario's arguments, and with its temporary files in a folder.
func Play(ctx context.Context, program, scenario string, args []string, folder string) Result {
	result := Result{Scenario: scenario, Args: args, Cores: runtime.NumCPU()}
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, program, append(slices.Clone(args), "--json")...)
	cmd.Stdout, cmd.Stderr, cmd.Env = &stdout, &stderr, append(os.Environ(), "TMPDIR="+folder)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // It then stops its nodes.
	began := time.Now()
	if err := cmd.Run(); err != nil {
		result.Error = strings.TrimSpace(fmt.Sprint(err, ": ", &stderr))
	}
	if state := cmd.ProcessState; state != nil {
		result.CoresUsed = (state.UserTime() + state.SystemTime()).Seconds() / time.Since(began).Seconds()
	}
	var r report.Report
	if err := json.Unmarshal(stdout.Bytes(), &r); err != nil || r.Harbor == nil {
		if result.Error == "" {
			result.Error = "the run left no report on Harbor's traffic"
		}
		return result
	}
	result.Report, result.Bounds = &r, r.Bounds()
	result.IsMet = result.Error == "" && !slices.ContainsFunc(result.Bounds, func(b report.Bound) bool { return !b.IsMet }) &&
		!slices.ContainsFunc(r.Harbor.Goals, func(g report.Goal) bool { return len(g.Missed) > 0 })
	return result
}

// Text gives each figure beside its target, and shows whether the machine could keep up.
func (r Result) Text() (text string) {
	if p := r.Report; p != nil {
		text = p.Verdicts() + fmt.Sprintf("%d nodes took %.1f of %d cores, with seed %d. Posts were sent %v s late (p99), and %.1f%% of the packets over 20 ms late.\n",
			p.Nodes, r.CoresUsed, r.Cores, p.Plan.Seed, p.Lateness.P99, 100*p.LatePackets)
	}
	if r.Error != "" {
		text += "FAILED: " + r.Error + "\n"
	}
	return text
}
