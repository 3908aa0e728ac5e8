package p2p

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// lockedOut returns a validator that has missed its rotation, a member that holds its old key as revoked, and its new key.
func lockedOut(t *testing.T) (late, member *node, key chain.PublicKey) {
	n := chaintest.New(4)
	first := n.Copy().NewestCharter()
	next, config := rotated(n, "v000", n.Keys[0])
	next.Reach(next.From + chain.CharterDelay)
	late = start(t, Config{Charter: first, Key: n.Keys[0], NetworkKeys: func() []chain.PrivateKey {
		return []chain.PrivateKey{chaintest.Key("never used"), config.Key}
	}})
	member = start(t, Config{Charter: next.Charter, Key: n.Keys[1]})
	member.SetRegistry(&chain.Registry{Revoked: []chain.PublicKey{late.key}})
	return late, member, config.Key.Public()
}

func awaitSessionWith(n *node, key chain.PublicKey) {
	n.t.Helper()
	eventually(n.t, "there is a session by the new key", func() bool {
		e, ok := n.Next()
		return ok && e.Kind == Connected && e.Peer.Key == key
	})
}

func TestAValidatorWhoseOldKeyIsRevokedAsksForChartersByItsNewOne(t *testing.T) {
	t.Parallel()
	late, member, key := lockedOut(t)
	late.Dial(member.Self())
	awaitSessionWith(member, key)
	late.expect(Connected, member)
	member.Send(&wire.RecoveryRequest{}, key)
	member.Send(&wire.Quorum{Proof: testChain.Block(testChain.Anchor(), "a").Proof()}, key)
	if _, isTold := late.expect(Message, member).Message.(*wire.Quorum); !isTold {
		t.Error("a session by a spare key carries more than a guest's")
	}
	if late.Self().Key != late.key {
		t.Error("one peer's word has changed the node's key")
	}
	late.expect(Disconnected, member) // An order may make the old key good again.
}

func TestACallToARevokedKeyDoesNotKeepItsValidatorFromTryingTheNewOne(t *testing.T) {
	t.Parallel()
	late, member, key := lockedOut(t)
	dialed := late.Self()
	dialed.Key = key
	member.Dial(dialed)
	late.expect(Connected, member)
	late.Dial(member.Self())
	awaitSessionWith(member, key)
}
