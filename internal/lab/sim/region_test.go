package sim

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/lab/wan"
)

// Twelve validators, with under a third of the power, are cut off from the others. Their region's follower is not.
func TestAFollowerLeavesARegionWhoseValidatorsAreBehind(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const near, far = 12, 4
	s := plain(1, near+far, 1)
	s.retention = time.Hour
	for id := range far {
		s.powers[id] = near
	}
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		follower := w.nodes[near+far]
		for _, n := range w.nodes {
			n.contact.Region = wan.Regions[min(n.id/far, 1)]
		}
		for _, n := range w.nodes {
			n.contacts = nil
			for _, v := range w.validators() {
				n.contacts = append(n.contacts, v.contact)
			}
		}
		w.run(5 * time.Second)
		w.block(time.Minute, func(from, to *node) bool {
			return from != follower && to != follower && (from.id < far) != (to.id < far)
		})
		w.run(15 * time.Second)
		for range 40 {
			if w.run(time.Second); follower.tip()+2 < w.witness.height {
				t.Fatalf("at %v it has %d of %d blocks", w.now, follower.tip(), w.witness.height)
			}
		}
	})
}
