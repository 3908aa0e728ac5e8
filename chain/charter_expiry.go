package chain

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A charter expires one window after its last height. Its retired keys may then have been erased, or sold.

// ErrOrderTooDeep is wrapped by the error for an order that would take the chain back to a charter that has expired.
// It proves nothing against whoever has passed the order on, who may know no later block.
var ErrOrderTooDeep = errors.New("no order can go back so far")

// HasExpiredBy reports whether a block with some height and [Header.Uptime] shows that all of ch's blocks have had their window.
func (ch *Charter) HasExpiredBy(height uint64, uptime time.Duration) bool {
	next := ch.Successor()
	return next != nil && height > next.From && next.windowLeftBefore(ch.Retention.Duration, height, uptime) < 0
}

// IsBeyondOrdersBy is [Charter.HasExpiredBy] for ch and all before it, which may have had longer retentions.
// Only then have its blocks expired, and no order can return to it.
func (ch *Charter) IsBeyondOrdersBy(height uint64, uptime time.Duration) bool {
	for ; ch != nil; ch = ch.previous {
		if !ch.HasExpiredBy(height, uptime) {
			return false
		}
	}
	return true
}

// windowLeftBefore is [Genesis.WindowLeft] for the last block before ch, or a little more. It needs only ch's link, which everybody has.
//
// It goes by the uptime, to which each block since the announcement has added two intervals at most.
// Elapsed time passes at least as fast, and has no such bound: one outage adds an hour.
func (ch *Charter) windowLeftBefore(window time.Duration, height uint64, uptime time.Duration) time.Duration {
	began := ch.link.Header.Uptime + 2*CharterDelay*ch.BlockInterval.Duration
	return ch.timeLeft(window, Anchor{Height: ch.From, Elapsed: began, Uptime: began}, Anchor{Height: height, Elapsed: uptime, Uptime: uptime})
}

// expiry is how many charters are known to have expired, from the first on.
type expiry struct {
	charters uint64
	commit   Certified // that shows it
}

// NoteCommit has g learn which charters a commit shows to have expired. [Genesis.Certify] does that by itself.
func (g *Genesis) NoteCommit(commit Certified) {
	h, known := commit.Header(), g.expiry().charters
	expired := known
	for ch := g.CharterNumbered(known); ch != nil && ch.HasExpiredBy(h.Height, h.Uptime); ch = ch.Successor() {
		expired++
	}
	if expired == known || commit.IsIndirect() {
		return
	}
	g.history.mu.Lock()
	defer g.history.mu.Unlock()
	if expired > g.history.expiry.charters && g.history.orders.Fate(commit.Certificate().Era, h.Height) != GivenUp {
		g.history.expiry = expiry{expired, Certified{Proof{h.Brief().Header(), commit.Certificate()}}}
	}
}

func (g *Genesis) expiry() expiry {
	g.history.mu.RLock()
	defer g.history.mu.RUnlock()
	return g.history.expiry
}

// LastExpiry returns the commit by which g last learned that a charter has expired, or zero. Whoever keeps the links
// keeps this too, and gives it to [Genesis.CertifyCommit] after them.
func (g *Genesis) LastExpiry() Certified { return g.expiry().commit }

// ValidateBranch fails with [ErrOrderTooDeep] if the branch of an order's last block parts from the charters that count at one that has expired.
func (g *Genesis) ValidateBranch(o Order, named Succession) error {
	lineage, err := g.lineageNamed(o.Height, named)
	if err != nil {
		return err
	}
	shared := slices.DeleteFunc(lineage, func(ch *Charter) bool { return g.CharterNumbered(ch.Number) != ch })
	return g.checkDepth(o, shared[len(shared)-1])
}

// checkDepth refuses an order after which an expired charter would govern again. That would halt the chain
// for want of its keys, or hand it to whoever has got hold of them.
func (g *Genesis) checkDepth(o Order, ch *Charter) error {
	if known := g.expiry(); ch.Number < known.charters && known.commit.Certificate().Era < o.Era {
		return fmt.Errorf("the order returns to charter %d, which had ended over a window before block %d, and whose keys may be gone: %w",
			ch.Number, known.commit.Header().Height, ErrOrderTooDeep)
	}
	return nil
}
