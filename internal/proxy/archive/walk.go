package archive

import (
	"context"
	"iter"

	"github.com/barge-chain/barge/internal/flow"
)

// walk yields what [Archive.unresolved] gives for each of some heights, in the order of their ranges. It reads segments ahead, up to half of the cache.
func (a *Archive) walk(ctx context.Context, ranges ...Range) iter.Seq2[[]Block, error] {
	return func(yield func([]Block, error) bool) {
		for _, r := range ranges {
			first := r.From / segmentHeights
			read := func(i int) ([]stop, error) {
				return a.stopsIn(ctx, heights{r}.within(heights{segmentOf((first + uint64(i)) * segmentHeights)})), nil
			}
			for stops := range flow.Ahead(int(r.To/segmentHeights-first)+1, cachedSegments/2, read) {
				for _, s := range stops {
					if !yield(s.blocks, s.err) {
						return
					}
				}
			}
		}
	}
}

// stop is one height of a walk.
type stop struct {
	blocks []Block
	err    error
}

func (a *Archive) stopsIn(ctx context.Context, some heights) (stops []stop) {
	var last stop
	for height := range some.each() {
		if last.err == nil || last.err == ErrLacks { // A store that fails is not asked again.
			last.blocks, last.err = a.unresolved(ctx, height)
		}
		stops = append(stops, last)
	}
	return stops
}
