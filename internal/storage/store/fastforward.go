package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Link names a header that a later header has as its parent.
type Link struct {
	Height uint64
	Hash   chain.Hash
}

// UnlinkedError says that the backfilled headers lead down to a block other than the tip.
type UnlinkedError struct {
	Header *chain.Brief // the one just above the tip
}

func (e *UnlinkedError) Error() string {
	return fmt.Sprintf("header %d does not follow from this node's block %d", e.Header.Height, e.Header.Height-1)
}

// Backfill durably stores a run of headers, each the parent of the next, given
// in ascending or descending order. The caller has linked them to a certified
// header. No read sees them before [Store.FastForward], and those at or below the
// tip are ignored. It takes one fsync.
func (s *Store) Backfill(headers []chain.Outline) error {
	headers = slices.SortedFunc(slices.Values(headers), func(a, b chain.Outline) int { return cmp.Compare(a.Height, b.Height) })
	for i := 1; i < len(headers); i++ {
		if child, parent := headers[i], headers[i-1]; child.Height != parent.Height+1 || child.Parent != parent.Hash() {
			return fmt.Errorf("cannot backfill: header %d is not the parent of header %d", parent.Height, child.Height)
		}
	}
	return s.write(&s.writing, func() error {
		if err := s.backfill(headers); err != nil {
			return err
		}
		if progress, _ := s.Rebuilding(); progress.Stage == FetchingHeaders {
			return s.rebuild.Load().link(*s.current.Load())
		}
		return nil
	})
}

// backfill stores linked headers that are in ascending order.
func (s *Store) backfill(headers []chain.Outline) (err error) {
	next := *s.current.Load()
	headers = slices.DeleteFunc(headers, func(h chain.Outline) bool { return h.Height <= next.Tip.Height })
	if len(headers) == 0 {
		return nil
	}
	if next.Backfilled, err = s.spansWith(&next, headers[0].Brief, headers[len(headers)-1].Brief); err != nil {
		return err
	}
	changes := s.index.newBatch()
	for _, h := range headers {
		if h.Height < next.Rebuild.Goal.Kept {
			h = h.Expired()
		}
		changes.setOutline(h)
	}
	return s.apply(changes, next)
}

// spansWith returns the spans once the run from first to last is stored. What
// the run overwrites is cut from the old spans, and what it links to joins it.
func (s *Store) spansWith(st *state, first, last *chain.Brief) (result [maxSpans]Span, err error) {
	joined, apart := Span{first.Height, last.Height}, []Span(nil)
	for _, old := range st.Backfilled {
		old.Low = max(old.Low, st.Tip.Height+1)
		for _, piece := range []Span{{old.Low, min(old.High, first.Height-1)}, {max(old.Low, last.Height+1), old.High}} {
			if piece.Low > piece.High {
				continue
			}
			linked, err := s.adjoins(piece, first, last)
			switch {
			case err != nil:
				return result, err
			case linked:
				joined = Span{min(joined.Low, piece.Low), max(joined.High, piece.High)}
			case piece.Low == st.Tip.Height+1:
				apart = slices.Insert(apart, 0, piece)
			default:
				apart = append(apart, piece)
			}
		}
	}
	// If there are too many, the least recently extended are fetched again. The one that
	// follows the tip never goes: it is complete, so its user does not look for it again.
	copy(result[:], append([]Span{joined}, apart...))
	return result, nil
}

// adjoins reports whether a span continues the run from first to last, at either end.
func (s *Store) adjoins(piece Span, first, last *chain.Brief) (bool, error) {
	switch {
	case piece.High+1 == first.Height:
		below, err := s.index.brief(piece.High)
		return err == nil && below.Hash() == first.Parent, err
	case piece.Low == last.Height+1:
		above, err := s.index.brief(piece.Low)
		return err == nil && above.Parent == last.Hash(), err
	}
	return false, nil
}

// Missing returns the highest header that is still needed to link h down to the
// tip, or false if none is. It skips all that was backfilled, also before a
// restart or for another h, so a syncer needs no record of its own.
func (s *Store) Missing(h *chain.Brief) (link Link, missing bool, err error) {
	err = s.write(&s.writing, func() error {
		link, missing, err = s.missing(h)
		return err
	})
	return link, missing, err
}

// Ancestor returns the backfilled header at a height between the tip and a later
// header. It fails with [ErrNotFound] until they link that header all the way down to the tip.
func (s *Store) Ancestor(of *chain.Brief, height uint64) (*chain.Brief, error) {
	return read(s, func() (*chain.Brief, error) {
		switch _, missing, err := s.missing(of); {
		case err != nil:
			return nil, err
		case missing || height <= s.Bounds().Tip.Height || height >= of.Height:
			return nil, fmt.Errorf("ancestor %d of block %d: %w", height, of.Height, ErrNotFound)
		}
		return s.index.brief(height)
	})
}

func (s *Store) missing(h *chain.Brief) (Link, bool, error) {
	st := s.current.Load()
	if h.Height <= st.Tip.Height {
		return Link{}, false, fmt.Errorf("block %d is not above the tip, %d", h.Height, st.Tip.Height)
	}
	for {
		want := Link{h.Height - 1, h.Parent}
		if want.Height == st.Tip.Height {
			if want.Hash != st.Tip.Hash {
				return Link{}, false, &UnlinkedError{h}
			}
			return Link{}, false, nil
		}
		i := slices.IndexFunc(st.Backfilled[:], func(sp Span) bool { return sp.Low <= want.Height && want.Height <= sp.High })
		if i < 0 {
			return want, true, nil
		}
		held, err := s.index.brief(want.Height)
		if err != nil {
			return Link{}, false, err
		}
		if held.Hash() != want.Hash {
			return want, true, nil
		}
		if h, err = s.index.brief(max(st.Backfilled[i].Low, st.Tip.Height+1)); err != nil {
			return Link{}, false, err
		}
	}
}

// FastForward atomically makes b the tip and the earliest block, if the backfilled headers link it down
// to the old tip. The caller has seen a certified header that proves the blocks in between expired.
// All blocks before b are given up, except those that are inside a longer window of this store's own.
func (s *Store) FastForward(b chain.Block) error {
	if b.IsZero() {
		return errNoBlock
	}
	return s.cross(b.Header().Height, b, true)
}

// Bridge atomically commits the blocks from first on that [Store.Shelve] has taken, and the certified one that follows
// and proves them. If first does not follow the tip, it becomes the earliest block, as in [Store.FastForward].
func (s *Store) Bridge(first uint64, end chain.Block) error {
	return s.cross(first, end, first > s.Bounds().Tip.Height+1)
}

func (s *Store) cross(first uint64, end chain.Block, jumps bool) error {
	return s.write(&s.writing, func() error {
		if end.IsZero() {
			return errNoBlock
		}
		h, next := end.Header(), *s.current.Load()
		if err := s.requireLinked(h.Brief()); err != nil {
			return fmt.Errorf("cannot fast-forward onto block %d: %w", h.Height, err)
		}
		if first != h.Height && (first <= next.Tip.Height || first > h.Height || first < s.shelved.first || s.shelved.last != h.Parent) {
			return fmt.Errorf("cannot commit blocks %d to %d: their blobs have not been shelved", first, h.Height)
		}
		switch {
		case !jumps:
			next.Tip = h.Anchor()
		case !s.keepsMore():
			next.Bounds = Bounds{Tip: h.Anchor(), Earliest: first, Kept: first}
		default:
			next.Bounds = Bounds{h.Anchor(), first, next.Kept, Span{next.Oldest(), first - 1}}
		}
		blocks := []chain.Block{end}
		if err := awaitingCharters(s.expire(&next.Bounds, s.headersWith(blocks))); err != nil {
			return err
		}
		// The draft goes first, since a rebuild that finds the new tip needs the headers below it.
		if err := s.writeHeadersBelow(h.Height, h.Height/entriesPerFile, draftSuffix); err != nil {
			return err
		}
		wasEmpty := s.Bounds().Tip.Height == 0
		if err := s.persist(Span{first, h.Height - 1}, blocks, next); err != nil || !wasEmpty || !s.keepsMore() {
			return err
		}
		return s.noteExpired(first - 1)
	})
}

// requireLinked fails unless the backfilled headers lead from h down to the tip.
func (s *Store) requireLinked(h *chain.Brief) error {
	link, missing, err := s.missing(h)
	if missing {
		return fmt.Errorf("header %d has not been backfilled", link.Height)
	}
	return err
}
