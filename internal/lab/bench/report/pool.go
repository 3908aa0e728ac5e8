package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/barge-chain/barge/internal/lab/bench"
)

// Pool is several runs of one plan, and their posts taken together. Each post keeps the ideal wait of its own run.
type Pool struct {
	Runs []*Report // in the order made
	// Failures are those of all the runs.
	Failures []string

	pooled Report // has only what follows from the posts and from seal to commit
}

// NewPool sorts records into their runs, which may differ only in their seeds and starts.
func NewPool(records []*bench.Record) (*Pool, error) {
	if len(records) == 0 {
		return nil, errors.New("there is no record to report on")
	}
	first := records[0]
	for _, record := range records {
		plan := record.Plan
		plan.Seed, plan.Start = first.Plan.Seed, first.Plan.Start
		if plan != first.Plan || record.AllNodes != first.AllNodes || record.Pace != first.Pace || record.Interval != first.Interval || record.MaxBlobs != first.MaxBlobs ||
			record.Signed != first.Signed {
			return nil, fmt.Errorf("the runs of %s and %s had different flags: pool only runs that differ in their seeds", first.Plan.Start, record.Plan.Start)
		}
	}
	runs, err := reportsOf(records)
	if err != nil {
		return nil, err
	}
	p := &Pool{Runs: runs, pooled: Report{Plan: first.Plan}}
	for _, run := range runs {
		p.pooled.posts, p.pooled.commitSpans = append(p.pooled.posts, run.posts...), append(p.pooled.commitSpans, run.commitSpans...)
		for _, failure := range run.Failures {
			p.Failures = append(p.Failures, fmt.Sprintf("seed %d: %s", run.Plan.Seed, failure))
		}
	}
	p.pooled.Waits, p.pooled.Stages, p.pooled.SealToCommit = waitsOf(p.pooled.posts), stageSplits(p.pooled.posts), spreadOf(p.pooled.commitSpans)
	if first.Plan.IsHarbor() {
		longest := slices.MaxFunc(runs, func(a, b *Report) int { return cmp.Compare(len(a.Harbor.Windows), len(b.Harbor.Windows)) })
		p.pooled.Harbor = harborOf(p.pooled.posts, longest.Harbor.Windows)
	}
	return p, nil
}

// Text has a line for each figure, with a column for each run and one for the pool.
func (p *Pool) Text() string {
	var names []any
	var columns []map[any]any
	heading := []any{"seed"}
	addColumn := func(title any, figures table) {
		column := map[any]any{}
		for _, figure := range figures {
			name, value := figure[0], figure[1]
			if earlier, ok := column[name]; ok { // Each restart has a figure of the same name.
				value = fmt.Sprintf("%v,%v", earlier, value)
			}
			if column[name] = value; !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
		heading, columns = append(heading, title), append(columns, column)
	}
	for _, run := range p.Runs {
		addColumn(run.Plan.Seed, run.figures())
	}
	addColumn("pooled", p.pooled.poolableFigures())
	figures := table{heading}
	for _, name := range names {
		row := []any{name}
		for _, column := range columns {
			row = append(row, cmp.Or(column[name], any("-")))
		}
		figures.add(row...)
	}

	var text strings.Builder
	if len(p.pooled.Stages) > 0 && !p.pooled.Plan.Saturate {
		text.WriteString(p.pooled.stageTable().String() + "\n")
	}
	if h := p.pooled.Harbor; h != nil {
		text.WriteString(h.windowTable().String() + "\n")
	}
	for _, failure := range p.Failures {
		fmt.Fprintln(&text, "FAILED:", failure)
	}
	return text.String() + figures.String()
}
