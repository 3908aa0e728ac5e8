package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// recovery is how long a network has to get over a storm. Most need a few
// seconds, but timeouts have grown and peers that failed are still avoided.
const recovery = 90 * time.Second

// calm ends every fault but the lies, and demands that the network recovers. Only an outage may need an operator.
func (w *world) calm() {
	if w.isOver() {
		return
	}
	w.heal()
	began, goal := w.now, w.witness.height+2
	healed := audit.Healed{At: w.clock()}
	limit := w.calmLimit() + w.timeForThePast()
	w.calmDue = began + limit
	w.await(limit+w.calmGrace, func() error { return w.unsettled(goal) })
	if w.isOver() {
		return
	}
	if w.now-began > recovery/3 {
		w.coverage["slow recovery"]++
	}
	healed.Deadline = w.clock()
	for _, n := range slices.DeleteFunc(w.honest(), w.stranded) {
		healed.Nodes = append(healed.Nodes, n.String())
	}
	w.witness.audit.Observe(healed)
}

// calmLimit is [recovery], unless a lengthened storm has left too many posts for that. The
// network then gets a third of it, and the time that full blocks need for those posts.
func (w *world) calmLimit() time.Duration {
	if !w.lengthened {
		return recovery
	}
	unsaved := map[chain.BlobRef]bool{}
	for _, p := range w.clients.posts {
		for _, blob := range p.blobs {
			if !p.saved {
				unsaved[blob.Ref(p.namespace)] = true
			}
		}
	}
	return max(recovery, recovery/3+time.Duration(len(unsaved)/w.maxBlobs)*w.interval)
}

func (w *world) heal() {
	w.log("the storm is over")
	w.stormy, w.healed, w.clients.quiet = false, true, true
	w.weather, w.barriers, w.contest = weather{}, nil, nil
	w.calmSince = w.now
	w.endShortage()
	w.correctClocks()
	for _, n := range w.honest() {
		if n.process != nil {
			n.process.fuse = nil
		}
		n.syncTime, n.blocksLate = 0, 0
		n.cold.troubles = nil
		n.startAfter(time.Millisecond)
	}
}

// unsettled returns the first reason why the run cannot end yet.
func (w *world) unsettled(goal uint64) error {
	nodes := slices.DeleteFunc(w.honest(), w.stranded)
	for _, n := range nodes {
		if !n.up() {
			return fmt.Errorf("%s is down", n)
		}
		if n.tip() < goal || n.tip()+1 < w.witness.height && n.tip()+w.lead(n) < w.witness.height {
			return fmt.Errorf("%s is at height %d, the chain at %d, and the goal is %d", n, n.tip(), w.witness.height, goal)
		}
		if s := n.process.replica.Status(); s.State != replica.Live || n.validates() && w.witness.last[n.id].Height < goal {
			return fmt.Errorf("%s takes no part", n)
		}
	}
	if w.registrar.owed {
		return errors.New("no change to the registry gets in")
	}
	if err := w.appenders.unsettled(); err != nil {
		return err
	}
	if len(w.clients.waiting) > 0 {
		r := w.clients.waiting[0]
		return fmt.Errorf("%s has not answered the post of blob %s", r.entry.node, short(r.blobs[0].Commitment()))
	}
	if w.clients.unsavedPayloads > 0 && w.canFollowItsPieces() {
		return errors.New("a payload is never saved")
	}
	for _, p := range w.clients.posts {
		if !p.saved {
			return fmt.Errorf("the post of blob %s is refused again and again", short(p.blobs[0].Commitment()))
		}
	}
	for _, n := range nodes {
		b := n.process.store.Bounds()
		for height := uint64(1); height <= b.Tip.Height; height++ {
			if !w.clients.read(n.process, height) && w.repairable(n, height) {
				return fmt.Errorf("%s has not repaired block %d", n, height)
			}
		}
	}
	return nil
}

// lead is how far the chain may be ahead of a node that keeps up: a block, and for a follower
// those made while that one travels to it, from the furthest validator and through its upstreams.
func (w *world) lead(n *node) uint64 {
	if n.validates() {
		return 1
	}
	var down, across time.Duration
	for range w.followers {
		i := slices.IndexFunc(w.nodes, n.isFedBy)
		if i < 0 {
			break
		}
		down, n = down+w.distance(w.nodes[i], n), w.nodes[i]
	}
	for _, v := range w.validators() {
		across = max(across, w.distance(v, n))
	}
	return 1 + uint64((across+down)/w.interval)
}

func (n *node) isFedBy(other *node) bool {
	return n.up() && n.process.replica.Status().Upstream == other.String()
}

// stranded reports whether n has left for good, or is an archive that needs a block which its peers may have pruned.
func (w *world) stranded(n *node) bool {
	return n.left || n.archive && n.up() && !n.process.rebuilding() && !w.repairable(n, n.tip()+1)
}

// repairable reports whether a block is still in the window of every other honest node.
func (w *world) repairable(n *node, height uint64) bool {
	return !slices.ContainsFunc(w.running(), func(other *node) bool {
		return other != n && other.process.store.Bounds().Earliest > height
	})
}
