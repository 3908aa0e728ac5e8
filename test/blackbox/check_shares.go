//go:build linux

package main

// These checks are about a rollup's share. They count as promises.md says, under "How a share is counted".

import (
	"math"
	"slices"
)

const (
	burst       = 2 * maxBlobs // blobs by which a namespace may exceed its share
	longestLead = 300          // seconds of its unused share that a flood may draw ahead
	floodMemory = 60           // seconds for which a flood's unsaved posts count against it, since they are not sent again
)

var rollups = []string{"acme", "bolt"} // These keep within their shares.

// wish is one post, over all its tries.
type wish struct {
	*Line // the first try
	tries []*Line
	saved uint64 // its height, or beyond all
}

func (v *verdict) shares() {
	wishes := map[string][]wish{}
	for _, tries := range byClient(filter(v.of["post"], func(l *Line) bool { return l.Bad == "" && !l.Command })) {
		w := wish{tries[0], tries, math.MaxUint64}
		if heights := v.heights(w.NS, w.Blobs[0]); len(heights) > 0 {
			w.saved = heights[0]
		}
		wishes[w.NS] = append(wishes[w.NS], w)
	}
	for _, ns := range rollups {
		tokens, last := float64(burst), 0.0
		for _, w := range wishes[ns] {
			if tokens, last = min(burst, tokens+(w.T0-last)*v.Shares[ns])-float64(len(w.Blobs)), w.T0; tokens < 0 {
				continue // The recorder was late, and has left the share.
			}
			for _, timely := range v.of["timely"] {
				if w.T0 < timely.T1 && w.tries[len(w.tries)-1].T1 > timely.T0 {
					v.share(w, timely, wishes)
				}
			}
		}
	}
}

func (v *verdict) share(w wish, timely *Line, wishes map[string][]wish) {
	refusal, passing, hint := "Q1", "Q2", ""
	if timely.What == "backlog" {
		refusal, passing, hint = "Q3", "Q3", " after an outage (like bugs 44 and 45)"
	}
	for _, l := range w.tries {
		if l.T0 > timely.T0 && l.T1 < timely.T1 {
			v.timing(l.Code != 429, timely.T0, l.T1, refusal, "a post within its share got 429"+hint, l, timely)
		}
	}
	last, passes := w.tries[len(w.tries)-1], v.passes(w, timely, wishes)
	v.timing(len(passes) <= 3, timely.T0, min(last.T1, timely.T1), passing, "more than three blocks passed over a post within its share"+hint,
		append([]*Line{w.Line, last, timely}, passes[:min(len(passes), 4)]...)...)
}

// passes returns the blocks that lack a post, and have enough slots for it that are empty or given beyond a share.
func (v *verdict) passes(w wish, timely *Line, wishes map[string][]wish) (blocks []*Line) {
	posted := max(w.T0, timely.T0)
	shares := map[string]float64{"": maxBlobs} // "" is the commons
	mayLead := map[string]bool{}
	for ns, share := range v.Shares {
		shares[ns], shares[""] = share, shares[""]-share
		mayLead[ns] = !slices.Contains(rollups, ns) && !slices.ContainsFunc(v.Nodes, func(node string) bool {
			seen := filter(wishes[ns], func(f wish) bool { return f.Node == node && f.T0 > posted-floodMemory })
			return v.owed(seen, posted) > share*min(longestLead, posted)
		})
	}

	// A bucket is kept as the time at which it is full again. The deep ones hold the longest lead more, but not at first.
	full, deep, arrearsEnd := map[string]float64{}, map[string]float64{}, 0.0
	for height := uint64(1); height <= v.top() && height < w.saved && v.date(height) < timely.T1; height++ {
		now, spare := v.date(height), v.emptySlots(v.chain[height])
		if now > posted+2 && arrearsEnd == 0 {
			arrearsEnd = max(posted+2, full[w.NS]) + v.owed(wishes[w.NS], posted)/shares[w.NS]
		}
		for _, ref := range v.chain[height].Blobs {
			ns := ref.Namespace
			if _, registered := v.Shares[ns]; !registered {
				ns = ""
			}
			period, depth, until := 1/shares[ns], float64(burst+maxBlobs), now // A batch may overdraw a bucket by a block.
			if ns == w.NS {
				depth = burst
			}
			if next := max(deep[ns], now-longestLead) + period; next-now <= depth*period {
				if deep[ns] = next; mayLead[ns] {
					until = max(now, arrearsEnd)
				}
			}
			if next := max(full[ns], now) + period; shares[ns] > 0 && next-until <= depth*period {
				full[ns] = next
			} else if !slices.Contains(rollups, ns) && ref.Namespace != "_registry" && !v.Large { // No flood of the box's exceeds the commons of large blocks.
				spare++
			}
		}
		if now > posted+2 && spare >= len(w.Blobs) {
			blocks = append(blocks, v.served[height])
		}
	}
	return blocks
}

// emptySlots returns for how many more blobs of any size a block had room.
func (v *verdict) emptySlots(b *Block) int {
	blobs, size := v.limits()
	for _, ref := range b.Blobs {
		size -= ref.Size
	}
	return min(blobs-len(b.Blobs), size/maxBlobSize)
}

// owed returns how many of the blobs that were posted by some time are unsaved 2 s later, less a burst.
func (v *verdict) owed(wishes []wish, by float64) float64 {
	blobs := -burst
	for _, w := range wishes {
		if w.T0 <= by && (w.saved > v.top() || v.date(w.saved) > by+2) {
			blobs += len(w.Blobs)
		}
	}
	return float64(blobs)
}
