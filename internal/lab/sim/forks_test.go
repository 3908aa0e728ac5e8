package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// restoreQuorum backs up the first validators, lets the chain go on, and then takes all validators
// down. The first return on their backups after a while, and the others stay down.
func restoreQuorum(w *world, restored int, lost, down time.Duration) {
	w.run(4 * time.Second)
	for _, n := range w.nodes[:restored] {
		n.backup = synced(n.disk)
	}
	w.resumeAtOnce()
	backedUp := w.witness.height
	w.run(lost)
	w.until("the backups lack a block", func() bool { return w.witness.height > backedUp })
	w.clients.quiet = true
	for i, n := range w.validators() {
		if i >= restored {
			n.process.kill(time.Hour)
			continue
		}
		n.process.cutPower(down + w.fate.between(0, 200*time.Millisecond))
		n.disk, n.found, n.forgot = synced(n.backup), audit.OldDisk, true
	}
}

// hearTheAbsent wants no recovery to let the chain go on while some validators are away, and then has them answer and go away again.
func (w *world) hearTheAbsent(absent ...*node) {
	height := w.witness.height
	for _, n := range w.running() {
		if n.validates() {
			n.process.recoverWithout(w.down())
		}
	}
	if w.run(10 * time.Second); w.witness.height > height {
		w.fail("restored validators have gone on without %v", absent)
	}
	for _, n := range w.running() {
		if p := n.process; n.validates() {
			p.do(func() { p.replica.Operator().WithdrawRecovery() })
		}
	}
	w.run(time.Second)
	w.summon(absent...)
	w.until("they have answered", func() bool { return !slices.ContainsFunc(absent, (*node).up) })
}

func TestAQuorumRestoredFromBackupsBelievesAFollower(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			validators := oneOf(newDice(seed, 0), 4, 4, 10)
			restored := validators*2/3 + 1
			stage(t, plain(seed+1, validators, 1), func(w *world) {
				follower := w.nodes[validators]
				restoreQuorum(w, restored, oneOf(w.fate, time.Second, 12*time.Second), w.fate.between(2*time.Second, 20*time.Second))
				w.run(30 * time.Second)
				for _, n := range w.nodes[:restored] {
					if n.tip() != follower.tip() {
						w.fail("%s is at height %d, and the follower at %d", n, n.tip(), follower.tip())
					}
				}
				w.hearTheAbsent(w.nodes[restored:validators]...)
				if !slices.ContainsFunc(w.nodes[:restored], func(n *node) bool {
					return strings.Contains(n.process.replica.Status().Reason, "Lost signing records")
				}) {
					w.fail("no validator tells the operator what to do\n%s", w.statuses())
				}
				for _, n := range w.nodes[:restored] {
					n.process.recoverWithout(w.down())
				}
				goal := follower.tip() + 3
				w.until("the chain goes on", func() bool { return follower.tip() >= goal })
				w.calm()
			}, replica.Recovered.String())
		})
	}
}

// The one node that has the chain is rebuilding its index, and waits for headers that the backups lack.
func TestAQuorumRestoredFromBackupsBelievesAFollowerThatIsRebuilding(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := plain(1, 4, 1)
	s.retention = 5 * time.Second
	stage(t, s, func(w *world) {
		follower := w.nodes[4]
		restoreQuorum(w, 3, 30*time.Second, 5*time.Second)
		w.run(time.Second)
		expired := must(follower.process.store.Brief(follower.process.store.Bounds().Kept - 1)).Append(nil)[:inSlot]
		follower.process.kill(time.Second)
		follower.indexHarmed = true
		w.after(0, func() {
			harmIndex(w.fate, follower.disk)
			name := catalogFiles(follower.disk)[0] // It has the other copy of that header.
			writeFile(follower.disk, name, bytes.Replace(must(durable.ReadFile(follower.disk, name)), expired, make([]byte, len(expired)), 1))
		})
		w.run(20 * time.Second)
		for _, n := range w.nodes[:3] {
			if status := n.process.replica.Status(); status.Voting || !follower.process.rebuilding() {
				w.fail("%s votes, or the follower has finished\n%s", n, w.statuses())
			}
		}
	})
}

func TestAFollowerThatOnlyClaimsAHeightDelaysNoRestart(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 1)
	s.liars[4] = []string{"bad sync", "junk quorums"}
	stage(t, s, func(w *world) {
		w.run(5 * time.Second)
		for _, n := range w.validators() {
			n.process.kill(10 * time.Second)
		}
		w.run(10*time.Second + 1300*time.Millisecond)
		for _, n := range w.validators() {
			if s := n.process.replica.Status(); !s.Voting {
				t.Errorf("%s does not vote: %+v", n, s)
			}
		}
	}, "ban")
}

// stoppedByFork runs on through the broken promises that a fork is, and checks that some nodes stop and say so.
func stoppedByFork(t *testing.T, w *world, within time.Duration, nodes ...*node) {
	t.Helper()
	w.runOn(within)
	for _, n := range nodes {
		if !slices.ContainsFunc(w.failures, func(err error) bool { return strings.Contains(err.Error(), n.String()+" stopped: fork: ") }) {
			t.Errorf("%s did not stop for the fork\n%s", n, w.statuses())
		}
	}
	for _, err := range w.failures {
		if text := err.Error(); strings.Contains(text, " stopped: ") && !strings.Contains(text, " stopped: fork: ") || strings.Contains(text, "banned") {
			t.Error(err)
		}
	}
}

func (w *world) runOn(d time.Duration) {
	for deadline := w.now + d; w.step(deadline); {
	}
}

// The follower is cut off while a restored quorum builds another branch, and returns at some height of it.
func TestAForkIsNoticedWhicheverBranchIsLonger(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, c := range map[string]struct {
		lead      int // of the new branch over the old
		retention time.Duration
	}{
		"the old one":                        {-6, time.Hour},
		"the old one, by a block":            {-1, time.Hour},
		"neither":                            {0, time.Hour},
		"the new one, by a block":            {1, time.Hour},
		"the new one":                        {10, time.Hour},
		"the new one, by more than a window": {40, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := plain(1, 4, 1)
			s.retention = c.retention
			play(s, nil, func(w *world) {
				follower := w.nodes[4]
				restoreQuorum(w, 3, 20*time.Second, 3*time.Second)
				w.block(time.Hour, func(from, to *node) bool { return from == follower || to == follower })
				w.runOn(3500 * time.Millisecond)
				for int(w.nodes[0].tip()) < int(follower.tip())+c.lead {
					w.runOn(time.Millisecond)
				}
				w.nodes[2].process.kill(time.Hour) // The new branch stands still.
				w.barriers = nil
				stoppedByFork(t, w, 10*time.Second, w.nodes[0], w.nodes[1], follower)
			})
		})
	}
}

// The validators have been told to keep their branch. So they go on, and the follower, to which they pass the order on, must find the fork in the headers that it crosses.
func TestAFastForwardOntoAnotherBranchIsAFork(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := plain(1, 4, 1)
	s.retention = 5 * time.Second
	play(s, nil, func(w *world) {
		follower := w.nodes[4]
		restoreQuorum(w, 3, 5*time.Second, 3*time.Second)
		w.block(time.Hour, func(from, to *node) bool { return from == follower || to == follower })
		w.runOn(3500 * time.Millisecond)
		last, err := slices.MaxFunc(w.nodes[:3], func(a, b *node) int { return cmp.Compare(a.tip(), b.tip()) }).process.store.LastCommit()
		if err != nil {
			t.Fatal(err)
		}
		named, err := w.chain.CertifyCommit(*last)
		if err != nil {
			t.Fatal(err)
		}
		order := forks.NewOrder(w.chain.Charter, chain.Era(follower.tip()), named, 0, nil)
		order.Sign(w.chain.Genesis, w.chain.OperatorKey)
		for _, n := range w.nodes[:3] {
			n.order = order
			n.process.kill(time.Millisecond)
		}
		w.runOn(time.Minute)
		w.barriers = nil
		stoppedByFork(t, w, 10*time.Second, follower)
		if slices.ContainsFunc(w.failures, func(err error) bool { return strings.Contains(err.Error(), "v000 stopped") }) {
			t.Error("a fork that was settled has stopped a validator")
		}
	})
}

// Three liars of seven have each camp commit a block of its own, and no session ends meanwhile.
func TestPeersThatStayConnectedThroughAForkFindOut(t *testing.T) {
	t.Parallel()
	s := plain(1, 7, 0)
	for id := range 3 {
		s.liars[id] = []string{"flattery", "two proposals"}
	}
	play(s, nil, func(w *world) {
		w.partCampsAtALiarsTurn()
		for len(w.failures) == 0 && w.step(time.Minute) {
		}
		for _, n := range w.nodes[:3] {
			n.process.kill(time.Hour)
		}
		w.runOn(time.Second)
		w.barriers = nil
		stoppedByFork(t, w, 15*time.Second, w.honest()...)
	})
}
