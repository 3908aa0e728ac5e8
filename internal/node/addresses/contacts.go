package addresses

import (
	"bytes"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// leaversKept is how many of the validators that have left a validator goes on dialing, in case it knows no member's address.
const leaversKept = 2

// ContactsUnder fits the configured contacts, which it may change, to a charter. Each goes by its last key, also if it has left,
// and a member that has taken the name of one takes its place.
//
// A validator dials every member, also one whose address it has yet to hear of. A follower does so only in the place of contacts that
// have ceased to validate, so that one which is set to reach the chain through other followers dials nobody else.
func (b *Book) ContactsUnder(charter *chain.Charter, contacts []wire.Contact, twins []chain.PublicKey) []wire.Contact {
	self := b.config.Key.Public()
	for i, c := range contacts {
		if last := charter.LastKey(c.Key); !slices.ContainsFunc(contacts, func(c wire.Contact) bool { return c.Key == last }) {
			contacts[i].Key = last
		}
	}
	hasLeft := func(c wire.Contact) bool {
		name, wasMember := charter.NameOf(c.Key)
		return wasMember && charter.IndexOfName(name) < 0 && !leadsTo(charter, twins, c.Key)
	}
	isValidator, configured := charter.IndexOf(self) >= 0, len(contacts)
	needsHeirs := slices.ContainsFunc(contacts, hasLeft)
	for _, v := range charter.Validators {
		signed, isLocated := b.newest[v.Key]
		switch i := slices.IndexFunc(contacts, func(c wire.Contact) bool { return c.Name == v.Name }); {
		case slices.ContainsFunc(contacts, func(c wire.Contact) bool { return c.Key == v.Key }):
		case i >= 0:
			contacts[i].Key = v.Key
		case isValidator || needsHeirs && isLocated:
			contacts = append(contacts, wire.Contact{Key: v.Key, Name: v.Name, Region: signed.Region, Address: signed.Address})
		}
	}
	if isValidator {
		// Each keeps those whose keys follow its own, so that no leaver is dialed by all.
		leavers := slices.DeleteFunc(slices.Clone(contacts), func(c wire.Contact) bool { return !hasLeft(c) })
		slices.SortFunc(leavers, func(a, b wire.Contact) int { return bytes.Compare(a.Key[:], b.Key[:]) })
		next, _ := slices.BinarySearchFunc(leavers, self, func(c wire.Contact, key chain.PublicKey) int { return bytes.Compare(c.Key[:], key[:]) })
		kept := slices.Concat(leavers[next:], leavers[:next])[:min(leaversKept, len(leavers))]
		return slices.DeleteFunc(contacts, func(c wire.Contact) bool { return hasLeft(c) && !slices.Contains(kept, c) })
	}
	for i, c := range contacts {
		if hasLeft(c) && len(contacts) > configured {
			contacts[i].Region = "" // It is a hop further from the proposers now, and so counts as far.
		}
	}
	return contacts
}

// leadsTo reports whether a key is one of some that the configuration names, or has taken the place of one.
func leadsTo(charter *chain.Charter, configured []chain.PublicKey, key chain.PublicKey) bool {
	_, wasMember := charter.NameOf(key)
	return slices.ContainsFunc(configured, func(c chain.PublicKey) bool { return c == key || wasMember && charter.LastKey(c) == key })
}
