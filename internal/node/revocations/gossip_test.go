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
	g = NewGossip(n.Genesis, 1, kept, goingBy(chaintest.Key("self")), func(_ wire.Message, to ...chain.PublicKey) {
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
	if hears(g, follower, revocation(n, n.Keys[0], 0)) || hears(g, follower, revocation(n, n.OperatorKey, 1)) || *sent > 0 {
		t.Fatal("it takes a forged revocation, or one that the chain has yet to commit")
	}
	genuine := revocation(n, n.OperatorKey, 0)
	if !hears(g, follower, genuine) || hears(g, follower, genuine) || *sent != 1 {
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
	if hears(g, follower, old) || hears(g, n.Keys[0].Public(), old) || hears(g, n.Keys[0].Public(), old) {
		t.Fatal("a replaced key and one validator can revoke anybody")
	}
	if !hears(g, n.Keys[1].Public(), old) {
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

func goingBy(key chain.PrivateKey) func(*chain.Charter) chain.PrivateKey {
	return func(*chain.Charter) chain.PrivateKey { return key }
}

func hears(g *Gossip, from chain.PublicKey, r *chain.Registry, vouchers ...wire.Voucher) bool {
	return g.Receive(from, &wire.Revocations{Registry: r, Vouchers: vouchers})
}

// Each validator has kept another registry. One follower meets only one of them, and a second only that follower.
func TestAReplacedOperatorsRevocationReachesFollowersThatMeetFewValidators(t *testing.T) {
	n := chaintest.New(7)
	n.Amend(n.Anchor(), func(m *chain.Motion) { m.Operator = chaintest.Key("heir").Public() })
	nodes, queue := map[chain.PublicKey]*Gossip{}, []func(){}
	join := func(key chain.PrivateKey, peers []chain.PrivateKey, kept ...*chain.Registry) *Gossip {
		self := key.Public()
		g := NewGossip(n.Genesis, 1, kept, goingBy(key), func(m wire.Message, to ...chain.PublicKey) {
			queue = append(queue, func() { nodes[to[0]].Receive(self, m.(*wire.Revocations)) })
		})
		nodes[self] = g
		for _, peer := range peers {
			g.Connected(peer.Public())
			nodes[peer.Public()].Connected(self)
		}
		for steps := 0; len(queue) > 0; steps++ {
			if steps > 1000 {
				t.Fatal("the gossip does not end")
			}
			deliver := queue[0]
			queue = queue[1:]
			deliver()
		}
		return g
	}
	for i, key := range n.Keys {
		r := n.FirstRegistry.Revoking(thief)
		r.Sequence += uint64(i)
		join(key, n.Keys[:i], n.Genesis.SignRegistry(n.OperatorKey, r))
	}
	first := chaintest.Key("first")
	if !join(first, n.Keys[:1]).knows(thief) || !join(chaintest.Key("second"), []chain.PrivateKey{first}).knows(thief) {
		t.Error("a follower admits the revoked key")
	}
	restarted, own := chaintest.Key("restarted"), n.FirstRegistry.Revoking(thief)
	own.Sequence += 100
	join(restarted, []chain.PrivateKey{first}, n.Genesis.SignRegistry(n.OperatorKey, own))
	if !join(chaintest.Key("third"), []chain.PrivateKey{restarted}).knows(thief) {
		t.Error("a follower that has kept another registry passes no vouchers on")
	}
}

func TestTooFewVouchersRevokeNobody(t *testing.T) {
	n := chaintest.New(4)
	old := revocation(n, n.OperatorKey, 0)
	_, next := n.Amend(n.Anchor(), func(m *chain.Motion) { m.Operator = chaintest.Key("heir").Public() })
	by := func(validator int, r *chain.Registry) wire.Voucher {
		return vouchers(nil).signing(next.Charter, n.Keys[validator], r.Hash())[0]
	}
	g, _ := inEraOne(n)
	other := revocation(n, n.Keys[0], 0)
	if hears(g, follower, old, by(0, old), by(0, old)) || hears(g, follower, old, by(0, old), by(1, other)) || hears(g, follower, other, by(0, other), by(1, other)) {
		t.Fatal("it takes a repeated or borrowed voucher, or a registry that no operator has signed")
	}
	if !hears(g, follower, old, by(0, old), by(1, old)) {
		t.Error("it refuses a third's word")
	}
}
