package p2p

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// rotated has a member replace both its keys, and returns the network after that and the member's settings.
func rotated(n *chaintest.Network, name string, old chain.PrivateKey) (*chaintest.Network, Config) {
	key, voting, tip := chaintest.Key("network"), chaintest.Key("voting"), n.AnchorAt(n.From)
	rotation := n.SignRotation(old, n.SignReadiness(name, key, voting, tip))
	_, next := n.Announce(tip, &chain.Change{Announces: true, Rotations: []chain.Rotation{rotation}}, voting)
	return next, Config{Charter: next.Charter, Key: key, Forwards: []chain.Forward{n.SignForward(old, key.Public())}}
}

func (n *node) hasConnected() bool {
	e, ok := n.Next()
	return ok && e.Kind == Connected
}

// getsPast waits until a dial has led to something, or until a second after the log has shown a refusal.
func (n *node) getsPast(why refusal, done func() bool) (passed bool) {
	n.t.Helper()
	unrefused := time.Now()
	eventually(n.t, "the dial has an outcome", func() bool {
		if !strings.Contains(n.logs.String(), string(why)) {
			unrefused = time.Now()
		}
		passed = done()
		return passed || time.Since(unrefused) > time.Second
	})
	return passed
}

func TestARevokedValidatorDoesNotGetInWithItsRetiredKey(t *testing.T) {
	n := chaintest.New(4)
	thief := start(t, Config{Charter: n.Copy().NewestCharter(), Key: n.Keys[3]})
	next, leaver := rotated(n, "v003", n.Keys[3])
	_, next = next.Amend(next.AnchorAt(next.From), func(m *chain.Motion) { m.Validators = m.Validators[:3] })
	member := start(t, Config{Charter: next.Charter, Key: n.Keys[0]})
	member.SetRegistry(new(n.FirstRegistry.Revoking(leaver.Key.Public())))

	if thief.Dial(member.Self()); !thief.getsPast(revoked, thief.hasConnected) {
		return
	}
	member.expect(Connected, thief)
	thief.Send(&wire.RecoveryRequest{}, member.key)
	thief.Send(&wire.Standing{}, member.key)
	if _, isGuest := member.expect(Message, thief).Message.(*wire.Standing); !isGuest {
		t.Error("the retired key gets a session that carries more than charters")
	}
}

func TestAReturningValidatorLetsInANewcomerThatHasRotated(t *testing.T) {
	n := chaintest.New(4)
	returning := start(t, Config{Charter: n.Copy().NewestCharter(), Key: n.Keys[3]})
	_, next := n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators[0] = chaintest.Newcomer("heir") })
	_, config := rotated(next, "heir", chaintest.Key("heir"))
	config.Ticket = n.Ticket("heir")
	heir := start(t, config)
	if heir.Dial(returning.Self()); !heir.getsPast(stranger, heir.hasConnected) {
		t.Error("a member is refused as a stranger")
	}
}

func TestAFollowerThatStoppedDuringARotationFindsItsContact(t *testing.T) {
	n := chaintest.New(4)
	_, config := rotated(n, "v000", n.Keys[0])
	contact := start(t, config)
	old := contact.Self()
	old.Key = n.Keys[0].Public()
	// It knows the rotation, which is not in force for it yet.
	stopped := start(t, Config{Charter: n.Charter, Key: chaintest.Key("edge"), Ticket: n.Ticket("edge"), Contacts: []chain.PublicKey{old.Key}})
	stopped.Dial(old)
	if !stopped.getsPast(otherKey, stopped.hasConnected) {
		t.Error("it keeps to the old key")
	}
}

func TestADialerCallsARetiredKeyAndExchangesOnlyChartersWithIt(t *testing.T) {
	n := chaintest.New(4)
	contact := start(t, Config{Charter: n.Copy().NewestCharter(), Key: n.Keys[0]})
	next, void := rotated(n, "v000", n.Keys[0])
	next.Reach(next.From + chain.CharterDelay)
	late, dialed := start(t, Config{Charter: next.Charter, Key: n.Keys[1]}), contact.Self()
	dialed.Key = void.Key.Public()
	if late.Dial(dialed); !late.getsPast(otherKey, late.hasConnected) {
		t.Fatal("it keeps to the void key")
	}
	contact.expect(Connected, late)
	for from, to := range map[*node]*node{late: contact, contact: late} {
		from.Send(&wire.RecoveryRequest{}, to.key)
		from.Send(&wire.Standing{}, to.key)
		if _, isGuest := to.expect(Message, from).Message.(*wire.Standing); !isGuest {
			t.Error("the retired key gets a session that carries more than charters")
		}
	}
	late.Hangup(dialed.Key)
	late.expect(Disconnected, contact)
}

func TestAKeyHasOneSuccessorAndSeldomAnother(t *testing.T) {
	n := chaintest.New(4)
	member, old, taken := start(t, Config{Charter: n.Charter, Key: n.Keys[0]}), n.Keys[1].Public(), 0
	for i := range byte(20) {
		if member.nameSuccessor(old, chain.PublicKey{1, i}) {
			taken++
		}
	}
	last := chain.PublicKey{1, successorBurst - 1}
	if taken != successorBurst || member.isSuccessor(chain.PublicKey{1, 0}) || !member.isSuccessor(last) || !member.nameSuccessor(old, last) {
		t.Errorf("it has taken %d successors, or not only the last counts", taken)
	}
}

func TestARetiredKeyThatIsRevokedIsOnlyAsked(t *testing.T) {
	n := chaintest.New(4)
	contact := start(t, Config{Charter: n.Copy().NewestCharter(), Key: n.Keys[0]})
	next, void := rotated(n, "v000", n.Keys[0])
	late, dialed := start(t, Config{Charter: next.Charter, Key: n.Keys[1]}), contact.Self()
	late.SetRegistry(&chain.Registry{Revoked: []chain.PublicKey{contact.key}})
	dialed.Key = void.Key.Public()
	if late.Dial(dialed); !late.getsPast(otherKey, late.hasConnected) {
		t.Fatal("it keeps to the void key")
	}
	contact.expect(Connected, late)
	commit := &wire.Quorum{Proof: n.Block(n.Anchor(), "a").Proof()}
	for _, m := range []wire.Message{&wire.RecoveryRequest{}, commit, &wire.Order{}, &wire.CharterQuery{}} {
		late.Send(m, contact.key)
	}
	if _, isAsked := contact.expect(Message, late).Message.(*wire.CharterQuery); !isAsked {
		t.Error("the revoked key is told something")
	}
	for _, m := range []wire.Message{&wire.RecoveryRequest{}, commit, &wire.CharterQuery{}, &wire.Order{}} {
		contact.Send(m, late.key)
	}
	if _, isOrder := late.expect(Message, contact).Message.(*wire.Order); !isOrder {
		t.Error("the revoked key is heard with more than an order")
	}
	late.SetRegistry(&chain.Registry{Revoked: chain.SortKeys([]chain.PublicKey{contact.key, dialed.Key})})
	late.expect(Disconnected, contact)
}

// An order may have made it a validator again.
func TestARemovedValidatorThatIsRevokedIsAskedForAnOrder(t *testing.T) {
	n := chaintest.New(4)
	contact := start(t, Config{Charter: n.Copy().NewestCharter(), Key: n.Keys[0]})
	_, next := n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[1:] })
	late := start(t, Config{Charter: next.Charter, Key: n.Keys[1]})
	late.SetRegistry(&chain.Registry{Revoked: []chain.PublicKey{contact.key}})
	if d := (&dialer{network: late.Network, peer: contact.Self()}); !d.needs(contact.key) {
		t.Error("the removed validator is not called")
	}
}

// The node that is called has the lower key, so it begins the session with its hello. The caller does not know that key yet. See bug 10604.
func TestACallerThatTakesAValidatorForAStrangerIsNotBanned(t *testing.T) {
	n := chaintest.New(8)
	before := n.Copy().NewestCharter()
	_, config := rotated(n, "v000", n.Keys[0])
	validator := start(t, config)
	higher := slices.IndexFunc(n.Keys[1:], func(key chain.PrivateKey) bool { return key.Public().String() > validator.key.String() })
	late := start(t, Config{Charter: before, Key: n.Keys[1+higher]})
	late.Dial(validator.Self())
	validator.expect(Connected, late)
	late.expectLog(string(stranger))
	validator.expect(Disconnected, late)
	validator.mu.Lock()
	defer validator.mu.Unlock()
	if _, isBanned := validator.bans[late.key]; isBanned {
		t.Errorf("the caller is banned:\n%s", validator.logs)
	}
}
