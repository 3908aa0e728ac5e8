package sim

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// In these tests homes are put back as barge restore does it: on new machines, without their signing records, and with a note.

// restoreByCommand replaces a node's machine.
func (w *world) restoreByCommand(n *node, backup *vfs.MemFS) {
	n.process.kill(time.Second)
	n.disk, n.memory, n.found, n.forgot, n.wasRecovered = synced(backup), vfs.NewMem(), audit.OldDisk, true, false
	check(n.disk.RemoveAll(logPath))
	check(n.disk.RemoveAll(copyPath))
	check(restoreNoteOn(n.disk).Write(restorenote.Note{Since: w.nextEra()}))
}

// goOnAtAnyCost plays an operator who runs barge resume and barge recover wherever they can be run, and names all that are away as lost.
func (w *world) goOnAtAnyCost(away ...*node) {
	for _, n := range w.running() {
		p := n.process
		ch := p.replica.Charter()
		if ch.IndexOf(n.contact.Key) < 0 || slices.Contains(away, n) {
			continue
		}
		if s := p.replica.Status(); s.Resume != nil {
			p.resume(*s.Resume)
		}
		var lost chain.Set
		for _, other := range away {
			if i := ch.IndexOf(other.contact.Key); i >= 0 {
				lost.Add(i)
			}
		}
		p.do(func() {
			if p.replica.Charter() == ch && p.replica.Status().State == "stalled" {
				n.wasRecovered = p.replica.Recover(lost, true) || n.wasRecovered
			}
		})
	}
}

func (w *world) cutOff(away ...*node) {
	w.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool { return slices.Contains(away, from) != slices.Contains(away, to) }}}
}

// Any nodes are restored, from any backups, across charters and orders. Any of the others are away, or have had a power cut.
// The operator tries to go on. If the statuses then say so, the absent nodes return, or an order gives their blocks up.
func TestSeedsThatRestoreByTheCommand(t *testing.T) {
	count := *restoreSeeds / 2
	if testing.Short() || count == 0 {
		count = min(*restoreSeeds, 2)
	}
	t.Log(playRuns(t, count, func(i uint64) (string, Result) {
		seed := *firstSeed + i
		s, d := reforming(seed, "one added", 2), newDice(seed, 49)
		s.signers, s.load, s.latency = false, oneOf(d, 0.02, 0.3), oneOf(d, 2*time.Millisecond, 20*time.Millisecond)
		script := func(w *world) { (&restorer{ledger: newLedger(w), dice: d}).playWithNotes() }
		if count == 1 {
			return fmt.Sprint("seed ", seed), play(s, os.Stdout, script)
		}
		return fmt.Sprint("seed ", seed), play(s, nil, script)
	}))
}

func (r *restorer) playWithNotes() {
	r.grow(2)
	r.backUp()
	for range 2 {
		if r.chance(0.2) {
			r.amend()
		}
		if r.chance(0.5) {
			r.backUp()
		}
		r.grow(oneOf[uint64](r.dice, 1, 2, 6))
		r.restoreAnyByCommand()
		r.revive()
	}
	r.witness.audit = audit.New(r.chain.Genesis) // The clients have shown it blocks that were given up.
}

// restoreAnyByCommand begins when every node has the last block. One that has missed it can pass for a witness: see bug 5002.
func (r *restorer) restoreAnyByCommand() {
	for deadline := r.now + recovery; !r.isOver() && slices.ContainsFunc(r.nodes, func(n *node) bool { return !n.up() || !r.isAtTip(n) }); r.watch(time.Millisecond) {
		if r.now > deadline {
			r.fail("the nodes are never at the tip together\n%s", r.statuses())
		}
	}
	if r.isOver() {
		return
	}
	var restored, away []*node
	backups, share := oneOf(r.dice, r.backups...), oneOf(r.dice, 0.3, 0.6, 0.9)
	allValidators := r.chance(0.4)
	for _, n := range r.running() {
		switch {
		case r.chance(share) || allValidators && n.validates():
			restored = append(restored, n)
		case r.chance(0.7):
			away = append(away, n)
		case r.chance(0.5):
			n.process.cutPower(time.Second)
		}
	}
	for _, n := range restored {
		r.restoreByCommand(n, backups[n.id].disk)
		r.excuse(n)
	}
	for _, n := range restored {
		n.order = backups[n.id].order
	}
	r.note("restored by the command", "%v lose block %d, and %v are away", restored, r.height(), away)
	r.cutOff(away...)
	for range 6 {
		r.probe()
		r.watch(2 * time.Second)
		r.goOnAtAnyCost(away...)
	}
	if strings.Contains(r.statuses(), "an absent node may have later blocks") {
		r.note("restored validators refuse to go on", "")
	}
	r.barriers = nil
}

func TestRestoredValidatorsGoOnBelowAnAbsentFollowerOnlyByAnOrder(t *testing.T) {
	t.Parallel()
	for name, isRemembered := range map[string]bool{"remembered": true, "joined after the backups": false} {
		for _, isLost := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", lost ", isLost), func(t *testing.T) {
				stage(t, plain(1, 4, 1), func(w *world) {
					l, validators, follower := newLedger(w), w.nodes[:4], w.nodes[4]
					r := &restorer{ledger: l, dice: newDice(1, 49)}
					if !isRemembered {
						w.cutOff(follower)
					}
					r.grow(3)
					w.backUpAll()
					w.barriers = nil
					r.grow(8)
					r.restoreValidatorsAwayFrom(follower)
					for _, n := range validators { // The note outlasts a reboot.
						n.process.cutPower(time.Second)
					}
					r.expectARefusal(follower)
					committed := r.height()
					if isLost {
						r.giveUpTheBlocksOf(follower)
					}
					if w.barriers = nil; !isLost {
						w.expectARefusalBesideWitnesses(validators)
					}
					r.revive()
					if r.grow(2); r.last.Era == 0 || isLost != (r.last.Height < committed) {
						w.fail("order %d keeps %d of %d blocks", r.last.Era, r.last.Height, committed)
					}
					for _, n := range validators {
						if note := must(restoreNoteOn(n.disk).Read(0)); note.Since != 0 {
							w.fail("%s keeps its note on a live chain", n)
						}
					}
					w.witness.audit = audit.New(w.chain.Genesis)
				})
			})
		}
	}
}

func (r *restorer) restoreValidatorsAwayFrom(holder *node) {
	for !r.isOver() && !r.isAtTip(holder) {
		r.watch(time.Millisecond)
	}
	r.cutOff(holder)
	for _, n := range r.validators() {
		r.restoreByCommand(n, n.backup)
		r.excuse(n)
	}
	r.expectARefusal(holder)
}

func (r *restorer) expectARefusal(away ...*node) {
	for range 5 {
		r.watch(3 * time.Second)
		r.goOnAtAnyCost(away...)
	}
	r.expectAWait("an absent node may have later blocks", r.validators()...)
}

// giveUpTheBlocksOf lets the validators go on by an order, while the holder is still away.
func (r *restorer) giveUpTheBlocksOf(holder *node) {
	holder.process.kill(time.Second)
	r.moveStoreAway(holder)
	r.watch(2 * time.Second)
	r.order()
	if r.watch(time.Second + timing.OrderWait); r.height() == r.last.Height && strings.Contains(r.statuses(), "of the last receipt") {
		r.fail("a status asks for a receipt that the order has given up\n%s", r.statuses())
	}
	for kept, deadline := r.last.Height, r.now+recovery; r.height() == kept && !r.isOver(); r.goOnAtAnyCost(holder) {
		if r.watch(3 * time.Second); r.now > deadline {
			r.fail("the new era does not begin\n%s", r.statuses())
		}
	}
}

// The follower that answers has no later block than the validators, because it was restored with them, or is new.
func TestARestoredOrEmptyFollowerIsNoWitness(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		stage(t, plain(1, 4, 2), func(w *world) {
			r, other, holder := &restorer{ledger: newLedger(w), dice: newDice(1, 49)}, w.nodes[4], w.nodes[5]
			w.cutOff(holder)
			r.grow(3)
			w.backUpAll()
			w.barriers = nil
			r.grow(8)
			if w.restoreByCommand(other, other.backup); isEmpty {
				other.disk = vfs.NewCrashableMem()
			}
			r.restoreValidatorsAwayFrom(holder)
			other.process.kill(time.Second)
			r.expectARefusal(holder)
			w.barriers = nil
			r.revive()
			w.witness.audit = audit.New(w.chain.Genesis)
		})
	}
}

func TestOneRestoredValidatorNeedsNoOperator(t *testing.T) {
	t.Parallel()
	stage(t, plain(1, 4, 1), func(w *world) {
		n := w.nodes[0]
		w.awaitHeight(3)
		w.backUpAll()
		w.awaitHeight(8)
		w.nodes[4].process.kill(time.Hour)
		w.restoreByCommand(n, n.backup)
		w.until("it votes, and has no note", func() bool {
			return n.up() && n.process.replica.Status().Voting && must(restoreNoteOn(n.disk).Read(0)).Since == 0
		})
		w.nodes[4].start(nil)
	})
}

// restoreBesideALaggard puts three validators back. The fourth has been down since the backups, and those remember no follower.
// It returns a complaint if a recovery lets one of them vote below the blocks of the absent follower.
func restoreBesideALaggard(w *world, forces bool, restore func(*node)) error {
	restored, witness, follower := w.nodes[:3], w.nodes[3], w.nodes[4]
	r := &restorer{ledger: newLedger(w)}
	w.cutOff(follower)
	r.grow(3)
	w.backUpAll()
	witness.process.kill(time.Hour)
	w.barriers = nil
	w.until("the follower has later blocks", func() bool { return follower.tip() >= 10 })
	w.cutOff(follower)
	for _, n := range restored {
		restore(n)
		r.excuse(n)
	}
	w.run(2 * time.Second)
	witness.start(nil)
	w.run(20 * time.Second)
	p := restored[0].process
	p.do(func() { p.replica.Recover(nil, forces) }) // A second recovery would make the quorum.
	w.run(5 * time.Second)
	if w.witness.audit = audit.New(w.chain.Genesis); restored[0].process.replica.Status().Voting {
		return fmt.Errorf("%s votes again above block %d, and the chain has %d", restored[0], restored[0].tip(), follower.tip())
	}
	return nil
}

func TestRestoredValidatorsDoNotGoOnBesideAWitnessThatHasMissedBlocks(t *testing.T) {
	t.Parallel()
	stage(t, plain(1, 4, 1), func(w *world) {
		if err := restoreBesideALaggard(w, true, func(n *node) { w.restoreByCommand(n, n.backup) }); err != nil {
			w.fail("%v", err)
		}
		w.expectARefusalBesideWitnesses(w.nodes[:3], w.nodes[4])
	})
}

// One start on the new machine has left a blank signing record, so barge restore writes the note of a lost store.
func TestABlankRecordBeforeTheRestoreAllowsNoRecovery(t *testing.T) {
	t.Parallel()
	stage(t, plain(1, 4, 1), func(w *world) {
		if err := restoreBesideALaggard(w, true, func(n *node) {
			w.restoreByCommand(n, n.backup)
			check(restoreNoteOn(n.disk).Write(restorenote.Note{Since: w.nextEra(), StoreOnly: true}))
		}); err != nil {
			w.fail("%v", err)
		}
		w.expectARefusalBesideWitnesses(w.nodes[:3], w.nodes[4])
	})
}

func (w *world) expectARefusalBesideWitnesses(restored []*node, away ...*node) {
	for range 5 {
		w.goOnAtAnyCost(away...)
		w.run(3 * time.Second)
	}
	w.expectAWait("if the quorum still needs it, see 'Giving up blocks'", restored...)
}

func TestHomesThatAreRebuiltByHandDoNotGoOnBesideAWitnessThatHasMissedBlocks(t *testing.T) {
	t.Parallel()
	stage(t, plain(1, 4, 1), func(w *world) {
		if err := restoreBesideALaggard(w, false, func(n *node) {
			w.restoreByCommand(n, n.backup)
			check(restoreNoteOn(n.disk).Write(restorenote.Note{}))
		}); err != nil {
			w.fail("%v", err)
		}
		w.expectAWait("make an order", w.nodes[:3]...)
	})
}

func TestAForcedRecoveryBesideAWitnessThatHasMissedBlocksReplacesNoBlock(t *testing.T) {
	t.Parallel()
	bug := known.Open(t, 5004, "votes again")
	stage(t, plain(1, 4, 1), func(w *world) {
		bug.Check(restoreBesideALaggard(w, true, func(n *node) {
			w.restoreByCommand(n, n.backup)
			check(restoreNoteOn(n.disk).Write(restorenote.Note{}))
		}))
	})
}

// Its backup is from before its removal, or its disk is empty. So it first takes itself for a validator, while the others see a follower.
func TestAValidatorThatIsRestoredFromBeforeItsRemovalIsNoWitness(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		stage(t, reforming(1, "one replaced", 1), func(w *world) {
			w.clients.quiet = true
			old := slices.Clone(w.validators())
			w.awaitHeight(3)
			w.backUpAll()
			w.awaitHeight(w.announce().From + 5)
			removed := slices.DeleteFunc(old, func(n *node) bool { return slices.Contains(w.validators(), n) })[0]
			before := removed.backup
			w.backUpAll()
			w.awaitHeight(w.witness.height + 5)
			w.witness.isAway = true
			validators := slices.Clone(w.validators())
			if w.restoreByCommand(removed, before); isEmpty {
				removed.disk = vfs.NewCrashableMem()
			}
			for _, n := range validators {
				w.restoreByCommand(n, n.backup)
			}
			w.expectAWait("any node that was not restored", validators...)
			w.witness.audit = audit.New(w.chain.Genesis)
		})
	}
}

// The fourth has only its keys, and no block that the others have kept has its vote.
func TestAnEmptyValidatorIsNoWitness(t *testing.T) {
	t.Parallel()
	stage(t, plain(1, 4, 0), func(w *world) {
		r, empty := &restorer{ledger: newLedger(w)}, w.nodes[3]
		r.grow(2)
		empty.process.kill(time.Hour)
		r.grow(4)
		w.backUpAll()
		r.grow(4)
		for _, n := range w.nodes[:3] {
			w.restoreByCommand(n, n.backup)
			r.excuse(n)
		}
		empty.disk, empty.memory, empty.found, empty.forgot = vfs.NewCrashableMem(), vfs.NewMem(), audit.EmptyDisk, true
		r.excuse(empty)
		empty.start(nil)
		r.expectARefusal()
		w.witness.audit = audit.New(w.chain.Genesis)
	})
}
