package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// Three validators of four, the fewest that are a quorum, are restored. A follower has the chain, and the operator recovers them.
func TestValidatorsThatAreRestoredByTheRunbookSignNothingTwice(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const seeds = 12
	twice := 0
	for seed := range uint64(seeds) {
		result := stage(t, plain(seed+1, 4, 1), func(w *world) {
			follower := w.nodes[4]
			w.run(4 * time.Second)
			for _, n := range w.nodes[:3] {
				n.backup = synced(n.disk)
			}
			w.run(10 * time.Second)
			// The validators fail within a few seconds of each other, and not in one instant.
			w.nodes[3].process.kill(time.Hour)
			w.nodes[2].process.kill(time.Hour)
			w.clients.quiet = true
			w.run(3 * time.Second)
			w.nodes[1].process.kill(time.Hour)
			w.nodes[0].process.kill(time.Hour)
			w.run(5 * time.Second)
			restore := func(n *node) {
				n.disk, n.found, n.forgot = synced(n.backup), audit.OldDisk, true
				n.start(nil)
			}
			restore(w.nodes[0])
			restore(w.nodes[1])
			w.until("step 3", func() bool { return w.nodes[0].tip() == follower.tip() && w.nodes[1].tip() == follower.tip() })
			restore(w.nodes[2])
			goal := follower.tip() + 3
			w.run(10 * time.Second)
			w.hearTheAbsent(w.nodes[3])
			for _, n := range w.nodes[:3] {
				w.run(10 * time.Second)
				n.process.recoverWithout(w.down())
			}
			w.until("the chain goes on", func() bool { return follower.tip() >= goal })
		})
		if result.Coverage["charged to f: a second signature"] > 0 {
			twice++
		}
	}
	if twice > 0 {
		t.Errorf("a validator signed two different things for one position in %d of %d runs", twice, seeds)
	}
}

// The wiped validator reaches only a liar that shows nothing, and a validator that has been cut off for ten blocks.
func TestAWipedValidatorReliesOnNoFloorFromALiarAndALaggard(t *testing.T) {
	s := plain(1, 4, 0)
	s.liars[3] = []string{"bad memory", "silence", "withheld blobs"}
	stage(t, s, func(w *world) {
		ahead, behind, wiped := w.nodes[0], w.nodes[1], w.nodes[2]
		w.clients.quiet = true
		w.plot.camps = []bool{false, true, false, false}
		w.run(3 * time.Second)
		cutOff := behind
		w.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool { return from == cutOff || to == cutOff }}}
		w.until("ten more blocks", func() bool { return wiped.tip() > behind.tip()+10 })
		cutOff, w.plot.camps[wiped.id] = ahead, true
		w.outage.victims.Add(wiped.id)
		w.loseDisk(wiped.process, audit.EmptyDisk)
		log, _, err := wiped.openLog(wiped.disk, wiped.memory) // It gets a mark, since the wait of its start would hide a wrong count of witnesses.
		check(err)
		check(errors.Join(log.Prove(), log.Close()))
		w.until("it has a floor", func() bool { return w.coverage[replica.FloorRaised.String()] > 0 })
		if floor := wiped.process.replica.Status().Floor; floor >= ahead.tip() {
			t.Errorf("the scenario did not hide the chain: the floor is at %d", floor)
		}
	})
}
