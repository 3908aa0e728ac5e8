package sim

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
)

var recordRuns = flag.Uint64("records", max(defaultSeeds/20, 20), "how many seeds each test of racing appenders runs; those with orders print the trace of a single one")

func mustReach(t *testing.T, s survey, kinds ...string) {
	t.Helper()
	for _, kind := range kinds {
		if t.Logf("%d of %d runs reached %q, %d times", s.reached[kind], s.runs, kind, s.counts[kind]); s.reached[kind] == 0 && s.runs >= 20 {
			t.Error("that is too few")
		}
	}
}

// It plays a part of each range of seeds with [recordSeeds]. TestReplay takes them too.
func TestSeedsWithRacingAppenders(t *testing.T) {
	count := *recordRuns
	if testing.Short() {
		count = 4
	}
	ranges := []uint64{0, 0, 0, charterSeeds, 0, 0, 0, 0, signerSeeds, 0, 0, 0, 0, 0, 0, hardCharterSeeds, 0}
	s := runSeeds(t, count, func(i uint64) uint64 {
		return ranges[i%uint64(len(ranges))] + currentSeeds + recordSeeds + *firstSeed + i
	})
	mustReach(t, s, "epoch opened", "record saved", "records share a block", "appender fenced", "record found by number", "lie: false records")
	if count >= 100 {
		mustReach(t, s, "record repeated", "other bytes refused", "record behind a gap given up", "record after its predecessor has expired")
	}
}

func TestLiesAboutRecordsCostOnlyTheLiarsRounds(t *testing.T) {
	t.Parallel()
	// A header with true positions and a false number is the rarest of those lies, so the seeds go on until it has been told a few times.
	for seed, renumbered := uint64(0), 0; seed < 4 || renumbered < 3; seed++ {
		if seed == 60 {
			t.Fatalf("only %d records were renumbered", renumbered)
		}
		s := plain(seed+1, 4, 1)
		s.version, s.records, s.liars[1] = chain.CurrentVersion, recordsPlan{isPlanned: true, isOrdered: true}, []string{"false records", "replayed records"}
		stage(t, s, func(w *world) {
			w.run(time.Minute)
			w.calm()
			renumbered += w.coverage["record renumbered"]
		}, "lie: false records", "record saved", "appender fenced")
	}
}

// Nobody appends for longer than any node holds a block. Then all restart, a validator and the follower on empty disks.
func TestThePositionsOutliveTheRetentionAndEveryNodesMemory(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 1)
	s.version, s.retention, s.records = chain.CurrentVersion, 5*time.Second, recordsPlan{isPlanned: true, isOrdered: true, rest: time.Minute}
	stage(t, s, func(w *world) {
		w.until("some records are saved", func() bool { return w.coverage["record saved"] > 3 })
		w.appenders.restBefore(w.now + s.records.rest)
		w.run(40 * time.Second)
		for _, n := range w.nodes[:3] {
			n.process.kill(time.Second)
		}
		for _, n := range w.nodes[3:] {
			w.swapDisk(n.process, audit.EmptyDisk)
		}
		w.run(20 * time.Second)
		w.calm()
	}, "record after its predecessor has expired")
}

// playWithOrders has the appenders race while a script gives orders. Then the primary must save records again.
func playWithOrders(s scenario, script func(*ledger)) (string, Result) {
	s.version, s.records = chain.CurrentVersion, recordsPlan{isPlanned: true, isOrdered: true}
	run := func(w *world) {
		l := newLedger(w)
		w.appenders.ledger.blocks = func(height uint64) (*chain.Header, chain.Era) {
			if height == 0 || height > l.height() {
				return nil, 0
			}
			return l.blocks[height-1].Header, l.blocks[height-1].Certificate.Era
		}
		script(l)
		w.healed = true
		for deadline := w.now + recovery; !w.isOver() && w.appenders.unsettled() != nil; l.watch(w.interval / 4) {
			if w.now > deadline {
				w.fail("%v\n%s", w.appenders.unsettled(), w.statuses())
			}
		}
		w.witness.audit = audit.New(w.chain.Genesis) // It has seen blocks that were given up.
	}
	if *recordRuns == 1 {
		return fmt.Sprint("seed ", s.seed), play(s, os.Stdout, run)
	}
	return fmt.Sprint("seed ", s.seed), play(s, nil, run)
}

// Each order gives up some blocks that every node has. A few nodes lose their stores, and the others rewind.
func TestAppendersRaceAcrossRollbacks(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	s := playRuns(t, max(*recordRuns/4, min(*recordRuns, 20)), func(i uint64) (string, Result) {
		s, d := plain(*firstSeed+i, 4, 2), newDice(*firstSeed+i, 67)
		s.pace, s.retention = oneOf(d, chain.Steady, chain.Eager), oneOf(d, 10*time.Second, time.Hour)
		return playWithOrders(s, func(l *ledger) {
			r := &restorer{ledger: l, dice: d}
			for range 1 + d.IntN(3) {
				r.grow(4 + d.Uint64N(25))
				r.rollBack(d.Uint64N(7))
				r.revive()
			}
		})
	})
	mustReach(t, s, "record rolled back", "appender fenced", "record saved")
}

// rollBack gives up so many blocks, if they are in the window.
func (r *restorer) rollBack(depth uint64) {
	if r.watch(0); r.isOver() {
		return
	}
	kept := max(r.height(), depth+1) - depth
	for _, n := range r.running() {
		r.earliest = max(r.earliest, n.process.store.Bounds().Earliest)
	}
	kept = max(kept, r.earliest)
	keeper := slices.MaxFunc(r.running(), func(a, b *node) int { return int(a.tip()) - int(b.tip()) })
	for _, n := range r.nodes {
		if n.up() {
			n.process.kill(r.between(time.Millisecond, time.Second))
		}
	}
	r.run(0)
	r.giveUpAbove(kept)
	for _, n := range r.nodes {
		if n.order = r.last; n != keeper && r.chance(0.2) {
			r.moveStoreAway(n)
			continue
		}
		s := must(n.openStore(n.disk))
		var err error
		if s.Bounds().Tip.Height > kept {
			err = s.Rewind(kept)
		}
		check(errors.Join(err, s.Close()))
	}
}

func TestAppendersRaceAcrossRestores(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	s := playRuns(t, max(*recordRuns/10, 1), func(i uint64) (string, Result) {
		s, d := reforming(*firstSeed+i, "one added", 2), newDice(*firstSeed+i, 46)
		return playWithOrders(s, func(l *ledger) { (&restorer{ledger: l, dice: d}).play() })
	})
	mustReach(t, s, "restored", "record saved")
}
