package swarm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// underLargeBlocks is [newFollower] on a chain whose blocks may be large.
func underLargeBlocks(t *testing.T, neighbours ...string) *rig {
	r := newFollower(t, neighbours...)
	r.env.Charter = chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = 64 }).Charter
	return r
}

// addBacklog has the follower lack 24 further slices.
func (r *rig) addBacklog() {
	for i := range 3 {
		r.lacking = append(r.lacking, newRow(chain.RowRef{Size: 2<<20 + i}))
	}
}

func TestAFollowerWithABacklogAsksForMoreAndGathersItsClaims(t *testing.T) {
	r := underLargeBlocks(t, "a", "b")
	r.addBacklog()
	r.hear("a", claimOf(0b111))
	first := r.asked("a")
	r.hear("a", sliceOf(threeSlices, first))
	wants := take[*wire.WantSlice](r, r.peer("a").Key)
	if len(wants) != 2 || r.shown("b") != 1<<first.Index {
		t.Fatalf("it has asked for %d more, or has not named the first at once", len(wants))
	}
	if r.hear("a", sliceOf(threeSlices, *wants[0])); r.shown("b") != 0 {
		t.Error("it has named the second at once")
	}
	if r.wait(gatherFor); r.shown("b") != 1<<wants[0].Index {
		t.Error("it has not named the second")
	}
}

// Two neighbours claim the row, and their answers have taken 0.5 s. A gateway's have been quick, or as slow.
func TestAFollowerHedgesOnlyIfAGatewayShowsThatItIsNotSlowItself(t *testing.T) {
	for took, want := range map[time.Duration]bool{20 * time.Millisecond: true, 400 * time.Millisecond: false} {
		r := underLargeBlocks(t, "a", "b")
		r.fetcher.usual = 500 * time.Millisecond
		for _, m := range r.members.all {
			if m.took = r.fetcher.usual; m.isGateway() {
				m.took = took
			}
		}
		r.hear("a", claimOf(0b001))
		r.hear("b", claimOf(0b001))
		r.asked("a")
		if hedges := len(take[*wire.WantSlice](r, r.peer("b").Key)) > 0; hedges != want {
			t.Errorf("a gateway takes %v, and it hedges: %t", took, hedges)
		}
	}
}

func TestAStarvedFollowerLeavesAGatewayWhatANeighbourSendsAsSoon(t *testing.T) {
	for took, want := range map[time.Duration]int{10 * time.Millisecond: 1, 40 * time.Millisecond: 0} {
		r := underLargeBlocks(t, "a")
		gateway := r.members.get(network.Validators[0].Key)
		r.fallback.starve(r.env.Now())
		r.hear("a", claimOf(0b111))
		r.hear("a", sliceOf(threeSlices, r.asked("a")))
		r.members.get(r.peer("a").Key).took, gateway.took = 50*time.Millisecond, took
		if err := r.Receive(gateway.Peer, claimOf(0b111)); err != nil {
			t.Fatal(err)
		}
		if r.wait(0); len(take[*wire.WantSlice](r, gateway.Key)) != want {
			t.Errorf("a gateway that takes %v is not asked for %d slices", took, want)
		}
	}
}

func TestAGatewaysSeedsDoNotKeepAFollowerFromBeingStarved(t *testing.T) {
	r := underLargeBlocks(t, "a")
	gateway, wait := r.members.get(network.Validators[0].Key), timing.SliceWait(sliceSize(threeSlices.Ref()))
	r.wait(wait)
	if err := r.Receive(gateway.Peer, claimOf(0b001)); err != nil {
		t.Fatal(err)
	}
	r.wait(0)
	if err := r.Receive(gateway.Peer, sliceOf(threeSlices, *take[*wire.WantSlice](r, gateway.Key)[0])); err != nil {
		t.Fatal(err)
	}
	if r.wait(wait + 2*time.Millisecond); r.Reach() != 0 || !r.fallback.isStarved(r.env.Now()) {
		t.Error("it is not starved, or sync is not held off")
	}
}

// A slice needs some 60 ms to reach two of a gateway's ten followers, among 80.
func TestFewOfALargeRegionsValidatorsShowASliceBeforeItCanHaveSpread(t *testing.T) {
	r, _ := newGateway(t, 10, wire.Pull{From: wire.Gateway})
	s := &r.rows[threeSlices.Ref()].seeds[0]
	var delays []time.Duration
	for rank := range 24 {
		delay, _ := r.seeder.delay(s, rank, 24, 10)
		delays = append(delays, delay)
	}
	if slices.Sort(delays); delays[1] != 0 || delays[2] < 60*time.Millisecond || delays[23] > 400*time.Millisecond {
		t.Errorf("the delays are %v", delays)
	}
}

func TestALateTurnWaitsWhileEarlierSlicesSpread(t *testing.T) {
	r, _ := newGateway(t, 10, wire.Pull{From: wire.Gateway})
	const wait = 200 * time.Millisecond
	to := &r.rows[threeSlices.Ref()].seeds[2].to[nearby]
	*to = showing{nextAt: r.env.Now().Add(wait), yields: wait}
	isShown := func() bool { return len(to.shown) > 0 }
	r.wait(wait / 2)
	for i := range witnesses {
		r.hear(fmt.Sprint("f", i), claimOf(0b001))
	}
	if r.wait(wait - time.Millisecond); isShown() {
		t.Error("it is shown while another slice spreads")
	}
	if r.wait(time.Millisecond); !isShown() {
		t.Error("it is not shown once that has ended")
	}
}
