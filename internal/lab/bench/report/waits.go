package report

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/bench"
)

// Waits is how long posts took to be saved. The flood's are kept apart.
type Waits struct {
	Wait  Spread `json:"wait"`
	Ideal Spread `json:"ideal"`
	// AboveIdeal is the p99 of Wait less the p99 of Ideal: the number that matters most.
	AboveIdeal Seconds `json:"p99_above_ideal"`
	// Mean is the mean wait, and MeanAboveIdeal that less the ideal's. It varies far less between runs than a p99.
	Mean           Seconds `json:"mean"`
	MeanAboveIdeal Seconds `json:"mean_above_ideal"`
	// LongestAboveIdeal is the most that any one post waited beyond its own ideal.
	LongestAboveIdeal Seconds `json:"longest_above_ideal"`
	// EmptySlots counts the slots that blocks left empty although a post had waited for over an interval.
	EmptySlots int `json:"empty_slots"`
	// NormalAfter is the time from the end of the outage until new posts had their usual waits again.
	NormalAfter Seconds `json:"waits_normal_after,omitzero"`
	Unsaved     int     `json:"unsaved"`
	Retried     int     `json:"retried"`
	// Lateness is how long after their time posts were first sent. It is a part of
	// the wait that the load generator caused, and so should be next to nothing.
	Lateness   Spread                     `json:"lateness"`
	Namespaces map[chain.Namespace]Spread `json:"namespaces"`
	Slowest    []post                     `json:"slowest"`

	// Flood is how long the flood's posts took to be answered, by the answer.
	Flood map[string]Spread `json:"flood"`
}

// post is the fate of a post, explained. Harbor's have no ideal wait, and a window instead.
type post struct {
	bench.Post
	Ideal  Seconds   `json:"ideal"`
	Stages []Seconds `json:"stages"` // nil if a trace is missing

	window string
}

// againstIdeal gives each post its wait in a perfect chain: first in, first out,
// with no network, and a block at each tick of the schedule as it stood when the run began.
func (r *run) againstIdeal() []post {
	var origin Seconds
	for i, height := range slices.Sorted(maps.Keys(r.blocks)) {
		if slot := r.blocks[height].Slot; i == 0 || slot <= 0 {
			origin = slot
		}
	}
	posts := make([]post, len(r.Posts))
	tick, taken := math.Inf(-1), 0
	for i, p := range r.Posts {
		if next := math.Ceil(float64((p.Due - origin) / r.Interval)); next > tick {
			tick, taken = next, 0
		} else if taken == r.MaxBlobs {
			tick, taken = tick+1, 0
		}
		taken++
		posts[i] = post{Post: p, Ideal: origin + Seconds(tick)*r.Interval - p.Due}
	}
	return posts
}

func (r *run) waits(posts []post) Waits {
	w := waitsOf(posts)
	w.Namespaces = spreadsBy(r.Posts, func(p bench.Post) (chain.Namespace, Seconds) { return p.Namespace, p.Wait() })
	w.Flood = spreadsBy(r.Flood, func(p bench.Post) (string, Seconds) { return cmp.Or(p.Error, "saved"), p.Answered - p.Due })
	w.EmptySlots = r.emptySlots()
	if r.Plan.Outage > 0 {
		w.NormalAfter = r.normalAfter(posts)
	}
	return w
}

// waitsOf fills in what follows from the posts alone, which may be of several runs.
func waitsOf(posts []post) Waits {
	w := Waits{
		Wait:              spreadBy(posts, post.Wait),
		Ideal:             spreadBy(posts, func(p post) Seconds { return p.Ideal }),
		LongestAboveIdeal: spreadBy(posts, func(p post) Seconds { return p.Wait() - p.Ideal }).Max,
		Lateness:          spreadBy(posts, func(p post) Seconds { return p.Sent - p.Due }),
		Slowest:           slowestFirst(posts)[:min(listed, len(posts))],
	}
	w.AboveIdeal = w.Wait.P99 - w.Ideal.P99
	for _, p := range posts {
		w.Mean += p.Wait() / Seconds(len(posts))
		w.MeanAboveIdeal += (p.Wait() - p.Ideal) / Seconds(len(posts))
		if p.Height == 0 {
			w.Unsaved++
		}
		if p.Attempts > 1 {
			w.Retried++
		}
	}
	return w
}

// emptySlots allows each post one interval to reach a proposer.
func (r *run) emptySlots() (slots int) {
	for height, block := range r.blocks {
		waiting := 0
		for _, p := range r.Posts {
			if p.Due+r.Interval < block.Time && (p.Height == 0 || p.Height > height) {
				waiting++
			}
		}
		slots += min(waiting, r.MaxBlobs-block.Blobs)
	}
	return slots
}

// A wait is normal if it is within so many intervals of the ideal. Waits are back
// to normal once all are, provided that the load goes on for long enough to show it.
const (
	normalSlack = 2
	normalFor   = 10
)

func (r *run) normalAfter(posts []post) Seconds {
	last := r.Plan.Heal()
	for _, p := range posts {
		if p.Wait() > p.Ideal+normalSlack*r.Interval {
			last = max(last, p.Due)
		}
	}
	if last > r.length-normalFor*r.Interval {
		return bench.Never
	}
	return last - r.Plan.Heal()
}

// spreadsBy sorts posts into groups, and describes a time in each.
func spreadsBy[K comparable](posts []bench.Post, of func(bench.Post) (K, Seconds)) map[K]Spread {
	groups := map[K][]Seconds{}
	for _, p := range posts {
		group, time := of(p)
		groups[group] = append(groups[group], time)
	}
	spreads := map[K]Spread{}
	for group, times := range groups {
		spreads[group] = spreadOf(times)
	}
	return spreads
}

func slowestFirst(posts []post) []post {
	return slices.SortedStableFunc(slices.Values(posts), func(a, b post) int { return cmp.Compare(b.Wait(), a.Wait()) })
}
