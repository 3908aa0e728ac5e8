package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/lab/audit"
)

// In these tests the validators of one charter are restored after the next has begun.

func (w *world) backUpAll() {
	for _, n := range w.nodes {
		n.backup = synced(n.disk)
	}
}

// putBack has some machines return from their backups in a second.
func (w *world) putBack(rebooted bool, nodes ...*node) {
	w.clients.quiet, w.restoredMachines = true, true
	for _, n := range nodes {
		if n.process.kill(time.Second); rebooted {
			n.memory = vfs.NewMem()
		}
		n.disk, n.found, n.forgot = synced(n.backup), audit.OldDisk, true
	}
}

func (w *world) isolate(n *node) {
	w.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool { return from == n || to == n }}}
}

func (w *world) expectAWait(reason string, nodes ...*node) {
	w.run(20 * time.Second)
	for _, n := range nodes {
		if w.isOver() {
			return
		}
		if s := n.process.replica.Status(); s.Voting || !strings.Contains(s.Reason, reason) {
			w.fail("%s does not wait with %q\n%s", n, reason, w.statuses())
		}
	}
}

// growPast backs up every machine while a charter is pending, and lets that charter begin.
func (w *world) growPast() {
	next := w.announce()
	w.awaitHeight(next.From - 50)
	w.backUpAll()
	w.awaitHeight(next.From + 5)
}

func TestRestoredValidatorsWaitForTheNewcomerOfAPendingCharter(t *testing.T) {
	t.Parallel()
	stage(t, reforming(1, "one added", 1), func(w *world) {
		old, newcomer := w.nodes[:4], w.nodes[4]
		w.growPast()
		w.isolate(newcomer)
		w.putBack(true, old...)
		w.expectAWait("the answers of "+newcomer.String(), old...)
		w.barriers = nil
		w.until("they have its blocks", func() bool { return old[0].tip() >= newcomer.tip() })
	})
}

func TestANewcomerThatIsPutBackTooAnswersByItsMark(t *testing.T) {
	t.Parallel()
	stage(t, reforming(1, "one added", 1), func(w *world) {
		old, newcomer := w.nodes[:4], w.nodes[4]
		w.growPast()
		w.putBack(true, old...)
		w.putBack(false, newcomer)
		w.expectAWait("by the word of "+newcomer.String(), old...)
	})
}

func TestABlackoutWhileACharterIsPendingNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, signers := range []bool{false, true} {
		s := reforming(1, "all replaced", 4)
		s.signers = signers
		stage(t, s, func(w *world) {
			next := w.announce()
			w.awaitHeight(next.From - 50)
			for _, n := range w.nodes[:4] { // They must find the newcomers by the charter.
				n.contacts = n.contacts[:4]
			}
			w.blackout()
			w.awaitHeight(next.From + 2)
		})
	}
}

func TestARestoredFounderThatIsCutOffWaits(t *testing.T) {
	t.Parallel()
	s := reforming(1, "all replaced", 4)
	s.powers = s.powers[:1]
	stage(t, s, func(w *world) {
		founder := w.nodes[0]
		w.awaitHeight(5)
		w.backUpAll()
		w.awaitHeight(w.announce().From + 5)
		w.isolate(founder)
		w.putBack(true, founder)
		w.expectAWait("it waits for the operator", founder)

		founder.backup = vfs.NewCrashableMem() // Only its contacts tell this from a launch.
		w.putBack(true, founder)
		w.expectAWait("the answers of f000", founder)
		w.barriers = nil
		goal := w.witness.height
		w.until("it has caught up", func() bool { return founder.tip() >= goal })
	})
}

func TestValidatorsWaitForTheBlockThatAnnouncesACharterWhichTheyKnow(t *testing.T) {
	t.Parallel()
	stage(t, reforming(1, "limits", 0), func(w *world) {
		w.awaitHeight(3)
		w.backUpAll()
		w.awaitHeight(8)
		w.awaitHeight(w.announce().From - 50)
		keeper := w.nodes[0]
		must(vfs.Clone(keeper.disk, keeper.backup, "home/charters", "home/charters", vfs.CloneSync))
		check(must(keeper.backup.OpenDir("home")).Sync())
		w.putBack(true, w.nodes...)
		w.expectAWait("knows a charter", w.nodes...)
	})
}

// No backup names the newcomer as one, but they remember it as a follower.
func TestValidatorsRestoredFromBeforeAnAnnouncementWaitForItsNewcomer(t *testing.T) {
	t.Parallel()
	stage(t, reforming(1, "one added", 1), func(w *world) {
		old, newcomer := w.nodes[:4], w.nodes[4]
		w.awaitHeight(5)
		w.backUpAll()
		w.awaitHeight(w.announce().From + 5)
		w.isolate(newcomer)
		w.putBack(true, old...)
		w.expectAWait("1 of the followers "+newcomer.String(), old...)
		w.barriers = nil
		w.until("they have its blocks", func() bool { return old[0].tip() >= newcomer.tip() })
	})
}

// No backup knows of any other node, and no mark is left. They see what they would after a power cut.
func TestValidatorsRestoredFromBeforeAnyOtherNodeJoinedWaitForANewcomer(t *testing.T) {
	t.Parallel()
	bug := known.Open(t, 2001, "votes again")
	stage(t, reforming(1, "one added", 1), func(w *world) {
		old, newcomer := w.nodes[:4], w.nodes[4]
		w.isolate(newcomer)
		w.awaitHeight(5)
		w.backUpAll()
		w.barriers = nil
		w.awaitHeight(w.announce().From + 5)
		w.isolate(newcomer)
		w.putBack(true, old...)
		w.run(1100 * time.Millisecond)
		end, votes := w.now+20*time.Second, func() bool { return old[0].process.replica.Status().Voting }
		if w.until("it votes, or has waited", func() bool { return votes() || w.now > end }); votes() {
			bug.Errorf("%s votes again above block %d, and the chain has %d", old[0], old[0].tip(), newcomer.tip())
		}
	})
}
