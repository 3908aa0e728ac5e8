package sim

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/storage/store"
)

var operatorSeeds = flag.Uint64("operator-seeds", 0, "how many seeds TestSeedsOfOperatorsActions plays, if not one for every 200 of -seeds")

// An operator destroys any number of copies as soon as one other node says that it is whole, amid faults that destroy none.
// After every event, a node that has come to say so is read, and so is what a power cut would leave of its disks.
//
// To replay a seed: -run TestSeedsOfOperatorsActions -from SEED -operator-seeds 1 -trace
func TestSeedsOfOperatorsActions(t *testing.T) {
	var trace io.Writer
	if *traced {
		trace = os.Stdout
	}
	s := playRuns(t, cmp.Or(*operatorSeeds, *seedCount/200, 1), func(i uint64) (string, Result) {
		debug.SetGCPercent(150) // These runs have many copies of large disks. The caller puts it back.
		return fmt.Sprint("seed ", *firstSeed+i), playOperator(*firstSeed+i, trace)
	})
	if s.runs >= 100 {
		for _, a := range slices.Concat(harmlessActions, destructiveActions) {
			mustReach(t, s, "action: "+a.name)
		}
		mustReach(t, s, "whole, and read", "whole beside a lost block", "one whole copy is left", "base replaced", "base without older headers",
			"silence amid a debt", "index lost amid a repair", "cold: moved", "cold: a loss was recorded")
	}
}

// earlyBlocks are enough for a base, and so are those after them.
const earlyBlocks = 140

func playOperator(seed uint64, trace io.Writer) Result {
	d := newDice(seed, 76)
	s := plain(seed, 4, 2)
	s.version, s.maxBlobs, s.codec, s.segmentBytes = chain.CurrentVersion, blobsOfALargeBlock+1, false, 512
	s.history, s.bandwidth, s.archives = 2*earlyBlocks, oneOf(d, 500_000, 2_000_000, 12_500_000), d.IntN(2)
	s.retention = oneOf(d, 2*time.Hour, 200*time.Second)
	if d.chance(0.03) {
		s.history, s.retention = longHistory, 400*time.Second
	}
	if d.chance(0.7) {
		s.hot = oneOf(d, 1, 3*time.Second, time.Minute)
	}
	s.largeBlocks, s.slowBackground = []int{oneOf(d, 1, 1+d.IntN(earlyBlocks)), s.history - d.IntN(100)}, d.chance(0.3)
	s.absent = chain.Set{0} // Every node has the past.
	return play(s, trace, func(w *world) { newCustodian(w, d).work() })
}

// custodian is that operator.
type custodian struct {
	*world
	dice
	copies []*holding // by node
	early  *vfs.MemFS // a store with only the first blocks
	// doomed is a block of which one blob is damaged at every node from the start, or zero.
	doomed uint64
	// posts are under way. Every block with blobs is below quietFrom.
	posts     int
	quietFrom uint64
	last      *node // that an action has hit
}

// holding is what the operator knows of one node's copy.
type holding struct {
	checked *process // It has been read since it last began to say that it is whole.
	// flipped are the blocks in which a bit has ever been, and unread those that the node has yet to be shown.
	flipped, unread []uint64
	// A cold disk has gone from under this process, whose chore has had so many turns.
	unprobed                           *process
	turns                              int
	snapshot                           *vfs.MemFS // of its disks, from an earlier day
	hadOldCopy, hasMoved, hasLostFiles bool
	rows                               int // replies with some rows of a large block that it has been sent
	bases                              int // since it got its store
}

// mayBeRefused reports whether a cold folder may be an old copy, or may have come to another path without all its files.
func (h *holding) mayBeRefused() bool { return h.hadOldCopy || h.hasMoved && h.hasLostFiles }

func newCustodian(w *world, d dice) *custodian {
	c := &custodian{world: w, dice: d, last: w.nodes[0]}
	w.clients.quiet, w.stormy = true, true
	for _, n := range w.nodes {
		c.copies, n.contacts = append(c.copies, &holding{}), nil
		n.rotted, n.cold.troubled, n.lostData, n.indexHarmed = true, true, true, true
		for _, peer := range w.nodes {
			n.contacts = append(n.contacts, peer.contact)
		}
	}
	w.watcher = func(n *node, e replica.Event) {
		if h := c.copies[n.id]; e.Kind == replica.FastForwarded && !n.archive {
			if h.bases++; h.bases > 1 {
				w.coverage["base replaced"]++
			}
		}
	}
	var hasRows bool
	w.witness.onSent = func(_ *node, m wire.Message) {
		reply, isReply := m.(*wire.SyncReply)
		hasRows = isReply && reply.Damaged == nil && len(reply.Intact) > 0
	}
	w.loses = func(_, to *node, _ wire.Kind) bool { // It follows onSent, and only counts.
		if hasRows {
			c.copies[to.id].rows++
		}
		return false
	}
	c.early = w.diskWith(w.past[:earlyBlocks])
	if w.archives == 0 && w.retention > time.Hour && c.chance(0.15) { // An archive could not pass that block: bug 13251.
		c.doomed = uint64(w.largeBlocks[0])
		for _, n := range w.nodes {
			c.flip(n, c.doomed)
		}
	}
	w.every(d, time.Second, c.showDamage)
	return c
}

func (c *custodian) work() {
	c.watch(4*time.Second, nil)
	for _, n := range c.nodes {
		c.copies[n.id].snapshot = synced(n.disk)
	}
	for range 10 {
		n := oneOf(c.dice, c.last, oneOf(c.dice, c.nodes...))
		if c.chance(0.4) {
			c.destroy(oneOf(c.dice, destructiveActions...), n)
		} else {
			c.act(oneOf(c.dice, harmlessActions...), n)
		}
		c.watch(c.between(0, oneOf(c.dice, time.Second, 3*time.Second, 8*time.Second)), nil)
	}
	c.heal()
	c.after(10*time.Second, func() { c.every(c.dice, 2*time.Second, c.giveUpFolders) })
	isDone := func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !c.isTrusted(n) || c.hasDiskAway(n) })
	}
	c.watch(6*time.Minute, isDone) // An archive may wait four for a twin.
	for _, h := range c.copies {
		h.checked = nil
	}
	c.watch(30*time.Second, isDone)
	for _, n := range c.running() {
		if p := n.process; !c.isOver() && !c.isTrusted(n) {
			s := p.replica.Status()
			c.fail("%s is %s for good at %d (%s), with %+v, %+v and %+v", n, s.State, s.Height, s.Reason, p.store.Bounds().Debt, p.store.Damage().Runs, p.store.ColdStatus())
		}
	}
}

// watch runs for a while or until a condition holds, and looks at every node after each event.
func (c *custodian) watch(limit time.Duration, holds func() bool) {
	for deadline := c.now + limit; !c.isOver() && (holds == nil || !holds()) && c.step(deadline); {
		for _, n := range c.nodes {
			switch h := c.copies[n.id]; {
			case !c.saysWhole(n) || h.unprobed == n.process && h.turns == n.cold.turns:
				h.checked = nil
			case h.checked != n.process:
				h.checked = n.process
				c.checkAlone(n.process)
			}
		}
	}
}

// saysWhole is the value behind every signal. It holds in any state, also where the node would not say that it is live.
func (c *custodian) saysWhole(n *node) bool {
	return n.up() && n.process.replica != nil && n.process.replica.Wholeness().IsWhole()
}

// isTrusted reports whether a node is live at the very tip, and knows of all that has been done to it.
func (c *custodian) isTrusted(n *node) bool {
	h := c.copies[n.id]
	return n.up() && h.checked == n.process && len(h.unread) == 0 && n.tip() >= max(c.quietFrom, c.witness.height) && n.isIn(replica.Live)
}

// checkAlone reads a copy of the durable disks first, since a failed read would tell the node of its damage.
func (c *custodian) checkAlone(p *process) {
	c.note("whole, and read", "%s with %+v", p.node, p.replica.Wholeness())
	after := &process{node: p.node, fs: &mount{FS: synced(p.disk), hook: func(_ string, do func() error) error { return do() }}}
	left, err := store.OpenToRead(after.withColdDisks(), storeDir, p.genesis, store.Options{Archive: p.archive, Cold: store.ColdOptions{Patience: -1}})
	if err == nil {
		err = errors.Join(c.readWindow(p, left), left.Close())
	}
	if err == nil {
		_, err = asClient(p, func() (struct{}, error) { return struct{}{}, c.readWindow(p, p.store) })
	}
	if err != nil {
		c.fail("%s is %s with %+v, but %v", p.node, p.replica.Status().State, p.replica.Wholeness(), err)
	}
}

// readWindow reads from a store every blob that the chain has, up to a process's tip, that has not expired at the chain's.
func (c *custodian) readWindow(p *process, s *store.Store) error {
	newest, _ := c.witness.anchor(c.witness.height)
	for height := p.tip(); height > 0; height-- {
		if next, isKnown := c.witness.anchor(height + 1); isKnown && c.chain.Expired(next, newest) {
			break
		}
		want := c.witness.headers[height]
		if want == nil { // A crash has hidden its commit.
			want = must(p.store.Header(height))
		}
		if len(want.Blobs) == 0 {
			continue
		}
		blobs, err := s.Blobs(height)
		for i, ref := range want.Blobs {
			blob, failure := chain.Blob{}, err
			if err == nil {
				blob = blobs[i]
			} else if blob, failure = s.Blob(height, i); i == flipped(want) && c.isExcused(p, height) {
				continue
			}
			if failure != nil || !ref.Matches(blob) {
				return fmt.Errorf("it lacks blob %d of block %d: %v", i, height, failure)
			}
		}
	}
	return nil
}

func (c *custodian) isExcused(p *process, height uint64) bool {
	if damage := p.store.Damage(); height == c.doomed && damage.IsLost(height) {
		c.coverage["whole beside a lost block"]++
		return true
	}
	return slices.Contains(c.copies[p.id].unread, height)
}

// showDamage is the scrub. It reads the blocks with flipped bits until each is on record, or sound.
func (c *custodian) showDamage() bool {
	for _, n := range c.running() {
		p, h := n.process, c.copies[n.id]
		p.do(func() {
			if p.rebuilding() {
				return
			}
			h.unread = slices.DeleteFunc(h.unread, func(height uint64) bool {
				isKnown := p.store.Damage().Has(height) || c.clients.read(p, height) && height <= p.tip()
				if isKnown {
					h.checked = nil
				}
				return isKnown
			})
		})
	}
	return true
}

// giveUpFolders follows the status, which names a folder that has been replaced since, or of which only an old or partial copy is left.
func (c *custodian) giveUpFolders() bool {
	for _, n := range slices.DeleteFunc(c.running(), c.hasDiskAway) {
		for _, f := range must(store.ColdFolders(n.disk, storeDir)) {
			if !f.Lost && (!hasFolder(n.disk, f.ID) || c.copies[n.id].mayBeRefused() && store.ProbeCold(n.disk, storeDir, f) != nil) {
				check(store.DeclareLost(n.disk, storeDir, f.ID, true))
				n.process.store.HeedColdLosses()
			}
		}
	}
	return true
}

func (c *custodian) act(a action, n *node) {
	if c.isOver() || a.needsCold && !n.hasColdFolders() {
		return
	}
	c.note("action: "+a.name, "at %s", n)
	a.do(c, n)
	c.last, c.copies[n.id].checked = n, nil
}

// destroy waits for another node to be whole, and then hits one node, or up to all the others.
func (c *custodian) destroy(a action, n *node) {
	others := slices.DeleteFunc(shuffled(c.dice, c.nodes), func(other *node) bool { return other == n })
	hasKeeper := func() bool { return c.posts == 0 && slices.ContainsFunc(others, c.isTrusted) }
	if c.watch(40*time.Second, hasKeeper); !hasKeeper() {
		return
	}
	keeper := slices.IndexFunc(others, c.isTrusted)
	others = slices.Delete(others, keeper, keeper+1)[:oneOf(c.dice, 0, 0, 0, 1, 2, len(c.nodes)-2)]
	if len(others) == len(c.nodes)-2 {
		c.coverage["one whole copy is left"]++
	}
	for _, victim := range append(others, n) {
		c.act(a, victim)
	}
	if c.chance(0.7) {
		c.interrupt(n)
	}
}

// interrupt strikes at some point of a node's refill.
func (c *custodian) interrupt(n *node) {
	left := func() uint64 {
		if !n.up() {
			return 0
		}
		w := n.process.store.Wholeness()
		return w.Lacks + w.Damaged
	}
	c.watch(6*time.Second, func() bool { return left() > 0 })
	choices := oneOf(c.dice, interruptions, interruptions, harmlessActions)
	switch began, rows := left(), c.copies[n.id].rows+c.IntN(3); c.IntN(4) {
	case 0:
		c.watch(6*time.Second, func() bool { return left() != began })
	case 1:
		c.watch(c.between(0, 3<<20*time.Second/time.Duration(c.bandwidth)), nil)
	default:
		c.watch(10*time.Second, func() bool { return c.copies[n.id].rows > rows || c.saysWhole(n) })
		choices = oneOf(c.dice, choices, interruptions[:1])
	}
	c.act(oneOf(c.dice, choices...), n)
}
