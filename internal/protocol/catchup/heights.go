package catchup

import (
	"math"
	"slices"
	"sort"
)

// endless ends a span that has no end.
const endless = math.MaxInt64

// span is the heights from first to last, both included.
type span struct{ first, last uint64 }

func (s span) has(height uint64) bool { return s.first <= height && height <= s.last }
func (s span) len() int               { return int(s.last - s.first + 1) }

// heights is a set of heights, as runs in order that do not touch. Zero stands for no height.
type heights []span

// index returns the place of the first run that does not end below a height.
func (h heights) index(height uint64) int {
	return sort.Search(len(h), func(i int) bool { return h[i].last >= height })
}

// from returns the lowest member that is not below a height.
func (h heights) from(height uint64) uint64 {
	if i := h.index(height); i < len(h) {
		return max(height, h[i].first)
	}
	return 0
}

func (h heights) has(height uint64) bool { return height > 0 && h.from(height) == height }

// outside returns the lowest member that is not in another set.
func (h heights) outside(other heights) uint64 {
	height := h.from(1)
	for other.has(height) {
		height = h.from(other[other.index(height)].last + 1)
	}
	return height
}

func (h heights) without(other heights) (rest heights) {
	for _, run := range h {
		for _, gone := range other[other.index(run.first):] {
			if gone.first > run.last {
				break
			} else if gone.first > run.first {
				rest = append(rest, span{run.first, gone.first - 1})
			}
			run.first = min(gone.last, run.last) + 1
		}
		if run.first <= run.last {
			rest = append(rest, run)
		}
	}
	return rest
}

// take removes the lowest members, up to a number, and returns them.
func (h *heights) take(limit int) (taken []uint64) {
	for height := h.from(1); height > 0 && len(taken) < limit; height = h.from(height + 1) {
		taken = append(taken, height)
	}
	if len(taken) > 0 {
		h.remove(span{0, taken[len(taken)-1]})
	}
	return taken
}

func (h heights) count() (n int) {
	for _, run := range h {
		n += run.len()
	}
	return n
}

func (h *heights) add(run span) {
	if run.first = max(run.first, 1); run.last < run.first {
		return
	}
	i := h.index(run.first - 1)
	j := i
	for ; j < len(*h) && (*h)[j].first <= run.last+1; j++ {
		run = span{min(run.first, (*h)[j].first), max(run.last, (*h)[j].last)}
	}
	*h = slices.Replace(*h, i, j, run)
}

func (h *heights) remove(gone span) {
	i := h.index(gone.first)
	j, rest := i, heights(nil)
	for ; gone.first <= gone.last && j < len(*h) && (*h)[j].first <= gone.last; j++ {
		if run := (*h)[j]; run.first < gone.first {
			rest = append(rest, span{run.first, gone.first - 1})
		}
		if run := (*h)[j]; run.last > gone.last {
			rest = append(rest, span{gone.last + 1, run.last})
		}
	}
	*h = slices.Replace(*h, i, j, rest...)
}
