package report

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/node/home"
)

// harborRecord is a minute of four validators, after ten seconds of warm-up.
func harborRecord(posts ...bench.Post) *bench.Record {
	r := steady(nil)
	r.Plan = bench.Plan{Duration: 60, Harbor: bench.Harbor{Load: 1e-9, Warmup: 10}}
	for _, name := range []string{"v001", "v002", "v003"} {
		r.Nodes = append(r.Nodes, &bench.Log{Name: name, Role: home.Validator})
	}
	r.AllNodes, r.Posts = 4, posts
	return r
}

func small(due, wait Seconds) bench.Post {
	if wait == bench.Never {
		return bench.Post{Class: traffic.Small, Size: 6e6, Due: due}
	}
	return bench.Post{Class: traffic.Small, Size: 6e6, Due: due, Answered: due + wait, Height: 1}
}

func TestEachBurstAndFaultHasAWindowOfItsOwn(t *testing.T) {
	for want, change := range map[string]func(*bench.Record){
		"A1 0-60": func(*bench.Record) {},
		"A1 0-20, A2 20-35, A1 35-40, A2 40-45.25, A1 45.25-60": func(r *bench.Record) {
			r.Plan.Harbor.Burst, r.Plan.Harbor.BurstAt = "double,spike", 20
		},
		"A1 0-10, A4 10-16, A3 16-30, A4 30-33, A4 33-39, A3 39-60": func(r *bench.Record) {
			r.Plan.ProposerFault, r.Faults = bench.Freeze, []bench.Fault{{At: 10}, {At: 10.1}, {At: 30}, {At: 33}}
		},
		"A1 0-2, A3 2-60":           func(r *bench.Record) { r.Plan.Rolling = 2 },
		"A1 0-9, A4 9-15, A3 15-60": func(r *bench.Record) { r.Plan.WipeValidators, r.Plan.KillAt = 1, 9 },
		"A4 0-6, A3 6-60":           func(r *bench.Record) { r.Plan.KillValidators = 1 },
		"A1 0-5, A5 5-15, A3 15-60": func(r *bench.Record) {
			r.Plan.Cut, r.Plan.OutageAt, r.Plan.Outage, r.Faults = "tokyo", 5, 20, []bench.Fault{{Kind: bench.Cut, Node: "v001"}}
		},
		"A1 0-5,  5-40, A1 40-60": func(r *bench.Record) {
			r.Plan.Cut, r.Plan.OutageAt, r.Plan.Outage = "tokyo", 5, 20
			r.Faults = []bench.Fault{{Kind: bench.Cut, Node: "v001"}, {Kind: bench.Cut, Node: "v002"}}
		},
	} {
		record := harborRecord()
		change(record)
		var got []string
		for _, w := range mustReport(t, record).Harbor.Windows[1:] {
			got = append(got, fmt.Sprintf("%s %g-%g", w.Target, float64(w.From), float64(w.To)))
		}
		if got := strings.Join(got, ", "); got != want {
			t.Errorf("the windows are %q, want %q", got, want)
		}
	}
}

func TestAFaultExcusesOnlyPostsThatWereStillOnTime(t *testing.T) {
	record := harborRecord(small(-1, 9), small(18, 3), small(19.2, 0.5), small(19.5, 2), small(21, 2), small(59, 2))
	record.Plan.KillValidators, record.Plan.KillAt = 1, 20
	r := mustReport(t, record)
	var got []string
	for _, w := range r.Harbor.Windows {
		got = append(got, fmt.Sprint(w.Name, " ", w.Classes[0].Wait.Count, w.Classes[0].Missed))
	}
	if want := []string{"warm-up 1 []", "healthy 2 [wait]", "kill 2 []", "after kill 1 [wait]"}; !slices.Equal(got, want) || r.Harbor.Missed != 2 {
		t.Errorf("the windows have %q, want %q", got, want)
	}
	expect(t, "the longest wait without the warm-up", r.Harbor.Classes[0].Wait.Max, 3)
	expect(t, "the offered load", r.Harbor.Offered, 0.5)
	expect(t, "what was saved while the load lasted", r.Harbor.Saved, 0.5)
}

func TestOnlyAThousandPostsMakeAP99(t *testing.T) {
	unread := small(1, 0.5)
	unread.Read = bench.Never
	for _, c := range []struct {
		others int
		last   bench.Post
		want   string
	}{
		{998, small(1, 2), "2.000 max [wait]"},
		{999, small(1, 2), "0.500 p99 []"},
		{999, small(1, 13), "0.500 p99 [longest]"},
		{999, small(1, bench.Never), "0.500 p99 [longest]"},
		{999, unread, "0.500 p99 [read]"},
	} {
		r := mustReport(t, harborRecord(append(slices.Repeat([]bench.Post{small(1, 0.5)}, c.others), c.last)...))
		s := r.Harbor.Windows[1].Classes[0]
		if got := fmt.Sprint(s.Wait.text(), " ", s.Missed); got != c.want || !strings.Contains(r.JSON(), `"tail_is"`) {
			t.Errorf("%d posts and %+v give %q, want %q", c.others, c.last, got, c.want)
		}
	}
}

func TestShortRunsPoolToAP99(t *testing.T) {
	posts := append(slices.Repeat([]bench.Post{small(1, 0.5)}, 600), small(2, 2))
	first, second := harborRecord(posts...), harborRecord(posts...)
	second.Plan.Start++
	pool, err := NewPool([]*bench.Record{first, second})
	if err != nil {
		t.Fatal(err)
	}
	if got := pool.pooled.Harbor; pool.Runs[0].Harbor.Missed != 1 || got.Missed != 0 || !strings.Contains(pool.Text(), "0.500 p99") {
		t.Errorf("the pool is:\n%s", pool.Text())
	}
}
