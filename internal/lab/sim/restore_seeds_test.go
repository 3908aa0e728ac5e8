package sim

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/forks"
)

var restoreSeeds = flag.Uint64("restores", 60, "how many seeds TestSeedsThatRestoreAnyHomes runs; it prints the trace of a single one")

// Any homes go back by any number of blocks, with and without reboots, across charters and orders. One validator
// that they all know keeps a trace of the last block, on its disk or only in its mark. The operator does what the statuses ask for.
func TestSeedsThatRestoreAnyHomes(t *testing.T) {
	count := *restoreSeeds
	if testing.Short() {
		count = 2
	}
	t.Log(playRuns(t, count, func(i uint64) (string, Result) {
		seed := *firstSeed + i
		s, d := reforming(seed, "one added", 2), newDice(seed, 46)
		s.signers, s.load, s.latency = d.chance(0.3), oneOf(d, 0.02, 0.3), oneOf(d, 2*time.Millisecond, 20*time.Millisecond)
		script := func(w *world) { (&restorer{ledger: newLedger(w), dice: d}).play() }
		if count == 1 {
			return fmt.Sprint("seed ", seed), play(s, os.Stdout, script)
		}
		return fmt.Sprint("seed ", seed), play(s, nil, script)
	}))
}

// restorer is an operator with backups.
type restorer struct {
	*ledger
	dice
	backups [][]homeBackup // each by node
}

type homeBackup struct {
	disk   *vfs.MemFS
	order  forks.Order
	lineup []chain.Member // whom the node asks after a start
}

func (r *restorer) play() {
	r.grow(2)
	r.backUp()
	for range 2 + r.IntN(3) {
		if r.chance(0.2) {
			r.amend()
		}
		if r.chance(0.2) {
			r.order()
			r.revive()
		}
		if r.chance(0.6) {
			r.backUp()
		}
		r.grow(oneOf[uint64](r.dice, 0, 1, 1, 2, 3, 6))
		r.watch(oneOf(r.dice, 0, r.between(0, r.interval)))
		r.restore()
		r.revive()
	}
	r.witness.audit = audit.New(r.chain.Genesis) // The clients have shown it blocks that were given up.
}

func (r *restorer) grow(blocks uint64) {
	goal := r.height() + blocks
	for deadline := r.now + recovery; r.height() < goal && !r.isOver(); r.watch(5 * time.Millisecond) {
		if r.now > deadline {
			r.fail("block %d is not committed\n%s", goal, r.statuses())
		}
	}
}

func (r *restorer) backUp() {
	if r.watch(r.between(0, r.interval)); len(r.running()) < len(r.nodes) {
		return
	}
	r.note("backup", "%d at height %d", len(r.backups), r.height())
	var all []homeBackup
	for _, n := range r.nodes {
		all = append(all, homeBackup{synced(n.disk), n.order, n.process.replica.Charter().Lineup()})
	}
	r.backups = append(r.backups, all)
}

// amend announces a charter, takes backups while it is pending, and may let it begin.
func (r *restorer) amend() {
	ch, a := r.chain.NewestCharter(), r.assembly
	r.grow(max(ch.From, r.height()) - r.height())
	draft := ch.Propose(r.last.Era)
	a.edit(&draft, oneOf(r.dice, "one added", "one added", "one replaced", "reordered"))
	note := &chain.Change{Era: draft.Era, Proposal: r.chain.SignMotion(a.operator, draft)}
	for _, v := range ch.Validators {
		note.Approvals = append(note.Approvals, ch.Approve(r.votingKeyOf(v), note.Proposal))
	}
	if len(draft.Validators) < len(r.powers) { // No outsider is left to take the place.
		return
	}
	a.record(ch, note)
	for began := r.height(); r.chain.NewestCharter() == ch && !r.isOver(); r.grow(1) {
		if r.height() > began+200 {
			r.fail("no charter is announced\n%s", r.statuses())
		}
	}
	r.grow(2)
	r.backUp()
	r.grow(oneOf(r.dice, 0, chain.CharterDelay-6+r.Uint64N(6), chain.CharterDelay+2))
}

// restore puts some homes back, and leaves them for a while with some nodes out of reach.
func (r *restorer) restore() {
	holders := slices.DeleteFunc(r.validators(), func(n *node) bool { return !n.up() || !r.isAtTip(n) || !n.process.replica.Status().Voting })
	if r.isOver() || len(holders) == 0 {
		return
	}
	keeper := oneOf(r.dice, oneOf(r.dice, holders...), slices.MaxFunc(holders, func(a, b *node) int { return a.id - b.id }))
	draw := func() []homeBackup { return r.backups[min(r.IntN(2*len(r.backups)), len(r.backups)-1)] }
	common, share, reboots := draw(), oneOf(r.dice, 0.5, 0.8, 1, 1), oneOf(r.dice, 0, 0.5, 1, 1)
	var away chain.Set
	for _, n := range r.running() {
		backup := oneOf(r.dice, common, common, common, common, draw())[n.id]
		knowsKeeper := slices.ContainsFunc(backup.lineup, func(v chain.Member) bool { return v.Key == keeper.contact.Key })
		if !knowsKeeper || !r.chance(share) || n == keeper && r.chance(0.4) {
			if r.chance(0.8) {
				away.Add(n.id)
			}
			continue
		}
		n.process.kill(r.between(0, time.Second))
		n.disk, n.order, n.found, n.forgot, n.wasRecovered = synced(backup.disk), backup.order, audit.OldDisk, true, false
		if r.chance(0.15) {
			r.note("backup without a record", "%s", n)
			check(n.disk.RemoveAll(logPath))
			check(n.disk.RemoveAll(copyPath))
		}
		if r.note("restored", "%s", n); n != keeper && r.chance(reboots) {
			r.note("rebooted", "%s", n)
			n.memory = vfs.NewMem()
			r.excuse(n)
		}
	}
	r.note("out of reach", "%v, and %s keeps a trace of block %d", members(away), keeper, r.height())
	r.block(8*time.Second, func(from, to *node) bool { return away.Has(from.id) != away.Has(to.id) })
	for range 4 {
		r.probe()
		r.watch(2 * time.Second)
		r.followRunbook()
	}
}

// followRunbook names nobody as lost, and never runs barge resume.
func (r *restorer) followRunbook() {
	for _, n := range r.running() {
		switch reason := n.process.replica.Status().Reason; {
		case strings.Contains(reason, "move data/store away"):
			n.process.kill(r.interval)
			r.moveStoreAway(n)
		case strings.Contains(reason, "Lost signing records"):
			r.note("operator recovers", "%s", n)
			n.process.recoverAsTold(nil)
		}
	}
}

// revive has every node commit a new block. It gives an order only if no validator holds a block that one of them waits for.
func (r *restorer) revive() {
	goal, began, hasOrdered := r.height()+2, r.now, false
	isBehind := func(n *node) bool { return !n.up() || n.tip() < goal || n.order.Era < r.last.Era || !r.isOnBranch(n) }
	for !r.isOver() && slices.ContainsFunc(r.nodes, isBehind) {
		switch isLost := strings.Contains(r.statuses(), "Giving up blocks") || !slices.ContainsFunc(r.running(), r.isAtTip); {
		case isLost && !hasOrdered && r.now > began+10*time.Second:
			r.order()
			goal, began, hasOrdered = r.height()+2, r.now, true
		case r.now > began+2*recovery:
			r.fail("not every node reaches height %d\n%s", goal, r.statuses())
		}
		r.watch(500 * time.Millisecond)
		r.followRunbook()
	}
}

// order keeps the last block of the chain that any node has, and is given to all.
func (r *restorer) order() {
	if r.isOver() {
		return
	}
	r.until("all are up", func() bool { return len(r.running()) == len(r.nodes) })
	r.watch(0)
	var kept uint64
	for _, n := range r.nodes {
		isKept := r.isOnBranch(n)
		if isKept {
			kept = max(kept, n.tip())
		}
		if n.process.kill(r.between(0, time.Second)); !isKept {
			r.moveStoreAway(n)
		}
	}
	r.giveUpAbove(kept)
	for _, n := range r.nodes {
		n.order = r.last
	}
}
