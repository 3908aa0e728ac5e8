package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// settledFork is two branches that share nine blocks. The operator has abandoned the one that ends at height 30, and kept 30 blocks of the other.
type settledFork struct {
	*chaintest.Network
	chosen, abandoned []chain.Block
	honest, keeper    *store.Store // with the one and with the other
}

func newSettledFork(t *testing.T, adjust ...func(*chain.Params)) *settledFork {
	f := &settledFork{Network: chaintest.New(4, adjust...)}
	f.chosen = extend(f.Network, nil, 30, "chosen")
	f.abandoned = extend(f.Network, f.chosen[:9], 30, "abandoned")
	f.Era = 30
	f.chosen = extend(f.Network, f.chosen, 60, "chosen")
	f.Era = 0
	f.honest, f.keeper = storeOf(t, vfs.NewMem(), f.Network, f.chosen), storeOf(t, vfs.NewMem(), f.Network, f.abandoned)
	return f
}

// order returns an unsigned one that keeps a block of the chosen branch, and names none of its ancestors.
func (f *settledFork) order(era, height uint64) forks.Order {
	return forks.NewOrder(f.Charter, chain.Era(era), f.chosen[height-1].Certified, 0, nil)
}

// start returns a follower that holds some blocks, and has been told of the fork.
func (f *settledFork) start(t *testing.T, disk vfs.FS, held []chain.Block) *scene {
	must(t, storeOf(t, disk, f.Network, held).Close())
	return newSceneOn(t, disk, f.Network, asFollower, 1, func(c *replica.Config) { c.Fork = f.order(30, 30) })
}

func TestARepairThatIsAnsweredWithAnAbandonedBlockAsksAnotherPeer(t *testing.T) {
	f, disk := newSettledFork(t), vfs.NewMem()
	s := f.start(t, disk, f.chosen)
	s.wait(0)
	must(t, disk.Remove("store/blobs/0000000002.seg"))
	s.Repair(16)
	s.serve(10*time.Second, f.keeper, f.keeper, f.keeper, f.honest)
	s.mustHoldWhole(f.chosen)
}

// Validator 0 has kept the abandoned branch. It is the first to speak and the first to be asked.
func TestANodeThatJoinsAfterAForkIsSettledFollowsTheChosenBranch(t *testing.T) {
	for _, retention := range []time.Duration{time.Hour, 20 * time.Second} {
		f := newSettledFork(t, func(p *chain.Params) { p.Retention.Duration = retention })
		for _, held := range []int{0, 9, 15, 29} {
			t.Run(fmt.Sprint(retention, " from ", held), func(t *testing.T) {
				s := f.start(t, vfs.NewMem(), f.chosen[:held])
				s.forger = f.Validators[0].Key // Its headers may be found false.
				showAbandoned := func() {
					for _, b := range f.abandoned[9:] {
						s.hear(0, &wire.Quorum{Proof: b.Proof()})
					}
				}
				showAbandoned()
				s.hear(0, &wire.Heartbeat{Height: 60})
				s.hear(1, &wire.Quorum{Proof: f.chosen[29].Proof()})
				s.hear(1, &wire.Quorum{Proof: f.chosen[30].Proof()})
				showAbandoned()
				s.serve(10*time.Second, f.keeper, f.honest, f.honest, f.honest)
				s.mustHoldWhole(f.chosen)
			})
		}
	}
}

func TestANodeThatWasLeftOnTheAbandonedBranchStops(t *testing.T) {
	f := newSettledFork(t)
	for _, held := range []int{10, 29, 30} {
		disk := vfs.NewMem()
		must(t, storeOf(t, disk, f.Network, f.abandoned[:held]).Close())
		// The named block is one that both branches share, so only the peer can show the fork.
		s := newSceneOn(t, disk, f.Network, asFollower, 1, func(c *replica.Config) { c.Fork = f.order(30, 9) })
		key := f.Validators[0].Key
		s.Receive(key, &wire.Heartbeat{Height: 60})
		s.Receive(key, &wire.Quorum{Proof: f.chosen[59].Proof()})
		_, err := s.Advance()
		for i := 0; err == nil && i < len(s.sent[key]); i++ {
			if request, ok := s.sent[key][i].(*wire.SyncRequest); ok {
				s.Receive(key, catchup.Serve(f.honest, request))
				s.work[len(s.work)-1]()()
				_, err = s.Advance()
			}
		}
		if e, ok := errors.AsType[*forks.Evidence](err); !ok || e.Height() != uint64(held) {
			t.Errorf("with %d blocks it says %v", held, err)
		}
	}
}

// goOnFrom20 has the chosen branch make its blocks above 20 under an order.
func (f *settledFork) goOnFrom20(t *testing.T, settled uint64) {
	f.Era = chain.Era(settled)
	f.chosen = extend(f.Network, f.chosen[:20], 60, "chosen")
	f.honest = storeOf(t, vfs.NewMem(), f.Network, f.chosen)
}

// startNamed returns a follower under an order that names block 20 of the chosen branch.
func (f *settledFork) startNamed(t *testing.T, held []chain.Block, settled uint64) *scene {
	return f.startWith(t, held, f.order(settled, 20))
}

func (f *settledFork) startWith(t *testing.T, held []chain.Block, order forks.Order) *scene {
	disk := vfs.NewMem()
	must(t, storeOf(t, disk, f.Network, held).Close())
	return newSceneOn(t, disk, f.Network, asFollower, 1, func(c *replica.Config) { c.Fork = order })
}

// signedOrder returns order 1000 as its file has it. It keeps block 20.
func (f *settledFork) signedOrder() forks.Order {
	var ancestors []chain.Hash
	for _, b := range slices.Backward(f.chosen[:19]) {
		ancestors = append(ancestors, b.Hash())
	}
	order := forks.NewOrder(f.Charter, 1000, f.chosen[19].Certified, 0, ancestors)
	order.Order = f.SignOrder(f.OperatorKey, order.Order)
	return order
}

// Validator 0 has kept the abandoned branch. The chain has passed the settled height, or has not.
func TestANodeFollowsTheBranchOfTheNamedBlock(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, retention := range []time.Duration{time.Hour, 20 * time.Second} {
		for _, settled := range []uint64{30, 1000} {
			f := newSettledFork(t, func(p *chain.Params) { p.Retention.Duration = retention })
			f.goOnFrom20(t, settled)
			for _, held := range []int{0, 9, 15, 18, 19, 20, 29} {
				t.Run(fmt.Sprint(retention, " through ", settled, " from ", held), func(t *testing.T) {
					s := f.startNamed(t, f.chosen[:held], settled)
					s.forger = f.Validators[0].Key
					for _, b := range f.abandoned[9:20] {
						s.hear(0, &wire.Quorum{Proof: b.Proof()})
					}
					s.hear(0, &wire.Heartbeat{Height: 60})
					s.hear(1, &wire.Quorum{Proof: f.chosen[59].Proof()})
					s.serve(10*time.Second, f.keeper, f.honest, f.honest, f.honest)
					s.mustHoldWhole(f.chosen)
				})
			}
		}
	}
}

// The blocks above the named one were given up, so they follow from it. Validator 0 has kept them, and is the first to be asked.
func TestNoBlockThatWasGivenUpIsFetched(t *testing.T) {
	f := newSettledFork(t)
	lost := extend(f.Network, f.chosen[:20], 40, "lost")
	keeper := storeOf(t, vfs.NewMem(), f.Network, lost)
	f.goOnFrom20(t, 1000)
	s := f.startNamed(t, f.chosen[:20], 1000)
	s.hear(0, &wire.Quorum{Proof: lost[39].Proof()})
	s.hear(0, &wire.Heartbeat{Height: 40})
	s.serve(5*time.Second, keeper, keeper, keeper, keeper)
	if status := s.Status(); status.Height != 20 || status.Sync.Target > 20 || !status.OnChosenBranch {
		t.Fatalf("it is at height %d on its way to %d: %s", status.Height, status.Sync.Target, status.Reason)
	}
}

func TestNoBlockThatWasGivenUpIsFetchedWithoutItsCertificate(t *testing.T) {
	f := newSettledFork(t)
	keeper := uncertified{storeOf(t, vfs.NewMem(), f.Network, extend(f.Network, f.chosen[:20], 40, "lost")), 21}
	f.goOnFrom20(t, 1000)
	s := f.startNamed(t, f.chosen[:20], 1000)
	for range 60 {
		s.hear(0, &wire.Heartbeat{Height: 40})
		s.serve(time.Second, keeper, keeper, keeper, keeper)
	}
	if tip := s.store.Bounds().Tip.Height; tip != 20 {
		t.Errorf("it is at height %d", tip)
	}
}

func TestANodeStandsByItsBlocksOnlyOnceTheyAreKnownToBeChosen(t *testing.T) {
	f := newSettledFork(t)
	lost := extend(f.Network, f.chosen[:20], 25, "lost")
	f.goOnFrom20(t, 1000)
	for name, c := range map[string]struct {
		held []chain.Block
		want bool
	}{
		"no block": {nil, true}, "the named block's parent": {f.chosen[:19], true}, "the named block": {f.chosen[:20], true},
		"a block of the era": {f.chosen[:21], true}, "chosen blocks further below": {f.chosen[:15], false},
		"abandoned blocks further below": {f.abandoned[:15], false}, "blocks that were given up": {lost, false},
	} {
		if s := f.startNamed(t, c.held, 1000); s.Status().OnChosenBranch != c.want {
			t.Errorf("with %s it says: %s", name, s.Status().Reason)
		}
	}
	s := f.startNamed(t, f.chosen[:15], 1000)
	s.hear(1, &wire.Heartbeat{Height: 60})
	if s.serve(10*time.Second, f.honest, f.honest, f.honest, f.honest); !s.Status().OnChosenBranch {
		t.Errorf("with the headers between it says: %s", s.Status().Reason)
	}
}

func TestANodeThatLacksTheOrderTakesNoBlockOfItsEraAndSaysSo(t *testing.T) {
	f := newSettledFork(t)
	f.goOnFrom20(t, 1000)
	s := newSceneOn(t, vfs.NewMem(), f.Network, asFollower, 1, func(*replica.Config) {})
	s.hear(1, &wire.Quorum{Proof: f.chosen[59].Proof()})
	s.hear(1, &wire.Heartbeat{Height: 60})
	s.serve(10*time.Second, f.honest, f.honest, f.honest, f.honest)
	if status := s.Status(); status.Height > 20 || status.OnChosenBranch || !strings.Contains(status.Reason, "order 1000, which this node lacks") {
		t.Errorf("at height %d it says: %s", status.Height, status.Reason)
	}
}

func TestANodeThatLacksTheOrderIsPassedItAndFollowsTheChain(t *testing.T) {
	f := newSettledFork(t)
	f.goOnFrom20(t, 1000)
	key, informed := f.Validators[1].Key, f.startWith(t, f.chosen, f.signedOrder())
	informed.sent[key] = nil
	informed.Connected(wire.Contact{Key: key})
	s := f.startWith(t, nil, forks.Order{})
	s.Receive(key, informed.sent[key][0])
	_, err := s.Advance()
	superseded, ok := errors.AsType[*forks.Superseded](err)
	if !ok {
		t.Fatalf("after a session's first message it says: %v", err)
	}
	s = f.startWith(t, nil, superseded.By)
	s.hear(1, &wire.Quorum{Proof: f.chosen[59].Proof()})
	s.hear(1, &wire.Heartbeat{Height: 60})
	s.serve(10*time.Second, f.honest, f.honest, f.honest, f.honest)
	s.mustHoldWhole(f.chosen)
}

func TestANodeSetsOutForTheNamedBlockUnprompted(t *testing.T) {
	s := newSettledFork(t).startNamed(t, nil, 1000)
	if s.wait(0); s.Status().Sync.Target != 20 {
		t.Errorf("it is on its way to %d", s.Status().Sync.Target)
	}
}

// The archive has nine blocks, and those from 11 to 25 in its reserve, beside some of the other branch. Its twin is down.
// Its peers have pruned most of those, and soon prune the next ones too.
func TestAnOrderCostsAnArchiveNoBlockThatFollowsItsReserve(t *testing.T) {
	f := newSettledFork(t, func(p *chain.Params) { p.Retention.Duration = 20 * time.Second })
	f.Era = 30
	f.chosen = extend(f.Network, f.chosen, 120, "chosen")
	disk, twin := vfs.NewMem(), chaintest.Key("twin").Public()
	own := storeOf(t, disk, f.Network, f.chosen[:9])
	must(t, errors.Join(own.Reserve(f.chosen[10:25]...), own.Reserve(f.abandoned[25:]...), own.Close()))
	s := newSceneOn(t, disk, f.Network, asFollower, 1, func(c *replica.Config) {
		c.Archive, c.Twins, c.Contacts = true, []chain.PublicKey{twin}, []wire.Contact{{Key: twin}}
		for _, v := range f.Validators {
			c.Contacts = append(c.Contacts, wire.Contact{Key: v.Key})
		}
		c.Fork = f.order(30, 30)
	})
	peer := storeOf(t, vfs.NewMem(), f.Network, f.chosen[:54])
	for _, b := range f.chosen[54:] {
		must(t, errors.Join(peer.Commit(b), peer.Prune()))
		s.hear(0, &wire.Quorum{Proof: b.Proof()})
		s.serve(time.Second, peer, peer, peer, peer)
	}
	s.serve(timing.ArchivePatience+time.Minute, peer, peer, peer, peer)
	if gaps, _, err := s.store.Gaps(1); err != nil || !slices.Equal(gaps, []store.Span{{Low: 10, High: 10}}) {
		t.Errorf("its gaps are %v: %v", gaps, err)
	}
	s.mustHoldWhole(f.chosen[10:])
}
