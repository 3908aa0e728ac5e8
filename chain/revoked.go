package chain

import (
	"errors"
	"slices"
)

// An order can give up the block of a revocation, and the registry in force then lacks that key. A node that has seen
// the revocation goes on refusing the key: it admits none of its posts, proposes none and prevotes for none. Whether a block is valid
// depends on the registry in force alone, since validators that have seen different revocations would otherwise split.

// NoteRevocations adds those of a registry that the operator has signed, of any branch, and reports whether one was new.
func (g *Genesis) NoteRevocations(r *Registry) bool {
	h := g.history
	h.mu.Lock()
	defer h.mu.Unlock()
	known := len(h.revoked)
	h.revoked = SortKeys(slices.Concat(h.revoked, r.Revoked))
	return len(h.revoked) > known
}

// Revocations returns the keys for which [Genesis.WasRevoked] holds, in order.
func (g *Genesis) Revocations() []PublicKey {
	return slices.DeleteFunc(slices.Clone(g.notedRevocations()), func(key PublicKey) bool { return !g.WasRevoked(key) })
}

// WasRevoked reports whether a key's revocation has been noted, unless a charter has made it a validator's since.
func (g *Genesis) WasRevoked(key PublicKey) bool {
	return hasKey(g.notedRevocations(), key) && g.CharterInForce().IndexOf(key) < 0 && g.NewestCharter().IndexOf(key) < 0
}

func (g *Genesis) notedRevocations() []PublicKey {
	g.history.mu.RLock()
	defer g.history.mu.RUnlock()
	return g.history.revoked
}

// AdmitKey is [Registry.AuthoriseKey] for a node that takes a post in. It also refuses a key that [Genesis.WasRevoked].
func (g *Genesis) AdmitKey(r *Registry, ns Namespace, author PublicKey, isMember bool) error {
	if g.WasRevoked(author) {
		r = &Registry{Revoked: []PublicKey{author}}
	}
	return r.AuthoriseKey(ns, author, isMember)
}

// VerifyRevocations checks that a registry was signed by the operator of any charter, also of one that an order has voided.
// Its content need fit none of them, since it may be of a void charter that is not known.
func (g *Genesis) VerifyRevocations(r *Registry) (err error) {
	g.history.mu.RLock()
	charters := slices.Concat(g.history.charters, g.history.tree)
	g.history.mu.RUnlock()
	for _, ch := range charters {
		if err = ch.VerifyRegistry(r); !errors.Is(err, ErrSignature) {
			return nil
		}
	}
	return err
}
