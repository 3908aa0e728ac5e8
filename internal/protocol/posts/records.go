package posts

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Contents is what a child of the tip must say of its rows.
type Contents struct {
	Skips     chain.Set
	Blobs     []chain.BlobRef // that it commits, with the marks that the rows give them
	Positions chain.Hash
}

// ContentsOf is [Sift], after which a record or an opening stays only if it is ready behind those that have stayed before it.
// An error is that of Sift, or says that the positions are not known. A proposer may seal the result all the same, but nobody may vote on it.
func ContentsOf(env *host.Env, heights *pending.Heights, elapsed time.Duration, rows []*chain.Row, posts []chain.VerifiedPost) (c Contents, err error) {
	c.Skips, err = Sift(env, heights.Registry(), elapsed, rows, posts)
	cursor, position := heights.Ahead.Positions.AtHead(), 0
	for _, row := range rows {
		for _, ref := range row.Refs() {
			switch {
			case c.Skips.Has(position):
			case ref.IsOrdered() && cursor == nil:
				c.Skips.Add(position)
				err = store.ErrNoPositions
			case ref.IsOrdered() && !cursor.Take(ref):
				c.Skips.Add(position)
			default:
				c.Blobs = append(c.Blobs, ref)
			}
			position++
		}
	}
	c.Positions = heights.Ahead.Positions.After(c.Blobs)
	return c, err
}

// CheckRecords returns an error unless a header that skips the right blobs also has their marks and the positions right.
// The rows' roots cover neither.
func (c Contents) CheckRecords(h *chain.Header) error {
	switch {
	case !slices.Equal(h.Blobs, c.Blobs):
		return errors.New("the header marks its blobs otherwise than its rows do")
	case h.Positions != c.Positions:
		return errors.New("the header misstates the positions of the ordered namespaces")
	}
	return nil
}

func (w *world) Cursor() *chain.Cursor { return w.heights.Ahead.Positions.AtHead() }

func (w *world) Saved(ref chain.BlobRef) (receipt chain.Receipt, err error) {
	blocks := w.heights.Ahead.Store
	var place store.Placement
	if found := false; ref.IsRecord() {
		place, err = blocks.FindRecord(ref.Namespace, ref.Number)
	} else if place, found, err = blocks.NewestOf(ref, w.Tip().Height); err == nil && !found {
		err = store.ErrNotFound
	}
	if err == nil {
		receipt, err = blocks.Receipt(place.Height, place.Index)
	}
	switch {
	case err == nil || errors.Is(err, store.ErrNotFound):
		return receipt, nil
	case errors.Is(err, store.ErrPruned):
		return receipt, pool.ErrExpired
	}
	return receipt, fmt.Errorf("%w: %v", pool.ErrUnavailable, err)
}
