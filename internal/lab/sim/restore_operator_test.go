package sim

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/wal"
)

var disasterSeeds = flag.Uint64("disasters", 8, "how many seeds TestSeedsOfDisasters runs; it prints the trace of a single one")

// Any nodes are restored by the command at any moment, from any backups, across charters and orders. Any of the others have missed
// blocks, lose power or are away. The operator has no receipt at hand, and does just what the statuses ask.
// The chain must not fork. A decided block is lost only by an order, and only if no node in reach has it or its lock.
func TestSeedsOfDisasters(t *testing.T) {
	count := *disasterSeeds
	if testing.Short() {
		count = 1
	}
	t.Log(playRuns(t, count, func(i uint64) (string, Result) {
		seed := *firstSeed + i
		s, d := reforming(seed, "one added", 2), newDice(seed, 53)
		s.version, s.signers, s.load, s.latency = chain.CurrentVersion, false, oneOf(d, 0.02, 0.3), oneOf(d, 2*time.Millisecond, 20*time.Millisecond)
		script := func(w *world) { newOperator(w, d).play() }
		if count == 1 && !testing.Short() {
			return fmt.Sprint("seed ", seed), play(s, os.Stdout, script)
		}
		return fmt.Sprint("seed ", seed), play(s, nil, script)
	}))
}

// operator is a restorer that knows only what the nodes in its reach say, and its own notes.
type operator struct {
	*restorer
	away       []*node
	orders     []chain.Order
	precommits map[eraPosition]map[chain.Hash]chain.Set
	decided    []chain.Statement // a precommit of each block that has a quorum of them, in the present era
	owed       []chain.Statement // those of earlier eras that no order has given up
}

func newOperator(w *world, d dice) *operator {
	o := &operator{restorer: &restorer{ledger: newLedger(w), dice: d}, precommits: map[eraPosition]map[chain.Hash]chain.Set{}}
	w.ordersAreFiles = true
	w.witness.onSent = func(from *node, m wire.Message) {
		o.noteSent(from, m)
		for _, s := range wire.Statements(m) {
			o.notePrecommit(s)
		}
	}
	return o
}

// notePrecommit finds the decided blocks. Each may have a receipt, whether or not a store has it.
func (o *operator) notePrecommit(s chain.Statement) {
	at, ch := eraPosition{s.Era, s.Position}, o.chain.CharterAt(s.Height)
	if s.Step != chain.Precommit || s.Digest.IsZero() || s.Era != o.last.Era || s.Height <= o.height() {
		return
	}
	if o.precommits[at] == nil {
		o.precommits[at] = map[chain.Hash]chain.Set{}
	}
	signers := o.precommits[at][s.Digest]
	wasDecided := ch.IsQuorum(ch.Power(signers))
	signers.Add(s.Signer)
	if o.precommits[at][s.Digest] = signers; !wasDecided && ch.IsQuorum(ch.Power(signers)) {
		o.decided = append(o.decided, s)
	}
}

func (o *operator) play() {
	o.grow(2)
	o.backUp()
	for range 2 + o.IntN(2) {
		if o.chance(0.15) {
			o.amend()
		}
		if o.chance(0.6) {
			o.backUp()
		}
		if !o.isOver() {
			o.strike()
			o.repair(oneOf(o.dice, 0, 1, 1, 2))
		}
	}
	o.witness.audit = audit.New(o.chain.Genesis) // The clients have shown it blocks that were given up.
}

// strike lets some nodes fall behind, and then brings the disaster, often just as a block is decided.
func (o *operator) strike() {
	var laggards []*node
	laggard := oneOf(o.dice, o.validators()...)
	for _, n := range o.nodes {
		if o.chance(0.4) && (n == laggard && len(o.validators()) >= 4 && o.chain.NewestCharter().From <= o.height() || o.chain.NewestCharter().IndexOf(n.contact.Key) < 0 && !n.validates()) {
			laggards = append(laggards, n)
		}
	}
	o.cutOff(laggards...)
	o.grow(oneOf[uint64](o.dice, 0, 1, 2, 6))
	if decided := len(o.decided); o.chance(0.5) {
		for deadline := o.now + recovery; len(o.decided) == decided && o.now < deadline && !o.isOver(); {
			o.watch(200 * time.Microsecond)
		}
	} else {
		o.watch(o.between(0, o.interval))
	}
	common, share := oneOf(o.dice, o.backups...), oneOf(o.dice, 0.2, 0.5, 0.8, 1)
	var restored []*node
	for _, n := range o.running() {
		switch {
		case !(slices.Contains(laggards, n) && o.chance(0.8)) && o.chance(share) && (n.validates() || o.chance(0.5)):
			backup := oneOf(o.dice, common, common, oneOf(o.dice, o.backups...))[n.id]
			o.restoreByCommand(n, backup.disk)
			n.order, restored = backup.order, append(restored, n)
			o.excuse(n)
		case o.chance(0.4):
			n.process.cutPower(o.between(0, 2*time.Second))
		}
		if n.validates() && o.chance(0.15) || !n.validates() && o.chance(0.6) {
			o.away = append(o.away, n)
		}
	}
	o.note("disaster", "%v are restored at block %d, %v have lagged, and %v are away", restored, o.height(), laggards, o.away)
	o.cutOff(o.away...)
}

func (o *operator) inReach() []*node {
	return slices.DeleteFunc(o.running(), func(n *node) bool { return slices.Contains(o.away, n) })
}

func (o *operator) recall() {
	o.note("the absent return", "%v", o.away)
	o.away, o.barriers = nil, nil
}

// repair follows the statuses until every node has new blocks, and every validator votes. It takes the absent for lost until it has made so many orders, or is at a dead end.
func (o *operator) repair(ordersWhileAway int) {
	const patience = timing.OrderWait + 15*time.Second
	goal, since, moved := o.height()+2, o.now, o.height()
	isBehind := func(n *node) bool {
		return !n.up() || n.tip() < goal || n.order.Era < o.last.Era || !o.isOnBranch(n) || n.validates() && !n.process.replica.Status().Voting
	}
	for deadline := o.now + 10*time.Minute; !o.isOver() && slices.ContainsFunc(o.nodes, isBehind); {
		o.probe()
		o.watch(o.between(time.Second, 3*time.Second))
		if o.height() > moved && o.away == nil && slices.ContainsFunc(o.validators(), func(n *node) bool { return n.up() && o.isAtTip(n) }) {
			since, moved = o.now, o.height()
		}
		asksForOrder := o.follow()
		switch isStuck := o.now > since+patience; {
		case o.now > deadline:
			o.fail("not every node reaches height %d\n%s", goal, o.statuses())
		case o.away != nil && (o.height() >= goal || isStuck && (!asksForOrder || ordersWhileAway == 0)):
			o.recall()
			since = o.now
		case isStuck && asksForOrder && len(o.running()) == len(o.nodes):
			o.makeOrder()
			goal, since, moved, ordersWhileAway = o.height()+3, o.now, o.height(), ordersWhileAway-1
		}
	}
	for _, s := range slices.Concat(o.owed, o.decided) {
		if s.Height <= o.height() && o.blocks[s.Height-1].Certificate.Digest != s.Digest {
			o.fail("block %d was decided in era %d, and no order has given it up, but the chain has another", s.Height, s.Era)
		}
	}
	o.away, o.barriers = nil, nil
}

// follow runs the commands that the statuses print, and reports whether one of them points to an order.
func (o *operator) follow() (asksForOrder bool) {
	hasRecovered := false
	for _, n := range o.inReach() {
		p := n.process
		s := p.replica.Status()
		asksForOrder = asksForOrder || strings.Contains(s.Reason, "Giving up blocks") || strings.Contains(s.Reason, "make an order") ||
			strings.Contains(s.Reason, "if no node has that, see docs/recovery.md")
		switch _, lost, namesLost := strings.Cut(s.Reason, "run barge recover --lost "); {
		case strings.Contains(s.Reason, "move data/store away"):
			p.kill(o.interval)
			o.moveStoreAway(n)
		case strings.Contains(s.Reason, "run barge resume") && s.Resume != nil && !s.Doubts.IsUnwitnessed:
			o.note("operator resumes", "%s", n)
			p.resume(*s.Resume)
		case namesLost:
			var named chain.Set
			for i, v := range p.replica.Charter().Validators {
				if strings.Contains(lost, v.Name) && slices.Contains(o.away, o.byKey[v.Key]) {
					named.Add(i)
				}
			}
			o.note("operator names validators as lost", "%s without %v", n, members(named))
			p.do(func() { p.replica.Recover(named, false) })
		case strings.Contains(s.Reason, "run barge recover") && !hasRecovered:
			o.note("operator recovers", "%s", n)
			p.do(func() { p.replica.Recover(nil, false) })
			hasRecovered = o.chance(0.5)
		}
	}
	return asksForOrder
}

// makeOrder does what barge order does, with a draft of each node in reach that has the chain's blocks.
func (o *operator) makeOrder() {
	o.watch(0)
	var kept uint64
	for _, n := range o.inReach() {
		if o.isOnBranch(n) {
			kept = max(kept, n.tip())
		}
	}
	if kept < o.height() {
		o.note("an order gives up committed blocks", "%d of them", o.height()-kept)
	}
	g, earlier := o.chain.Genesis, o.last
	o.giveUpAbove(kept)
	var drafts []forks.Order
	var locked []chain.Hash // with their rows, at a node in reach
	for _, n := range o.inReach() {
		if draft := o.last; o.isAtTip(n) {
			locks := signer.Locks(must(wal.Read(n.disk, logPath)))
			draft.NoteLocks(g, locks, n.order, n.process.store)
			drafts = append(drafts, draft)
			for _, lock := range locks {
				if lock.Polka == nil || n.forgot {
					continue
				} else if _, hasDocument := lock.Polka.Header.Document(); !hasDocument {
					locked = append(locked, lock.Digest)
				}
			}
		}
	}
	if earlier.Era > 0 {
		o.orders = append(o.orders, earlier.Order)
	}
	o.last.MergeLocks(g, drafts)
	o.last.Undone = o.last.Undoing(o.orders)
	o.last.Later = must(o.last.LinksBeyond(g))
	o.last.Sign(g, o.chain.OperatorKey)
	if !o.last.Carried.IsZero() {
		o.note("an order carries a locked block over", "%d", kept+1)
	}
	o.owed = slices.DeleteFunc(slices.Concat(o.owed, o.decided), func(s chain.Statement) bool {
		return s.Height > kept+1 || s.Height == kept+1 && !slices.Contains(locked, s.Digest)
	})
	o.decided = nil
	for _, n := range o.inReach() {
		isKept := o.isOnBranch(n)
		if n.process.kill(o.between(0, time.Second)); !isKept {
			o.moveStoreAway(n)
		}
		n.order = o.last
	}
}

// loseADecidedBlock restores three validators just as a block with a blob is decided. The fourth has only its lock, and the follower, which is away, has its commit.
func loseADecidedBlock(w *world, prepare func(*operator)) (_ *operator, decided chain.Statement) {
	o, survivor := newOperator(w, newDice(1, 53)), w.nodes[3]
	o.grow(3)
	o.backUp()
	o.grow(2)
	prepare(o)
	for deadline := o.now + time.Minute; decided.Height == 0; o.watch(200 * time.Microsecond) {
		if o.now > deadline || o.isOver() {
			panic("no block is only locked\n" + o.statuses())
		}
		for _, lock := range signer.Locks(must(wal.Read(survivor.disk, logPath))) {
			if lock.At.Height > survivor.tip() && len(lock.Polka.Header.Blobs) > 0 {
				decided = chain.Statement{Position: lock.At, Digest: lock.Digest}
			}
		}
	}
	survivor.process.cutPower(2 * time.Second)
	o.until("the follower has the block", func() bool { return w.nodes[4].tip() >= decided.Height })
	o.watch(0)
	for _, n := range w.nodes[:3] {
		o.restoreByCommand(n, o.backups[0][n.id].disk)
		o.excuse(n)
	}
	o.away = w.nodes[4:]
	o.cutOff(o.away...)
	return o, decided
}

func TestAnOrderKeepsABlockThatIsOnlyLocked(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*operator){
		"built in the first round": func(*operator) {},
		"built after a blackout": func(o *operator) {
			o.blackout()
			o.watch(0)
			o.until("all run", func() bool { return len(o.running()) == len(o.nodes) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := plain(1, 4, 1)
			s.version, s.load = chain.CurrentVersion, 1
			stage(t, s, func(w *world) {
				o, decided := loseADecidedBlock(w, prepare)
				if o.repair(1); o.isOver() {
					return
				}
				kept := o.blocks[decided.Height-1]
				if o.last.Height != decided.Height-1 || kept.Certificate.Digest != decided.Digest || kept.Certificate.Era != o.last.Era {
					w.fail("the order keeps %d blocks, and block %d is not the one that was decided", o.last.Height, decided.Height)
				}
				for _, n := range w.nodes {
					if era := must(n.process.store.Proof(decided.Height)).Certificate.Era; era != o.last.Era {
						w.fail("%s has the block's commit of era %d, which clients refuse", n, era)
					}
				}
				w.witness.audit = audit.New(w.chain.Genesis)
			}, "an order gives up committed blocks")
		})
	}
}

// The fourth validator was down for the order, and its era ran on the others. Those return with their keys and the order alone.
func TestHomesThatAreRebuiltByHandWithAnOrderDoNotBeginItsEraAgain(t *testing.T) {
	rebuildAfterAnOrder(t, func(*world) {})
}

// They first start with their keys alone, which makes their signing records.
func TestHomesThatAreRebuiltByHandAndGetTheOrderLaterDoNotBeginItsEraAgain(t *testing.T) {
	rebuildAfterAnOrder(t, func(w *world) {
		rebuilt, order := w.nodes[:3], w.nodes[0].order
		for _, n := range rebuilt {
			n.order = forks.Order{}
		}
		w.until("they have started", func() bool { return !slices.ContainsFunc(rebuilt, func(n *node) bool { return !n.up() }) })
		for _, n := range rebuilt {
			n.process.kill(time.Second)
			n.order = order
		}
	})
}

func rebuildAfterAnOrder(t *testing.T, meanwhile func(*world)) {
	t.Parallel()
	s := plain(1, 4, 1)
	s.version = chain.CurrentVersion
	stage(t, s, func(w *world) {
		o, laggard, follower := newOperator(w, newDice(1, 53)), w.nodes[3], w.nodes[4]
		o.cutOff(follower)
		o.grow(3)
		o.until("all have the last block", func() bool {
			o.watch(0)
			return !slices.ContainsFunc(w.nodes[:4], func(n *node) bool { return !o.isAtTip(n) })
		})
		laggard.process.kill(time.Hour)
		o.watch(0)
		o.giveUpAbove(o.height())
		for _, n := range w.nodes[:3] {
			n.process.kill(time.Second)
			n.order = o.last
		}
		o.barriers = nil
		o.grow(5)
		o.until("the follower has blocks of the era", func() bool { return follower.up() && follower.tip() > o.last.Height+2 })
		o.watch(0)
		o.away = []*node{follower}
		o.cutOff(follower)
		for _, n := range w.nodes[:3] {
			n.process.kill(time.Second)
			n.disk, n.memory, n.found, n.forgot = vfs.NewCrashableMem(), vfs.NewMem(), audit.EmptyDisk, true
			o.excuse(n)
		}
		meanwhile(w)
		laggard.start(nil)
		first := o.last.Era
		if o.repair(1); o.last.Era == first {
			w.fail("they have gone on without another order")
		}
		w.witness.audit = audit.New(w.chain.Genesis)
	})
}

// Nobody who remembers their votes is there, so nothing dates the loss.
func TestRecordsThatWereLostBeforeAnOrderNeedNoSecondOne(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 0)
	s.version = chain.CurrentVersion
	stage(t, s, func(w *world) {
		o, bereft := newOperator(w, newDice(1, 53)), w.nodes[:3]
		o.grow(3)
		w.nodes[3].process.kill(time.Hour)
		for _, n := range bereft {
			n.process.kill(time.Second)
			o.excuse(n)
		}
		o.watch(100 * time.Millisecond)
		for _, n := range bereft {
			check(errors.Join(n.disk.RemoveAll(path.Dir(logPath)), n.disk.RemoveAll(path.Dir(copyPath))))
			n.memory, n.found, n.forgot = vfs.NewMem(), audit.DamagedDisk, true
		}
		o.watch(5 * time.Second)
		o.giveUpAbove(o.height())
		for _, n := range bereft {
			n.process.kill(time.Second)
			n.order = o.last
		}
		o.watch(2 * time.Second)
		for _, n := range bereft {
			if note := must(restoreNoteOn(n.disk).Read(0)); !n.up() || note.HoldsIn(o.last.Era) && !note.Found {
				w.fail("%s has the note %+v under order %d", n, note, o.last.Era)
			}
		}
	})
}
