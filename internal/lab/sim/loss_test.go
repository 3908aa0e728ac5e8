package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
)

var lossRate = flag.Float64("loss", 0.01, "the share of packets between regions that TestLostPacketsCostABareQuorumLittle loses")

// Every vote is needed, and TCP takes two round trips and 200 ms to repeat one. It takes -tidewater and its other flags too.
func TestLostPacketsCostABareQuorumLittle(t *testing.T) {
	t.Parallel()
	bug := known.Sometimes(t, 680, "after its seal, on average")
	s := asMeasured(onLimitedMachines(*tidewaterValidators, 10))
	s.seed, s.pace, s.clockBound, s.retention, s.packetLoss = *tidewaterSeed, chain.Eager, 500*time.Millisecond, 20*time.Second, *lossRate
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.inFiveRegions()
		for _, n := range w.nodes {
			n.skew = 0
		}
		w.run(3 * time.Second)
		for _, n := range w.validators()[:(len(w.powers)-1)/3] {
			n.process.kill(time.Hour)
		}
		w.run(5 * time.Second)
		from, helped := w.witness.height, w.coverage["helped"]
		posts := w.postAsTidewater(*tidewaterSeed, 3, time.Duration(*tidewaterSeconds)*time.Second/2)
		var waits []time.Duration
		for _, p := range posts {
			waits = append(waits, p.wait())
		}
		got := figuresOf(waits)
		t.Logf("%d posts in %d blocks, with %d repairs: %v; %s", len(posts), w.witness.height-from, w.coverage["helped"]-helped, got, describeStages(posts))
		var voting time.Duration
		for _, p := range posts {
			voting += (p.reached[receiptGiven] - p.reached[blockSealed]) / time.Duration(len(posts))
		}
		if voting > 850*time.Millisecond { // It takes about a second if no neighbour helps.
			t.Fatalf("the votes take %v", voting)
		}
		if voting > 700*time.Millisecond {
			bug.Errorf("a post is saved %v after its seal, on average", voting)
		}
	})
}
