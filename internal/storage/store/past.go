package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/salvage"
)

// A store that has taken a base or rebuilt its index gets its past while it runs, in two passes from the newest height down.
// The first links the headers and their traces, which cannot be made again. The second adds the hints of the expired ones,
// which can, and which cost ever more as the index grows. Each call here is one short write, since commits wait for it.

// hintsPerStep bounds the blobs and the heights of one call of [Store.AddHints].
const hintsPerStep = 8 << 10

// HasSlack reports whether the index can take more of the past, and yet hold up no commit.
func (s *Store) HasSlack() bool {
	has, closed := read(s, func() (bool, error) { return s.index.HasSlack(), nil })
	return has || closed != nil || s.Err() != nil // The write then says why.
}

// Link durably stores the highest of the missing headers, each the parent of the next. It ignores a run that lacks the very highest.
func (s *Store) Link(headers []chain.Outline) error {
	headers, err := inOrder(headers)
	if err != nil {
		return err
	}
	return s.write(&s.filling, func() error { return s.link(headers) })
}

// LinkOwn is [Store.Link] for the store's own copies. It reports false if it has no readable copy of the next header.
func (s *Store) LinkOwn() (linked bool, err error) {
	err = s.write(&s.filling, func() error {
		next := s.Bounds().Unlinked.High
		if next == 0 {
			return nil
		}
		child, err := s.index.Brief(next + 1)
		if err != nil {
			return err
		}
		own, _ := s.headerFiles.Linked(Link{Height: next, Hash: child.Parent}) // What it cannot read comes from a peer.
		slices.Reverse(own)
		linked = len(own) > 0
		return s.link(own)
	})
	return linked, err
}

func (s *Store) link(headers []chain.Outline) error {
	before := s.Bounds()
	headers = slices.DeleteFunc(headers, func(h chain.Outline) bool { return !before.Unlinked.Has(h.Height) })
	if len(headers) == 0 || headers[len(headers)-1].Height != before.Unlinked.High {
		return nil
	}
	if err := s.checkLinked(headers, before.Unlinked); err != nil {
		return err
	}
	changes, lowest, lastUnhinted := s.index.NewBatch(), headers[0].Height, uint64(0)
	for _, h := range headers {
		if traces := changes.SetUnhinted(h.Expired()); h.Height < before.Kept && before.Kept > salvage.LongPast {
			lastUnhinted = h.Height
		} else {
			changes.SetHints(h.Brief, traces)
		}
	}
	return s.payDebt(before.Debt, changes, func(d *Debt) {
		if d.Unlinked.High = lowest - 1; lowest == d.Unlinked.Low {
			d.Unlinked = Span{}
		}
		if lastUnhinted > 0 {
			d.Unhinted = Span{Low: min(cmp.Or(d.Unhinted.Low, lowest), lowest), High: max(d.Unhinted.High, lastUnhinted)}
		}
	})
}

// AddHints lets lookups find the blobs of some more expired blocks. It does nothing while headers are missing.
func (s *Store) AddHints() error {
	return s.write(&s.filling, func() error {
		before := s.Bounds().Debt
		if before.Unhinted.High == 0 || before.Unlinked.High > 0 {
			return nil
		}
		changes, next, work := s.index.NewBatch(), before.Unhinted.High, 0
		err := s.index.TracesDown(before.Unhinted, func(b *chain.Brief, traces []chain.Trace) bool {
			changes.SetHints(b, traces)
			next, work = b.Height-1, work+1+len(traces)
			return work < hintsPerStep
		})
		if err != nil {
			return err
		}
		return s.payDebt(before, changes, func(d *Debt) {
			if d.Unhinted.High = next; next < d.Unhinted.Low {
				d.Unhinted = Span{}
			}
		})
	})
}

// payDebt writes a batch that was made for some debt, unless the store has taken another base since.
func (s *Store) payDebt(before Debt, changes *indexdb.Batch, pay func(*Debt)) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	next := *s.ledger.State()
	if next.Unlinked != before.Unlinked {
		return nil
	}
	pay(&next.Debt)
	return s.ledger.Apply(changes, next)
}

// checkLinked compares a run of missing headers with the one above it, and with the blocks from before the base that lie in it or just below.
func (s *Store) checkLinked(headers []chain.Outline, unlinked Span) error {
	lowest, highest := headers[0], headers[len(headers)-1]
	if child, err := s.index.Brief(highest.Height + 1); err != nil {
		return err
	} else if child.Parent != highest.Hash() {
		return fmt.Errorf("cannot link header %d: it is not the parent of the next", highest.Height)
	}
	var own []Link
	if lowest.Height == unlinked.Low && lowest.Height > 1 {
		own = append(own, Link{Height: lowest.Height - 1, Hash: lowest.Parent})
	}
	err := s.index.Heights(indexdb.TagLayout, lowest.Height, func(height uint64) bool {
		if height <= highest.Height {
			own = append(own, Link{Height: height, Hash: headers[height-lowest.Height].Hash()})
		}
		return height < highest.Height
	})
	for _, want := range own {
		if b, err := s.index.Brief(want.Height); err != nil {
			return err
		} else if b.Hash() != want.Hash {
			return fmt.Errorf("block %d: %w", want.Height, ErrOtherBranch)
		}
	}
	return err
}
