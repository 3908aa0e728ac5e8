// Package report turns the records of a run into its figures, text and plots.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/bench"
)

// Seconds is a span of time, or an instant since the run's start.
type Seconds = bench.Seconds

// listed is the length of the lists of the worst cases.
const listed = 10

// Report is the result of a run on all its hosts.
type Report struct {
	Plan   bench.Plan `json:"plan"`
	Hosts  int        `json:"hosts"`
	Nodes  int        `json:"nodes"`
	Length Seconds    `json:"length"`
	// Failures are wrong answers, disagreements and missing records. With any, the run has failed.
	Failures []string `json:"failures"`

	Rules  Rules   `json:"rules"`
	Signed bool    `json:"signed"` // the senders had keys and shares of their own
	Harbor *Harbor `json:"harbor,omitempty"`
	// DriverCores is how many cores the load generator and the emulated links took, on the host where that was most.
	DriverCores float64 `json:"driver_cores"`
	// NodeCores is the same for the nodes that the run started. CoresAwaited is how many of their threads were waiting for a core, on average.
	NodeCores    float64 `json:"node_cores,omitzero"`
	CoresAwaited float64 `json:"cores_awaited,omitzero"`
	// LatePackets is the share of packets that the router of --tcp delivered over 20 ms late.
	LatePackets float64 `json:"late_packets,omitzero"`

	Waits
	Chain
	Reads      Reads           `json:"reads"`
	Usage      []Usage         `json:"usage"`
	Stages     []StageSplit    `json:"stages"`
	Leads      []Lead          `json:"leads"`
	Phases     []Phase         `json:"phases"`
	Activities []Activity      `json:"activities"`
	Faults     []bench.Fault   `json:"faults"`
	Restarts   []bench.Restart `json:"restarts"`
	Refusals   []bench.Refusal `json:"refusals"`
	Return     Return          `json:"return,omitzero"`
	// SealToCommit spans two machines' clocks, and covers every height on every validator that no fault hit.
	SealToCommit Spread `json:"seal_to_commit"`

	posts       []post    // by when they were due
	commitSpans []Seconds // from seal to commit
}

// Rules are the limits of the chain that was measured.
type Rules struct {
	Pace       chain.Pace `json:"pace"`
	Interval   Seconds    `json:"interval"`
	MaxBlobs   int        `json:"max_blobs"`
	MaxPayload int        `json:"max_payload"`
	Retention  Seconds    `json:"retention"`
}

// Reads is how the reads fared.
type Reads struct {
	Spread
	Unanswered map[string]int `json:"unanswered"`
}

// run is all the records of a run as one.
type run struct {
	bench.Record
	length Seconds
	blocks map[uint64]bench.Block
}

// New merges the records of one run.
func New(records []*bench.Record) (*Report, error) {
	r, err := merge(records)
	if err != nil {
		return nil, err
	}
	report := &Report{
		Plan: r.Plan, Hosts: len(records), Nodes: len(r.Nodes), Length: r.length, Faults: r.Faults, Restarts: r.Restarts, Refusals: r.Refusals,
		Failures: slices.Concat(r.Failures, r.omissions(), r.forks()),
		Chain:    r.chain(), Reads: r.reads(), Signed: r.Signed, DriverCores: r.DriverCores,
		NodeCores: r.NodeCores, CoresAwaited: r.CoresAwaited, LatePackets: r.LatePackets,
		Rules: Rules{r.Pace, r.Interval, r.MaxBlobs, r.MaxPayload, r.Retention},
	}
	if r.Plan.IsHarbor() {
		report.posts, report.Harbor = r.harbor()
	} else {
		report.posts = r.againstIdeal()
	}
	milestones := r.milestones()
	for i := range report.posts {
		report.posts[i].Stages = milestones.split(report.posts[i].Post)
	}
	report.Waits = r.waits(report.posts)
	report.Stages = stageSplits(report.posts)
	report.commitSpans = milestones.sealToCommit()
	report.SealToCommit = spreadOf(report.commitSpans)
	if r.Plan.Cut != "" {
		report.Return = r.returnOfCut()
	}
	report.Usage, report.Leads, report.Phases, report.Activities = r.usage(), r.leads(), r.phases(), r.activities()
	return report, nil
}

func merge(records []*bench.Record) (*run, error) {
	if len(records) == 0 {
		return nil, errors.New("there is no record to report on")
	}
	first := records[0]
	r := &run{
		Record: bench.Record{
			Plan: first.Plan, Interval: first.Interval, MaxBlobs: first.MaxBlobs, AllNodes: first.AllNodes,
			Pace: first.Pace, Retention: first.Retention, MaxPayload: first.MaxPayload, Signed: first.Signed,
			Reads: bench.Reads{Micros: map[int64]int{}, Unanswered: map[string]int{}},
		},
		length: first.Plan.Length(), blocks: map[uint64]bench.Block{},
	}
	hosts := map[string]bool{}
	for _, record := range records {
		if record.Plan != first.Plan {
			return nil, fmt.Errorf("the records of %q and %q are of different runs: give each run a folder of its own", first.Host, record.Host)
		}
		if hosts[record.Host] {
			return nil, fmt.Errorf("there are two records of the host %q: name each folder once", record.Host)
		}
		hosts[record.Host] = true
		r.add(record)
	}
	slices.SortStableFunc(r.Posts, func(a, b bench.Post) int { return cmp.Compare(a.Due, b.Due) })
	slices.SortStableFunc(r.Faults, func(a, b bench.Fault) int { return cmp.Compare(a.At, b.At) })
	return r, nil
}

func (r *run) add(record *bench.Record) {
	r.Posts, r.Flood = append(r.Posts, record.Posts...), append(r.Flood, record.Flood...)
	r.Nodes, r.Faults = append(r.Nodes, record.Nodes...), append(r.Faults, record.Faults...)
	r.Restarts, r.Failures = append(r.Restarts, record.Restarts...), append(r.Failures, record.Failures...)
	r.Refusals, r.Scanned = append(r.Refusals, record.Refusals...), r.Scanned+record.Scanned
	r.DriverCores, r.LatePackets = max(r.DriverCores, record.DriverCores), max(r.LatePackets, record.LatePackets)
	r.NodeCores, r.CoresAwaited = max(r.NodeCores, record.NodeCores), max(r.CoresAwaited, record.CoresAwaited)
	for micros, n := range record.Reads.Micros {
		r.Reads.Micros[micros] += n
	}
	for why, n := range record.Reads.Unanswered {
		r.Reads.Unanswered[why] += n
	}
	for _, block := range record.Blocks {
		r.blocks[block.Height] = block
	}
}

// omissions says what the records lack, since figures from a part of a run would flatter it.
func (r *run) omissions() (failures []string) {
	if len(r.Nodes) != r.AllNodes {
		failures = append(failures, fmt.Sprintf("the records cover %d of %d nodes", len(r.Nodes), r.AllNodes))
	}
	if planned := len(r.Plan.Schedule()); len(r.Posts) < planned {
		failures = append(failures, fmt.Sprintf("the records cover %d of %d posts", len(r.Posts), planned))
	}
	if len(r.blocks) == 0 {
		failures = append(failures, "no node committed a block")
	}
	return failures
}

// forks names the nodes that committed another block than the first node to show its height.
func (r *run) forks() (failures []string) {
	type sighting struct {
		node string
		hash bench.ID
	}
	first := map[uint64]sighting{}
	for _, node := range r.Nodes {
		for _, commit := range node.Commits {
			seen, ok := first[commit.Height]
			if !ok {
				first[commit.Height] = sighting{node.Name, commit.Hash}
			} else if seen.hash != commit.Hash {
				failures = append(failures, fmt.Sprintf("%s and %s committed different blocks at height %d", seen.node, node.Name, commit.Height))
				break
			}
		}
	}
	return failures
}

func (r *run) reads() Reads {
	var times []Seconds
	for _, micros := range slices.Sorted(maps.Keys(r.Reads.Micros)) {
		times = append(times, slices.Repeat([]Seconds{Seconds(micros) / 1e6}, r.Reads.Micros[micros])...)
	}
	return Reads{spreadOf(times), r.Reads.Unanswered}
}

// Spread describes a set of times. Its quantiles are members of the set.
type Spread struct {
	Count int     `json:"count"`
	P50   Seconds `json:"p50"`
	P90   Seconds `json:"p90"`
	P99   Seconds `json:"p99"`
	Max   Seconds `json:"max"`
}

// spreadOf sorts times in place.
func spreadOf(times []Seconds) Spread {
	if len(times) == 0 {
		return Spread{}
	}
	slices.Sort(times)
	percentile := func(p int) Seconds { return times[(p*len(times)+99)/100-1] }
	return Spread{len(times), percentile(50), percentile(90), percentile(99), percentile(100)}
}

func spreadBy[T any](items []T, timeOf func(T) Seconds) Spread {
	times := make([]Seconds, len(items))
	for i, item := range items {
		times[i] = timeOf(item)
	}
	return spreadOf(times)
}
