package archive

import (
	"context"
	"errors"
	"iter"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// While the chain has no quorum, nobody can vouch that a block has not been given up. The archive saves what the nodes have all the same,
// since the chain may never go on. It keeps those headers apart: they serve only pointers, which name their block by its hash.

func (a *Archive) unvouchedOf(height uint64) parts {
	return parts{a, a.segmentKey(height) + ".unvouched", height}
}

// Unvouched returns the blocks at a height that were saved in a stall.
func (a *Archive) Unvouched(ctx context.Context, height uint64) ([]Block, error) {
	if blocks := a.unvouchedOf(height).cached(height); len(blocks) > 0 {
		return blocks, nil
	}
	s, err := a.unvouchedOf(height).loadShared(ctx, height)
	return s.at(height), err
}

// rescuer saves the blocks that the archive lacks in a stall.
type rescuer struct {
	filler
	isMoving func() bool // the chain
	saved    heights
}

// run looks from time to time whether the chain moves, until ctx ends.
func (r *rescuer) run(ctx context.Context) {
	for sleep(ctx, r.patience(), nil); ctx.Err() == nil; sleep(ctx, r.patience(), nil) {
		if r.isMoving() {
			r.saved = nil
		} else if claims := r.askEdges(ctx); len(claims) > 0 {
			r.rescue(ctx, claims.choice(0))
		}
	}
}

func (r *rescuer) rescue(ctx context.Context, edge uint64) {
	for _, gap := range r.snapshot().Held.gaps(everyHeight.To).within(r.saved.gaps(everyHeight.To)).within(heights{{edge, everyHeight.To}}) {
		_ = r.keep(client.Unvouched(ctx), source{ // It fails at the chain's end.
			blocks: func(ctx context.Context) iter.Seq2[Block, error] {
				return func(yield func(Block, error) bool) {
					r.fromNodes(ctx, gap)(func(b Block, err error) bool { return !r.isMoving() && yield(b, err) })
				}
			},
			blob: func(ctx context.Context, among *run, blob chain.Entry) error {
				if _, err := r.checkBlob(ctx, among, blob.Commitment); !errors.Is(err, ErrLacks) {
					return err
				}
				return r.fetchBlob(ctx, among, blob, false)
			},
			aside: &r.saved,
		})
	}
}
