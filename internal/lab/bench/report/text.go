package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/barge-chain/barge/internal/lab/bench"
)

// Text is the report for people, details first. It ends with one figure a line, for scripts.
func (r *Report) Text() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d posts in %.0f s, on %d nodes of %d host(s), seed %d. Times are in seconds.\n",
		r.Wait.Count, r.Length, r.Nodes, r.Hosts, r.Plan.Seed)
	tables := []table{r.spreadTable(), r.leadTable(), r.phaseTable(), r.activityTable(), r.usageTable(), r.faultTable(), r.roundTable()}
	if r.Plan.Flood > 0 {
		tables = append(tables, r.namespaceTable())
	}
	if !r.Plan.Saturate {
		tables = append(tables, r.stageTable(), r.slowestTable())
	}
	if r.Harbor != nil {
		text.WriteString(r.harborHeading())
		tables = append(tables, r.Harbor.windowTable(), goalTable(r.Harbor.Goals))
	}
	for _, t := range tables {
		if len(t) > 1 {
			text.WriteString("\n" + t.String())
		}
	}
	text.WriteString("\n")
	for _, failure := range r.Failures {
		fmt.Fprintln(&text, "FAILED:", failure)
	}
	text.WriteString(r.figures().String())
	return text.String()
}

// poolableFigures are those that can be taken over several runs at once.
func (r *Report) poolableFigures() table {
	t := table{{"posts", r.Wait.Count}, {"unsaved", r.Unsaved}, {"retried", r.Retried}}
	if r.Harbor != nil {
		t = append(t, r.Harbor.figures()...)
		t = append(t, table{{"longest_wait", r.Wait.Max}, {"sent_late_p99", r.Lateness.P99}, {"sent_late_max", r.Lateness.Max}}...)
	} else if !r.Plan.Saturate { // At the ceiling, a wait only measures the queue that the run itself keeps.
		t = append(t, table{
			{"mean", r.Mean}, {"p50", r.Wait.P50}, {"p99", r.Wait.P99}, {"longest_wait", r.Wait.Max}, {"ideal_p99", r.Ideal.P99},
			{"mean_above_ideal", r.MeanAboveIdeal}, {"p99_above_ideal", r.AboveIdeal}, {"longest_above_ideal", r.LongestAboveIdeal},
		}...)
	}
	if r.SealToCommit.Count > 0 {
		t = append(t, table{{"seal_to_commit_p50", r.SealToCommit.P50}, {"seal_to_commit_p99", r.SealToCommit.P99}}...)
	}
	return t
}

func (r *Report) figures() table {
	t := r.poolableFigures()
	if h := r.Harbor; h != nil {
		t.add("driver_cores", fmt.Sprintf("%.2f", r.DriverCores))
		t.add("node_cores", fmt.Sprintf("%.2f", r.NodeCores))
		t.add("cores_awaited", fmt.Sprintf("%.2f", r.CoresAwaited))
		t.add("late_packets", fmt.Sprintf("%.4f", r.LatePackets))
		t.add("offered_mb_per_second", fmt.Sprintf("%.1f", h.Offered))
		t.add("saved_mb_per_second", fmt.Sprintf("%.1f", h.Saved))
		t.add("scanned_mb_per_second", fmt.Sprintf("%.1f", h.Scanned))
	} else if !r.Plan.Saturate {
		t.add("empty_slots", r.EmptySlots)
	}
	t.add("blocks_per_second", fmt.Sprintf("%.3f", r.BlocksPerSecond))
	t.add("blobs_per_second", fmt.Sprintf("%.3f", r.BlobsPerSecond))
	t.add("longest_gap", r.LongestGap)
	t.add("longest_follower_gap", r.FollowerGap)
	t.add("lost_rounds", r.LostRounds)
	if r.Plan.KillValidators > 0 {
		t.add("recovery", r.Recovery)
	}
	if r.Plan.Outage > 0 {
		t = append(t, table{{"first_commit", r.FirstCommit}, {"waits_normal_after", r.NormalAfter}}...)
	}
	if r.Plan.Cut != "" {
		t = append(t, table{{"cut_voting_after", r.Return.Voting.Max}, {"cut_at_tip_after", r.Return.AtTip.Max}}...)
	}
	if len(r.Refusals) > 0 {
		t.add("first_refusal", spreadBy(r.Refusals, func(r bench.Refusal) Seconds { return r.First }).Max)
		t.add("later_refusals", spreadBy(r.Refusals, func(r bench.Refusal) Seconds { return r.Later }).Max)
	}
	for _, u := range r.Usage {
		t.add(u.Role+"_cpu_ms_per_block", fmt.Sprintf("%.1f", u.CPUPerBlock.Mean))
		t.add(u.Role+"_cpu_ns_per_byte", fmt.Sprintf("%.1f", u.CPUPerByte.Mean))
		t.add(u.Role+"_received_per_byte", fmt.Sprintf("%.2f", u.Received.Mean))
		t.add(u.Role+"_peak_mb", fmt.Sprintf("%.0f", u.MemoryPeak.Max))
	}
	for _, restart := range r.Restarts {
		t.add("restart_to_vote", restart.Voted)
	}
	t.add("failures", len(r.Failures))
	return t
}

func (r *Report) spreadTable() table {
	t := spreads("")
	if !r.Plan.Saturate {
		t.addSpread("post to saved", r.Wait)
		if r.Harbor == nil {
			t.addSpread("  in an ideal chain", r.Ideal)
		}
		t.addSpread("  of it, sent late", r.Lateness)
	}
	for _, answer := range slices.Sorted(maps.Keys(r.Flood)) {
		t.addSpread("flood, "+answer, r.Flood[answer])
	}
	t.addSpread("seal to commit", r.SealToCommit)
	t.addSpread("heal to voting", r.Return.Voting)
	t.addSpread("heal to the tip", r.Return.AtTip)
	t.addSpread("read, checked", r.Reads.Spread)
	for _, why := range slices.Sorted(maps.Keys(r.Reads.Unanswered)) {
		t.add("read, "+why, r.Reads.Unanswered[why], "", "", "", "")
	}
	return t
}

func (r *Report) namespaceTable() table {
	t := spreads("namespace")
	for _, namespace := range slices.Sorted(maps.Keys(r.Namespaces)) {
		t.addSpread(string(namespace), r.Namespaces[namespace])
	}
	return t
}

func (r *Report) usageTable() table {
	t := table{{"mean (worst)", "nodes", "CPU ms/block", "CPU ns/byte", "MB at start", "at end", "peak", "received/byte", "sent/byte", "written/byte"}}
	for _, u := range r.Usage {
		t.add(u.Role, u.Nodes, u.CPUPerBlock.text(1), u.CPUPerByte.text(1), u.MemoryFirst.text(0), u.MemoryLast.text(0), u.MemoryPeak.text(0),
			u.Received.text(2), u.Sent.text(2), u.Written.text(2))
	}
	return t
}

func (r Range) text(decimals int) string {
	return fmt.Sprintf("%.*f (%.*f)", decimals, r.Mean, decimals, r.Max)
}

func (r *Report) faultTable() table {
	t := table{{fmt.Sprint(len(r.Faults), " faults"), "node", "at"}}
	for _, fault := range r.Faults[:min(listed, len(r.Faults))] {
		t.add(fault.Kind, fault.Node, fault.At)
	}
	return t
}

func (r *Report) roundTable() table {
	t := table{{fmt.Sprint(len(r.LateRounds), " heights past round 0"), "round", "built by", "committed at", "gap"}}
	for _, c := range r.LateRounds[:min(listed, len(r.LateRounds))] {
		t.add(c.Height, c.Round, c.Proposer, c.At, c.Gap)
	}
	return t
}

func (r *Report) stageTable() table {
	t := table{cells(StageNames, "mean stages", "posts", "ideal")}
	for _, split := range r.Stages {
		t = append(t, cells(split.Stages, split.Group, split.Posts, split.Ideal))
	}
	return t
}

func (r *Report) slowestTable() table {
	t := table{cells(StageNames, "slowest", "due", "entry", "height", "tries", "wait", "ideal")}
	for _, p := range r.Slowest {
		t = append(t, cells(p.Stages, p.Blob, p.Due, p.Node, p.Height, p.Attempts, p.Wait(), p.Ideal))
	}
	return t
}

// table is rows of cells, usually with a heading first.
type table [][]any

func (t *table) add(row ...any) { *t = append(*t, row) }

func spreads(title string) table { return table{{title, "count", "p50", "p90", "p99", "max"}} }

func (t *table) addSpread(name string, s Spread) {
	if s.Count > 0 {
		t.add(name, s.Count, s.P50, s.P90, s.P99, s.Max)
	}
}

// cells makes a row of the first cells and then the rest.
func cells[T any](rest []T, first ...any) []any {
	for _, cell := range rest {
		first = append(first, cell)
	}
	return first
}

func (t table) String() string {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range t {
		fmt.Fprintf(columns, strings.Repeat("%v\t", len(row)-1)+"%v\n", row...)
	}
	_ = columns.Flush() // Writing to memory cannot fail.
	return text.String()
}
