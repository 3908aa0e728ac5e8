package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/bench/report"
	"github.com/barge-chain/barge/test/harness"
)

// runBench measures a small, quick network, and fails unless every post is saved and every answer right.
func runBench(t *testing.T, args ...string) (r report.Report) {
	t.Helper()
	out := t.TempDir()
	text, err := harness.Barge(t, append([]string{"bench", "--pace=steady", "--block-interval=250ms", "--duration=4s", "--reads=20", "--out", out}, args...)...)
	if err != nil {
		t.Fatalf("%v\n%s", err, text)
	}
	data, err := os.ReadFile(filepath.Join(out, "report.json"))
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	if err != nil || r.Wait.Count == 0 || r.Unsaved > 0 || r.Reads.Count == 0 {
		t.Fatalf("%v\n%s", err, text)
	}
	return r
}

// This also keeps the names of metrics and traced events in step with the node's.
func TestBenchExplainsTheWaitAndTheCost(t *testing.T) {
	t.Parallel()
	r := runBench(t, "--seed=1", "--rate=6")
	if len(r.Stages) == 0 || r.SealToCommit.Count == 0 || len(r.Usage) != 2 {
		t.Fatalf("a part of the report is missing:\n%s", r.Text())
	}
	for _, u := range r.Usage {
		if u.CPUPerBlock.Mean == 0 || u.MemoryPeak.Mean == 0 || u.Received.Mean == 0 || u.Sent.Mean == 0 {
			t.Errorf("a metric of the %ss is missing:\n%s", u.Role, r.Text())
		}
	}
}

// With the commons closed, only posts that a registered writer has signed can be saved.
func TestBenchSignsPosts(t *testing.T) {
	t.Parallel()
	runBench(t, "--seed=1", "--signed", "--public", "--commons=closed")
}

// A closed commons shows that the signed run's posts are all signed, the payloads' pieces too.
func TestBenchPlaysHarbor(t *testing.T) {
	t.Parallel()
	for name, args := range map[string][]string{
		"commons": {"--public"},
		"shares":  {"--signed", "--commons=closed", "--binary", harness.Binary(t)},
		"clients": {"--signed", "--clients"},
		"ordered": {"--ordered", "--commons=closed"},
	} {
		t.Run(name, func(t *testing.T) {
			r := runBench(t, append(args, "--seed=1", "--traffic=harbor", "--pace=eager", "--load=6", "--warmup=0s", "--validators=1", "--retention=1h")...)
			unread := slices.ContainsFunc(r.Harbor.Classes, func(s report.Score) bool { return s.Unread > 0 || s.Read.Count != s.Wait.Count })
			if len(r.Harbor.Classes) != 3 || unread || r.Harbor.Scanned == 0 || r.Rules.Pace != chain.Eager || r.Usage[0].CPUPerByte.Mean == 0 {
				t.Errorf("a part of the report is missing:\n%s", r.Text())
			}
		})
	}
}

func TestBenchRestartsAndRefillsNodesUnderLoad(t *testing.T) {
	t.Parallel()
	for kind, args := range map[bench.FaultKind][]string{
		bench.Stop: {"--rolling=1500ms", "--followers=2"},
		bench.Kill: {"--wipe-validators=1", "--kill-at=1s"},
	} {
		t.Run(string(kind), func(t *testing.T) {
			if r := runBench(t, append(args, "--seed=1")...); len(r.Faults) == 0 || r.Faults[0].Kind != kind {
				t.Errorf("the faults are %v", r.Faults)
			}
		})
	}
}

func TestBenchReplacesValidators(t *testing.T) {
	t.Parallel()
	r := runBench(t, "--replace-validators=1,4", "--signers", "--followers=4", "--block-interval=50ms", "--duration=45s")
	if len(r.Faults) != 4 || r.Faults[3].Kind != bench.Boundary {
		t.Errorf("the faults are %v", r.Faults)
	}
}

func TestBenchTimesPayloads(t *testing.T) {
	t.Parallel()
	text, err := harness.Barge(t, "bench", "--pace=steady", "--block-interval=100ms", "--payloads=1", "--public")
	if err != nil || strings.Count(text, "saved in") != 4 {
		t.Fatalf("%v\n%s", err, text)
	}
}

func TestBenchTimesSignedPayloads(t *testing.T) {
	t.Parallel()
	text, err := harness.Barge(t, "bench", "--pace=steady", "--block-interval=100ms", "--payloads=1", "--signed", "--commons=closed")
	if err != nil || strings.Count(text, "saved in") != 2 {
		t.Fatalf("%v\n%s", err, text)
	}
}

func TestBenchTimesAnAppender(t *testing.T) {
	t.Parallel()
	text, err := harness.Barge(t, "bench", "--appender", "--traffic=harbor", "--block-interval=100ms", "--validators=1", "--followers=1", "--duration=100ms", "--retention=1h")
	if err != nil || !strings.Contains(text, "Standbys took over") {
		t.Fatalf("%v\n%s", err, text)
	}
}

func TestBenchStopsTheChainForAnOutage(t *testing.T) {
	t.Parallel()
	r := runBench(t, "--seed=1", "--signed", "--outage=2s", "--outage-at=1s")
	if len(r.Faults) != 2 || r.LongestGap < 1.5 || r.FirstCommit == bench.Never || r.Wait.Max < 1 {
		t.Errorf("two of four validators did not stop the chain for a while:\n%s", r.Text())
	}
}

func TestBenchCutsOffARegion(t *testing.T) {
	t.Parallel()
	r := runBench(t, "--seed=1", "--wan", "--validators=5", "--followers=5", "--block-interval=1s", "--duration=16s",
		"--cut=tokyo", "--outage=4s", "--outage-at=1s", "--loss=0.01")
	// JSON has null for a node that never came back, which reads as Never.
	if back := r.Return; len(r.Faults) != 2 || back.Voting.Count != 1 || back.AtTip.Count != 2 || max(back.Voting.Max, back.AtTip.Max) == bench.Never {
		t.Errorf("a validator and a follower were not cut off and back:\n%s", r.Text())
	}
	// While it lacks the new blocks, the follower must refuse to read them, or wait.
	if r.Reads.Unanswered["unavailable"] == 0 && r.Reads.Max < 1 {
		t.Errorf("the cut kept no block from the follower:\n%s", r.Text())
	}
}

func TestBenchPostsThroughClientsThatFailOver(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"kill", "freeze", "cut"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := runBench(t, "--seed=1", "--wan", "--followers=3", "--block-interval=1s", "--signed", "--duration=13s",
				"--clients", "--entry-fault="+kind, "--fault-every=12s")
			if len(r.Faults) != 1 || r.Faults[0].Node[0] != 'f' || len(r.Stages) == 0 || (len(r.Refusals) == 1) != (kind == "cut") {
				t.Errorf("one follower should have failed once:\n%s", r.Text())
			}
		})
	}
}

// A flooder ends by saying what it sent, and the report covers the honest nodes alone.
func TestBenchRunsFlooders(t *testing.T) {
	t.Parallel()
	for stay, reconnects := range map[string]string{"true": "0", "false": "[1-9][0-9]*"} {
		text, err := harness.Barge(t, "bench", "--pace=steady", "--seed=1", "--duration=4s", "--reads=0", "--signed",
			"--flooding-validators=1", "--flooding-followers=1", "--flooders-stay="+stay)
		for _, want := range []string{`on 4 nodes`, `v003 sent ([1-9][0-9]* [a-z ]+,? (and )?){8}withheld [1-9]`, `f000 sent [1-9].* reconnected ` + reconnects + ` times`} {
			if err != nil || !regexp.MustCompile(want).MatchString(text) {
				t.Fatalf("%v, and want %q in:\n%s", err, want, text)
			}
		}
	}
}

func TestBenchCausesFaults(t *testing.T) {
	t.Parallel()
	for _, args := range [][]string{
		{"--proposer-fault=kill", "--fault-every=2s"},
		{"--proposer-fault=freeze", "--fault-every=2s"},
		{"--kill-validators=1", "--kill-at=1s"},
	} {
		t.Run(args[0], func(t *testing.T) {
			if r := runBench(t, append(args, "--seed=1")...); len(r.Faults) == 0 {
				t.Errorf("there was no fault:\n%s", r.Text())
			}
		})
	}
}

func TestTokenHoldersAndARestartedValidatorGetPastStrangers(t *testing.T) {
	t.Parallel()
	r := runBench(t, "--seed=1", "--followers=0", "--public", "--strangers=16", "--restarts=1")
	if len(r.Restarts) != 1 || r.Restarts[0].Voted == bench.Never {
		t.Errorf("the validator did not vote again:\n%s", r.Text())
	}
}
