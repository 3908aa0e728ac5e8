package home

import (
	"github.com/barge-chain/barge/chain"
)

// A validator that never rotated has one key, which must be erased a window after it has left. So it makes another at once,
// and starts with that once the first is gone. Only the operator can admit the new key, and has that window to do so.

// FollowerContactFile has the key with which such a node goes on, in the form that 'barge ticket' reads.
const FollowerContactFile = "follower-contact.json"

// HowToFollow says how it gets its ticket.
const HowToFollow = "have the operator run barge ticket on this home's " + FollowerContactFile + ", and save the ticket here as " + TicketFile

// HasLeft reports whether some charter has a validator of a name, and the newest has none.
func HasLeft(g *chain.Genesis, name string) bool {
	for ch := g.CharterAt(1); ch != nil; ch = ch.Successor() {
		if ch.IndexOfName(name) >= 0 {
			return g.NewestCharter().IndexOfName(name) < 0
		}
	}
	return false
}

func (h *Home) prepareToFollow() (err error) {
	key, found := h.SpareNetworkKey()
	if !found {
		if key, err = h.Dir.AddKey(Network); err != nil {
			return err
		}
	}
	var written Contact
	path, contact := h.Dir.Path(FollowerContactFile), ContactOf(h.Self())
	if contact.Key = key.Public(); ReadJSON(path, &written) == nil && written.Key == contact.Key {
		return nil
	}
	if h.Config.Signer.Address == "" && h.Config.Signer.Listen == "" { // With a signer, no key that the node has may vote.
		contact = contact.WithKey(key)
	}
	return WriteJSON(path, contact)
}
