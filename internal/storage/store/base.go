package store

import (
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/ledger"
)

// A new node begins at a base: a block at the chain's tip, with just the headers below it that it needs to judge the next.
// The rest of its window becomes its older blocks, which [Store.Put] fills in as it does an archive's. What it still lacks is its [Debt]:
//
//	1 ............ unlinked | headers only ... lacks | whole ...... base ...... tip
//
// The window starts where the headers prove it to. So until they reach that far, Earliest stays where it was, and no missing block counts as expired.

// ErrOtherBranch means that the headers below a base do not lead to the blocks that the store had before it.
var ErrOtherBranch = errors.New("this node's earlier blocks are not those of the chain that it has joined: keep its store as evidence, and start it with an empty one")

// ErrTooFewHeaders means that a block cannot be the tip without more of the headers below it. A charter with a longer retry window can cause that at any time.
var ErrTooFewHeaders = errors.New("too few headers have been fetched")

// Suffices reports whether the headers from lowest on are all that a base needs.
func Suffices(g *chain.Genesis, lowest, base chain.Anchor) bool {
	return ledger.Suffices(g, lowest, base)
}

// IsWhollyExpired reports whether a later block proves that a store's tip has expired, whatever the tip's child may be.
func IsWhollyExpired(g *chain.Genesis, tip, later chain.Anchor) bool {
	latest := tip.Uptime + 2*g.BlockInterval.Duration // No block adds more, and uptime never gains on elapsed time.
	later.Elapsed = later.Uptime
	return tip.Height < later.Height && g.Expired(chain.Anchor{Height: tip.Height + 1, Elapsed: latest, Uptime: latest}, later)
}

// MayTakeBase is false for a store that keeps more than the chain does, since peers prune first what it would fetch last.
// So it is for one that may have blocks on its disk although it shows none.
func (s *Store) MayTakeBase() bool {
	found, err := s.salvage.HasSetAside()
	return !s.keepsMore() && s.rebuild.Load() == nil && !found && err == nil
}

// Base atomically makes b the tip. [Store.Backfill] must have stored the headers below it, down to the old tip or until they [Suffices].
// The blocks that the store has are given up only if they have expired.
func (s *Store) Base(b chain.Block) error {
	if b.IsZero() {
		return errNoBlock
	}
	return s.write(&s.writing, func() error {
		base, next := b.Header().Anchor(), *s.ledger.State()
		link, missing, err := s.ledger.Missing(b.Header().Brief())
		if missing {
			if next.Unlinked.High == 0 {
				next.Unlinked.Low = next.Tip.Height + 1
			}
			next.Unlinked.High = link.Height
			err = s.requireReach(next.Unlinked, base)
		}
		if err != nil {
			return fmt.Errorf("cannot take block %d as a base: %w", base.Height, err)
		}
		if next.Tip.Height > 0 && !s.keepsMore() && s.checkCharters(base, s.headersWith([]chain.Block{b})) == nil && IsWhollyExpired(s.genesis, next.Tip, base) {
			next.Earliest, next.Kept, next.Older = next.Tip.Height+1, next.Tip.Height+1, Span{}
		}
		next.Tip, next.Older, next.Lacks = base, Span{Low: next.Oldest(), High: base.Height - 1}, base.Height-1
		if err := s.ledger.SettleLacks(&next.Bounds); err != nil {
			return err
		}
		return s.jump(base.Height, b, next)
	})
}

// requireReach fails unless a tip could do without some headers.
func (s *Store) requireReach(unlinked Span, tip chain.Anchor) error {
	if unlinked.High == 0 || tip.Height < unlinked.Low {
		return nil
	}
	suffices, err := s.ledger.Suffices(unlinked.High, tip)
	if err == nil && !suffices {
		err = fmt.Errorf("%w: it needs header %d", ErrTooFewHeaders, unlinked.High)
	}
	return err
}

// SettleDebt moves the start of the window to where the headers that have come show it, without waiting for a commit.
// The operator may vouch that the blocks below an earliest one have expired, having given up the tip that proved it.
func (s *Store) SettleDebt(earliest uint64) error {
	return s.write(&s.writing, func() error {
		next := *s.ledger.State()
		if earliest = min(earliest, next.Older.High+1); next.Lacks > 0 && earliest > next.Earliest {
			if next.Earliest = earliest; !s.keepsMore() {
				next.Older.Low = earliest
			}
		}
		if err := s.ledger.SettleLacks(&next.Bounds); err != nil {
			return err
		}
		return s.expireNow(next)
	})
}
