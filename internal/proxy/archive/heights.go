package archive

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
)

// Range is the heights From through To.
type Range struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

func (r Range) String() string { return fmt.Sprintf("%d-%d", r.From, r.To) }

// Len returns the number of heights.
func (r Range) Len() uint64 { return r.To - r.From + 1 }

// heights is a set, as ranges in rising order that do not touch. No method changes its receiver.
type heights []Range

func (s heights) has(height uint64) bool { return s.hasAll(Range{height, height}) }

func (s heights) hasAll(r Range) bool {
	i, _ := slices.BinarySearchFunc(s, r.To, func(r Range, height uint64) int { return cmp.Compare(r.To, height) })
	return i < len(s) && s[i].From <= r.From
}

// top returns the highest, or zero.
func (s heights) top() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].To
}

func (s heights) with(add Range) (sum heights) {
	for _, r := range s {
		if r.To+1 < add.From || r.From > add.To+1 {
			sum = append(sum, r)
		} else {
			add = Range{min(r.From, add.From), max(r.To, add.To)}
		}
	}
	sum = append(sum, add)
	slices.SortFunc(sum, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
	return sum
}

func (s heights) without(cut Range) (rest heights) {
	for _, r := range s {
		if r.From < cut.From {
			rest = append(rest, Range{r.From, min(r.To, cut.From-1)})
		}
		if r.To > cut.To {
			rest = append(rest, Range{max(r.From, cut.To+1), r.To})
		}
	}
	return rest
}

// within returns the heights that both sets have.
func (s heights) within(other heights) (both heights) {
	for len(s) > 0 && len(other) > 0 {
		if r := (Range{max(s[0].From, other[0].From), min(s[0].To, other[0].To)}); r.From <= r.To {
			both = append(both, r)
		}
		if s[0].To < other[0].To {
			s = s[1:]
		} else {
			other = other[1:]
		}
	}
	return both
}

// firstFrom returns the lowest run of heights that are not below one.
func (s heights) firstFrom(height uint64) (_ Range, found bool) {
	for _, r := range s {
		if r.To >= height {
			return Range{max(r.From, height), r.To}, true
		}
	}
	return Range{}, false
}

// each yields the heights in rising order.
func (s heights) each() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, r := range s {
			for height := r.From; height <= r.To; height++ {
				if !yield(height) {
					return
				}
			}
		}
	}
}

// gaps returns the heights from 1 through last that are not in s, which has none above last.
func (s heights) gaps(last uint64) heights {
	gaps, next := heights{}, uint64(1)
	for _, r := range append(slices.Clip(s), Range{last + 1, last + 1}) {
		if r.From > next {
			gaps = append(gaps, Range{next, r.From - 1})
		}
		next = r.To + 1
	}
	return gaps
}
