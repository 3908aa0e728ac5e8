package forks

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// guarded is a validator that has just started with five blocks of the main branch, and two peers.
type guarded struct {
	*Guard
	host                *hosttest.Host
	n                   *chaintest.Network
	main                []chain.Block
	validator, follower *peers.Peer
}

func newGuarded(t *testing.T, index int) *guarded {
	g := &guarded{n: chaintest.New(4)}
	g.main = branch(g.n, 0)
	env, h := hosttest.New(t, g.n, g.n.Validators[index].Key, g.main[1:6]...)
	table := peers.NewTable(env)
	g.Guard, g.host = NewGuard(env, table, Order{}), h
	g.validator, g.follower = table.Add(wire.Contact{Key: g.n.Validators[1].Key}), table.Add(wire.Contact{Key: chain.PublicKey{1}})
	return g
}

// mustHaveShown checks which commits a peer has been sent since the last call.
func (g *guarded) mustHaveShown(t *testing.T, p *peers.Peer, want ...chain.Block) {
	t.Helper()
	same := func(m wire.Message, b chain.Block) bool { return m.(*wire.Quorum).Proof.Certificate.Digest == b.Hash() }
	if !slices.EqualFunc(g.host.Sent[p.Key], want, same) {
		t.Errorf("the peer was shown %d commits, which are not the %d expected", len(g.host.Sent[p.Key]), len(want))
	}
	delete(g.host.Sent, p.Key)
}

func TestAForkStopsTheNodeAndIsShownToEveryPeer(t *testing.T) {
	g := newGuarded(t, 0)
	other := branch(g.n, 5)[5]
	if g.IsNews(g.main[5].Proof()) || !g.Accept(g.main[5].Certified) || !g.IsNews(other.Proof()) || g.Accept(other.Certified) {
		t.Fatal("it does not tell its own block from the other")
	}
	if _, ok := errors.AsType[*Evidence](g.env.Err()); !ok || g.Accept(g.main[6].Certified) || g.Accept(other.Certified) {
		t.Fatalf("it went on after %v", g.env.Err())
	}
	g.mustHaveShown(t, g.validator, g.main[5], other)
	g.mustHaveShown(t, g.follower, g.main[5], other)
}

func TestHeadersThatLeadToAnotherTipAreAFork(t *testing.T) {
	g := newGuarded(t, 0)
	other := branch(g.n, 3)
	if !g.CheckFastForward(nil, other[12].Proof()) || g.CheckFastForward(&store.UnlinkedError{Header: other[6].Header().Brief()}, other[12].Proof()) {
		t.Fatal("it does not tell a fast-forward that failed from one that did not")
	}
	g.mustHaveShown(t, g.follower, g.main[5], other[12])
}

func TestPeersAreShownTheHighestCommit(t *testing.T) {
	g := newGuarded(t, 0)
	g.Show(g.follower)
	g.mustHaveShown(t, g.follower, g.main[5])
	g.Accept(g.main[9].Certified)
	g.Accept(g.main[7].Certified)
	g.ShowValidators()
	g.mustHaveShown(t, g.validator, g.main[9])
	g.mustHaveShown(t, g.follower)

	for _, next := range []*peers.Peer{g.follower, g.validator} {
		g.ShowInTurn()
		g.mustHaveShown(t, g.validator)
		g.mustHaveShown(t, g.follower)
		g.host.Time = g.host.Time.Add(timing.ShowCommitEvery)
		g.ShowInTurn()
		g.mustHaveShown(t, next, g.main[9])
	}
}

func TestAValidatorLearnsOfItsLatestVoteInACommitOnce(t *testing.T) {
	g, absent := newGuarded(t, 2), newGuarded(t, 3)
	g.Accept(g.main[9].Certified)
	g.Accept(g.main[7].Certified)
	if vote := g.TakeOwnVote(); vote == nil || vote.Statement().Height != 9 || vote.Statement().Signer != 2 {
		t.Fatalf("its vote is %+v", vote)
	}
	g.Accept(g.main[9].Certified)
	if absent.Accept(g.main[9].Certified); g.TakeOwnVote() != nil || absent.TakeOwnVote() != nil {
		t.Error("a vote was given twice, or to a validator that had not voted")
	}
}

func TestAValidatorIsWokenWhenItMaySignAndIsNotStoppedAgain(t *testing.T) {
	g := newGuarded(t, 0)
	g.host.Time = g.host.Time.Add(timing.ListenForFollowers - time.Millisecond)
	if g.env.ResetWake(); g.MaySign() || g.env.NextWake().Sub(g.host.Now()) != time.Millisecond {
		t.Fatalf("it is woken after %s", g.env.NextWake().Sub(g.host.Now()))
	}
	g.host.Time++
	if g.env.ResetWake(); !g.MaySign() || !g.Accept(g.main[9].Certified) || !g.MaySign() || !g.env.NextWake().After(g.host.Now()) {
		t.Error("it may not sign, or still asks to be woken")
	}
}

// Streams of two eras do not conflict, so a proposer could otherwise send a follower both and leave no evidence.
func TestAFollowerHeedsOnlyTheEraOfItsOrderOrOfItsOwnBlocks(t *testing.T) {
	n := chaintest.New(4)
	env, _ := hosttest.New(t, n, chain.PublicKey{1})
	g := NewGuard(env, peers.NewTable(env), Order{})
	if !g.Counts(0) || g.Counts(40) {
		t.Error("it heeds an era that it has only been told of")
	}
	n.Era = 40
	first := n.Block(n.Anchor(), "a")
	if g.Accept(first.Certified) || !g.Counts(0) || g.Counts(40) || g.IsOnChosenBranch() || env.Err() != nil {
		t.Error("it believes a quorum's word for an era, or stands by its blocks in spite of it")
	}
	// An earlier release followed a chain without its order.
	env, _ = hosttest.New(t, n, chain.PublicKey{1}, first)
	g = NewGuard(env, peers.NewTable(env), Order{})
	if !g.Accept(n.Block(first.Header().Anchor(), "a").Certified) || g.Counts(0) || !g.Counts(40) || g.Counts(41) || !g.IsOnChosenBranch() {
		t.Error("it does not go on in the era of its own blocks")
	}
}

// A quorum can make up an order, so a later era does not excuse a fork to a node that has not been given it.
func TestANodeThatLacksAnOrderStopsForAnOlderForkAndNamesTheOrder(t *testing.T) {
	g := newGuarded(t, 0)
	other := branch(g.n, 5)[5]
	g.n.Era = 40
	if g.Accept(g.n.Block(g.main[5].Header().Anchor(), "a").Certified) || g.env.Err() != nil || g.Accept(other.Certified) {
		t.Fatal("it does not tell the later era's block from the fork")
	}
	if e, ok := errors.AsType[*Evidence](g.env.Err()); !ok || e.Lacks != 40 {
		t.Errorf("it stopped with %#v", g.env.Err())
	}
}

// The operator has chosen the follower's branch, but has given the order neither to it nor to a node that still shows the old fork.
// A peer passes the order on before any block of its era.
func TestAnOverlookedNodeStopsNoFollowerOfTheChosenBranch(t *testing.T) {
	n := chaintest.New(4)
	chosen, abandoned := branch(n, 0), branch(n, 5)
	env, _ := hosttest.New(t, n, chain.PublicKey{1}, chosen[1:6]...)
	order := NewOrder(n.Charter, 1, chosen[5].Certified, 0, nil)
	order.Order = n.SignOrder(n.OperatorKey, order.Order)
	err := NewGuard(env, peers.NewTable(env), Order{}).OnOrder(order.Message())
	superseded, ok := errors.AsType[*Superseded](env.Err())
	if err != nil || !ok {
		t.Fatalf("it does not take the order: %v, %v", err, env.Err())
	}

	env, _ = hosttest.New(t, n, chain.PublicKey{1}, chosen[1:6]...)
	g := NewGuard(env, peers.NewTable(env), superseded.By)
	n.Era = 1
	if !g.Choose() || !g.Accept(n.Block(chosen[5].Header().Anchor(), "a").Certified) {
		t.Fatal("it refuses the first block since the order")
	}
	if g.Accept(abandoned[5].Certified); env.Err() != nil {
		t.Errorf("the follower has stopped: %v", env.Err())
	}
}

func TestOnlyALaterOrderOfTheOperatorIsTaken(t *testing.T) {
	n := chaintest.New(4)
	blocks := branch(n, 0)
	signed := func(key chain.PrivateKey, era chain.Era) *wire.Order {
		m := NewOrder(n.Charter, era, blocks[5].Certified, 3, nil).Message()
		m.Order = n.SignOrder(key, m.Order)
		return m
	}
	env, _ := hosttest.New(t, n, chain.PublicKey{1}, blocks[1:6]...)
	g := NewGuard(env, peers.NewTable(env), Order{Order: signed(n.OperatorKey, 40).Order, Chosen: blocks[5].Certified})
	for name, forge := range map[string]func(*wire.Order){
		"no signature":              func(m *wire.Order) { m.Order.Signature = chain.Signature{} },
		"a validator's signature":   func(m *wire.Order) { *m = *signed(n.Keys[0], 41) },
		"another era":               func(m *wire.Order) { m.Order.Era++ },
		"a higher earliest height":  func(m *wire.Order) { m.Order.Earliest++ },
		"other ancestors":           func(m *wire.Order) { m.Order.Ancestry[0]++ },
		"another block":             func(m *wire.Order) { m.Kept = new(blocks[4].Proof()) },
		"no block":                  func(m *wire.Order) { m.Kept = nil },
		"a block without its votes": func(m *wire.Order) { m.Kept.Certificate = blocks[4].Certificate() },
	} {
		m := signed(n.OperatorKey, 41)
		if forge(m); g.OnOrder(m) == nil || env.Err() != nil {
			t.Fatalf("it takes an order with %s", name)
		}
	}
	if err := errors.Join(g.OnOrder(signed(n.OperatorKey, 39)), g.OnOrder(signed(n.OperatorKey, 40)), env.Err()); err != nil {
		t.Fatalf("an order that is not later has an effect: %v", err)
	}
	if err := g.OnOrder(signed(n.OperatorKey, 41)); err != nil || !errors.As(env.Err(), new(*Superseded)) {
		t.Errorf("it does not take the true order: %v", err)
	}
}

func TestAValidatorKeepsAnOrdersWaitingTimeUnlessTheEraHasACommit(t *testing.T) {
	for _, hasCommit := range []bool{false, true} {
		n := chaintest.New(4)
		blocks := branch(n, 0)
		env, h := hosttest.New(t, n, n.Validators[0].Key, blocks[1:6]...)
		g := NewGuard(env, peers.NewTable(env), NewOrder(n.Charter, 40, blocks[5].Certified, 0, nil))
		if n.Era = 40; g.Choose() && hasCommit {
			next := n.Block(blocks[5].Header().Anchor(), "a")
			if !g.Accept(next.Certified) || env.Store.Commit(next) != nil {
				t.Fatal("it refuses the era's first block")
			}
		}
		h.Time = h.Time.Add(timing.OrderWait - time.Millisecond)
		if env.ResetWake(); g.MaySign() != hasCommit || !hasCommit && env.NextWake().Sub(h.Now()) != time.Millisecond {
			t.Errorf("the era has a commit: %t; it may sign: %t; it is woken after %v", hasCommit, g.MaySign(), env.NextWake().Sub(h.Now()))
		}
		if h.Time++; !g.MaySign() {
			t.Error("it waits for longer")
		}
	}
}
