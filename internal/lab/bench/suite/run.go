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

	"github.com/barge-chain/barge/internal/lab/bench/report"
)

// Result is how a scenario went.
type Result struct {
	Scenario string   `json:"scenario"`
	Args     []string `json:"args"`  // of barge
	Cores    int      `json:"cores"` // that the run had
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
	if err := cmd.Run(); err != nil {
		result.Error = strings.TrimSpace(fmt.Sprint(err, ": ", &stderr))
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
		text = p.Verdicts() + fmt.Sprintf("Seed %d. Of %d cores, %d nodes took %.1f, and the load and the router %.1f. On average %.1f threads of the nodes waited for one.\n"+
			"Posts were sent %v s late (p99), and %.1f%% of the packets over 20 ms late.\n",
			p.Plan.Seed, r.Cores, p.Nodes, p.NodeCores, p.DriverCores, p.CoresAwaited, p.Lateness.P99, 100*p.LatePackets)
		if p.CoresAwaited > p.NodeCores {
			text += "The nodes waited for cores longer than they ran, so these waits are partly the machine's. Use more cores, or fewer nodes.\n"
		}
	}
	if r.Error != "" {
		text += "FAILED: " + r.Error + "\n"
	}
	return text
}
