package celestia

import (
	"iter"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/connector"
)

// heights says which of the chain's blocks each of Celestia's heights has. Height 0 is the genesis, and has none.
// One that is still to come gives [errFromFuture].
type heights interface {
	head() (uint64, chain.Time, error)
	date(height uint64) (chain.Time, error)
	// blocks ends after an error.
	blocks(height uint64) iter.Seq2[connector.Block, error]
	// of returns the height of a Submit.
	of(connector.Posted) (uint64, error)
}

// ownHeights are the chain's: one for each block.
type ownHeights struct{ *exchange }

func (o ownHeights) head() (uint64, chain.Time, error) {
	h, err := o.Host.Latest(o.R.Context())
	if err != nil {
		return 0, 0, o.Host.Failure(err)
	}
	return h.Height, h.Time, nil
}

func (o ownHeights) date(height uint64) (chain.Time, error) {
	for block, err := range o.blocks(height) {
		if err != nil {
			return 0, err
		}
		return block.Header().Time, nil
	}
	return o.Host.Genesis.Time, nil
}

func (o ownHeights) blocks(height uint64) iter.Seq2[connector.Block, error] {
	return func(yield func(connector.Block, error) bool) {
		if height == 0 {
			return
		}
		if isThere, err := o.Host.HasReached(o.R.Context(), height); err != nil && !connector.TakesStale(o.R.Context()) {
			yield(nil, err)
		} else if err == nil && !isThere {
			yield(nil, errFromFuture)
		} else {
			block, err := o.Host.Block(o.R.Context(), o.namespace, height)
			yield(block, o.Host.Failure(err))
		}
	}
}

func (ownHeights) of(posted connector.Posted) (uint64, error) { return posted.Height, nil }
