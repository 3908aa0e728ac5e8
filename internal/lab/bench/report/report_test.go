package report

import (
	"encoding/xml"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// steady is the record of a minute with a full block each second, sealed at
// x.25 s and committed at x.5 s, except at the heights that are left out.
func steady(skip func(height int) bool) *bench.Record {
	node := &bench.Log{Name: "v000", Role: home.Validator}
	r := &bench.Record{Plan: bench.Plan{Saturate: true, Duration: 60}, Interval: 1, MaxBlobs: 2, AllNodes: 1, Nodes: []*bench.Log{node}}
	for height := 1; height <= 63; height++ {
		if second := Seconds(height - 3); skip == nil || !skip(height) {
			r.Blocks = append(r.Blocks, bench.Block{Height: uint64(height), Slot: second + 0.25, Proposer: "v000", Blobs: 2, Bytes: 1000})
			node.Commits = append(node.Commits, bench.Event{At: second + 0.5, Height: uint64(height)})
		}
	}
	return r
}

func mustReport(t *testing.T, record *bench.Record) *Report {
	t.Helper()
	r, err := New([]*bench.Record{record})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func expect[T ~float64](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want && !(math.Abs(float64(got-want)) < 1e-9) {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestIdealIsAQueueServedOnTheChainsSchedule(t *testing.T) {
	record := steady(nil)
	for _, due := range []Seconds{0.1, 0.3, 0.3, 0.3, 1.0, 1.2, 7.25} {
		record.Posts = append(record.Posts, bench.Post{Due: due})
	}
	posts := mustReport(t, record).posts
	for i, want := range []Seconds{0.15, 0.95, 0.95, 1.95, 1.25, 2.05, 0} {
		expect(t, fmt.Sprint("the ideal wait of post ", i), posts[i].Ideal, want)
	}
}

func TestP99CountsTheUnsaved(t *testing.T) {
	for unsaved, want := range map[int]Seconds{10: 1, 11: bench.Never} {
		record := steady(nil)
		for i := range 1000 {
			record.Posts = append(record.Posts, bench.Post{Answered: 1, Height: uint64(max(i+1-unsaved, 0))})
		}
		expect(t, fmt.Sprint("the p99 with ", unsaved, " of 1000 unsaved"), mustReport(t, record).Wait.P99, want)
	}
}

func TestTheMeanIsSetAgainstTheIdeals(t *testing.T) {
	record := steady(nil)
	record.Posts = []bench.Post{{Due: 0.25, Answered: 0.75, Height: 3}, {Due: 0.75, Answered: 2.25, Height: 4}}
	r := mustReport(t, record)
	expect(t, "the mean", r.Mean, 1)
	expect(t, "the mean above ideal", r.MeanAboveIdeal, 0.75)

	record.Posts[1].Height = 0
	expect(t, "the mean with a post unsaved", mustReport(t, record).MeanAboveIdeal, bench.Never)
}

func TestASlotIsWastedOnlyWhileAPostWaits(t *testing.T) {
	record := steady(nil)
	for i := range record.Blocks {
		record.Blocks[i].Time, record.Blocks[i].Blobs = record.Blocks[i].Slot, 0
	}
	record.Blocks[14].Blobs = 1
	// Height 14 is sealed at 11.25 s. Three posts miss its two slots and the one that is free at height 15.
	late := bench.Post{Due: 10, Height: 16}
	// One post is saved in time, and one that is never saved misses the last two blocks.
	record.Posts = []bench.Post{late, late, late, {Due: 20.5, Height: 25}, {Due: 58}}
	if got := mustReport(t, record).EmptySlots; got != 2+1+2 {
		t.Errorf("%d slots were counted as empty, want 5", got)
	}
}

func TestAnOutageIsMeasuredFromItsEnd(t *testing.T) {
	record := steady(func(height int) bool { return height >= 13 && height <= 24 })
	record.Plan.Outage, record.Plan.OutageAt = 10, 10
	record.Blocks[5].Round, record.Blocks[12].Round, record.Blocks[13].Round, record.Blocks[20].Round = 1, 4, 2, 1
	record.Posts = []bench.Post{{Due: 12, Answered: 23, Height: 25}, {Due: 27, Answered: 30, Height: 32}, {Due: 40, Answered: 42, Height: 44}}
	r := mustReport(t, record)
	expect(t, "the first commit", r.FirstCommit, 2.5)
	expect(t, "the rounds lost after it", float64(r.LostRounds), 3)
	expect(t, "the time until waits are normal", r.NormalAfter, 7)

	record.Posts = append(record.Posts, bench.Post{Due: 55, Answered: 60, Height: 62})
	expect(t, "that time, with a slow post near the end", mustReport(t, record).NormalAfter, bench.Never)
}

func TestARegionIsBackWhenItsLastNodeKeepsUp(t *testing.T) {
	record := steady(nil)
	record.Plan.Cut, record.Plan.Outage, record.Plan.OutageAt = "tokyo", 10, 10
	for _, name := range []string{"v001", "v002", "v003", "v004"} {
		record.Nodes = append(record.Nodes, &bench.Log{Name: name, Commits: record.Nodes[0].Commits})
	}
	// Height h is committed at h-2.5 s, so both nodes are more than a block behind at first.
	validator := &bench.Log{
		Name: "v005", Role: home.Validator, Commits: []bench.Event{{At: 9.5, Height: 12}, {At: 21, Height: 13}, {At: 23, Height: 25}},
		Trace: []bench.Event{{At: 21.1, Kind: replica.Precommitted, Height: 14}, {At: 23, Kind: replica.Committed, Height: 25}, {At: 23.4, Kind: replica.Precommitted, Height: 26}},
	}
	follower := &bench.Log{Name: "f000", Role: home.Follower, Commits: []bench.Event{{At: 24, Height: 25}, {At: 25, Height: 27}}}
	record.Nodes = append(record.Nodes, validator, follower, &bench.Log{Name: "dead", Role: home.Follower})
	record.Faults = []bench.Fault{{Kind: bench.Cut, Node: "v005"}, {Kind: bench.Cut, Node: "f000"}, {Kind: bench.Kill, Node: "dead"}, {Kind: bench.Cut, Node: "dead"}}
	r := mustReport(t, record)
	expect(t, "the time until it votes", r.Return.Voting.Max, 3.4)
	expect(t, "the time until it is at the tip", r.Return.AtTip.Max, 5)

	follower.Commits = []bench.Event{{At: 24, Height: 25}, {At: 70, Height: 63}}
	expect(t, "that time, if a node reaches the last block only after the run", mustReport(t, record).Return.AtTip.Max, bench.Never)
}

func TestAPoolTakesItsP99FromAllPosts(t *testing.T) {
	var records []*bench.Record
	for seed, slow := range []int{6, 0} {
		record := steady(nil)
		record.Plan.Seed, record.Plan.Start = uint64(seed), chain.Time(seed)
		for i := range 500 {
			record.Posts = append(record.Posts, bench.Post{Answered: 1, Height: 1})
			if i < slow {
				record.Posts[i].Answered = 9
			}
		}
		records = append(records, record)
	}
	records[1].Failures = []string{"a wrong answer"}
	pool, err := NewPool(records)
	if err != nil {
		t.Fatal(err)
	}
	expect(t, "the first run's p99", pool.Runs[0].Wait.P99, 9)
	expect(t, "the pool's p99", pool.pooled.Wait.P99, 1)
	expect(t, "the pool's mean", pool.pooled.Mean, 1.048)
	if !strings.Contains(pool.Text(), "FAILED: seed 1: a wrong answer") {
		t.Errorf("a run's failure is lost:\n%s", pool.Text())
	}

	records[1].Plan.Loss = 0.01
	if _, err := NewPool(records); err == nil {
		t.Error("runs with and without loss were pooled")
	}
}

func TestPace(t *testing.T) {
	r := mustReport(t, steady(nil))
	expect(t, "blocks a second", r.BlocksPerSecond, 1)
	expect(t, "blobs a second", r.BlobsPerSecond, 2)
	expect(t, "the longest gap", r.LongestGap, 1)

	hiccups := steady(func(height int) bool { return height >= 23 && height <= 25 || height == 30 })
	hiccups.Plan.KillValidators, hiccups.Plan.KillAt = 1, 20
	r = mustReport(t, hiccups)
	expect(t, "blocks a second with four missing", r.BlocksPerSecond, 56.0/60)
	expect(t, "the longest gap with three missing", r.LongestGap, 4)
	expect(t, "the recovery", r.Recovery, 8.5)

	halt := steady(func(height int) bool { return height >= 23 })
	halt.Plan = hiccups.Plan
	r = mustReport(t, halt)
	expect(t, "the longest gap of a halted chain", r.LongestGap, 40.5)
	expect(t, "its recovery", r.Recovery, bench.Never)
}

func TestUsageIsPerBlockAndPerByte(t *testing.T) {
	record := steady(nil)
	record.Nodes[0].Samples = []bench.Sample{{At: 0, CPU: 5, Received: 100}, {At: 15, RSS: 9e6}, {At: 30, CPU: 5.6, Received: 75_100, Written: 36_000}}
	u := mustReport(t, record).Usage[0]
	expect(t, "CPU a block", u.CPUPerBlock.Mean, 20)
	expect(t, "peak memory", u.MemoryPeak.Max, 9)
	record.Nodes[0].PeakRSS = 12e6
	expect(t, "peak memory between two samples", mustReport(t, record).Usage[0].MemoryPeak.Max, 12)
	expect(t, "bytes received a byte", u.Received.Mean, 2.5)
	expect(t, "bytes written a byte", u.Written.Mean, 1.2)

	record.Nodes[0].Samples[2].Started++
	if usage := mustReport(t, record).Usage; len(usage) > 0 {
		t.Errorf("the counters of a restarted node gave %v", usage)
	}
}

func TestStagesFollowABlobAndPlot(t *testing.T) {
	record := steady(nil)
	record.Posts = []bench.Post{{Blob: "b", Due: 1.5, Answered: 2.75, Node: "v000", Height: 5}}
	record.Nodes[0].Trace = []bench.Event{
		{At: 1.58, Kind: replica.Fetched, Height: 4, Hash: "b"},
		{At: 1.59, Kind: replica.Spread, Height: 5, Hash: "another"},
		{At: 1.68, Kind: replica.Spread, Height: 5, Hash: "b"},
		{At: 1.6, Kind: replica.PartSigned, Height: 5, Hash: "another"},
		{At: 1.7, Kind: replica.PartSigned, Height: 5, Hash: "b"},
		{At: 2.25, Kind: replica.Sealed, Height: 5},
		{At: 2.35, Kind: replica.Precommitted, Height: 5},
		{At: 2.47, Kind: replica.Decided, Height: 5},
		{At: 2.5, Kind: replica.Committed, Height: 5},
	}
	record.Nodes = append(record.Nodes,
		&bench.Log{Name: "entry", Trace: []bench.Event{{At: 1.504, Kind: replica.Posted, Height: 4, Hash: "b"}}},
		&bench.Log{Name: "backup", Trace: []bench.Event{{At: 1.61, Kind: replica.Offered, Hash: "b"}}},
		&bench.Log{Name: "first", Trace: []bench.Event{{At: 1.51, Kind: replica.Offered, Hash: "b"}}},
		&bench.Log{Name: "earlier proposer", Trace: []bench.Event{{At: 1.53, Kind: replica.Fetched, Hash: "b"}}},
	)
	r := mustReport(t, record)
	for i, want := range []Seconds{0.004, 0.006, 0.07, 0.1, 0.02, 0.55, 0.1, 0.12, 0.03, 0.25} {
		expect(t, "the stage "+StageNames[i], r.Stages[0].Stages[i], want)
	}
	expect(t, "seal to commit", r.SealToCommit.P50, 0.25)
	for _, svg := range []string{r.plotWaits(), r.plotTimeline(), r.plotStages()} {
		if err := xml.Unmarshal([]byte(svg), new(struct{})); err != nil || strings.Contains(svg, "%!") {
			t.Errorf("a plot is malformed: %v\n%s", err, svg)
		}
	}
}

func TestRecordsOfTwoRunsAreRefused(t *testing.T) {
	other := steady(nil)
	other.Host, other.Plan.Seed = "other", 2
	if _, err := New([]*bench.Record{steady(nil), other}); err == nil {
		t.Error("they were merged")
	}
}

func TestACurveHasEachRunByItsRate(t *testing.T) {
	var records []*bench.Record
	for _, plan := range []bench.Plan{{Rate: 9}, {Rate: 4}, {Saturate: true}} {
		record := steady(func(int) bool { return false })
		record.Plan.Rate, record.Plan.Saturate = plan.Rate, plan.Saturate
		records = append(records, record)
	}
	var c Curve
	if err := c.Add("a<b", records); err != nil || c.Add("saturated", records[2:]) == nil {
		t.Fatalf("it is wrong about which builds have a curve: %v", err)
	}
	lines := strings.Split(strings.TrimSpace(c.Text()), "\n")
	if len(lines) != 3 || strings.Fields(lines[1])[1] != "4" || strings.Fields(lines[2])[1] != "9" {
		t.Errorf("the runs are\n%s", c.Text())
	}
	if plot := c.Plot(); strings.Count(plot, "<circle") != 2 || !strings.Contains(plot, "a&lt;b") {
		t.Errorf("the plot is\n%s", plot)
	}
}
