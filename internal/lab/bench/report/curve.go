package report

import (
	"cmp"
	"fmt"
	"html"
	"maps"
	"slices"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/node/home"
)

// Curve is how many blobs a second some builds saved, against how many they were offered. The zero value has no builds.
type Curve struct{ builds []build }

type build struct {
	name string
	runs []*Report // by their rates
}

// Add sorts the records of a build into their runs. It leaves out the saturated ones, which have no rate.
func (c *Curve) Add(name string, records []*bench.Record) error {
	runs, err := reportsOf(slices.DeleteFunc(slices.Clone(records), func(r *bench.Record) bool { return r.Plan.Saturate }))
	switch {
	case err != nil:
		return err
	case len(runs) == 0:
		return fmt.Errorf("there is no run of %s with a --rate", name)
	case len(c.builds) == len(palette)-1:
		return fmt.Errorf("a plot has room for %d builds", len(c.builds))
	}
	slices.SortStableFunc(runs, func(a, b *Report) int { return cmp.Compare(a.offered(), b.offered()) })
	c.builds = append(c.builds, build{name, runs})
	return nil
}

// offered and saved count blobs a second, or with Harbor's traffic MB a second.
func (r *Report) offered() float64 { return cmp.Or(r.Plan.Harbor.Load, r.Plan.Rate) }

func (r *Report) saved() float64 {
	if r.Harbor != nil {
		return r.Harbor.Saved
	}
	return r.BlobsPerSecond
}

// reportsOf sorts records into their runs, and returns those in the order made.
func reportsOf(records []*bench.Record) (reports []*Report, err error) {
	runs := map[bench.Plan][]*bench.Record{}
	for _, record := range records {
		runs[record.Plan] = append(runs[record.Plan], record)
	}
	for _, plan := range slices.SortedFunc(maps.Keys(runs), func(a, b bench.Plan) int { return cmp.Compare(a.Start, b.Start) }) {
		run, err := New(runs[plan])
		if err != nil {
			return nil, err
		}
		reports = append(reports, run)
	}
	return reports, nil
}

// Failures returns those of all the runs.
func (c *Curve) Failures() (failures []string) {
	for _, b := range c.builds {
		for _, run := range b.runs {
			for _, failure := range run.Failures {
				failures = append(failures, fmt.Sprintf("%s at %g a second, seed %d: %s", b.name, run.offered(), run.Plan.Seed, failure))
			}
		}
	}
	return failures
}

// Text has a line for each run.
func (c *Curve) Text() string {
	t := table{{"build", "offered/s", "seed", "saved/s", "blocks/s", "lost rounds", "wait p50", "received/byte"}}
	for _, b := range c.builds {
		for _, run := range b.runs {
			received := "-"
			if i := slices.IndexFunc(run.Usage, func(u Usage) bool { return u.Role == home.Validator }); i >= 0 {
				received = fmt.Sprintf("%.2f", run.Usage[i].Received.Mean)
			}
			t.add(b.name, run.offered(), run.Plan.Seed, fmt.Sprintf("%.1f", run.saved()), fmt.Sprintf("%.2f", run.BlocksPerSecond), run.LostRounds, run.Wait.P50, received)
		}
	}
	return t.String()
}

// Plot draws each run as a dot, and a line through each build's means.
func (c *Curve) Plot() string {
	var most point
	for _, b := range c.builds {
		for _, run := range b.runs {
			most = point{max(most.x, run.offered()), max(most.y, run.saved())}
		}
	}
	title := "Blobs saved against blobs offered"
	if len(c.builds) > 0 && c.builds[0].runs[0].Harbor != nil {
		title = "MB saved against MB offered"
	}
	p := newPlot(title, linear("offered a second", 1.05*most.x), linear("saved a second", 1.1*most.y))
	for i, b := range c.builds {
		colour, saved := p.series(html.EscapeString(b.name)), map[float64][]float64{}
		for _, run := range b.runs {
			saved[run.offered()] = append(saved[run.offered()], run.saved())
			p.dot(colour, point{run.offered(), run.saved()})
		}
		var means []point
		for _, rate := range slices.Sorted(maps.Keys(saved)) {
			mean := point{x: rate}
			for _, blobs := range saved[rate] {
				mean.y += blobs / float64(len(saved[rate]))
			}
			means = append(means, mean)
		}
		if p.line(colour, means...); i == 0 { // The second colour is grey.
			corner := min(p.x.max, p.y.max)
			p.line(p.series("all saved"), point{}, point{corner, corner})
		}
	}
	return p.String()
}
