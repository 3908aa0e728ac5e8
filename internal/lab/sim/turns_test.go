package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

var freezeEvery = flag.Duration("freeze-every", 5*time.Second, "TestAFrozenProposerCostsLittle: how often one freezes")

// The proposer of the moment freezes, at any step of its round. It takes -tidewater, -tidewater-seconds and -tidewater-seed too.
// The limits are a little above what the test measures.
func TestAFrozenProposerCostsLittle(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := onLimitedMachines(*tidewaterValidators, 20)
	s.seed, s.pace, s.clockBound, s.retention = *tidewaterSeed, chain.Eager, 500*time.Millisecond, 20*time.Second
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.inFiveRegions()
		for _, n := range w.nodes {
			n.skew = 0
		}
		w.run(12 * time.Second)
		from, length := w.witness.height, time.Duration(*tidewaterSeconds)*time.Second
		for at := time.Second; at < length; at += *freezeEvery {
			w.after(at+w.fate.between(0, time.Second), func() {
				w.nodes[w.witness.order(w.witness.height+1).Proposer(0)].process.pause(*freezeEvery / 2)
			})
		}
		var waits []time.Duration
		for _, p := range w.postAsTidewater(*tidewaterSeed, 3, length) {
			if waits = append(waits, p.wait()); p.wait() > 1300*time.Millisecond {
				t.Logf("a post waited %v: %s", p.wait(), describeStages([]timedPost{p}))
			}
		}
		var lost int
		var gap time.Duration
		for h := from + 1; h <= w.witness.height; h++ {
			header := w.witness.headers[h]
			if since := header.Time.Sub(w.witness.headers[h-1].Time); since > 1200*time.Millisecond {
				t.Logf("block %d of round %d, with %d blobs, came after %v", h, header.Round, len(header.Blobs), since)
			}
			lost, gap = lost+header.Round, max(gap, header.Time.Sub(w.witness.headers[h-1].Time))
		}
		got := figuresOf(waits)
		if t.Logf("%d posts: %v; %d rounds lost; longest gap %v", len(waits), got, lost, gap); lost == 0 || got.p99 > 2*time.Second || gap > 2*time.Second {
			t.Error("want some lost rounds, and a p99 and a gap of 2 s at most")
		}
	})
}

// The order takes three headers to find that a validator is silent, and applies that three heights later.
func TestKilledValidatorsCostOnlyTheirOwnRoundsOfAFewHeights(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := onLimitedMachines(*tidewaterValidators, 5)
	s.seed, s.pace, s.clockBound, s.retention = *tidewaterSeed, chain.Eager, 500*time.Millisecond, 20*time.Second
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.inFiveRegions()
		for _, n := range w.nodes {
			n.skew = 0
		}
		w.run(3 * time.Second)
		var tip uint64
		w.after(2*time.Second+w.fate.between(0, time.Second), func() {
			tip = w.witness.height
			for _, n := range shuffled(w.fate, w.validators())[:(len(w.powers)-1)/3] {
				n.process.kill(time.Hour)
			}
		})
		w.postAsTidewater(*tidewaterSeed, 4.2, 14*time.Second)
		reader, lost := w.running()[0].process.store, 0
		for h := tip + 1; h <= reader.Bounds().Tip.Height; h++ {
			for round := range must(reader.Proof(h)).Certificate.Round {
				// The dead may have signed at the height after the tip, so the two headers after it can list them.
				if lost++; w.nodes[w.witness.order(h).Proposer(round)].up() || h > tip+2+5 {
					t.Errorf("round %d/%d was lost, after a kill at height %d", h, round, tip+1)
				}
			}
		}
		t.Logf("%d rounds were lost", lost)
	})
}
