package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// Phase says how long after a block's seal the nodes had taken one step. Each spread is over the heights.
// It spans two machines' clocks, and leaves out the nodes that a fault stopped or cut off.
type Phase struct {
	Name   string `json:"name"`
	Half   Spread `json:"half"`
	Ninety Spread `json:"ninety"`
	Last   Spread `json:"last"`
}

// Activity is the mean of what some nodes did while the load lasted.
type Activity struct {
	Group string `json:"group"`
	// Lag is the p90 of the times from a seal to the node's commit.
	Lag Seconds `json:"lag"`
	// Computing and Queued are how many of the node's threads ran, and how many waited for a core.
	Computing float64 `json:"computing"`
	Queued    float64 `json:"queued"`
	// Loop is the share of the time in which the protocol's one goroutine was not waiting for input.
	Loop float64 `json:"loop"`
	// Sent and Received are in Mbit/s.
	Sent     float64 `json:"sent"`
	Received float64 `json:"received"`
	// The shares of its machine's cores that were busy and stolen, and of the time in which its disk was busy.
	Busy   float64 `json:"machine_busy"`
	Stolen float64 `json:"machine_stolen"`
	Disk   float64 `json:"machine_disk"`
}

// laggards is how many of the slowest nodes of each role are listed by name.
const laggards = 5

// seals has the time of each block's seal, if that was in round 0 and while the load lasted.
func (r *run) seals() map[uint64]Seconds {
	seals := map[uint64]Seconds{}
	for _, node := range r.Nodes {
		for _, e := range node.Trace {
			if block := r.blocks[e.Height]; e.Kind == replica.Sealed && block.Proposer == node.Name && block.Round == 0 && e.At >= 0 && e.At <= r.length {
				seals[e.Height] = e.At
			}
		}
	}
	return seals
}

func (r *run) spared(role home.Role) []*bench.Log {
	return only(r.Nodes, func(n *bench.Log) bool { return n.Role == role && !r.suffered(n, bench.Kill, bench.Freeze, bench.Cut) })
}

// delays gives the time from each seal to the node's first event of a kind at that height.
// A follower's commits are those that its stream of blocks announced.
func delays(node *bench.Log, kind replica.EventKind, seals map[uint64]Seconds) map[uint64]Seconds {
	events := only(node.Trace, func(e bench.Event) bool { return e.Kind == kind })
	if node.Role == home.Follower {
		events = node.Commits
	}
	after := map[uint64]Seconds{}
	for _, e := range slices.Backward(events) {
		if seal, ok := seals[e.Height]; ok {
			after[e.Height] = e.At - seal
		}
	}
	return after
}

func (r *run) phases() (phases []Phase) {
	seals := r.seals()
	for _, step := range []struct {
		name string
		role home.Role
		kind replica.EventKind
	}{
		{"validators have the seal", home.Validator, replica.SealSeen},
		{"validators prevote", home.Validator, replica.Prevoted},
		{"validators precommit", home.Validator, replica.Precommitted},
		{"validators decide", home.Validator, replica.Decided},
		{"validators commit", home.Validator, replica.Committed},
		{"followers commit", home.Follower, replica.Committed},
	} {
		byHeight := map[uint64][]Seconds{}
		for _, node := range r.spared(step.role) {
			for height, delay := range delays(node, step.kind, seals) {
				byHeight[height] = append(byHeight[height], delay)
			}
		}
		var heights []Spread
		for _, times := range byHeight {
			heights = append(heights, spreadOf(times))
		}
		if len(heights) > 0 {
			phases = append(phases, Phase{
				step.name,
				spreadBy(heights, func(s Spread) Seconds { return s.P50 }),
				spreadBy(heights, func(s Spread) Seconds { return s.P90 }),
				spreadBy(heights, func(s Spread) Seconds { return s.Max }),
			})
		}
	}
	return phases
}

// activities has for each role the nine tenths that commit first, the last tenth, and the very last by name.
func (r *run) activities() (all []Activity) {
	seals := r.seals()
	for _, role := range []home.Role{home.Validator, home.Follower} {
		var nodes []Activity
		for _, node := range only(r.spared(role), hasOneProcess) {
			nodes = append(nodes, r.activityOf(node, seals))
		}
		slices.SortStableFunc(nodes, func(a, b Activity) int { return cmp.Compare(b.Lag, a.Lag) })
		if last := (len(nodes) + 9) / 10; last < len(nodes) {
			all = append(all, meanOf(string(role)+"s, first 90%", nodes[last:]), meanOf(string(role)+"s, last 10%", nodes[:last]))
			all = append(all, nodes[:min(last, laggards)]...)
		}
	}
	return all
}

func (r *run) activityOf(node *bench.Log, seals map[uint64]Seconds) Activity {
	first, last := node.Samples[0], node.Samples[len(node.Samples)-1]
	sampled, length, cores := float64(last.At-first.At), float64(r.length), max(node.Machine.Cores, 1e-9)
	return Activity{
		Group:     fmt.Sprintf("  %s in %s", node.Name, cmp.Or(node.Region, "the one region")),
		Lag:       spreadOf(slices.Collect(maps.Values(delays(node, replica.Committed, seals)))).P90,
		Computing: (last.CPU - first.CPU) / sampled, Queued: node.Queued / length, Loop: (last.Loop - first.Loop) / sampled,
		Sent: (last.Sent - first.Sent) * 8e-6 / sampled, Received: (last.Received - first.Received) * 8e-6 / sampled,
		Busy: node.Machine.Busy / cores, Stolen: node.Machine.Stolen / cores, Disk: node.Machine.Disk / length,
	}
}

func (a *Activity) figures() []*float64 {
	return []*float64{(*float64)(&a.Lag), &a.Computing, &a.Queued, &a.Loop, &a.Sent, &a.Received, &a.Busy, &a.Stolen, &a.Disk}
}

func meanOf(group string, nodes []Activity) Activity {
	mean := Activity{Group: group}
	for _, node := range nodes {
		for i, figure := range node.figures() {
			*mean.figures()[i] += *figure / float64(len(nodes))
		}
	}
	return mean
}

func (r *Report) phaseTable() table {
	t := table{{"after the seal, at the median height (p99)", "half", "90%", "the last"}}
	text := func(s Spread) string { return fmt.Sprintf("%v (%v)", s.P50, s.P99) }
	for _, p := range r.Phases {
		t.add(p.Name, text(p.Half), text(p.Ninety), text(p.Last))
	}
	return t
}

func (r *Report) activityTable() table {
	t := table{{"by their commits", "p90 lag", "cores", "queued", "loop", "Mbit/s out", "in", "machine busy", "stolen", "disk"}}
	percent := func(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }
	for _, a := range r.Activities {
		t.add(a.Group, a.Lag, fmt.Sprintf("%.2f", a.Computing), fmt.Sprintf("%.2f", a.Queued), percent(a.Loop),
			int(a.Sent), int(a.Received), percent(a.Busy), percent(a.Stolen), percent(a.Disk))
	}
	return t
}
