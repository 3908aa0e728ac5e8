package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
)

// tree is a region's followers at Harbor's load, with links and load a fifth as large.
type tree struct {
	*world
	t         testing.TB
	followers []*node
	sent      int
	received  copies
}

func inATree(t *testing.T, crews int, script func(*tree)) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := withLargeBlocks(*tidewaterSeed, 3+3*crews, 10)
	s.retention, s.bandwidth, s.latency = 10*time.Second, 25_000_000, 80*time.Millisecond
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		for _, n := range w.nodes {
			if n.skew, n.core.slowness, n.contact.Region = 0, 0.25, "near"; n.id < 3 {
				n.contact.Region = "far"
			}
		}
		for _, n := range w.nodes {
			n.contacts = nil
			for _, v := range w.validators() {
				n.contacts = append(n.contacts, v.contact)
			}
		}
		y := &tree{world: w, t: t, followers: w.nodes[len(w.powers):], received: copies{}}
		w.meter.onFrame = func(from, to *node, f *frame) {
			if slices.Contains(y.followers, to) {
				y.received[f.kind] += f.size
			}
		}
		w.run(20 * time.Second)
		y.watch("healthy", 2*time.Second)
		script(y)
	})
}

// post has the validators take so many full blobs.
func (y *tree) post(blobs int) {
	for range blobs {
		y.sent++
		y.clients.sendTo(y.nodes[y.sent%len(y.powers)], &post{namespace: "load", blobs: []chain.Blob{chaintest.Blob(y.clients.bytes(chain.MaxBlobSize))}})
	}
}

// watch plays 6 MB a second. It returns for how long the unluckiest follower has been over two heights behind.
func (y *tree) watch(name string, length time.Duration) (behind time.Duration) {
	const step = 22 * time.Millisecond
	lagged, before, sum := make([]time.Duration, len(y.followers)), y.sent, 0
	clear(y.received)
	for range length / step {
		y.post(1)
		y.run(step)
		for i, f := range y.followers {
			if sum += int(y.witness.height - f.tip()); f.tip()+2 < y.witness.height {
				lagged[i] += step
			}
		}
	}
	copies, kinds := y.received.per((y.sent - before) * chain.MaxBlobSize * len(y.followers))
	y.t.Logf("%s: %.2f heights behind in the mean, and over two for %v; %.2f copies (%s)", name, float64(sum)/float64((y.sent-before)*len(y.followers)), slices.Max(lagged), copies, kinds)
	return slices.Max(lagged)
}

// below returns the follower with the most children among those whose upstream meets a condition.
func (y *tree) below(isAbove func(name string) bool) *node {
	return slices.MaxFunc(y.followers, func(a, b *node) int {
		score := func(n *node) int {
			if !isAbove(n.process.replica.Status().Upstream) {
				return -1
			}
			return y.childrenOf(n)
		}
		return score(a) - score(b)
	})
}

func (y *tree) root() *node { return y.below(func(name string) bool { return name[0] == 'v' }) }

func TestATreeGetsOverAPauseOfItsRoot(t *testing.T) {
	inATree(t, 1, func(y *tree) {
		y.root().process.pause(1500 * time.Millisecond)
		within(t, "the time behind", y.watch("after the pause", 9*time.Second), 0, 4*time.Second)
	})
}

func TestATreeGetsOverASpike(t *testing.T) {
	inATree(t, 1, func(y *tree) {
		y.post(138) // three seconds' worth
		within(t, "the time behind", y.watch("after the spike", 9*time.Second), 0, 3*time.Second)
	})
}

// slowDown gives a follower a link that carries nine tenths of the load, and expects the others to get over that.
func (y *tree) slowDown(slow *node) {
	slow.link.bandwidth = 5_400_000
	y.followers = slices.DeleteFunc(slices.Clone(y.followers), func(n *node) bool { return n == slow })
	within(y.t, "the time behind", y.watch(slow.String()+" is slow", 9*time.Second), 0, 5*time.Second)
}

func TestATreeLeavesASlowFollower(t *testing.T) {
	inATree(t, 1, func(y *tree) {
		root := y.root()
		y.slowDown(y.below(func(name string) bool { return name == root.contact.Name }))
	})
}

func TestATreeLeavesASlowRoot(t *testing.T) {
	inATree(t, 2, func(y *tree) { y.slowDown(y.root()) })
}

func TestTheOnlyTreeOfARegionLeavesASlowRoot(t *testing.T) {
	bug := known.Sometimes(t, 1081, "the time behind: want")
	inATree(t, 1, func(y *tree) { y.t = bug; y.slowDown(y.root()) })
}

// withhold has the root pass on commits and no blocks. If it repeats, it fills half of each child's link with one row of the block that the child awaits.
func (y *tree) withhold(repeats bool) {
	root, rows := y.root(), map[chain.RowRef]*wire.Row{}
	y.followers = slices.DeleteFunc(slices.Clone(y.followers), func(n *node) bool { return n == root })
	root.link.bandwidth *= 10
	root.liar = &liar{plot: y.plot, node: root, script: func(_ *liar, m wire.Message) wire.Message {
		if row, ok := m.(*wire.Row); ok {
			rows[row.Row.Ref()] = row
		} else if !is[*wire.SyncReply](m) {
			return m
		}
		return nil
	}}
	for _, child := range y.followers {
		var repeat func()
		repeat = func() {
			pause := 10 * time.Millisecond
			if h := y.witness.headers[child.tip()+1]; repeats && h != nil && len(h.Rows) > 0 && rows[h.Rows[0]] != nil && child.process.replica.Status().Upstream == root.contact.Name {
				root.liar.send(child, rows[h.Rows[0]])
				pause = max(time.Millisecond, 2*time.Second*time.Duration(h.Rows[0].Size)/time.Duration(child.link.bandwidth))
			}
			y.after(pause, repeat)
		}
		repeat()
	}
	within(y.t, "the time behind", y.watch("its root withholds", 15*time.Second), 0, 4*time.Second)
	if left := y.childrenOf(root); left > 0 {
		y.t.Errorf("the root still has %d children", left)
	}
}

func TestATreeLeavesARootThatWithholds(t *testing.T) {
	inATree(t, 2, func(y *tree) { y.withhold(false) })
}

func TestATreeLeavesARootThatRepeatsOneRow(t *testing.T) {
	inATree(t, 2, func(y *tree) { y.withhold(true) })
}
