package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Small posts travel inside their offers, and each gateway has more of them for one proposer than its outbox invites. See bug 8300.
func TestABacklogOfSmallPostsSlowsItsSendersAndIsSaved(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const split = 8 * time.Second
	s := onLimitedMachines(4, 0)
	s.maxBlobs, s.blockBytes, s.blobSize, s.pace, s.retention, s.bandwidth = 300, 32<<20, 24_000, chain.Eager, time.Hour, 125_000_000
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.run(3 * time.Second)
		w.barriers = append(w.barriers, &barrier{until: w.now + split, blocks: func(from, to *node) bool { return from.id/2 != to.id/2 }})
		for _, n := range w.nodes[:2] {
			n.process.drop(w.nodes[2])
			n.process.drop(w.nodes[3])
		}
		posts := w.postSteadily(200, 2, w.nodes)
		w.run(split + 8*time.Second)
		if overflows := w.coverage["outbox overflow"]; overflows > 0 || unsaved(posts) > 0 {
			t.Errorf("%d frames found no room, and %d of %d posts are unsaved", overflows, unsaved(posts), len(posts))
		}
	}, "sender waits for room")
}

// Blocks have many slots and few bytes. Each validator has several blocks' worth of tiny posts, and the rounds of a dead one fail. See bug 10801.
func TestABacklogOfTinyPostsGetsNoValidatorThrottled(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, dead := range []int{0, 1} {
		t.Run(fmt.Sprint(dead, " dead"), func(t *testing.T) {
			t.Parallel()
			const blocks = 20
			s := onLimitedMachines(4, 0)
			s.maxBlobs, s.blockBytes, s.blobSize, s.retention = 1024, 768<<10, 100, time.Hour
			stage(t, s, func(w *world) {
				w.clients.quiet = true
				w.run(3 * time.Second)
				for _, n := range w.nodes[4-dead:] {
					n.process.pause(time.Minute)
				}
				began := w.witness.height
				posts := w.postSteadily(10*w.maxBlobs, blocks/10, w.nodes[:3])
				for unsaved(posts) > 0 && w.now < 2*time.Minute && !w.isOver() {
					w.run(time.Second / 4)
				}
				if waits := w.coverage["honest peer over its budget"]; waits > 0 || unsaved(posts) > 0 {
					t.Errorf("honest peers waited for their budgets %d times, and %d of %d posts are unsaved after %v", waits, unsaved(posts), len(posts), w.now)
				}
				t.Logf("%d blocks in %v", w.witness.height-began, w.now)
			})
		})
	}
}
