package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

func TestStormsWithNewDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	ranges := []uint64{0, currentSeeds, 0, currentSeeds, currentSeeds, 0, charterSeeds, charterSeeds + currentSeeds}
	s := runSeeds(t, *seedCount/40, func(i uint64) uint64 { return joinSeeds + ranges[i%uint64(len(ranges))] + *firstSeed + i })
	t.Log(s)
	for _, kind := range []string{"base taken", "base without older headers", "votes while filling", "read below the base"} {
		if s.runs >= 50 && s.reached[kind] == 0 {
			t.Errorf("no run reached %q", kind)
		}
	}
}

func TestAppendersRaceOnNewDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	s := runSeeds(t, *recordRuns/4, func(i uint64) uint64 { return joinSeeds + currentSeeds + recordSeeds + *firstSeed + i })
	mustReach(t, s, "base taken", "record saved", "record found by number")
}

// No quorum is left without the two, and no block that they have yet tells how far the log has come.
func TestNewValidatorsVoteForRecordsWhileTheyFill(t *testing.T) {
	t.Parallel()
	s := slowToFill(4, 0)
	s.records = recordsPlan{isPlanned: true, isOrdered: true}
	stage(t, s, func(w *world) {
		w.awaitState(3*time.Minute, replica.Live, w.nodes...)
		awaitRecords := func(limit time.Duration) {
			want := w.coverage["record saved"] + 10
			w.await(limit, func() error { return unless(w.coverage["record saved"] >= want, "too few records are saved") })
		}
		awaitRecords(time.Minute)
		w.loseStores(w.nodes[:2]...)
		w.awaitState(30*time.Second, replica.Filling, w.nodes[:2]...)
		awaitRecords(30 * time.Second)
		w.awaitState(0, replica.Filling, w.nodes[:2]...)
		w.awaitState(10*time.Minute, replica.Live, w.nodes[:2]...)
		w.calm()
	}, "base taken", "record found by number")
}

func (w *world) loseStores(nodes ...*node) {
	for _, n := range nodes {
		n.process.kill(time.Second)
		w.after(time.Millisecond, func() { check(n.disk.RemoveAll(storeDir)) })
		n.found, n.lostData = audit.EmptyDisk, true
	}
	w.run(500 * time.Millisecond)
}

// slowToFill has a past that takes an empty node over a minute to fetch.
func slowToFill(validators, followers int, absent ...int) scenario {
	s := plain(1, validators, followers)
	s.version, s.history, s.fullBlobs, s.bandwidth, s.codec = chain.CurrentVersion, 150, 3, 1_000_000, false
	for _, id := range absent {
		s.absent.Add(id)
	}
	return s
}

func (n *node) isIn(state replica.State) bool {
	return n.up() && n.process.replica.Status().State == state
}

func (w *world) awaitState(limit time.Duration, state replica.State, nodes ...*node) {
	w.await(limit, func() error {
		return unless(!slices.ContainsFunc(nodes, func(n *node) bool { return !n.isIn(state) }), fmt.Sprint(nodes, " are not all ", state))
	})
}

// Their signing records are intact, and no quorum is left that could tell them where the tip is.
func TestHalfTheValidatorsLoseTheirStoresAndVoteLongBeforeTheyAreFull(t *testing.T) {
	t.Parallel()
	stage(t, slowToFill(4, 1, 4), func(w *world) {
		w.nodes[4].left = true
		w.awaitState(3*time.Minute, replica.Live, w.nodes[:4]...)
		w.loseStores(w.nodes[:2]...)
		stalled := w.witness.height
		w.await(30*time.Second, func() error { return unless(w.witness.height > stalled+3, "the chain stands still") })
		w.awaitState(5*time.Second, replica.Filling, w.nodes[:2]...)
		w.awaitState(10*time.Minute, replica.Live, w.nodes[:2]...)
		w.calm()
	}, "base taken", "votes while filling")
}

func TestANewNodeFillsNewestFirstButForWhatAReaderWants(t *testing.T) {
	t.Parallel()
	stage(t, slowToFill(4, 1, 4), func(w *world) {
		w.clients.quiet = true
		joiner := w.nodes[4]
		w.awaitState(20*time.Second, replica.Filling, joiner)
		p := joiner.process
		isHeld := func(height uint64) bool { return p.store.FirstHeld(height) == height }
		w.await(time.Minute, func() error { return unless(p.store.Bounds().Whole() < 130, "the newest blocks do not come") })
		gaps, _, err := p.store.Gaps(1) // The clients' reads have brought a few older ones.
		if left := p.replica.Status().Sync.Filling; err != nil || left.Blocks < 80 || left.Bytes < left.Blocks*chain.MaxBlobSize || left.Remaining < 10*time.Second {
			t.Fatalf("it lacks %v, and has %+v left: %v", gaps, left, err)
		}
		wanted := gaps[0].Low
		p.do(func() { p.replica.Repair(wanted) })
		w.await(time.Minute, func() error { return unless(isHeld(wanted), "the block that is asked for does not come") })
		if whole := p.store.Bounds().Whole(); whole < 80 {
			t.Errorf("block %d was asked for, and came only when all from %d had", wanted, whole)
		}
		w.awaitState(10*time.Minute, replica.Live, joiner)
		w.calm()
	}, "base taken")
}

// The new follower can at first reach only one that has been cut off for long, which shows it what a liar would.
func TestAnOldBaseIsReplaced(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 2)
	s.history = 150
	s.absent.Add(5)
	result := play(s, nil, func(w *world) {
		stale, joiner := w.nodes[4], w.nodes[5]
		w.clients.quiet, joiner.left = true, true
		joiner.contacts = append(w.contactsOf(stale), stale.contact)
		w.awaitState(20*time.Second, replica.Live, stale)
		w.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool { return from.validates() != to.validates() }}}
		w.run(150 * time.Second)
		joiner.left = false
		joiner.start(nil)
		w.await(time.Minute, func() error { return unless(joiner.tip() == stale.tip(), "the old block is not taken") })
		w.calm()
	})
	if result.Err != nil || result.Coverage["base taken"] != 2 {
		t.Errorf("%d bases were taken: %v", result.Coverage["base taken"], result.Err)
	}
}

func TestACharterCountsANewcomerOnlyOnceItIsFull(t *testing.T) {
	t.Parallel()
	s := slowToFill(4, 1, 4)
	s.reforms = []string{"one replaced"}
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		newcomer := w.nodes[4]
		w.awaitState(20*time.Second, replica.Filling, newcomer)
		w.assembly.convene(s.reforms[0])
		began := w.now
		w.await(10*time.Minute, func() error { return unless(w.chain.NewestCharter().Number > 0, "no charter is announced") })
		if newcomer.process.store.Bounds().IsFilling() || w.now-began < 30*time.Second { // The approvals take 10 s.
			t.Errorf("the charter is announced after %v, and the newcomer has %+v", w.now-began, newcomer.process.store.Bounds())
		}
		w.calm()
	}, "base taken")
}

// A consent lasts for a whole window, so it may name a block far below the headers that a base has.
func TestANewValidatorOutlivesAProposalThatNamesAMissingHeader(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 0)
	s.version, s.history, s.retention, s.bandwidth, s.codec, s.reforms = chain.CurrentVersion, longHistory, 2*time.Hour, 10_000_000, false, []string{"operator"}
	s.absent.Add(3)
	stage(t, s, func(w *world) {
		joiner := w.nodes[3]
		w.clients.quiet, w.assembly.consentAge = true, longHistory-10
		for w.now < time.Minute && !(joiner.up() && joiner.tip() > 0) {
			w.run(time.Millisecond)
		}
		joiner.workLate = 20 * time.Second
		w.awaitState(30*time.Second, replica.Filling, joiner)
		p := joiner.process
		w.assembly.convene(s.reforms[0])
		w.await(time.Minute, func() error {
			return unless(p.dead || len(p.replica.Status().Charters.Agenda) > 0, "it has no proposal on record")
		})
		if p.dead || p.store.Bounds().Unlinked.High < 10 {
			t.Fatalf("at %v it has stopped (%t), or has got the header first: %v", w.now, p.dead, w.failures)
		}
		w.await(time.Minute, func() error { return unless(w.chain.NewestCharter().Number > 0, "no charter is announced") })
		joiner.workLate = 0
		w.awaitState(10*time.Minute, replica.Live, joiner)
		w.calm()
	}, "base without older headers")
}

// The operator gives up the blocks above the one at which the nodes wait, so they must not wait at block 0.
func TestNewNodesFetchWhatThereIsWhileNoPeerHasTheirBase(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 1)
	s.history, s.absent = 150, chain.Set{0}
	stage(t, s, func(w *world) {
		holder, joiners, follower := w.nodes[0], w.nodes[1:4], w.nodes[4]
		w.clients.quiet = true
		w.awaitState(20*time.Second, replica.Live, w.nodes...)
		last := follower.tip()
		follower.process.kill(time.Hour)
		w.run(5 * time.Second)
		w.loseStores(joiners...)
		for _, n := range joiners {
			n.workLate = time.Second
		}
		w.until("they know of the tip", func() bool {
			return !slices.ContainsFunc(joiners, func(n *node) bool { return !n.up() || n.process.replica.Status().Sync.Target <= last })
		})
		holder.process.kill(time.Hour)
		follower.start(nil)
		for _, n := range joiners {
			if n.workLate = 0; n.tip() > 0 {
				w.fail("%s has its base", n)
			}
		}
		w.await(time.Minute, func() error {
			return unless(!slices.ContainsFunc(joiners, func(n *node) bool { return n.tip() < last }), "they lack the follower's blocks")
		})
		w.calm()
	})
}
