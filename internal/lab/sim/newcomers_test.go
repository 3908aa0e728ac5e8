package sim

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/storage/store"
)

// Their processes are killed as the charter is announced, and three of the four return after the old set's last block.
func TestNewcomersThatRestartAcrossTheBoundaryGoOnWithAQuorum(t *testing.T) {
	t.Parallel()
	for _, signers := range []bool{false, true} {
		s := reforming(1, "all replaced", 4)
		s.signers = signers
		stage(t, s, func(w *world) {
			next, newcomers := w.announce(), w.nodes[4:]
			for _, n := range newcomers {
				n.left = true
				n.process.kill(0)
			}
			w.awaitHeight(next.From - 1)
			for _, n := range newcomers[:3] {
				n.left = false
				n.start(nil)
			}
			w.awaitHeight(next.From + 2)
		})
	}
}

// The backups have the records that were enrolled, and the machines are not rebooted.
func TestEnrolledNewcomersThatArePutBackAreNotProved(t *testing.T) {
	t.Parallel()
	stage(t, reforming(1, "all replaced", 4), func(w *world) {
		w.growPast()
		restored := w.nodes[4:7]
		w.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool { return min(from.id, to.id) < 4 || max(from.id, to.id) == 7 }}}
		w.putBack(false, restored...)
		w.expectAWait("", restored...)
		for _, n := range restored {
			if n.process.log.Proved() {
				w.fail("the old record of %s is proved", n)
			}
		}
	})
}

// Its floor is the height at which it got ready, and its store begins below that again. See bug 8455.
func TestANewcomerThatRebuildsItsIndexDoesNotSayThatItsRecordIsLost(t *testing.T) {
	t.Parallel()
	stage(t, reforming(1, "one added", 1), func(w *world) {
		w.awaitHeight(3)
		w.awaitHeight(w.announce().From + 2)
		newcomer := w.nodes[len(w.powers)]
		newcomer.indexHarmed = true
		newcomer.process.kill(time.Second)
		w.run(time.Millisecond)
		check(store.DiscardIndex(newcomer.disk, storeDir))
		w.until("it has started", newcomer.up)
		if !newcomer.validates() || !newcomer.process.rebuilding() {
			t.Fatal("no validator rebuilds its index")
		}
		w.witness.inspect(newcomer.process)
	})
}
