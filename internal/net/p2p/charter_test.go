package p2p

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestAContactBringsOnlyChartersUntilItsTicketCanBeChecked(t *testing.T) {
	n, heir, key := chaintest.New(4), chaintest.Key("heir"), chaintest.Key("contact")
	old := n.Copy().NewestCharter()
	_, next := n.Amend(n.Anchor(), func(m *chain.Motion) { m.Appoint(n.SignConsent(heir, n.Anchor())) })
	contact := start(t, Config{Charter: next.Charter, Key: key, Ticket: new(n.IssueTicket(heir, "contact", key.Public()))})
	stale := start(t, Config{Charter: old, Key: n.Keys[0], Contacts: []chain.PublicKey{contact.key}})

	stale.Dial(contact.Self())
	if contact.expect(Connected, stale); stale.expect(Connected, contact).Peer.Name == "contact" {
		t.Error("it goes by a name that nothing proves")
	}
	for _, pair := range [][2]*node{{stale, contact}, {contact, stale}} {
		from, to := pair[0], pair[1]
		from.Send(&wire.RecoveryRequest{}, to.key)
		from.Send(&wire.Standing{}, to.key)
		if _, passed := to.expect(Message, from).Message.(*wire.Standing); !passed {
			t.Fatalf("%s gets more than charters", to.Self().Name)
		}
	}

	if _, err := old.Learn(next.Link()); err != nil {
		t.Fatal(err)
	}
	stale.SetCharter(old)
	for _, kind := range []EventKind{Disconnected, Connected} {
		stale.expect(kind, contact)
		contact.expect(kind, stale)
	}
	talk(stale, contact)
	talk(contact, stale)
}

func TestANodeWithAVoidCharterCanHearOfTheOrderFromItsContact(t *testing.T) {
	n, other, heir, key := chaintest.New(4), chaintest.New(4), chaintest.Key("heir"), chaintest.Key("contact")
	_, voided := other.Amend(other.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[:3] })
	n.Era = 1
	_, next := n.Amend(n.Anchor(), func(m *chain.Motion) { m.Appoint(n.SignConsent(heir, n.Anchor())) })
	contact := start(t, Config{Charter: next.Charter, Key: key, Ticket: new(n.IssueTicket(heir, "contact", key.Public()))})
	stale := start(t, Config{Charter: voided.Charter, Key: n.Keys[0], Contacts: []chain.PublicKey{contact.key}})
	stale.Dial(contact.Self())
	if stale.expect(Connected, contact).Peer.Name == "contact" {
		t.Error("it is more than a guest")
	}
}
