package report

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

// JSON is the whole report for programs. An endless wait is null.
func (r *Report) JSON() string {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		panic(err) // No figure divides by zero.
	}
	return string(data) + "\n"
}

// Write puts the report into a folder as text and JSON, with plots of the waits.
func (r *Report) Write(dir string) error {
	files := map[string]string{"report.txt": r.Text(), "report.json": r.JSON()}
	if !r.Plan.Saturate {
		files["waits.svg"], files["timeline.svg"] = r.plotWaits(), r.plotTimeline()
	}
	if !r.Plan.Saturate && len(r.Stages) > 0 {
		files["stages.svg"] = r.plotStages()
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// longestWait is where the plots end. Unsaved posts are drawn there.
func (r *Report) longestWait() float64 {
	longest := r.Ideal.Max
	for _, p := range r.posts {
		if p.Wait() != bench.Never {
			longest = max(longest, p.Wait())
		}
	}
	return 1.05 * float64(longest)
}

// plotWaits draws the distribution with each further nine taking the same room, so that the tail shows.
func (r *Report) plotWaits() string {
	nines := func(share float64) float64 { return -math.Log10(1 - share) }
	percentiles := axis{label: "posts saved", max: 3}
	for _, percent := range []float64{0, 50, 90, 99, 99.9} {
		percentiles.ticks = append(percentiles.ticks, tick{nines(percent / 100), fmt.Sprint(percent, "%")})
	}
	title := fmt.Sprintf("Post to saved: p99 %v s, ideal %v s (%d posts, %d nodes)", r.Wait.P99, r.Ideal.P99, r.Wait.Count, r.Nodes)
	if r.Harbor != nil {
		title = fmt.Sprintf("Post to saved (%d posts, %d nodes)", r.Wait.Count, r.Nodes)
	}
	p := newPlot(title, linear("seconds", r.longestWait()), percentiles)
	curve := func(name string, posts []post, wait func(post) Seconds) {
		waits := make([]float64, len(posts))
		for i, post := range posts {
			waits[i] = float64(wait(post))
		}
		slices.Sort(waits)
		points := make([]point, len(waits))
		for i, wait := range waits {
			points[i] = point{wait, nines(float64(i) / float64(len(waits)))}
		}
		p.line(p.series(name), points...)
	}
	if r.Harbor == nil {
		curve("measured", r.posts, post.Wait)
		curve("ideal", r.posts, func(p post) Seconds { return p.Ideal })
		return p.String()
	}
	for _, class := range traffic.Classes {
		curve(string(class), only(r.posts, func(p post) bool { return p.Class == class }), post.Wait)
	}
	return p.String()
}

func (r *Report) plotTimeline() string {
	top := r.longestWait()
	p := newPlot("Each post's wait", linear("when it was due, in seconds", float64(r.Length)), linear("seconds", top))
	measured, ideal := p.series("measured"), p.series("ideal")
	for _, post := range r.posts {
		p.dot(ideal, point{float64(post.Due), float64(post.Ideal)})
		p.dot(measured, point{float64(post.Due), float64(post.Wait())})
	}
	if len(r.Faults) > 0 {
		colour := p.series("fault")
		for _, fault := range r.Faults {
			p.line(colour, point{float64(fault.At), 0}, point{float64(fault.At), top})
		}
	}
	return p.String()
}

func (r *Report) plotStages() string {
	groups := axis{max: float64(len(r.Stages))}
	var longest Seconds
	for i, split := range r.Stages {
		groups.ticks = append(groups.ticks, tick{groups.max - float64(i) - 0.5, split.Group})
		var total Seconds
		for _, stage := range split.Stages {
			total += max(stage, 0)
		}
		longest = max(longest, total)
	}
	p := newPlot("Where the wait goes", linear("mean seconds", 1.05*float64(longest)), groups)
	ends := make([]float64, len(r.Stages))
	for stage, name := range StageNames {
		colour := p.series(name)
		for i, split := range r.Stages {
			from, middle := ends[i], groups.ticks[i].at
			ends[i] += max(float64(split.Stages[stage]), 0)
			p.box(colour, point{from, middle + 0.3}, point{ends[i], middle - 0.3})
		}
	}
	return p.String()
}
