package registry_test

import (
	"errors"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/registry"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

var network = chaintest.New(4)

// keeper is a Keeper at the genesis, with the world around it.
type keeper struct {
	*registry.Keeper
	env   *host.Env
	host  *hosttest.Host
	table *peers.Table
}

func newKeeper(t *testing.T) keeper {
	env, h := hosttest.New(t, network, network.Validators[0].Key)
	k := keeper{registry.NewKeeper(env, func() chain.Era { return 0 }), env, h, peers.NewTable(env)}
	k.Follow(network.Anchor())
	return k
}

// numbered returns the operator's registry with a sequence number.
func numbered(sequence uint64) chain.Blob {
	return chaintest.Blob(network.SignRegistry(network.OperatorKey, chain.Registry{Sequence: sequence - 1}).Append(nil))
}

func inForce(b chain.Blob) chain.Anchor {
	return chain.Anchor{Registry: chain.Succession{InForce: b.Commitment()}}
}

func pending(b chain.Blob) chain.Anchor {
	return chain.Anchor{Registry: chain.Succession{InForce: network.FirstRegistry.Hash(), Next: b.Commitment(), Wait: chain.RegistryDelay}}
}

func (k keeper) follower(id int) *peers.Peer {
	return k.table.Add(wire.Contact{Key: chain.PublicKey{byte(id)}})
}

// takeWants returns how many registries each peer has been asked for.
func (k keeper) takeWants() map[chain.PublicKey]int {
	wants := map[chain.PublicKey]int{}
	for key, sent := range k.host.Sent {
		wants[key] = len(sent)
	}
	clear(k.host.Sent)
	return wants
}

func TestAChangeIsReportedOnceWhenItComesIntoForce(t *testing.T) {
	k, next := newKeeper(t), numbered(1)
	if err := k.env.Store.KeepDocument(next); err != nil {
		t.Fatal(err)
	}
	if k.Follow(pending(next)); k.TakeChange() || k.InForce().Sequence != 0 || !k.IsCommitted(next) {
		t.Error("a pending registry is not merely committed")
	}
	if k.Follow(inForce(next)); !k.TakeChange() || k.TakeChange() || k.InForce().Sequence != 1 || !k.IsCurrent() {
		t.Error("a registry on the disk did not come into force, once")
	}
	if k.OnWant(k.follower(1), &wire.Want{Commitment: network.FirstRegistry.Hash()}) {
		t.Error("the registry that was replaced is still held")
	}
}

// A node that lacks the registry in force can so serve the block that carries it, and be handed it back.
func TestEarlierRegistriesAreFoundWhileTheOneInForceIsLost(t *testing.T) {
	k, earlier, lost := newKeeper(t), numbered(1), numbered(2)
	if err := k.env.Store.KeepDocument(earlier); err != nil {
		t.Fatal(err)
	}
	k.Follow(inForce(lost))
	for range 2 {
		if k.Named(network.FirstRegistry.Hash()).Sequence != 0 || k.Named(earlier.Commitment()).Sequence != 1 || k.Named(lost.Commitment()) != nil {
			t.Error("it has found the wrong registry")
		}
	}
}

func TestOnlyTheNextRegistryMayBeCommitted(t *testing.T) {
	k := newKeeper(t)
	expect := func(when string, blob chain.Blob, want error) {
		t.Helper()
		if err := k.Check(blob); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", when, err, want)
		}
	}
	forged := chaintest.Blob(network.SignRegistry(network.Keys[0], chain.Registry{}).Append(nil))
	expect("junk", chaintest.Blob([]byte("junk")), registry.ErrRefused)
	expect("a validator's", forged, registry.ErrRefused)
	expect("one too far", numbered(2), registry.ErrNotYet)
	expect("the next", numbered(1), nil)
	expect("the next again", numbered(1), nil)
	k.Follow(pending(numbered(1)))
	expect("the pending one", numbered(1), chain.ErrStaleRegistry)
	expect("the one after a pending one", numbered(2), registry.ErrNotYet)
	k.Follow(inForce(numbered(5)))
	expect("while the one in force is missing", numbered(1), registry.ErrNotYet)
}

func TestARegistryMayBeCommittedOnlyInItsEra(t *testing.T) {
	k := registry.NewKeeper(newKeeper(t).env, func() chain.Era { return 7 })
	k.Follow(network.Anchor())
	for era, want := range map[chain.Era]error{0: chain.ErrStaleRegistry, 6: chain.ErrStaleRegistry, 7: nil, 8: registry.ErrNotYet} {
		next := network.SignRegistry(network.OperatorKey, chain.Registry{Era: era})
		if err := k.Check(chaintest.Blob(next.Append(nil))); !errors.Is(err, want) {
			t.Errorf("era %d: got %v, want %v", era, err, want)
		}
	}
}

func TestAMissingRegistryIsAskedForUntilItsBytesCome(t *testing.T) {
	k, missing := newKeeper(t), numbered(1)
	k.Follow(inForce(missing))
	k.Fetch(nil)
	lone := k.follower(1)
	k.env.ResetWake()
	if k.Fetch(k.table.All()); k.takeWants()[lone.Key] != 1 || k.IsCurrent() {
		t.Fatal("its only peer was not asked")
	}
	for id := 2; id < 50; id++ {
		k.follower(id)
	}
	validator := k.table.Add(wire.Contact{Key: network.Validators[1].Key})
	for range 10 {
		if k.Fetch(k.table.All()); len(k.takeWants()) > 0 {
			t.Fatal("it asked again without waiting")
		}
		k.host.Time = k.host.Time.Add(timing.LastRetry)
		if k.Fetch(k.table.All()); k.takeWants()[validator.Key] != 1 {
			t.Fatal("the followers crowded out the validator")
		}
	}
	if k.OnBlob(numbered(2)); k.IsCurrent() {
		t.Fatal("another registry was taken for it")
	}
	k.OnBlob(missing)
	k.host.Time = k.host.Time.Add(timing.LastRetry)
	k.Fetch(k.table.All())
	if _, kept := k.env.Store.Document(missing.Commitment()); !kept || !k.IsCurrent() || !k.TakeChange() || len(k.takeWants()) > 0 {
		t.Error("the registry was not kept and enforced, or is still asked for")
	}
}

func TestANodeStopsIfTheChainNamesJunkAsItsRegistry(t *testing.T) {
	k, junk := newKeeper(t), chaintest.Blob([]byte("junk"))
	k.Follow(inForce(junk))
	if k.OnBlob(junk); k.env.Err() == nil || k.IsCurrent() {
		t.Error("it went on")
	}
}

func TestFollowersShareOneBudgetForRegistriesAndEachPeerHasItsOwn(t *testing.T) {
	k, want := newKeeper(t), &wire.Want{Commitment: network.FirstRegistry.Hash()}
	served := func(p *peers.Peer) (count int) {
		for range 20 {
			if k.OnWant(p, want) {
				count++
			}
		}
		if len(k.host.Sent[p.Key]) != count {
			t.Errorf("it reported %d answers, and sent %d", count, len(k.host.Sent[p.Key]))
		}
		return count
	}
	for id, want := range []int{2, 2, 2, 2, 0} {
		if got := served(k.follower(id)); got != want {
			t.Errorf("follower %d was served %d times", id, got)
		}
	}
	if got := served(k.table.Add(wire.Contact{Key: network.Validators[1].Key})); got != 2 {
		t.Errorf("a validator was served %d times, after the followers", got)
	}
}

// naming returns a commit under a registry.
func naming(b chain.Blob, height uint64, era chain.Era) chain.Proof {
	return chain.Proof{Header: &chain.Header{Height: height, Registry: inForce(b).Registry}, Certificate: &chain.Certificate{Era: era}}
}

// A later height, or another branch, may have a revocation that it lacks.
func TestAForeseenRegistryServesNoHeightBeyondTheLastThatNamedIt(t *testing.T) {
	k, first, second := newKeeper(t), numbered(1), numbered(2)
	k.Foresee(naming(first, 10, 0))
	k.OnBlob(first)
	k.Foresee(naming(first, 20, 0))
	k.Foresee(naming(second, 30, 0))
	if k.Foreseen(1) == nil || k.Foreseen(21) == nil || k.Foreseen(22) != nil {
		t.Error("the first does not serve just the heights up to 21")
	}
	if k.OnBlob(second); k.Foreseen(31).Sequence != 2 || k.Foreseen(32) != nil {
		t.Error("the second does not serve just the heights up to 31")
	}
	if k.Foresee(naming(first, 25, 40)); k.Foreseen(1) != nil {
		t.Error("the second serves the branch that follows an order")
	}
}

func TestAChangeMustFitThePendingCharterToo(t *testing.T) {
	n := chaintest.New(4)
	env, _ := hosttest.New(t, n, n.Validators[0].Key)
	check := func(r chain.Registry) error {
		k := registry.NewKeeper(env, func() chain.Era { return 0 })
		k.Follow(n.Anchor())
		return k.Check(chaintest.Blob(n.SignRegistry(n.OperatorKey, r).Append(nil)))
	}
	changes := []chain.Registry{
		n.FirstRegistry.Revoking(chaintest.Key("new").Public()),
		n.FirstRegistry.With(chain.Registration{Name: "a", Writers: []chain.PublicKey{n.Operator}, Share: 3 * chain.BlobPerSecond}),
	}
	if err := errors.Join(check(changes[0]), check(changes[1])); err != nil {
		t.Fatal(err)
	}
	n.Amend(n.Anchor(), func(m *chain.Motion) {
		m.Validators, m.MaxBlobs, m.BlockBytes = append(m.Validators, chaintest.Newcomer("new")), 2, 2*chain.MaxBlobSize
	})
	for i, change := range changes {
		if err := check(change); !errors.Is(err, registry.ErrRefused) {
			t.Errorf("change %d: %v", i, err)
		}
	}
}
