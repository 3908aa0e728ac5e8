package replica_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/store"
)

// settledFork is two branches that share nine blocks. The operator has abandoned the one that ends at height 30.
type settledFork struct {
	*chaintest.Network
	chosen, abandoned []chain.Block
	honest, keeper    *store.Store // with the one and with the other
}

func newSettledFork(t *testing.T, adjust ...func(*chain.Params)) *settledFork {
	f := &settledFork{Network: chaintest.New(4, adjust...)}
	f.chosen = extend(f.Network, nil, 60, "chosen")
	f.abandoned = extend(f.Network, f.chosen[:9], 30, "abandoned")
	f.honest, f.keeper = storeOf(t, vfs.NewMem(), f.Network, f.chosen), storeOf(t, vfs.NewMem(), f.Network, f.abandoned)
	return f
}

// start returns a follower that holds some blocks, and has been told of the fork.
func (f *settledFork) start(t *testing.T, disk vfs.FS, held []chain.Block) *scene {
	must(t, storeOf(t, disk, f.Network, held).Close())
	return newSceneOn(t, disk, f.Network, asFollower, 1, func(c *replica.Config) { c.Fork.Settled = uint64(len(f.abandoned)) })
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
		s := f.start(t, vfs.NewMem(), f.abandoned[:held])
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

// startNamed returns a follower under an order that names block 20 of the chosen branch.
func (f *settledFork) startNamed(t *testing.T, held []chain.Block, settled uint64) *scene {
	disk := vfs.NewMem()
	must(t, storeOf(t, disk, f.Network, held).Close())
	return newSceneOn(t, disk, f.Network, asFollower, 1, func(c *replica.Config) { c.Fork.Settled, c.Fork.Chosen = settled, f.chosen[19].Certified })
}

// Validator 0 has kept the abandoned branch. The chain has passed the settled height, or has not.
func TestANodeFollowsTheBranchOfTheNamedBlock(t *testing.T) {
	for _, retention := range []time.Duration{time.Hour, 20 * time.Second} {
		f := newSettledFork(t, func(p *chain.Params) { p.Retention.Duration = retention })
		for _, settled := range []uint64{30, 1000} {
			for _, held := range []int{0, 9, 15, 18, 19, 20, 29} {
				t.Run(fmt.Sprint(retention, " through ", settled, " from ", held), func(t *testing.T) {
					if retention == time.Hour && settled == 1000 && held == 20 {
						if known.Open(t, 35, "block 21") {
							return
						}
					}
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
