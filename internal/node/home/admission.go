package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// readTicket fails if the file is missing, unless the key is a validator's or the node has rotated, which only a validator does.
// One that has joined later keeps its ticket, for the nodes that know only earlier charters.
func (h *Home) readTicket() error {
	if h.Genesis.CharterAt(1).IndexOf(h.Key.Public()) >= 0 {
		return nil
	}
	var ticket chain.Ticket
	if err := ReadJSON(h.Dir.Path(TicketFile), &ticket); !errors.Is(err, fs.ErrNotExist) {
		if h.Ticket = &ticket; err == nil && !h.mayBeOfThisNetwork() {
			return h.CheckAdmission()
		}
		return err
	}
	_, isMember := h.Charter().NameOf(h.Key.Public())
	if _, err := os.Stat(h.Dir.Path(KeysFolder)); isMember || err == nil {
		return nil
	}
	return fmt.Errorf("%s: the key is not a validator's in %s, and there is no %s for a follower: check that the genesis is this network's", h.Dir, GenesisFile, TicketFile)
}

// mayBeOfThisNetwork is false if nothing but its ticket could tie a follower to the genesis. A wrong genesis is then far likelier than a lacking charter.
func (h *Home) mayBeOfThisNetwork() bool {
	_, err := os.Stat(h.Dir.Path(KeysFolder))
	return err == nil || slices.ContainsFunc(h.Config.Contacts, func(c Contact) bool {
		_, isKnown := h.Charter().NameOf(c.Key)
		return isKnown
	})
}

// CheckAdmission fails unless the known charters let the node in, as a validator or by its ticket. A later charter may do so,
// which only its peers can tell. The node then starts as a follower, and asks them for it.
func (h *Home) CheckAdmission() error {
	if _, isMember := h.Charter().NameOf(h.Key.Public()); isMember {
		return nil
	}
	if HasLeft(h.Genesis, h.Config.Name) && (h.Ticket == nil || h.Ticket.Key != h.Key.Public()) {
		return errors.New("this validator has left, and its new key has no ticket: " + HowToFollow)
	}
	if h.Ticket == nil {
		return fmt.Errorf("the key %s is not a validator's, and there is no %s: check that %s is this network's", h.Key.Public(), TicketFile, GenesisFile)
	}
	if err := h.Charter().VerifyTicket(*h.Ticket); err != nil {
		return fmt.Errorf("%w: check that %s is this network's, or ask the operator for a new ticket", err, GenesisFile)
	}
	if h.Ticket.Key != h.Key.Public() {
		return fmt.Errorf("%s is for another key than %s: ask the operator for a new ticket", TicketFile, KeyFile)
	}
	return nil
}

// KeyIsAhead reports whether only a charter that the home lacks can admit the node.
func (h *Home) KeyIsAhead() bool { return h.CheckAdmission() != nil }
