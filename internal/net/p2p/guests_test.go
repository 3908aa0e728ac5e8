package p2p

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// expectGuest checks that a new session carries charters, and nothing else, either way.
func expectGuest(host, guest *node) {
	host.t.Helper()
	host.expect(Connected, guest)
	guest.expect(Connected, host)
	for _, pair := range [][2]*node{{host, guest}, {guest, host}} {
		from, to := pair[0], pair[1]
		from.Send(&wire.RecoveryRequest{}, to.key)
		from.Send(&wire.Standing{}, to.key)
		if _, passed := to.expect(Message, from).Message.(*wire.Standing); !passed {
			host.t.Fatal("a guest's session carries more than charters")
		}
	}
}

// The newcomer's first key still has a good ticket, once the newcomer has left.
func TestAReplacedKeyBecomesAGuestWhateverItsTicket(t *testing.T) {
	t.Parallel()
	n := chaintest.New(4)
	thief := start(t, Config{Charter: n.Copy().NewestCharter(), Key: chaintest.Key("heir"), Ticket: n.Ticket("heir")})
	_, next := n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators[3] = chaintest.Newcomer("heir") })
	next, _ = rotated(next, "heir", chaintest.Key("heir"))
	member := start(t, Config{Charter: next.Charter, Key: n.Keys[0]})
	connect(thief, member)
	talk(thief, member) // Its validator might still lack the last blocks before the rotation.

	blocks, next := next.Amend(next.AnchorAt(next.From), func(m *chain.Motion) { m.Validators = m.Validators[:3] })
	member.SetCharter(next.Charter)
	member.Committed(blocks[len(blocks)-1].Header())
	member.expect(Disconnected, thief)
	thief.expect(Disconnected, member)
	expectGuest(member, thief)
}

func TestForwardsMakeOneGuestOfEachAdmittedKey(t *testing.T) {
	t.Parallel()
	n := chaintest.New(4)
	next, _ := rotated(n, "v003", n.Keys[3])
	next.Reach(next.From + chain.CharterDelay)
	host := start(t, Config{Charter: next.Charter, Key: n.Keys[0]})
	host.SetRegistry(new(n.FirstRegistry.Revoking(chaintest.Key("revoked").Public())))
	call := func(name string, ticket *chain.Ticket, old chain.PublicKey, signer chain.PrivateKey) *node {
		forward := n.SignForward(signer, chaintest.Key(name).Public())
		forward.Old = old
		caller := start(t, Config{Charter: n.Charter, Key: chaintest.Key(name), KeyIsAhead: true, Ticket: ticket, Forwards: []chain.Forward{forward}})
		caller.Dial(host.Self())
		return caller
	}
	edge, gone, nobody := chaintest.Key("edge"), chaintest.Key("revoked"), chaintest.Key("nobody")
	expectGuest(host, call("first", n.Ticket("edge"), edge.Public(), edge))
	expectGuest(host, call("founder", nil, n.Keys[1].Public(), n.Keys[1]))
	for _, caller := range []*node{
		call("second", n.Ticket("edge"), edge.Public(), edge),
		call("of a revoked key", n.Ticket("revoked"), gone.Public(), gone),
		call("of a retired key", nil, n.Keys[3].Public(), n.Keys[3]),
		call("forged forward", nil, n.Keys[2].Public(), nobody),
		call("forged ticket", new(n.IssueTicket(nobody, "nobody", nobody.Public())), nobody.Public(), nobody),
	} {
		caller.expectLog(string(stranger))
	}
	host.expectNothing()
}
