// Package forks answers whether a node and its peers are on one chain.
//
// Two quorums commit different blocks only if a third of the power has lied or
// has forgotten what it signed, as after a restore of many validators from
// backups. Barge cannot repair that. This package makes it rare, and never silent:
//
//	guard.go     what a replica calls; it also shows peers the highest commit
//	gate.go      a starting validator listens for higher commits before it signs
//	watch.go     every verified commit is compared with what the node knows
//	order.go     the operator's decision, which nodes pass on
//	carry.go     a locked block that its era commits again
//	refused.go   an order that goes back too far for this node
//	evidence.go  what a node keeps when two of them disagree
//
// The charters of all branches form a tree. Those that the kept block's header names count, and so do those of the order's own era.
// Nodes keep each signed order that they have gone by, and also a void charter's announcement: the abandoned blocks cannot be read
// without it, and a later order may return to them.
//
// Two charters' quorums need share no member, so both branches could run. A validator therefore waits until a quorum of each
// charter that could go on has shown it the order.
//
// An order's file carries the announcements of its branch, and an annex with a second signature, which lists the charters and orders
// that it undoes. A validator that gets the order without all of that does not begin the era, and a node or a client fetches what it
// lacks. A peer that awaits a later, unknown charter does not count as having the order.
package forks

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store"
)

// ledger is the chain that a node has committed. Its headers may be briefs.
type ledger interface {
	Bounds() store.Bounds
	Header(height uint64) (*chain.Header, error)
	Proof(height uint64) (chain.Proof, error)
	Ancestor(of *chain.Header, height uint64) (*chain.Header, error)
}

// storeLedger gives briefs, since those are kept for good.
type storeLedger struct{ store *store.Store }

func (l storeLedger) Bounds() store.Bounds                     { return l.store.Bounds() }
func (l storeLedger) Proof(height uint64) (chain.Proof, error) { return l.store.Proof(height) }

func (l storeLedger) Header(height uint64) (*chain.Header, error) {
	b, err := l.store.Brief(height)
	return b.Header(), err
}

func (l storeLedger) Ancestor(of *chain.Header, height uint64) (*chain.Header, error) {
	b, err := l.store.Ancestor(of.Brief(), height)
	return b.Header(), err
}

// watch compares commits with the ledger and with each other. It finds a fork
// only in verified commits, so less than a third of the power cannot make it find one.
type watch struct {
	ledger  ledger
	era     chain.Era // of the operator's last order
	settled uint64    // see [Order.SettledThrough]
	// chosen is a commit of the chosen branch. Of the commits that the order has overruled, only its ancestors are believed.
	// It is the first one seen that is not overruled. Until then it is the one that the operator has named, or nil for the genesis.
	chosen *chain.Proof
	// hasOldTip says that the ledger ends above the named block, with a commit from before the order.
	hasOldTip bool

	root    *chain.Proof // the first accepted commit of the latest charter that has any; of earlier charters' commits, only its ancestors are believed
	retired *chain.Proof // the first rival of retired keys; it has been reported
	refused chain.Era    // of the last order that went back to such keys; likewise

	highest chain.Proof
	// above holds commits that were above the tip when they were checked: those
	// of the next two heights, the highest and the latest.
	above []chain.Proof
}

// isOverruled reports whether a commit is from before the order. It may then be of either branch, and any other is of the chosen one.
func (w *watch) isOverruled(commit chain.Proof) bool {
	era := commit.Certificate.Era
	return era < w.era || era == 0 && commit.Header.Version == 0 && commit.Header.Height <= w.settled
}

// settles reports whether a commit says more of the chosen branch than is known.
func (w *watch) settles(commit chain.Proof) bool {
	return (w.era > 0 || w.settled > 0) && !w.isOverruled(commit) && (w.chosen == nil || w.isOverruled(*w.chosen) && commit.Header.Height >= w.chosen.Header.Height)
}

// disputes reports whether a commit would show a fork.
func (w *watch) disputes(commit chain.Proof) bool {
	rival, _ := w.rival(commit.Header, commit.Header.Hash())
	return rival != nil && !w.isOverruled(commit)
}

// doubts reports whether a commit may be of the abandoned branch. Its certificate
// is valid for ever, so it must neither be believed nor count as evidence.
func (w *watch) doubts(commit chain.Proof) bool {
	h, hash := commit.Header, commit.Certificate.Digest
	switch {
	case !w.isOverruled(commit):
		return false
	case w.chosen == nil && w.era > 0:
		return true
	case w.chosen == nil || h.Height <= w.ledger.Bounds().Tip.Height:
		rival, _ := w.rival(h, hash)
		return rival != nil
	case h.Height >= w.chosen.Header.Height:
		return hash != w.chosen.Certificate.Digest
	}
	ancestor, err := w.ledger.Ancestor(w.chosen.Header, h.Height)
	return err != nil || ancestor.Hash() != hash
}

// vouchesForTip reports whether the ledger's blocks are all known to be of the chosen branch.
func (w *watch) vouchesForTip() bool {
	tip := w.ledger.Bounds().Tip
	if _, above := w.isAboveNamed(); above || tip.Height == 0 {
		return !above
	}
	h := w.chosen.Header
	switch {
	case h.Height > tip.Height+1:
		_, err := w.ledger.Ancestor(h, tip.Height+1)
		return err == nil
	case h.Height == tip.Height+1:
		return h.Parent == tip.Hash
	}
	own, err := w.ledger.Header(h.Height)
	return err == nil && own.Hash() == w.chosen.Certificate.Digest
}

// isAboveNamed returns the height of the named block, if the ledger has blocks above it that no commit of the era has kept.
func (w *watch) isAboveNamed() (named uint64, above bool) {
	if w.chosen != nil {
		named = w.chosen.Header.Height
	}
	return named, w.era > 0 && w.ledger.Bounds().Tip.Height > named && (w.chosen == nil || w.isOverruled(*w.chosen))
}

// name takes the commit that the operator has named as the last to be kept.
func (w *watch) name(named *chain.Proof) {
	if w.chosen == nil || w.isOverruled(*w.chosen) {
		w.chosen = named
	}
}

// compare is [watch.check] for the named commit, which is evidence though it is from before the order.
func (w *watch) compare(named chain.Proof) error {
	if err := w.forkBy(named); err != nil {
		return err
	}
	w.keep(named)
	return nil
}

// check takes a verified commit that is not in doubt, wherever it was seen. An error is an [*Evidence],
// unless the ledger could not be read.
func (w *watch) check(c chain.Certified) error {
	commit := c.Proof()
	if !w.isOverruled(commit) {
		return w.compare(commit)
	}
	w.keep(commit)
	return nil
}

// forkBy returns the evidence if a commit has a rival.
func (w *watch) forkBy(commit chain.Proof) error {
	other := Branch{commit.Header, commit}
	switch rival, its := w.rival(commit.Header, commit.Certificate.Digest); {
	case its != nil:
		return &Evidence{Known: Branch{rival, *its}, Other: other}
	case rival != nil:
		return w.evidence(rival, other)
	}
	return nil
}

// keep remembers a commit that has no rival, for as long as the ledger cannot speak for it.
func (w *watch) keep(commit chain.Proof) {
	h, tip := commit.Header, w.ledger.Bounds().Tip.Height
	if h.Height > w.height() || h.Height > tip && commit.Certificate.Overrules(w.highest.Certificate) {
		w.highest = commit
	}
	if w.settles(commit) {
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
		if conflict(p.Header, p.Certificate.Digest, h, hash) {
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
	return &Evidence{Known: Branch{own, commit}, Other: other}
}

// height returns that of the highest commit, or zero.
func (w *watch) height() uint64 {
	if w.highest.Header == nil {
		return 0
	}
	return w.highest.Header.Height
}
