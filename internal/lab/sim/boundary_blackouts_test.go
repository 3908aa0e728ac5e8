package sim

import (
	"slices"
	"testing"
	"time"
)

// A wait that ends at a charter's last height proves no record. So the three that stay up can go on
// without the fourth only because a quorum has told them that the next charter had not begun.
func TestAQuorumThatIsRebootedAtTheLastHeightBeginsTheNextCharter(t *testing.T) {
	t.Parallel()
	stage(t, reforming(1, "reordered", 0), func(w *world) {
		next := w.announce()
		w.until("all are at the last height", func() bool {
			return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.tip() < next.From-2 })
		})
		for _, n := range w.nodes {
			n.process.cutPower(time.Second)
		}
		w.until("the last block is committed", func() bool { return w.witness.height >= next.From-1 })
		absent := w.nodes[0]
		switch proved := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.process.log.Proved() }); {
		case len(proved) > 1:
			w.fail("the records of %v are proved, so the test shows nothing", proved)
		case len(proved) == 1: // The block has echoed its nonce.
			absent = proved[0]
		}
		absent.left = true
		absent.process.kill(0)
		w.awaitHeight(next.From + 2)
	})
}

// Neither a peer nor the block that announced the charter can give it back.
func TestACharterOutlastsItsBlockAndABlackout(t *testing.T) {
	t.Parallel()
	s := reforming(1, "reordered", 0)
	s.retention = 2 * time.Second
	stage(t, s, func(w *world) {
		next := w.announce()
		w.until("all have given up the blocks of the old charter", func() bool {
			return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.process.store.Bounds().Kept <= next.From })
		})
		w.blackout()
		w.awaitHeight(w.witness.height + 4)
		w.calm()
	})
}
