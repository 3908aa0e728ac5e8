package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// Backfill durably stores a run of headers, each the parent of the next, given
// in ascending or descending order. The caller has linked them to a certified
// header. No read sees them before [Store.FastForward], and those at or below the
// tip are ignored. It takes one fsync.
func (s *Store) Backfill(headers []chain.Outline) error {
	headers, err := inOrder(headers)
	if err != nil {
		return err
	}
	return s.write(&s.writing, func() error {
		if err := s.ledger.Backfill(headers); err != nil {
			return err
		}
		if progress, _ := s.Rebuilding(); progress.Stage == FetchingHeaders {
			return s.rebuild.Load().Link(*s.ledger.State())
		}
		return nil
	})
}

// inOrder returns a run of headers from the lowest on, or fails unless each is the parent of the next.
func inOrder(headers []chain.Outline) ([]chain.Outline, error) {
	headers = slices.SortedFunc(slices.Values(headers), func(a, b chain.Outline) int { return cmp.Compare(a.Height, b.Height) })
	for i := 1; i < len(headers); i++ {
		if child, parent := headers[i], headers[i-1]; child.Height != parent.Height+1 || child.Parent != parent.Hash() {
			return nil, fmt.Errorf("cannot backfill: header %d is not the parent of header %d", parent.Height, child.Height)
		}
	}
	return headers, nil
}

// Missing returns the highest header that is still needed to link h down to the
// tip, or false if none is. It skips all that was backfilled, also before a
// restart or for another h, so a syncer needs no record of its own.
func (s *Store) Missing(h *chain.Brief) (link Link, missing bool, err error) {
	err = s.write(&s.writing, func() error {
		link, missing, err = s.ledger.Missing(h)
		return err
	})
	return link, missing, err
}

// Ancestor returns the backfilled header at a height between the tip and a later
// header. It fails with [ErrNotFound] until they link that header all the way down to the tip.
func (s *Store) Ancestor(of *chain.Brief, height uint64) (*chain.Brief, error) {
	return read(s, func() (*chain.Brief, error) {
		switch _, missing, err := s.ledger.Missing(of); {
		case err != nil:
			return nil, err
		case missing || height <= s.Bounds().Tip.Height || height >= of.Height:
			return nil, fmt.Errorf("ancestor %d of block %d: %w", height, of.Height, ErrNotFound)
		}
		return s.index.Brief(height)
	})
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

// Bridge atomically commits the blocks from first on that [Store.PutSome] has taken, and the certified one that follows
// and proves them. If first does not follow the tip, it becomes the earliest block, as in [Store.FastForward].
func (s *Store) Bridge(first uint64, end chain.Block) error {
	return s.cross(first, end, first > s.Bounds().Tip.Height+1)
}

func (s *Store) cross(first uint64, end chain.Block, jumps bool) error {
	return s.write(&s.writing, func() error {
		if end.IsZero() {
			return errNoBlock
		}
		h, next := end.Header(), *s.ledger.State()
		if err := s.ledger.RequireLinked(h.Brief()); err != nil {
			return fmt.Errorf("cannot fast-forward onto block %d: %w", h.Height, err)
		}
		if first != h.Height && (first <= next.Tip.Height || first > h.Height || first < s.shelved.first || s.shelved.last != h.Parent) {
			return fmt.Errorf("cannot commit blocks %d to %d: their blobs have not been shelved", first, h.Height)
		}
		switch {
		case !jumps:
			next.Tip = h.Anchor()
		case !s.keepsMore():
			next.Bounds = Bounds{Tip: h.Anchor(), Earliest: first, Kept: first, Debt: Debt{Unlinked: next.Unlinked, Unhinted: next.Unhinted}}
		default:
			next.Bounds = Bounds{Tip: h.Anchor(), Earliest: first, Kept: next.Kept, Older: Span{Low: next.Oldest(), High: first - 1}, Debt: Debt{Unlinked: next.Unlinked, Unhinted: next.Unhinted}}
		}
		last := s.Bounds().Tip.Height
		if err := s.jump(first, end, next); err != nil || !s.keepsMore() {
			return err
		} else if last > 0 {
			return s.salvage.NoteSkipped(Span{Low: last + 1, High: first - 1})
		}
		return s.salvage.NoteExpired(first - 1)
	})
}

// jump commits a block that is not the tip's child, and the shelved ones from first on.
func (s *Store) jump(first uint64, end chain.Block, next indexdb.State) error {
	height, blocks := end.Header().Height, []chain.Block{end}
	if err := awaitingCharters(s.expire(&next.Bounds, s.headersWith(blocks))); err != nil {
		return err
	}
	// The draft goes first, since a rebuild that finds the new tip needs the headers below it.
	if err := s.headerFiles.WriteBelow(height, height/catfile.EntriesPerFile, hdrfile.DraftSuffix); err != nil {
		return err
	}
	return s.persist(Span{Low: first, High: height - 1}, blocks, next)
}
