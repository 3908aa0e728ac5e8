package report

import (
	"fmt"
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/lab/bench"
)

func TestEachFaultHasItsTarget(t *testing.T) {
	for want, change := range map[string]func(*bench.Plan){
		"H1 0-60":                   func(*bench.Plan) {},
		"H2 0-60":                   func(p *bench.Plan) { p.LocalLoss = 0.001 },
		"H3 0-60":                   func(p *bench.Plan) { p.Harbor.Overload = true },
		"H4 0-60":                   func(p *bench.Plan) { p.Loss = 0.01 },
		"H1 0-5, H2 5-60":           func(p *bench.Plan) { p.Slow = bench.Slow{Kind: bench.FollowerDisks, At: 5, Fsync: 0.2} },
		"H1 0-5, H4 5-60":           func(p *bench.Plan) { p.Slow = bench.Slow{Kind: bench.ValidatorDisks, At: 5, Fsync: 0.5} },
		"H3 0-10, H2 10-60":         func(p *bench.Plan) { p.KillValidators = 1 },
		"H1 0-5, H5 5-40, H1 40-60": func(p *bench.Plan) { p.Cut, p.OutageAt, p.Outage = bench.AllFollowers, 5, 15 },
	} {
		record := harborRecord()
		for due := range 60 {
			record.Posts = append(record.Posts, small(Seconds(due), 0.5))
		}
		change(&record.Plan)
		var got []string
		for _, g := range mustReport(t, record).Harbor.Goals {
			got = append(got, fmt.Sprintf("%s %g-%g", g.Target, float64(g.From), float64(g.To)))
		}
		if got := strings.Join(got, ", "); got != want {
			t.Errorf("the windows are %q, want %q", got, want)
		}
	}
}

func TestALongRunDoesNotHideItsWorstTenSeconds(t *testing.T) {
	record := harborRecord()
	for i := range 6000 {
		wait := Seconds(0.5)
		if i >= 5970 {
			wait = 2
		}
		record.Posts = append(record.Posts, small(Seconds(i)/100, wait))
	}
	g := mustReport(t, record).Harbor.Goals[0]
	if got, want := fmt.Sprint(g.Wait.text(), "; ", g.Worst.text(), " from ", g.WorstFrom, g.Missed), "0.500 p99; 2.000 p99 from 50.000 [wait]"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
