package archive

import (
	"context"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/flow"
)

// relinkedBefore is the longest gap from before an archive's first block whose headers are fetched. A longer one is the chain's history before the rollup.
const relinkedBefore = 8 * segmentHeights

// relinkPause comes after each segment. It leaves most of the reads that a node allows to new blobs.
const relinkPause = 100 * time.Millisecond

// relink fetches the headers and traces of the gaps, newest first. Nodes keep those for good.
// So a height stays a gap only if it has blobs of the namespace, and the store lacks those or every copy of their section.
func (f filler) relink(ctx context.Context) {
	p, failures := f.snapshot(), 0
	gaps := p.gaps()
	if len(gaps) > 0 && gaps[0].From < p.First && gaps[0].Len() > relinkedBefore {
		gaps = gaps.without(Range{0, max(1, min(p.First, f.firstPacked(ctx))) - 1})
	}
	for len(gaps) > 0 && p.First > 0 && ctx.Err() == nil && !f.mustYield() && failures < sweptAtOnce {
		segment := segmentOf(gaps.top())
		if failures++; f.relinkSegment(ctx, gaps.within(heights{segment})) == nil { // What fails stays a gap.
			failures = 0
		}
		gaps = gaps.without(segment)
	}
}

// firstPacked returns the first height of the lowest segment that has a pack. An operator may have copied that from another archive.
// If the store cannot tell, it is above all heights.
func (f filler) firstPacked(ctx context.Context) uint64 {
	key, _ := f.first(ctx, f.root+"/blobs/packs", "") // The gaps are tried again.
	if height, ok := heightOf(path.Dir(key)); ok {
		return height
	}
	return everyHeight.To
}

// relinkSegment writes a part with the headers that some heights of one segment lack, and a path of landmarks to them from a later block.
func (f filler) relinkSegment(ctx context.Context, some heights) error {
	parts := f.partsOf(some.top())
	s, err := parts.load(ctx)
	if err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, f.patience())
	defer cancel()
	_, headless, err := checker{f.Archive}.sort(asking, s, some)
	if len(headless) == 0 {
		return err
	}
	above, err := f.certifiedAbove(asking, headless.top())
	if err != nil {
		return err
	}
	path, err := f.client.Path(asking, above, headless.top())
	if err != nil {
		return err
	}
	top := path[len(path)-1]
	below, err := f.client.Ancestors(asking, top, headless[0].From)
	if err != nil {
		return err
	}
	blocks := make([]Block, len(below)+1)
	reads, fetching := errgroup.WithContext(ctx)
	reads.SetLimit(parallelChecks)
	for i, header := range append(below, top) {
		reads.Go(func() (err error) {
			blocks[i], err = f.ancestor(fetching, header)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	var headers []*chain.Header
	for _, step := range slices.Backward(path[:len(path)-1]) {
		headers = append(headers, step.Header())
	}
	if err := f.verify(ctx); err != nil {
		return err
	} else if err := parts.add(ctx, blocks, headers); err != nil {
		return err
	}
	sleep(ctx, relinkPause, nil)
	return checker{f.Archive}.check(ctx, flow.NewWindow(reading), some)
}

// certifiedAbove returns a block of the chain with its own certificate: the nearest in the archive above a height, or else the latest.
func (f filler) certifiedAbove(ctx context.Context, height uint64) (chain.Certified, error) {
	held, found := f.snapshot().Held.firstFrom(height + 1)
	for next := held.From; found; {
		block, err := f.Block(ctx, next)
		if err != nil {
			break
		} else if !block.IsIndirect() {
			return block.Certified, nil
		}
		next = block.Certificate().Height
	}
	latest, err := f.client.LatestBrief(ctx)
	if err == nil && latest.Header().Height < height {
		err = errNewEra
	}
	return latest, err
}
