package chain

import (
	"fmt"
	"slices"
)

// Each branch of the chain may announce charters, so they form a tree. None is ever forgotten: a later order
// may return to its branch, and the blocks that were given up cannot be read without it.
//
// The charters that count are one path of that tree. They are those which the last order's kept header names,
// their ancestors, and those of that order's era. Only an order moves the path to another branch.

// Remember verifies links of any branch, each of which follows a known charter or an earlier link.
// It does not make them count. They serve [Genesis.Branch] and [Genesis.ObeyKeeping].
func (g *Genesis) Remember(links ...Link) error {
	g.history.mu.Lock()
	defer g.history.mu.Unlock()
	for _, l := range links {
		if err := l.checkShape(); err != nil {
			return err
		}
		if g.history.announcedBy(l.Header.Height, l.Header.Charter) != nil {
			continue
		}
		parent, err := g.history.newestNamed(l.Header.Height, l.Header.Charter)
		if err != nil {
			return err
		}
		next, err := parent.grow(l)
		if err != nil {
			return err
		}
		g.history.plant(next)
	}
	return nil
}

// RememberBranch remembers the charters of a header's branch, which another history of the same chain has.
func (g *Genesis) RememberBranch(source *Genesis, h *Header) error {
	lineage, err := source.lineageNamed(h.Height, h.Charter)
	for i := 1; i < len(lineage) && err == nil; i++ {
		err = g.Remember(lineage[i].link)
	}
	return err
}

// plant adds a charter to the tree and returns it, or returns its equal from there.
func (h *history) plant(ch *Charter) *Charter {
	if i := slices.IndexFunc(h.tree, func(known *Charter) bool {
		return known.ID == ch.ID && known.From == ch.From && known.previous == ch.previous
	}); i >= 0 {
		return h.tree[i]
	}
	h.tree = append(h.tree, ch)
	return ch
}

// find prefers a charter that counts. It returns nil if none fits.
func (h *history) find(fits func(*Charter) bool) *Charter {
	for _, charters := range [][]*Charter{h.charters, h.tree} {
		if i := slices.IndexFunc(charters, fits); i >= 0 {
			return charters[i]
		}
	}
	return nil
}

// announcedBy returns the charter that a header announces or calls pending, or nil.
func (h *history) announcedBy(height uint64, named Succession) *Charter {
	return h.find(func(ch *Charter) bool {
		return ch.Number > 0 && ch.ID == named.Next && ch.From == height+uint64(named.Wait) && ch.previous.ID == named.InForce
	})
}

// isNamedBy reports whether ch may be the charter that a header calls in force.
func (ch *Charter) isNamedBy(height uint64, inForce Hash) bool {
	return ch.ID == inForce && ch.From <= height
}

// newestNamed returns the last charter of a header's branch. One that the header itself announces need not be known.
func (h *history) newestNamed(height uint64, named Succession) (*Charter, error) {
	if named == (Succession{}) { // Version 0 names none.
		return h.charters[0], nil
	}
	ch := h.announcedBy(height, named)
	if _, announces := named.Announced(); ch == nil && (announces || !named.IsPending()) {
		ch = h.find(func(ch *Charter) bool { return ch.isNamedBy(height, named.InForce) })
	}
	if ch == nil {
		return nil, fmt.Errorf("block %d is of a branch whose %w", height, ErrUnknownCharter)
	}
	return ch, nil
}

// lineage returns ch and all before it, by number.
func (ch *Charter) lineage() []*Charter {
	all := make([]*Charter, ch.Number+1)
	for i := range slices.Backward(all) {
		all[i], ch = ch, ch.previous
	}
	return all
}

func (g *Genesis) lineageNamed(height uint64, named Succession) ([]*Charter, error) {
	g.history.mu.RLock()
	defer g.history.mu.RUnlock()
	ch, err := g.history.newestNamed(height, named)
	if err != nil {
		return nil, err
	}
	return ch.lineage(), nil
}

// Branch returns a copy of g that has only the charters which had been announced by some header, on that header's own branch.
// What the copy verifies may have been given up, or forged with retired keys. The error wraps [ErrUnknownCharter] if a link is lacking.
func (g *Genesis) Branch(height uint64, named Succession) (*Genesis, error) {
	lineage, err := g.lineageNamed(height, named)
	if err != nil {
		return nil, err
	}
	branch := g.Copy()
	for _, ch := range lineage[1:] {
		if _, err := branch.Learn(ch.link); err != nil {
			return nil, err
		}
	}
	return branch, nil
}

// CertifyOnItsBranch is [Genesis.CertifyCommit] by the [Genesis.Branch] of a commit's own header.
func (g *Genesis) CertifyOnItsBranch(p Proof) (Certified, error) {
	if err := p.checkShape(); err != nil {
		return Certified{}, err
	}
	branch, err := g.Branch(p.Header.Height, p.Header.Charter)
	if err != nil {
		return Certified{}, err
	}
	return branch.CertifyCommit(p)
}

// Links returns those of all the charters that count.
func (g *Genesis) Links() (links []Link) {
	for _, ch := range g.charters()[1:] {
		links = append(links, ch.link)
	}
	return links
}

// Obey is [Genesis.ObeyKeeping] for a caller that lacks the header. It voids only the
// charters whose announcements are [GivenUp] by the orders that g knows.
func (g *Genesis) Obey(o Order) { g.ObeyKeeping(o, nil) }

// ObeyKeeping makes the charters of an order's branch count, and no others from before it. The caller must have checked the order.
// The header is that of its last block. It is ignored if it is another, or names a charter whose link is lacking: see [Genesis.Obeyed].
func (g *Genesis) ObeyKeeping(o Order, kept *Header) {
	h := g.history
	h.mu.Lock()
	defer h.mu.Unlock()
	old := h.charters[len(h.charters)-1]
	isLater := o.Era > h.order.Era
	if o.Replaces(h.order) {
		h.order, h.orders = o, h.orders.with(o)
	}
	if isLater {
		h.kept = nil
		if old.era() < o.Era {
			h.reached.Store(min(h.reached.Load(), o.Height))
		}
	} else if o.Era < h.order.Era || o.Hash != h.order.Hash || h.kept != nil {
		return
	}
	newest := old
	if kept != nil && kept.Hash() == o.Hash {
		if named, err := h.newestNamed(kept.Height, kept.Charter); err == nil {
			newest, h.kept = named, kept.Brief().Header()
		}
	}
	if old.era() >= o.Era { // It descends from the kept block, or from that of a later order.
		return
	}
	for h.kept == nil && h.voids(newest) {
		newest = newest.previous
	}
	for _, ch := range h.tree { // Each comes after its parent.
		if ch.previous == newest && ch.era() == o.Era {
			newest = ch
		}
	}
	if b := h.beginning; newest != old || !b.IsZero() && h.orders.Fate(b.Certificate().Era, newest.From) == GivenUp {
		h.charters, h.beginning = newest.lineage(), Certified{}
	}
}

// voids reports whether the last order keeps a charter from being added to the end of the path.
func (h *history) voids(ch *Charter) bool {
	switch {
	case ch.Number == 0 || ch.era() >= h.order.Era:
		return false
	case h.kept != nil: // The path has all that were announced below it.
		return ch.link.Header.Hash() != h.order.Hash
	}
	return h.orders.Fate(ch.era(), ch.link.Header.Height) == GivenUp
}

// Obeyed returns the last order that g has obeyed, or zero, and the brief header of its last block, if g goes by that.
func (g *Genesis) Obeyed() (_ Order, kept *Header) {
	g.history.mu.RLock()
	defer g.history.mu.RUnlock()
	return g.history.order, g.history.kept
}

// Outrunning returns the known charters under which the blocks that an order gives up may go on, without a quorum of the
// charter that it returns to. These are the ones that it voids, one that is still pending after its last block,
// and earlier ones to which an order had returned whose era it gives up. The caller may know of more such orders than g.
func (g *Genesis) Outrunning(o Order, earlier ...Order) (charters []*Charter) {
	h := g.history
	h.mu.RLock()
	defer h.mu.RUnlock()
	undone := o.Undoing(slices.Concat(h.orders, earlier))
	// Those from before the kept block's era were void when that began, unless a later order has gone back to them.
	wentBack := slices.ContainsFunc(undone, func(other Order) bool { return other.Branch < o.Branch })
	for i, next := range h.charters[1:] {
		ch := h.charters[i]
		if next.From <= o.Height+1 && slices.ContainsFunc(undone, func(other Order) bool {
			return other.Height+1 < next.From && ch.From <= other.Height+CharterDelay
		}) {
			charters = append(charters, ch)
		}
	}
	for _, ch := range h.tree {
		counts := slices.Contains(h.charters, ch)
		if ch.era() < o.Era && (counts && ch.From > o.Height+1 || !counts && (ch.era() >= o.Branch || wentBack)) {
			charters = append(charters, ch)
		}
	}
	return charters
}
