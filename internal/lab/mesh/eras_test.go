package mesh

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store"
)

// A liar sends every statement of the abandoned branch again, just before each height is decided anew.
func TestReplayedStatementsOfTheAbandonedBranchStallAndAccuseNobody(t *testing.T) {
	w, _ := givenUp(t)
	var old []chain.Statement
	for _, s := range w.signed {
		old = append(old, s)
	}
	slices.SortFunc(old, func(a, b chain.Statement) int { return cmp.Or(a.Compare(b.Position), a.Signer-b.Signer) })
	w.nameTheLastBlockOf(0)
	w.start(0, 1, 2)
	w.connect(0, 1, 2, 3)
	for tip := w.tip(0); tip < 10; tip = w.tip(0) {
		for _, s := range old {
			if s.Height > tip && s.Height <= tip+2 {
				w.send(3, &wire.Votes{Votes: []chain.Statement{s}}, 0, 1, 2)
			}
		}
		w.await("the next block", func() bool { return w.tip(0) > tip })
	}
	for id, n := range w.machines[:3] {
		if n.has(replica.Equivocation) || n.err != nil {
			t.Errorf("validator %d accuses another, or has stopped: %v", id, n.err)
		}
	}
}

// Two validators started at each height of the abandoned branch. A liar shows their loss notices when the chain comes there again.
func TestReplayedLossNoticesOfTheAbandonedBranchHaveNobodySkip(t *testing.T) {
	w, _ := givenUp(t)
	w.nameTheLastBlockOf(0)
	w.start(0, 1, 2)
	w.connect(0, 1, 2, 3)
	for tip := w.tip(0); tip < 12; tip = w.tip(0) {
		w.send(3, &wire.LossNotices{LossNotices: []wire.LossNotice{w.signLossNotice(0, tip+1, 1), w.signLossNotice(1, tip+1, 1)}}, 0, 1, 2)
		w.await("the next block", func() bool { return w.tip(0) > tip })
	}
	if w.hasSkipped(0, 12, 1, chain.Pass) || len(w.machines[0].banned) > 0 {
		t.Errorf("it has skipped rounds, or banned %v", w.machines[0].banned)
	}
}

func TestValidatorsOfTwoErasAreNoQuorum(t *testing.T) {
	w, _ := givenUp(t)
	w.start(0, 1)
	w.settled = 41
	w.start(2, 3)
	w.connect(0, 1, 2, 3)
	tip := max(w.tip(0), w.tip(1), w.tip(2), w.tip(3))
	if w.run(20 * time.Second); w.tip(0) > tip || w.tip(2) > tip {
		t.Fatalf("they have come to heights %d and %d", w.tip(0), w.tip(2))
	}
	w.stop(0)
	w.start(0)
	w.connect(0, 1, 2, 3)
	w.await("the three with the later order go on", func() bool { return w.tip(0) > tip+3 })
	if s := w.machines[1].Status(); s.Height > tip || s.Voting || !strings.Contains(s.Reason, "order 41") {
		t.Errorf("the one with the older order is at %d, voting: %t; %s", s.Height, s.Voting, s.Reason)
	}
}

// The backups are from before the order, and so are the settings in them. The fourth validator remembers what was signed since.
func TestAQuorumThatIsPutBackWithoutTheOrderStops(t *testing.T) {
	w, _ := givenUp(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2), w.backup(3)}
	w.recoverUntil(12, 0, 1, 2, 3)
	w.stop(3)
	w.copyRecord(w.machines[3].disk, backups[3])
	w.restore(3, backups[3])
	w.settled, w.chosen = 0, chain.Certified{}
	for id := range 3 {
		w.restore(id, backups[id])
	}
	w.connect(0, 1, 2, 3)
	w.run(10 * time.Second)
	for id, n := range w.machines[:3] {
		if n.err == nil || !strings.Contains(n.err.Error(), "order 40") {
			t.Errorf("validator %d is at height %d: %v", id, w.tip(id), n.err)
		}
	}
}

// Three validators are put back while the fourth is down, and all of that is below the settled height.
func TestAForkSinceTheOrderIsNoticed(t *testing.T) {
	w, _ := givenUp(t)
	w.recoverUntil(6, 0, 1, 2, 3)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.await("more blocks", func() bool { return w.tip(3) == 12 })
	w.stop(3)
	for id, backup := range backups {
		w.restoreMachine(id, backup)
	}
	w.connect(0, 1, 2)
	w.await("the other branch", func() bool { return w.tip(0) == 15 })
	w.start(3)
	w.connect(0, 1, 2, 3)
	w.run(time.Second)
	for id, n := range w.machines {
		if !errors.As(n.err, new(*forks.Evidence)) {
			t.Errorf("validator %d is at height %d: %v", id, w.tip(id), n.err)
		}
	}
}

// The three of the abandoned branch are a quorum, and the only holder of the chosen one is slow to come.
func TestNoBlockIsMadeBelowTheNamedOne(t *testing.T) {
	w := forked(t, 6, 12)
	w.settled = 12
	w.nameTheLastBlockOf(3)
	for id := range 3 {
		w.must(w.machines[id].disk.RemoveAll("store"))
	}
	w.start(0, 1, 2)
	w.connect(0, 1, 2)
	if w.run(20 * time.Second); w.tip(0) > 0 {
		t.Fatalf("they have come to height %d", w.tip(0))
	}
	w.start(3)
	w.connect(0, 1, 2, 3)
	w.await("the chain goes on", func() bool { return min(w.tip(0), w.tip(3)) > 15 })
}

func TestANodeStopsWaitingForAnAbandonedCertificateAtTheFirstBlockOfTheEra(t *testing.T) {
	w, abandoned := givenUp(t)
	w.start(0, 1, 2, 3)
	w.connect(0, 3)
	w.send(0, abandoned, 3)
	w.run(50 * time.Millisecond)
	w.isolate(3)
	for id := range 3 {
		w.stop(id)
	}
	w.recoverUntil(8, 0, 1, 2)
	w.connect(0, 1, 2, 3)
	if w.await("it votes", func() bool { return w.machines[3].Status().Voting }); w.tip(3) > 15 {
		t.Errorf("it votes only from height %d", w.tip(3)+1)
	}
}

// The fourth validator has lost its index, so it cannot compare its blocks with the named one at its start.
func TestANodeThatRebuildsItsIndexStandsByChosenBlocksOnly(t *testing.T) {
	for _, chosen := range []int{0, 3} {
		w := forked(t, 6, 12)
		w.settled = 12
		w.nameTheLastBlockOf(chosen)
		w.must(store.DiscardIndex(w.machines[3].disk, "store"))
		w.start(3)
		n := w.machines[3]
		if !n.Status().Rebuilding {
			t.Fatal("it is not rebuilding")
		}
		if stands := w.until(5*time.Second, func() bool { return n.Status().OnChosenBranch }); stands != (chosen == 3) || w.tip(3) != 6 {
			t.Errorf("if the branch of validator %d is chosen, it says at height %d: %s", chosen, w.tip(3), n.Status().Reason)
		}
	}
}

// A liar sends the abandoned branch's streams again, before each height is decided anew.
func TestReplayedStreamsOfTheAbandonedBranchCostNoRound(t *testing.T) {
	rounds := func(replay bool) (sum int) {
		w := running(t)
		w.resumesAtOnce = true
		backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2), w.backup(3)}
		old := map[uint64][]wire.Message{}
		w.tap = func(from, to int, m wire.Message) wire.Message {
			switch m.(type) {
			case *wire.Open, *wire.Part, *wire.Seal:
				if h := wire.Statements(m)[0].Height; to == (from+1)%4 {
					old[h] = append(old[h], m)
				}
			}
			return m
		}
		w.await("more blocks", func() bool { return w.tip(0) == 40 })
		for id, backup := range backups {
			w.stop(id)
			w.machines[id].disk = backup
		}
		w.tap, w.settled = passAll, 40
		w.nameTheLastBlockOf(0)
		w.start(0, 1, 2)
		w.connect(0, 1, 2, 3)
		for tip := w.tip(0); tip < 25; tip = w.tip(0) {
			for _, m := range append(old[tip+1], old[tip+2]...) {
				if replay {
					w.send(3, m, 0, 1, 2)
				}
			}
			w.await("the next block", func() bool { return w.tip(0) > tip })
			p, err := w.machines[0].store.Proof(tip + 1)
			w.must(err)
			sum += p.Certificate.Round
		}
		for id, n := range w.machines[:3] {
			if n.has(replica.Equivocation) || n.err != nil {
				t.Errorf("validator %d accuses another, or has stopped: %v", id, n.err)
			}
		}
		return sum
	}
	if with, without := rounds(true), rounds(false); with > without {
		t.Errorf("%d rounds were lost, and %d without the replay", with, without)
	}
}

// The abandoned branch went on to 40, which the operator did not know.
func TestAnOldCommitAboveTheSettledHeightHaltsNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, settled := range []uint64{39, 10} {
		w, abandoned := givenUp(t)
		w.settled = settled
		w.nameTheLastBlockOf(0)
		w.start(0, 1, 2)
		w.connect(0, 1, 2, 3)
		w.send(3, abandoned, 0, 1, 2)
		w.await("the chain goes on", func() bool { return w.tip(0) > 45 })
		w.send(3, abandoned, 0, 1, 2)
		w.await("the chain goes on again", func() bool { return w.tip(0) > 50 })
	}
}

// The fourth validator has kept the blocks that were given up, and starts with two others, which need it for a quorum.
func TestAValidatorWithBlocksThatWereGivenUpVotesOnceItsStoreIsMoved(t *testing.T) {
	w := running(t)
	w.resumesAtOnce = true
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.await("more blocks", func() bool { return w.tip(3) == 40 })
	w.stop(3)
	for id, backup := range backups {
		w.stop(id)
		w.machines[id].disk = backup
	}
	w.settled = 41
	w.nameTheLastBlockOf(0)
	w.start(0, 1, 3)
	w.connect(0, 1, 3)
	if w.run(20 * time.Second); !strings.Contains(w.machines[3].Status().Reason, "gives up this node's blocks above") {
		t.Errorf("with those blocks it says: %s", w.machines[3].Status().Reason)
	}
	w.stop(3)
	w.must(w.machines[3].disk.RemoveAll("store"))
	w.start(3)
	w.connect(0, 1, 3)
	if !w.until(time.Minute, func() bool { return w.tip(0) > 8 }) {
		t.Errorf("it says: %s", w.machines[3].Status().Reason)
	}
}

// No block has survived, but a liar has a certificate.
func TestAnOrderThatNamesTheGenesisWaitsForNoBlock(t *testing.T) {
	w, abandoned := givenUp(t)
	for _, n := range w.machines {
		w.must(n.disk.RemoveAll("store"))
	}
	w.nameTheLastBlockOf(0, 1, 2, 3)
	w.start(0, 1, 2)
	w.connect(0, 1, 2, 3)
	w.send(3, abandoned, 0, 1, 2)
	w.await("the chain goes on", func() bool { return w.tip(0) > 6 })
}

// The fourth validator's record is damaged too, and the others confirm it before any block of the era is made.
func TestBlocksThatWereGivenUpSetNoFloor(t *testing.T) {
	w := running(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.await("more blocks", func() bool { return w.tip(3) == 40 })
	w.stop(3)
	for id, backup := range backups {
		w.stop(id)
		w.machines[id].disk = backup
	}
	for _, file := range []string{"signing.log", copyFile} {
		log, err := durable.Replace(w.machines[3].disk, file, make([]byte, 100))
		w.must(err)
		w.must(log.Close())
	}
	w.settled = 41
	w.nameTheLastBlockOf(0, 1, 2)
	w.tap = func(_, _ int, m wire.Message) wire.Message {
		if _, sealed := m.(*wire.Seal); sealed {
			return nil
		}
		return m
	}
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2)
	w.run(2 * time.Second)
	w.connect(0, 1, 2, 3)
	w.run(time.Second)
	w.tap = passAll
	w.stop(3)
	w.must(w.machines[3].disk.RemoveAll("store"))
	w.start(3)
	w.connect(0, 1, 2, 3)
	if w.await("it votes", func() bool { return w.machines[3].Status().Voting }); w.tip(3) > 15 {
		t.Errorf("it votes only from height %d", w.tip(3)+1)
	}
}

// One still has the chain, whose certificates name the order. Nobody recalls a signature under it.
func TestAQuorumThatSeesAnOrderWhichItLacksCommitsNothing(t *testing.T) {
	w, _ := givenUp(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2), w.backup(3)}
	w.recoverUntil(12, 0, 1, 2, 3)
	for id := range 4 {
		w.stop(id)
	}
	holder := w.backup(3)
	w.copyRecord(backups[3], holder)
	backups[3], w.settled, w.chosen = holder, 0, chain.Certified{}
	for id := range 4 {
		w.restore(id, backups[id])
	}
	tips := []uint64{w.tip(0), w.tip(1), w.tip(2), w.tip(3)}
	w.connect(0, 1, 2, 3)
	w.run(30 * time.Second)
	for id, n := range w.machines[:4] {
		if s := n.Status(); s.Height != tips[id] || s.Voting || !strings.Contains(s.Reason, "order 40") {
			t.Errorf("validator %d was at %d and is at %d, voting: %t; %s", id, tips[id], s.Height, s.Voting, s.Reason)
		}
	}
}

// With the order it would not have believed that certificate in the first place.
func TestANodeThatLacksTheOrderDropsAnAbandonedCertificateAtTheFirstBlockOfTheEra(t *testing.T) {
	w, abandoned := givenUp(t)
	settled, chosen := w.settled, w.chosen
	w.settled, w.chosen = 0, chain.Certified{}
	w.start(0, 3)
	w.connect(0, 3)
	w.send(0, abandoned, 3)
	w.run(50 * time.Millisecond)
	w.isolate(3)
	w.stop(0)
	w.settled, w.chosen = settled, chosen
	w.recoverUntil(8, 0, 1, 2)
	w.connect(0, 1, 2, 3)
	w.await("it knows of the order", func() bool { return strings.Contains(w.machines[3].Status().Reason, "order 40") })
	if w.tip(0) > 15 {
		t.Errorf("it does only from height %d", w.tip(0))
	}
}

// The operator gives the order to one validator, and stops none of the others.
func TestASignedOrderReachesAllValidatorsAndTheyKeepItsWaitingTime(t *testing.T) {
	w := newMesh(t, chaintest.New(4))
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2, 3)
	w.await("some blocks", func() bool { return min(w.tip(0), w.tip(1), w.tip(2), w.tip(3)) == 5 })
	w.stop(0)
	w.nameTheLastBlockOf(0)
	order, given := forks.NewOrder(w.Charter, 40, w.chosen, 0, nil), w.now
	order.Sign(w.Genesis, w.OperatorKey)
	w.machines[0].err = &forks.Superseded{By: order}
	w.await("a block of the new era", func() bool {
		for id, n := range w.machines {
			if superseded, ok := errors.AsType[*forks.Superseded](n.err); ok {
				n.order = superseded.By
				w.restore(id, n.disk)
				w.connect(0, 1, 2, 3)
			}
		}
		return w.tip(3) > 5
	})
	last, err := w.machines[3].store.LastCommit()
	if w.must(err); last.Certificate.Era != 40 || w.now.Sub(given) < timing.OrderWait || w.now.Sub(given) > timing.OrderWait+3*time.Second {
		t.Errorf("a block of era %d came after %v", last.Certificate.Era, w.now.Sub(given))
	}
}

// Only validator 0 is given the order, and it passes that on without the annex until it is restarted.
func TestNoEraBeginsByAnOrderThatAPeerHasStripped(t *testing.T) {
	w := newMesh(t, chaintest.New(4))
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2, 3)
	w.await("some blocks", func() bool { return min(w.tip(0), w.tip(1), w.tip(2), w.tip(3)) == 5 })
	w.stop(0)
	w.nameTheLastBlockOf(0)
	order := forks.NewOrder(w.Charter, 40, w.chosen, 0, nil)
	order.Sign(w.Genesis, w.OperatorKey)
	lies := true
	w.tap = func(_, _ int, m wire.Message) wire.Message {
		if passed, ok := m.(*wire.Order); ok && lies {
			return &wire.Order{Order: passed.Order, Kept: passed.Kept, Uptake: passed.Uptake}
		}
		return m
	}
	hasBegun := func() bool {
		for id, n := range w.machines {
			if superseded, ok := errors.AsType[*forks.Superseded](n.err); ok {
				n.order = superseded.By
				w.restore(id, n.disk)
				w.connect(0, 1, 2, 3)
			}
		}
		return w.tip(3) > 5
	}
	w.machines[0].err = &forks.Superseded{By: order}
	if w.until(time.Minute, hasBegun) {
		t.Fatal("the era has begun")
	}
	if n := w.machines[3]; n.order.Era != 40 || !strings.Contains(n.Status().Reason, "copy the operator's order.json") {
		t.Fatalf("under order %d it says %q", n.order.Era, n.Status().Reason)
	}
	lies, w.machines[0].err = false, &forks.Superseded{By: order}
	w.await("a block of the new era", hasBegun)
}
