package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/known"
)

// The fourth validator's first start follows a power cut of the others, of which one stays down.
func TestAValidatorThatMissedTheLaunchCompletesAQuorum(t *testing.T) {
	t.Parallel()
	bug := known.Open(t, 13410, "does not go on")
	stage(t, plain(1, 4, 0), func(w *world) {
		r, dead, late := &restorer{ledger: newLedger(w)}, w.nodes[2], w.nodes[3]
		w.until("it has started", late.up)
		late.process.kill(time.Hour)
		r.grow(3)
		dead.process.kill(time.Hour)
		for _, n := range w.nodes[:2] {
			n.process.cutPower(time.Second)
		}
		late.disk, late.memory = vfs.NewCrashableMem(), vfs.NewMem()
		r.watch(2 * time.Second)
		late.start(nil)
		r.watch(5 * time.Second)
		stopped := r.height()
		for range 10 {
			for _, n := range w.running() {
				if order := n.process.replica.Status().Resume; order != nil {
					n.process.resume(*order)
				}
			}
			r.watch(3 * time.Second)
		}
		if r.height() == stopped {
			bug.Errorf("the chain does not go on after barge resume\n%s", r.statuses())
		}
	})
}

// In the last moment of an outage, one rollup posts all that its share has earned in it. The other has posted evenly.
func TestAFloodAsLargeAsABacklogIsHeldToItsBucket(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const outage, greedyGap = 120 * time.Second, 4 * time.Second / 3
	bug, s := known.Open(t, 13411, "ahead of the backlog"), plain(1, 4, 2)
	s.shares = true
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.run(3 * time.Second)
		crowd := newCrowd(w, outage)
		modest, greedy := newRollup(crowd, modestWriter, modestNamespace), newRollup(crowd, greedyWriter, greedyNamespace)
		modest.postSteadily(rollupGap, atNode(w.nodes[4]))
		for _, n := range w.nodes[:2] {
			n.process.pause(outage)
		}
		w.run(outage - time.Second)
		for range outage / greedyGap {
			greedy.post(atNode(w.nodes[5]))
		}
		healed := w.now + time.Second
		w.until("the backlog is saved", func() bool { return w.now > healed && modest.waiting == 0 })
		ahead, bucket := len(greedy.posts)-greedy.waiting, 3*w.maxBlobs+int((w.now-healed)/greedyGap)
		if ahead > bucket {
			bug.Errorf("%d of the flood's blobs went ahead of the backlog, and its bucket pays for %d", ahead, bucket)
		}
	})
}
