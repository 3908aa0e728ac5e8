// Package forks answers whether a node and its peers are on one chain.
//
// Two quorums commit different blocks only if a third of the power has lied or
// has forgotten what it signed, as after a restore of many validators from
// backups. Barge cannot mend that. This package makes it rare, and never silent:
//
//	guard.go     what a replica calls; it also shows peers the highest commit
//	gate.go      a starting validator listens for higher commits before it signs
//	watch.go     every verified commit is compared with what the node knows
//	evidence.go  what a node keeps when two of them disagree
package forks

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store"
)

// ledger is the chain that a node has committed. A [store.Store] is one.
type ledger interface {
	Bounds() store.Bounds
	Header(height uint64) (*chain.Header, error)
	Proof(height uint64) (chain.Proof, error)
	Ancestor(of *chain.Header, height uint64) (*chain.Header, error)
}

// watch compares commits with the ledger and with each other. It finds a fork
// only in verified commits, so less than a third of the power cannot make it find one.
type watch struct {
	ledger  ledger
	settled uint64 // the highest height of a branch that the operator has abandoned
	// chosen is a commit of the chosen branch, whose ancestors say which of the commits up to that height to believe.
	// It is the first seen above that height, where only that branch has any. Until then it is the one that the operator has named.
	chosen *chain.Proof

	highest chain.Proof
	// above holds commits that were above the tip when they were checked: those
	// of the next two heights, the highest and the latest.
	above []chain.Proof
}

// disputes reports whether a header would show a fork if a quorum had committed it.
func (w *watch) disputes(h *chain.Header) bool {
	rival, _ := w.rival(h, h.Hash())
	return rival != nil && h.Height > w.settled
}

// doubts reports whether a commit may be of the abandoned branch. Its certificate
// is valid for ever, so it must neither be believed nor count as evidence.
func (w *watch) doubts(c chain.Certified) bool {
	h := c.Header()
	if h.Height > w.settled {
		return false
	}
	if w.chosen != nil && h.Height > w.ledger.Bounds().Tip.Height && h.Height <= w.chosen.Header.Height {
		if h.Height == w.chosen.Header.Height {
			return c.Hash() != w.chosen.Certificate.Digest
		}
		ancestor, err := w.ledger.Ancestor(w.chosen.Header, h.Height)
		return err != nil || ancestor.Hash() != c.Hash()
	}
	rival, _ := w.rival(h, c.Hash())
	return rival != nil || w.predatesTip(h)
}

// predatesTip reports whether a header is at a settled height beyond the next, but older than the tip. That is
// so for every block of the abandoned branch once the chosen one has gone on, however far ahead that branch was.
func (w *watch) predatesTip(h *chain.Header) bool {
	tip := w.ledger.Bounds().Tip
	return !w.isPastSettled() && h.Height <= w.settled && h.Height > tip.Height+1 && h.Time < tip.Time
}

// isPastSettled reports whether a commit above the settled height has been seen.
func (w *watch) isPastSettled() bool { return w.chosen != nil && w.chosen.Header.Height > w.settled }

// choose takes the commit by which the operator has named the chosen branch. It fails as [watch.check] does, at a settled height too.
func (w *watch) choose(named chain.Proof) error {
	switch rival, commit := w.rival(named.Header, named.Certificate.Digest); {
	case commit != nil:
		return &Evidence{Branch{rival, *commit}, Branch{named.Header, named}}
	case rival != nil:
		return w.evidence(rival, Branch{named.Header, named})
	}
	if w.keep(named); w.chosen == nil {
		w.chosen = &named
	}
	return nil
}

// check takes a verified commit that is not in doubt, wherever it was seen. An error is an [*Evidence],
// unless the ledger could not be read.
func (w *watch) check(c chain.Certified) error {
	h := c.Header()
	switch rival, commit := w.rival(h, c.Hash()); {
	case h.Height <= w.settled:
	case commit != nil:
		return &Evidence{Branch{rival, *commit}, Branch{h, c.Proof()}}
	case rival != nil:
		return w.evidence(rival, Branch{h, c.Proof()})
	}
	w.keep(c.Proof())
	return nil
}

// keep remembers a commit that has no rival, for as long as the ledger cannot speak for it.
func (w *watch) keep(commit chain.Proof) {
	h, tip := commit.Header, w.ledger.Bounds().Tip.Height
	if h.Height > w.height() {
		w.highest = commit
	}
	if h.Height > w.settled && !w.isPastSettled() {
		w.chosen = &commit
	}
	if h.Height <= tip {
		return
	}
	w.above = append(slices.DeleteFunc(w.above, func(p chain.Proof) bool {
		height := p.Header.Height
		return height <= tip || height == h.Height || height > tip+2 && height < w.height()
	}), commit)
}

// unlinked returns the evidence for a header just above the tip that does not
// follow from it, and that a later commit vouches for through its ancestors' hashes.
func (w *watch) unlinked(h *chain.Header, later chain.Proof) error {
	tip, err := w.ledger.Header(h.Height - 1)
	if err != nil {
		return err
	}
	return w.evidence(tip, Branch{h, later})
}

// rival returns a known header that cannot be in one chain with h, or nil. If
// that header is not in the ledger, it also returns its commit.
func (w *watch) rival(h *chain.Header, hash chain.Hash) (*chain.Header, *chain.Proof) {
	switch tip := w.ledger.Bounds().Tip; {
	case h.Height <= tip.Height:
		// A header that cannot be read is the store's to report. It must not be for a peer to stop us by naming it.
		if own, err := w.ledger.Header(h.Height); err == nil && own.Hash() != hash {
			return own, nil
		}
		return nil, nil
	case h.Height == tip.Height+1 && h.Parent != tip.Hash:
		own, _ := w.ledger.Header(tip.Height)
		return own, nil
	}
	for _, p := range w.above {
		if (h.Height <= w.settled || p.Header.Height > w.settled) && conflict(p.Header, p.Certificate.Digest, h, hash) {
			return p.Header, &p
		}
	}
	return nil, nil
}

// evidence sets a header of the ledger against another branch. Its certificate
// goes when its block expires, and then the tip's vouches for it.
func (w *watch) evidence(own *chain.Header, other Branch) error {
	commit, err := w.ledger.Proof(own.Height)
	if err != nil {
		if commit, err = w.ledger.Proof(w.ledger.Bounds().Tip.Height); err != nil {
			return err
		}
	}
	return &Evidence{Branch{own, commit}, other}
}

// height returns that of the highest commit, or zero.
func (w *watch) height() uint64 {
	if w.highest.Header == nil {
		return 0
	}
	return w.highest.Header.Height
}
