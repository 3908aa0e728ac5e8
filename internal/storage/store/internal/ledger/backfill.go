package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// UnlinkedError says that the backfilled headers lead down to a block other than the tip.
type UnlinkedError struct {
	Header *chain.Brief // the one just above the tip
}

func (e *UnlinkedError) Error() string {
	return fmt.Sprintf("header %d does not follow from this node's block %d", e.Header.Height, e.Header.Height-1)
}

// Backfill stores linked headers that are in ascending order.
func (l *Ledger) Backfill(headers []chain.Outline) (err error) {
	next := *l.State()
	headers = slices.DeleteFunc(headers, func(h chain.Outline) bool { return h.Height <= next.Tip.Height })
	if len(headers) == 0 {
		return nil
	}
	if next.Backfilled, err = l.SpansWith(&next, headers[0].Brief, headers[len(headers)-1].Brief); err != nil {
		return err
	}
	changes := l.Index.NewBatch()
	for _, h := range headers {
		if h.Height < next.Rebuild.Goal.Kept {
			h = h.Expired()
		}
		changes.SetOutline(h)
	}
	return l.Apply(changes, next)
}

// SpansWith returns the spans once the run from first to last is stored. What
// the run overwrites is cut from the old spans, and what it links to joins it.
func (l *Ledger) SpansWith(st *indexdb.State, first, last *chain.Brief) (result [indexdb.MaxSpans]indexdb.Span, err error) {
	joined, apart := indexdb.Span{Low: first.Height, High: last.Height}, []indexdb.Span(nil)
	for _, old := range st.Backfilled {
		old.Low = max(old.Low, st.Tip.Height+1)
		for _, piece := range []indexdb.Span{{Low: old.Low, High: min(old.High, first.Height-1)}, {Low: max(old.Low, last.Height+1), High: old.High}} {
			if piece.Low > piece.High {
				continue
			}
			linked, err := l.adjoins(piece, first, last)
			switch {
			case err != nil:
				return result, err
			case linked:
				joined = indexdb.Span{Low: min(joined.Low, piece.Low), High: max(joined.High, piece.High)}
			case piece.Low == st.Tip.Height+1:
				apart = slices.Insert(apart, 0, piece)
			default:
				apart = append(apart, piece)
			}
		}
	}
	// If there are too many, the least recently extended are fetched again. The one that
	// follows the tip never goes: it is complete, so its user does not look for it again.
	copy(result[:], append([]indexdb.Span{joined}, apart...))
	return result, nil
}

// adjoins reports whether a span continues the run from first to last, at either end.
func (l *Ledger) adjoins(piece indexdb.Span, first, last *chain.Brief) (bool, error) {
	switch {
	case piece.High+1 == first.Height:
		below, err := l.Index.Brief(piece.High)
		return err == nil && below.Hash() == first.Parent, err
	case piece.Low == last.Height+1:
		above, err := l.Index.Brief(piece.Low)
		return err == nil && above.Parent == last.Hash(), err
	}
	return false, nil
}

// Missing returns the highest header that is still needed to link h down to the tip, or false if none is.
func (l *Ledger) Missing(h *chain.Brief) (indexdb.Link, bool, error) {
	st := l.State()
	if h.Height <= st.Tip.Height {
		return indexdb.Link{}, false, fmt.Errorf("block %d is not above the tip, %d", h.Height, st.Tip.Height)
	}
	for {
		want := indexdb.Link{Height: h.Height - 1, Hash: h.Parent}
		if want.Height == st.Tip.Height {
			if want.Hash != st.Tip.Hash {
				return indexdb.Link{}, false, &UnlinkedError{h}
			}
			return indexdb.Link{}, false, nil
		}
		i := slices.IndexFunc(st.Backfilled[:], func(sp indexdb.Span) bool { return sp.Low <= want.Height && want.Height <= sp.High })
		if i < 0 {
			return want, true, nil
		}
		held, err := l.Index.Brief(want.Height)
		if err != nil {
			return indexdb.Link{}, false, err
		}
		if held.Hash() != want.Hash {
			return want, true, nil
		}
		if h, err = l.Index.Brief(max(st.Backfilled[i].Low, st.Tip.Height+1)); err != nil {
			return indexdb.Link{}, false, err
		}
	}
}

// RequireLinked fails unless the backfilled headers lead from h down to the tip.
func (l *Ledger) RequireLinked(h *chain.Brief) error {
	link, missing, err := l.Missing(h)
	if missing {
		return fmt.Errorf("header %d has not been backfilled", link.Height)
	}
	return err
}

// reachBlocks is how far below its tip a validator may have to read a header: for the proposers' order, and to judge a charter.
const reachBlocks = chain.CharterDelay + max(chain.RotationLasts, 4*chain.MaxValidators)

// Reach is how far before the tip a blob can be a repeat. A post is judged as of its signed time.
func Reach(g *chain.Genesis) time.Duration {
	return g.NewestCharter().LongestRetryWindow() + 2*g.PostLifetime()
}

// Suffices reports whether the headers from lowest to a tip are all that it takes to judge the blocks after that.
func Suffices(g *chain.Genesis, lowest, tip chain.Anchor) bool {
	return lowest.Height+reachBlocks < tip.Height && tip.Elapsed-lowest.Elapsed > Reach(g)
}

// Suffices is [Suffices] for the index's headers above a height.
func (l *Ledger) Suffices(above uint64, tip chain.Anchor) (bool, error) {
	if above+1 >= tip.Height {
		return false, nil
	}
	lowest, err := l.Index.Brief(above + 1)
	return err == nil && Suffices(l.Genesis, lowest.Anchor(), tip), err
}
