package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

const (
	// worstSpan is the length of the stretch by which a window is judged. One begins at every second.
	worstSpan   Seconds = 10
	healthyRead Seconds = 0.3
	// returnSlack is how much longer than it was away the chain, or a node, may take to be as before.
	returnSlack Seconds = 5
	// More loss than this, or slower fsyncs, are severe.
	routineLoss          = 0.001
	routineFsync Seconds = 0.2
)

// Goal is how one class fared in one window, against one of the targets H1 to H5.
type Goal struct {
	Window string  `json:"window"`
	From   Seconds `json:"from"`
	To     Seconds `json:"to"`
	Target Target  `json:"target"`
	// Score is of the whole window, but its limit bounds Worst.
	Score
	// Worst is the waits of the posts that were due in the window's worst 10 s, which began at WorstFrom.
	Worst     Tail    `json:"worst"`
	WorstFrom Seconds `json:"worst_from"`
	ReadLimit Seconds `json:"read_limit,omitzero"`
}

// goalScheme takes account of what ails a run from start to end.
func (r *run) goalScheme() scheme {
	p := r.Plan
	s := scheme{NoFault, Sudden, Routine, Sudden, Sudden, NoQuorum, worstSpan, p.Outage + returnSlack}
	switch loss := max(p.Loss, p.LocalLoss); {
	case loss > routineLoss:
		s.healthy, s.burst, s.degraded, s.nodeFails, s.regionSilent = Severe, Severe, Severe, Severe, Severe
	case p.Harbor.Overload:
		s.healthy, s.degraded = Sudden, Sudden
	case loss > 0:
		s.healthy = Routine
	}
	if p.Slow.HitsDisks() && p.Slow.Fsync > routineFsync {
		s.degraded = Severe
	}
	return s
}

func (r *run) goals() (goals []Goal) {
	windows := r.windows(r.goalScheme())
	posts := r.postsIn(windows)
	for _, w := range windows {
		if w.Target == "" {
			continue
		}
		within := only(posts, func(p post) bool { return p.window == w.Name })
		for _, score := range scoresOf(within, "") {
			g := Goal{Window: w.Name, From: w.From, To: w.To, Target: w.Target, Score: score}
			g.findWorst(only(within, func(p post) bool { return p.Class == g.Class }))
			g.judge()
			goals = append(goals, g)
		}
	}
	return goals
}

// findWorst counts the posts that a fault caught on their way to the first stretch.
func (g *Goal) findWorst(posts []post) {
	for from := g.From; from == g.From || from+worstSpan < g.To+1; from++ {
		var waits []Seconds
		for _, p := range posts {
			if due := max(p.Due, g.From); due >= from && due < from+worstSpan {
				waits = append(waits, p.Wait())
			}
		}
		if tail := tailOf(waits); tail.Tail > g.Worst.Tail || tail.Tail == g.Worst.Tail && tail.P99 > g.Worst.P99 {
			g.Worst, g.WorstFrom = tail, from
		}
	}
}

func (g *Goal) judge() {
	g.check("unsaved", g.Unsaved == 0)
	if g.Target == NoQuorum {
		return
	}
	if g.Limit, g.ReadLimit = limits[g.Target][g.Class], limits[g.Target][traffic.Small]; g.Target == NoFault {
		g.ReadLimit = healthyRead
	}
	g.check("wait", g.Worst.Tail <= g.Limit)
	g.check("longest", g.Wait.Max <= longestWait)
	g.check("read", g.Read.Tail <= g.ReadLimit && g.Unread == 0)
}

func goalTable(goals []Goal) table {
	t := table{{"window", "target", "class", "posts", "unsaved", "mean", "p50", "tail", "worst 10 s", "limit", "read", "limit", "verdict"}}
	limit := func(s Seconds) string {
		if s == 0 {
			return "-"
		}
		return fmt.Sprint(float64(s))
	}
	for _, g := range goals {
		t.add(g.Window, g.Target, g.Class, g.Wait.Count, g.Unsaved, g.Wait.Mean, g.Wait.P50, g.Wait.text(), g.Worst.text(), limit(g.Limit),
			g.Read.text(), limit(g.ReadLimit), verdict(g.Missed...))
	}
	return t
}

func verdict(missed ...string) string {
	if len(missed) == 0 {
		return "met"
	}
	return "MISSED: " + strings.Join(missed, ", ")
}

// Bound is a figure of a whole run, and the most that it should be.
type Bound struct {
	Name  string        `json:"name"`
	Value bench.Seconds `json:"value"` // also for megabytes; null is infinite
	Limit float64       `json:"limit"`
	IsMet bool          `json:"met"`
}

// Bounds returns the figures of a Harbor run that have targets, apart from its [Goal]s.
func (r *Report) Bounds() (all []Bound) {
	add := func(name string, value, limit Seconds) {
		all = append(all, Bound{name, value, float64(limit), value <= limit})
	}
	if i := slices.IndexFunc(r.Harbor.Goals, func(g Goal) bool { return g.Class == traffic.Small }); i >= 0 && r.Harbor.Goals[i].Target == NoFault {
		add("healthy_small_p50", r.Harbor.Goals[i].Wait.P50, 0.5)
	}
	if r.Plan.Cut != "" {
		add("cut_at_tip_after", r.Return.AtTip.Max, r.Plan.Outage+returnSlack)
	}
	for _, u := range r.Usage {
		add(string(u.Role)+"_peak_mb", Seconds(u.MemoryPeak.Max), map[string]Seconds{"validator": 1500, "follower": 1000}[string(u.Role)])
	}
	return all
}

// Verdicts is the part of the text of a Harbor run that gives each figure beside its target.
func (r *Report) Verdicts() string {
	bounds := table{{"figure", "value", "limit", "verdict"}}
	for _, b := range r.Bounds() {
		bounds.add(b.Name, b.Value, b.Limit, map[bool]string{true: "met", false: "MISSED"}[b.IsMet])
	}
	return goalTable(r.Harbor.Goals).String() + bounds.String()
}
