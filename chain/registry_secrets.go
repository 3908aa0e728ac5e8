package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// errSecret does not show the value.
var errSecret = errors.New("a key is not an Ed25519 public key, and may be a private one: give the key that 'barge namespace key FILE' prints, and never a file's contents")

// CheckNewKeys is for whoever is about to publish a change from one registry to the next. A private key is written just like a public one,
// and what a registry names is public for good. So it refuses an unknown value that no private key has as its public key, or that is the private key
// of one that the chain or the caller knows. It also refuses a new writer whose private key the registry has published.
//
// It is no rule of the chain, which has taken such registries.
func (g *Genesis) CheckNewKeys(current, next *Registry, known ...PublicKey) error {
	known = slices.Concat(known, g.KeysNamed(current))
	inUse := slices.Concat(known, next.keys())
	for _, key := range without(next.keys(), known) {
		if !key.HasPrivateKey() || slices.Contains(inUse, NewPrivateKey(key).Public()) {
			return errSecret
		}
	}
	newWriters := without(next.writers(), current.writers())
	for _, value := range current.keys() {
		if leaked := NewPrivateKey(value).Public(); slices.Contains(newWriters, leaked) {
			return fmt.Errorf("the registry shows the private key of %s, so anybody could post with it: make a new one", leaked)
		}
	}
	return nil
}

// KeysNamed returns every key of a registry and of the known charters.
func (g *Genesis) KeysNamed(r *Registry) []PublicKey {
	keys := r.keys()
	for ch := g.NewestCharter(); ch != nil; ch = ch.previous {
		keys = append(keys, ch.Operator)
		for _, m := range ch.Validators {
			keys = append(keys, m.Key, m.VotingKey)
		}
	}
	return keys
}

// HasPrivateKey reports whether k is a point of the prime-order group, as every true public key is. Of random values, one in 16 is.
func (k PublicKey) HasPrivateKey() bool {
	var point curve.EdwardsPoint
	return point.UnmarshalBinary(k[:]) == nil && !point.IsSmallOrder() && point.IsTorsionFree()
}

// KeysNewSince returns the writers and revoked keys that an earlier registry does not name.
func (r *Registry) KeysNewSince(earlier *Registry) []PublicKey {
	return without(r.keys(), earlier.keys())
}

func (r *Registry) keys() []PublicKey { return append(r.writers(), r.Revoked...) }

func (r *Registry) writers() (keys []PublicKey) {
	for _, n := range r.Namespaces {
		keys = append(keys, n.Writers...)
	}
	return keys
}

func without(keys, others []PublicKey) []PublicKey {
	return slices.DeleteFunc(slices.Clone(keys), func(k PublicKey) bool { return slices.Contains(others, k) })
}
