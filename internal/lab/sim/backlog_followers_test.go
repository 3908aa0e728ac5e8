package sim

import (
	"testing"
	"time"
)

// A lawful rollup posts full blobs through twelve followers, most of which have other followers for gateways. Each client returns to its own.
func TestNoPostOfABacklogAtManyFollowersIsPassedOver(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const outage = time.Minute
	s := onLimitedMachines(4, 12)
	s.seed, s.retention, s.shares, s.blobSize, s.bandwidth = 8, time.Hour, true, s.blobSize/8, s.bandwidth/8
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.run(3 * time.Second)
		c := newCrowd(w, outage+time.Minute)
		r := newRollup(c, modestWriter, modestNamespace)
		r.size = w.blobSize
		r.postSteadily(520*time.Millisecond, func(post int) *node { return w.nodes[4+post%12] })
		w.run(3 * time.Second)
		for _, n := range w.nodes[:2] {
			n.process.pause(outage)
		}
		w.run(outage)
		timely := w.now + 2*time.Second
		w.run(c.until - w.now + 40*time.Second)
		r.promised(timely).check(t)
	})
}
