package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

// enoughForP99 is how many times a p99 rests on at least.
const enoughForP99 = 1000

// Harbor is how Harbor's traffic fared. All but Windows leave out the warm-up.
type Harbor struct {
	// MB a second while the load lasted: of the posts that were due, of those that got their receipts, and to the scanners.
	Offered float64 `json:"offered_mb_per_second"`
	Saved   float64 `json:"saved_mb_per_second"`
	Scanned float64 `json:"scanned_mb_per_second"`

	Classes []Score  `json:"classes"`
	Windows []Window `json:"windows"`
	// Missed counts the classes of windows that missed their target.
	Missed int `json:"missed"`
	// Goals are the same posts, judged by the targets H1 to H5 in the worst 10 s of each window.
	Goals []Goal `json:"goals,omitempty"`
}

// Score is how some posts of one class fared.
type Score struct {
	Class   traffic.Class `json:"class"`
	Unsaved int           `json:"unsaved"`
	Wait    Tail          `json:"wait"`
	// Read is from each receipt until all the post's bytes had come back from another region.
	Read   Tail `json:"read"`
	Unread int  `json:"unread"`
	// Limit bounds the tail of the wait. Missed names each rule of the target that was broken.
	Limit  Seconds  `json:"limit,omitzero"`
	Missed []string `json:"missed,omitempty"`
}

// Tail describes a set of times, and picks the figure that may be published: the p99 of enough of them, or else the maximum.
type Tail struct {
	Spread
	Mean   Seconds `json:"mean"`
	Tail   Seconds `json:"tail"`
	TailIs string  `json:"tail_is"` // "p99" or "max"
}

func tailOf(times []Seconds) Tail {
	t := Tail{Spread: spreadOf(times)}
	for _, time := range times {
		t.Mean += time / Seconds(len(times))
	}
	if t.Tail, t.TailIs = t.Max, "max"; t.Count >= enoughForP99 {
		t.Tail, t.TailIs = t.P99, "p99"
	}
	return t
}

func (t Tail) text() string {
	if t.Count == 0 {
		return "-"
	}
	return fmt.Sprint(t.Tail, " ", t.TailIs)
}

// harbor returns all the posts in their windows, and the scores.
func (r *run) harbor() ([]post, *Harbor) {
	windows := r.windows(firstScheme)
	posts := r.postsIn(windows)
	h := harborOf(posts, windows)
	perSecond := func(bytes int) float64 { return float64(bytes) / 1e6 / float64(r.length) }
	for _, p := range r.Posts {
		if p.Due >= 0 {
			h.Offered += perSecond(p.Size)
		}
		if p.Height != 0 && p.Answered >= 0 && p.Answered < r.length {
			h.Saved += perSecond(p.Size)
		}
	}
	h.Scanned, h.Goals = perSecond(r.Scanned), r.goals()
	return withoutWarmup(posts), h
}

func (r *run) postsIn(windows []Window) []post {
	posts := make([]post, len(r.Posts))
	for i, p := range r.Posts {
		posts[i] = post{Post: p, window: windowOf(p, windows)}
	}
	return posts
}

func withoutWarmup(posts []post) []post {
	return only(posts, func(p post) bool { return p.Due >= 0 })
}

func only[T any](items []T, keep func(T) bool) (kept []T) {
	for _, item := range items {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

// harborOf fills in what follows from the posts alone, which may be of several runs.
func harborOf(posts []post, windows []Window) *Harbor {
	h := &Harbor{Classes: scoresOf(withoutWarmup(posts), "")}
	for _, w := range windows {
		w.Classes = scoresOf(only(posts, func(p post) bool { return p.window == w.Name }), w.Target)
		for _, score := range w.Classes {
			h.Missed += min(1, len(score.Missed))
		}
		h.Windows = append(h.Windows, w)
	}
	return h
}

// scoresOf leaves out a class that has no post.
func scoresOf(posts []post, target Target) (scores []Score) {
	for _, class := range traffic.Classes {
		s := Score{Class: class, Limit: limits[target][class]}
		var waits, reads []Seconds
		for _, p := range only(posts, func(p post) bool { return p.Class == class }) {
			if waits = append(waits, p.Wait()); p.Height == 0 {
				s.Unsaved++
			} else if reads = append(reads, p.Read); p.Read == bench.Never {
				s.Unread++
			}
		}
		if s.Wait, s.Read = tailOf(waits), tailOf(reads); target != "" {
			s.judge(limits[target][traffic.Small])
		}
		if waits != nil {
			scores = append(scores, s)
		}
	}
	return scores
}

func (s *Score) check(rule string, isMet bool) {
	if !isMet {
		s.Missed = append(s.Missed, rule)
	}
}

func (s *Score) judge(readLimit Seconds) {
	s.check("wait", s.Wait.Tail <= s.Limit)
	s.check("longest", s.Wait.Max <= longestWait)
	s.check("read", s.Read.Tail <= readLimit && s.Unread == 0)
}

func (h *Harbor) windowTable() table {
	t := table{{"window", "from", "to", "class", "posts", "unsaved", "mean", "p50", "tail", "read", "limit"}}
	for _, w := range h.Windows {
		for _, s := range w.Classes {
			verdict := fmt.Sprintf("%s %g met", w.Target, float64(s.Limit))
			if w.Target == "" {
				verdict = "none"
			} else if s.Missed != nil {
				verdict = fmt.Sprintf("%s %g MISSED: %s", w.Target, float64(s.Limit), strings.Join(s.Missed, ", "))
			}
			t.add(w.Name, fmt.Sprintf("%.1f", w.From), fmt.Sprintf("%.1f", w.To), s.Class, s.Wait.Count, s.Unsaved, s.Wait.Mean, s.Wait.P50, s.Wait.text(), s.Read.text(), verdict)
		}
	}
	return t
}

// figures gives each class over the whole run, and then its worst tail under each target.
func (h *Harbor) figures() (t table) {
	for _, s := range h.Classes {
		name := string(s.Class) + "_"
		t = append(t, table{
			{name + "posts", s.Wait.Count}, {name + "unsaved", s.Unsaved}, {name + "mean", s.Wait.Mean}, {name + s.Wait.TailIs, s.Wait.Tail},
			{name + "read_" + s.Read.TailIs, s.Read.Tail}, {name + "unread", s.Unread},
		}...)
	}
	for _, w := range h.Windows {
		for _, s := range w.Classes {
			name := strings.ToLower(string(w.Target)) + "_" + string(s.Class)
			if i := slices.IndexFunc(t, func(row []any) bool { return row[0] == name }); i >= 0 {
				t[i][1] = max(t[i][1].(Seconds), s.Wait.Tail)
			} else if w.Target != "" {
				t.add(name, s.Wait.Tail)
			}
		}
	}
	return append(t, []any{"missed", h.Missed})
}

// harborHeading says what was played, and on which limits of the chain.
func (r *Report) harborHeading() string {
	c, shares := r.Rules, "all in the commons"
	if r.Signed {
		shares = "with registered shares"
	}
	return fmt.Sprintf("Harbor at %g MB/s, %s. The chain is %s, takes %d blobs a block each %v, and keeps them for %v.\n"+
		"It takes payloads of %d MiB, so a larger one is sent as several, and waits for the last.\n",
		r.Plan.Harbor.Load, shares, c.Pace, c.MaxBlobs, c.Interval.Duration(), c.Retention.Duration(), c.MaxPayload>>20)
}
