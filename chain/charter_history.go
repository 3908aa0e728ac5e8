package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// CharterDelay is how many heights after its announcement a charter comes into force.
const CharterDelay = 64

// ErrUnknownCharter is wrapped by the error for a header that names a charter which is not known for its height.
// It proves nothing against whoever has shown that header: ask them for the links after [Genesis.NewestCharter].
var ErrUnknownCharter = errors.New("charter is not known")

// history is the charters that have been verified, each by a quorum of the one before it.
type history struct {
	mu        sync.RWMutex
	charters  []*Charter    // that count, by number
	tree      []*Charter    // all but the first, also those that were given up; see charter_tree.go
	reached   atomic.Uint64 // the highest height that is known to be committed
	beginning Certified     // see [Genesis.Beginning]
	order     Order         // the last that was obeyed
	orders    Orders        // that one, after the earlier ones that are known
	kept      *Header       // of that order's last block, if it has been shown and the tree has its charters
	expiry    expiry
	revoked   []PublicKey // see revoked.go

	proofs memo[Readiness, struct{}] // of possession, for charters that are yet to come
}

// Copy returns the same genesis with a history of its own, which has only the first charter.
func (g *Genesis) Copy() *Genesis {
	fresh, _ := NewGenesis(g.Params) // They have been checked.
	return fresh
}

func (g *Genesis) charters() []*Charter {
	g.history.mu.RLock()
	defer g.history.mu.RUnlock()
	return g.history.charters
}

// CharterAt returns the charter that governs a height, as far as the history is known. That may be a pending one.
func (g *Genesis) CharterAt(height uint64) *Charter {
	all := g.charters()
	i, begins := slices.BinarySearchFunc(all, height, func(ch *Charter, height uint64) int { return cmp.Compare(ch.From, height) })
	if !begins {
		i = max(0, i-1)
	}
	return all[i]
}

// NewestCharter returns the latest charter that is known, in force or pending.
func (g *Genesis) NewestCharter() *Charter {
	all := g.charters()
	return all[len(all)-1]
}

// CharterInForce returns the latest charter that is known to have begun: by a commit that g has verified, or by [Genesis.Reach].
// It is for what is about to be posted or signed, and no earlier one can testify. No block's proof depends on it.
func (g *Genesis) CharterInForce() *Charter {
	return g.CharterAt(max(g.history.reached.Load()+1, g.CharterBegun().From))
}

// Reach notes that the chain has committed a height.
func (g *Genesis) Reach(height uint64) {
	for old := g.history.reached.Load(); old < height && !g.history.reached.CompareAndSwap(old, height); {
		old = g.history.reached.Load()
	}
}

// CharterNumbered returns the charter that has a number, or nil if that is not known.
func (g *Genesis) CharterNumbered(number uint64) *Charter {
	if all := g.charters(); number < uint64(len(all)) {
		return all[number]
	}
	return nil
}

// Successor returns the charter that follows ch, or nil if none is known.
func (ch *Charter) Successor() *Charter {
	if next := ch.CharterNumbered(ch.Number + 1); next != nil && next.previous == ch {
		return next
	}
	return nil
}

// Governs reports whether a height is one of ch's, as far as the history is known.
func (ch *Charter) Governs(height uint64) bool { return ch.CharterAt(height) == ch }

// successionAt returns what a header of ch must say of the charters, unless it announces one.
func (ch *Charter) successionAt(height uint64) Succession {
	if next := ch.Successor(); next != nil && height < next.From && next.From-height < CharterDelay {
		return Succession{InForce: ch.ID, Next: next.ID, Wait: uint8(next.From - height)}
	}
	return Succession{InForce: ch.ID}
}

// Announced returns the ID of the charter that the header with s announces, if it does.
func (s Succession) Announced() (Hash, bool) { return s.Next, s.Wait == CharterDelay }

// Announcing returns a header of [Charter.Extend] as it must be if the [Change] that it carries announces a charter.
// [Genesis.ValidateHeader] does not have those bytes, so validators check this before they prevote.
func (h *Header) Announcing(id Hash) *Header {
	announcing := *h
	if ref, ok := h.Document(); ok && ref.Namespace == CharterNamespace && ref.Commitment == id && !h.Charter.IsPending() {
		announcing.Charter.Next, announcing.Charter.Wait = id, CharterDelay
	}
	return &announcing
}

// CharterNamed returns the charter of a height, if the history bears out all that its header says of the charters.
// So whoever believes a header also knows the charter of the next height.
func (g *Genesis) CharterNamed(height uint64, named Succession) (*Charter, error) {
	ch := g.CharterAt(height)
	if _, announces := named.Announced(); announces {
		named = Succession{InForce: named.InForce}
	}
	if named == (Succession{}) { // Version 0 names none.
		named.InForce = g.hash
	}
	if named != ch.successionAt(height) {
		return nil, fmt.Errorf("%w on header %d, whose %w; the newest known is number %d", ErrSignature, height, ErrUnknownCharter, g.NewestCharter().Number)
	}
	return ch, nil
}

// Link proves a charter to anybody who has the one before it.
type Link struct {
	Header      *Brief // that announces the charter
	Certificate *Certificate
	Change      Blob // the announcement, whose commitment is the charter's ID
}

// Link returns that of the charter that b announces, if it does.
func (b Block) Link() (Link, bool) {
	if id, announces := b.Header().Charter.Announced(); announces {
		if i := slices.IndexFunc(b.blobs, func(blob Blob) bool { return blob.Commitment() == id }); i >= 0 {
			return Link{b.Header().Brief(), b.Certificate(), b.blobs[i]}, true
		}
	}
	return Link{}, false
}

// Link returns what proves ch. It is zero for the first charter.
func (ch *Charter) Link() Link { return ch.link }

// LinksAfter returns those of the charters that follow the one with a number: at most so many, of at most so many bytes, but the first in any case.
// They end with one that raises the version, since an earlier release can read that far, and so learns which release it needs.
func (g *Genesis) LinksAfter(number uint64, most, bytes int) (links []Link) {
	all := g.charters()
	for _, ch := range all[min(number, uint64(len(all)-1))+1:] {
		if bytes -= len(ch.link.Append(nil)); len(links) > 0 && (bytes < 0 || len(links) == most) {
			break
		}
		if links = append(links, ch.link); ch.Version > ch.previous.Version {
			break
		}
	}
	return links
}

// Learn adds the successor of the newest charter to the history, and returns it. A link that is known changes nothing.
// The error wraps [ErrUnknownCharter] unless the link is forged.
//
// It checks the approvals too, since a remote signer votes for a header without seeing the announcement.
func (g *Genesis) Learn(l Link) (*Charter, error) {
	if err := l.checkShape(); err != nil {
		return nil, err
	}
	h, newest := l.Header, g.NewestCharter()
	if known := g.CharterAt(h.Height + CharterDelay); known.ID == h.Charter.Next && known.From == h.Height+CharterDelay {
		return known, nil
	}
	if !newest.isNamedBy(h.Height, h.Charter.InForce) {
		return nil, fmt.Errorf("block %d announces a charter, and its own %w: the newest is number %d", h.Height, ErrUnknownCharter, newest.Number)
	}
	next, err := newest.grow(l)
	if err != nil {
		return nil, err
	}

	g.history.mu.Lock()
	defer g.history.mu.Unlock()
	switch all := g.history.charters; {
	case uint64(len(all)) > next.Number && all[next.Number].ID == next.ID: // Another goroutine was faster.
		return all[next.Number], nil
	case all[len(all)-1] != newest || g.history.voids(next):
		return nil, fmt.Errorf("block %d has been given up, and so its %w", h.Height, ErrUnknownCharter)
	}
	next = g.history.plant(next)
	g.history.charters, g.history.beginning = append(slices.Clip(g.history.charters), next), Certified{}
	return next, nil
}

func (l Link) checkShape() error {
	if err := (Proof{(*Header)(l.Header), l.Certificate}).checkShape(); err != nil {
		return err
	}
	if id, announces := l.Header.Charter.Announced(); !announces || id != l.Change.Commitment() || l.Certificate.Step != Precommit {
		return fmt.Errorf("block %d is not committed with the announcement that comes with it", l.Header.Height)
	}
	return nil
}

// grow verifies a link of the right shape by ch, and returns the charter that it makes.
func (ch *Charter) grow(l Link) (*Charter, error) {
	if err := ch.VerifyCertificate(l.Certificate); err != nil {
		return nil, err
	}
	change, err := DecodeChange(l.Change.Bytes())
	if err != nil {
		return nil, err
	}
	next, err := ch.apply(change, l.Header.Height)
	if err == nil {
		err = ch.checkAuthority(change, l.Certificate.Era)
	}
	if err != nil {
		return nil, err
	}
	next.ID, next.link = l.Header.Charter.Next, l
	return next, nil
}

// era returns the one in which ch was announced.
func (ch *Charter) era() Era {
	if ch.Number == 0 {
		return 0
	}
	return ch.link.Certificate.Era
}

// NewestEra returns the later of the last order's and the newest charter's.
func (g *Genesis) NewestEra() Era {
	newest := g.NewestCharter()
	g.history.mu.RLock()
	defer g.history.mu.RUnlock()
	return max(g.history.order.Era, newest.era())
}

// CharterBefore returns the newest charter from before an era. Only its operator can have begun that era.
func (g *Genesis) CharterBefore(era Era) *Charter {
	ch := g.NewestCharter()
	for ch.Number > 0 && ch.era() >= era {
		ch = ch.previous
	}
	return ch
}

// Append adds the link's encoding to b:
//
//	length u32 | brief header | length u32 | certificate | length u32 | announcement
func (l Link) Append(b []byte) []byte {
	return appendParts(b, l.Header.Append(nil), l.Certificate.Append(nil), l.Change.Bytes())
}

// DecodeLink is the inverse of [Link.Append]. The result does not refer to data.
func DecodeLink(data []byte) (Link, error) {
	parts, err := decodeParts(data, "link", 3)
	if err != nil {
		return Link{}, err
	}
	header, errHeader := DecodeBrief(parts[0])
	certificate, errCertificate := DecodeCertificate(parts[1])
	change, errChange := NewBlob(slices.Clone(parts[2]))
	if err := cmp.Or(errHeader, errCertificate, errChange); err != nil {
		return Link{}, fmt.Errorf("%w link: %w", ErrMalformed, err)
	}
	return Link{header, certificate, change}, nil
}
