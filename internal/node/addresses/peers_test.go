package addresses

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestAListWithManyAddressesOfOneKeyCostsOneCheck(t *testing.T) {
	liar, taken := network.Keys[1], 0
	book := NewBook(Config{
		Genesis: network.Genesis, Key: network.Keys[0], Advertise: "own:1",
		IsMember: func(key chain.PublicKey) bool { return network.IndexOf(key) >= 0 },
		Moved:    func(chain.Address) { taken++ },
		Send:     func(wire.Message, ...chain.PublicKey) {},
	}, nil)
	book.Connected(liar.Public())
	book.Tick()
	var list []chain.Address
	for i := range uint64(200) {
		list = append(list, network.SignAddress(liar, 1+i, "liar:1", "here"))
	}
	taken = 0
	_ = book.Receive(liar.Public(), &wire.Addresses{List: list}) // It may refuse the list.
	if taken > 1 {
		t.Errorf("it checks and takes %d addresses of one key", taken)
	}
}

func TestATwinThatHasRotatedAndLeftIsDialedByItsLastKey(t *testing.T) {
	n := chaintest.New(4)
	first, last, voting := n.Keys[0], chaintest.Key("network"), chaintest.Key("voting")
	rotation := n.SignRotation(first, n.SignReadiness("v000", last, voting, n.Anchor()))
	_, n = n.Announce(n.Anchor(), &chain.Change{Announces: true, Rotations: []chain.Rotation{rotation}}, voting)
	_, n = n.Amend(n.AnchorAt(n.From), func(m *chain.Motion) { m.Validators = m.Validators[1:] })

	twins := []chain.PublicKey{first.Public()}
	book := NewBook(Config{
		Genesis: n.Genesis, Key: chaintest.Key("archive"), Advertise: "own:1", Contacts: twins,
		IsMember: func(key chain.PublicKey) bool { return n.IndexOf(key) >= 0 },
		Moved:    func(chain.Address) {},
	}, nil)
	contacts := book.ContactsUnder(n.Charter, []wire.Contact{{Key: first.Public(), Name: "v000", Address: "twin:1"}}, twins)
	if !slices.ContainsFunc(contacts, func(c wire.Contact) bool { return c.Key == last.Public() }) {
		t.Errorf("the twin is known only by its retired key: %v", contacts)
	}
}
