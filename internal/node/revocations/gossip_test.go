package revocations

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

var follower, thief = chain.PublicKey{1}, chain.PublicKey{2}

func revocation(n *chaintest.Network, signer chain.PrivateKey, era chain.Era) *chain.Registry {
	r := n.FirstRegistry.Revoking(thief)
	r.Era = era
	return n.Genesis.SignRegistry(signer, r)
}

// inEraOne returns a Gossip with a session to the follower, and the count of what it sends that.
func inEraOne(n *chaintest.Network, kept ...*chain.Registry) (g *Gossip, sent *int) {
	sent = new(0)
	g = NewGossip(n.Genesis, 1, kept, func(_ wire.Message, to ...chain.PublicKey) {
		if to[0] == follower {
			*sent++
		}
	})
	g.Connected(follower)
	return g, sent
}

func TestOnlyTheOperatorsRevocationsOfAnEarlierEraAreTakenAndPassedOn(t *testing.T) {
	n := chaintest.New(4)
	g, sent := inEraOne(n)
	if g.Receive(follower, revocation(n, n.Keys[0], 0)) || g.Receive(follower, revocation(n, n.OperatorKey, 1)) || *sent > 0 {
		t.Fatal("it takes a forged revocation, or one that the chain has yet to commit")
	}
	genuine := revocation(n, n.OperatorKey, 0)
	if !g.Receive(follower, genuine) || g.Receive(follower, genuine) || *sent != 1 {
		t.Fatalf("a genuine one is not taken exactly once, or is passed on %d times", *sent)
	}
	g.Follow(revocation(n, n.OperatorKey, 1))
	if g.Connected(follower); *sent != 1 {
		t.Error("it is still passed on after the operator has repeated it")
	}
}

func TestAReplacedOperatorsRevocationNeedsAnHonestValidatorsWord(t *testing.T) {
	n := chaintest.New(4)
	old := revocation(n, n.OperatorKey, 0)
	n.Amend(n.Anchor(), func(m *chain.Motion) { m.Operator = chaintest.Key("heir").Public() })
	g, _ := inEraOne(n)
	g.Connected(n.Keys[0].Public())
	g.Connected(n.Keys[1].Public())
	if g.Receive(follower, old) || g.Receive(n.Keys[0].Public(), old) || g.Receive(n.Keys[0].Public(), old) {
		t.Fatal("a replaced key and one validator can revoke anybody")
	}
	if !g.Receive(n.Keys[1].Public(), old) {
		t.Error("a new operator undoes a revocation")
	}
}

func TestAPeerThatHasLearnedTheChartersIsShownTheRevocationsOnceMore(t *testing.T) {
	n := chaintest.New(4)
	n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[:3] })
	g, sent := inEraOne(n, revocation(n, n.OperatorKey, 0))
	for newest := range uint64(4) {
		g.OnStanding(follower, &wire.Standing{Newest: newest})
	}
	if *sent != 2 {
		t.Errorf("it was shown them %d times", *sent)
	}
}
