package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/lab/audit"
)

// undoing is a chain whose second charter has begun. Its newcomers are then cut off, and an order returns the founders to the first.
type undoing struct {
	*ledger
	founders, newcomers []*node
}

// undo keeps the blocks from before the announcement, or a few more. The backups are from just before the order.
func undo(w *world, keepsAnnouncement bool, further ...func(undoing)) undoing {
	u := undoing{founders: w.nodes[:len(w.powers)], newcomers: w.nodes[len(w.powers):]}
	keeper := u.founders[3]
	if w.awaitHeight(3); keepsAnnouncement {
		w.awaitHeight(w.announce().From - 50)
	}
	kept, keptDisk := keeper.tip(), keeper.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: w.diceFor(47).Rand})
	if !keepsAnnouncement {
		w.announce()
	}
	w.awaitHeight(w.chain.NewestCharter().From + 5)
	for _, step := range further {
		step(u)
		w.announce()
		w.awaitHeight(w.chain.NewestCharter().From + 5)
	}
	u.ledger = newLedger(w)
	if len(further) == 0 {
		u.cutOff(u.newcomers...)
	}
	u.watch(5 * time.Second)
	u.backUpAll()
	u.giveUpAbove(kept)
	for _, n := range u.founders {
		n.process.kill(time.Second)
		u.moveStoreAway(n)
		n.order = u.last
	}
	u.cutOff(u.newcomers...)
	must(vfs.Clone(keptDisk, keeper.disk, storeDir, storeDir, vfs.CloneSync))
	return u
}

func stageUndoing(t *testing.T, s scenario, keepsAnnouncement bool, script func(undoing)) {
	t.Helper()
	stage(t, s, func(w *world) {
		script(undo(w, keepsAnnouncement))
		w.witness.audit = audit.New(w.chain.Genesis) // It has seen blocks that were given up, so the ledger is the judge.
	})
}

func (u undoing) cutOff(side ...*node) {
	u.barriers = []*barrier{{until: never, blocks: func(from, to *node) bool { return slices.Contains(side, from) != slices.Contains(side, to) }}}
}

// resume gives the word with which the operator of an earlier release ended the wait, and any that a status asks for.
func (u undoing) resume() {
	for i, n := range u.founders {
		if u.isOver() {
			return
		}
		n.process.resume(chain.Resume{Starts: []chain.Start{{Validator: i, Nonce: uint64(u.last.Era)}}})
		if asked := n.process.replica.Status().Resume; asked != nil {
			n.process.resume(*asked)
		}
	}
}

// reachNewcomers follows the manual.
func (u undoing) reachNewcomers() {
	for _, n := range u.newcomers {
		n.process.kill(time.Second)
		u.moveStoreAway(n)
		n.order = u.last
	}
	u.barriers = nil
}

const unreached = "the order is not known to have reached"

func (u undoing) expectBlocks() { (&restorer{ledger: u.ledger}).grow(3) }

const beforeTheAnnouncement, whilePending = false, true

func TestNoEraBeginsWhileALaterCharterCanGoOnWithoutTheOrder(t *testing.T) {
	t.Parallel()
	for _, reform := range []string{"half replaced", "all replaced"} {
		for _, kept := range []bool{beforeTheAnnouncement, whilePending} {
			stageUndoing(t, reforming(1, reform, 2), kept, func(u undoing) {
				u.expectAWait("the order is not known to have reached f000,f001;", u.founders...)
			})
		}
	}
}

// The founders hear nothing of the newcomers, as in the last test, where those are only cut off and the founders must wait.
func TestAnOrderCanReplaceValidatorsWhoseKeysAreDestroyed(t *testing.T) {
	t.Parallel()
	bug := known.Open(t, 13020, "the era does not begin")
	stageUndoing(t, reforming(1, "half replaced", 2), beforeTheAnnouncement, func(u undoing) {
		for _, n := range u.newcomers {
			n.process.kill(time.Hour)
		}
		u.watch(20 * time.Second)
		u.resume()
		if u.watch(20 * time.Second); u.height() == u.last.Height {
			bug.Error("the era does not begin")
		}
	})
}

func TestAnEraBeginsByItselfOnceAQuorumOfTheVoidCharterHasTheOrder(t *testing.T) {
	t.Parallel()
	for _, reform := range []string{"one replaced", "one added", "reordered"} {
		stageUndoing(t, reforming(1, reform, 1), beforeTheAnnouncement, undoing.expectBlocks)
	}
}

func TestAVoidCharterIsAwaitedOnce(t *testing.T) {
	t.Parallel()
	stageUndoing(t, reforming(1, "half replaced", 2), beforeTheAnnouncement, func(u undoing) {
		restart := func(nodes ...*node) {
			for _, n := range nodes {
				n.process.kill(time.Second)
				n.order = u.last
			}
		}
		u.expectAWait(unreached, u.founders...)
		restart(u.founders[1:]...)
		u.reachNewcomers()
		u.expectBlocks()

		u.cutOff(u.newcomers...)
		restart(u.founders...)
		u.expectBlocks()

		u.giveUpAbove(u.height())
		restart(u.founders...)
		u.expectBlocks()
	})
}

func TestAnUnsignedOrderWaitsForALaterCharterToo(t *testing.T) {
	t.Parallel()
	install := func(u undoing) {
		u.last.Signature = chain.Signature{}
		for _, n := range u.founders {
			n.order = u.last
		}
	}
	stageUndoing(t, reforming(1, "one replaced", 1), beforeTheAnnouncement, func(u undoing) {
		install(u)
		u.expectBlocks()
	})
	stageUndoing(t, reforming(1, "all replaced", 2), beforeTheAnnouncement, func(u undoing) {
		install(u)
		u.expectAWait(unreached, u.founders...)
		u.reachNewcomers()
		u.expectBlocks()
	})
}

// The three see what they would if the first had only been rebooted, and the other founders were dead.
// So they go on, and that is no fork only because the era cannot have begun.
func TestAValidatorRestoredFromBeforeAnOrderRevivesNoGivenUpBranch(t *testing.T) {
	t.Parallel()
	stageUndoing(t, reforming(1, "half replaced", 2), beforeTheAnnouncement, func(u undoing) {
		u.expectAWait(unreached, u.founders...)
		u.resume()
		u.run(20 * time.Second)
		hasBegun := u.founders[1].tip() > u.last.Height

		restored, last := u.founders[0], u.newcomers[0].tip()
		u.cutOff(u.founders[1:]...)
		u.putBack(true, restored)
		restored.order = u.newcomers[0].order
		if u.run(20 * time.Second); hasBegun {
			u.fail("the era has begun, and the given-up branch has gone from block %d to %d", last, restored.tip())
		}
	})
}

// Each newcomer has three gateways, and most validators are none.
func TestEveryValidatorHearsThatTheNewcomersHaveTheOrder(t *testing.T) {
	t.Parallel()
	s := reforming(1, "all replaced", 2)
	s.powers = slices.Repeat(s.powers, 3)
	stageUndoing(t, s, beforeTheAnnouncement, func(u undoing) {
		for _, n := range u.nodes { // As on a real network, no validator lists a follower.
			n.contacts = n.contacts[:len(u.founders)]
		}
		u.expectAWait(unreached, u.founders...)
		u.reachNewcomers()
		if u.run(10 * time.Second); u.founders[0].tip() <= u.last.Height {
			u.fail("the era has not begun\n%s", u.statuses())
		}
		u.expectBlocks()
	})
}

// Three founders retire, and never hear of the charter that brings the newcomers in.
func TestNoEraBeginsWhileACharterThatItsQuorumMissedCanGoOn(t *testing.T) {
	t.Parallel()
	stage(t, reforming(1, "halved", 2), func(w *world) {
		u := undo(w, beforeTheAnnouncement, func(undoing) {}, func(u undoing) {
			w.reforms = []string{"all replaced"}
			for _, n := range u.founders[1:] {
				n.left = true
			}
			undoing{ledger: &ledger{world: w}}.cutOff(u.founders[1:]...)
		})
		for _, n := range u.founders {
			n.left = false
		}
		for range 2 {
			if w.run(30 * time.Second); u.founders[1].tip() > u.last.Height {
				w.fail("the era has begun, and the newcomers are at block %d", u.newcomers[0].tip())
			}
			u.expectAWait("the later validators that v000 knows of", u.founders[1:]...)
			for _, n := range u.founders {
				n.process.kill(time.Second)
				n.order = u.last
			}
		}
		u.expectAWait(unreached, u.founders...)
		u.reachNewcomers()
		u.expectBlocks()
		w.witness.audit = audit.New(w.chain.Genesis)
	})
}
