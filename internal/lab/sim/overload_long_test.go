//go:build long

package sim

import (
	"testing"
	"time"
)

// carry offers twice what links of 50 Mbit/s carry. It returns how many blobs a second
// are committed once the backlog has built up, and how many bytes a validator receives for each.
func carry(t *testing.T, maxBlobs int) (rate, copies float64) {
	const offered, warmUp, seconds = 26, 15, 30
	s := asMeasured(onLimitedMachines(19, 3))
	s.maxBlobs, s.bandwidth, s.retention = maxBlobs, 50_000_000/8, 2*time.Minute
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.run(3 * time.Second)
		w.postSteadily(offered, warmUp+seconds, w.nodes[len(w.powers):])
		received := func() (bytes int) {
			for _, n := range w.validators() {
				bytes += w.meter.accounts[n.id].received
			}
			return bytes / len(w.powers)
		}
		w.run(warmUp * time.Second)
		first, before := w.nodes[0].process.tip(), received()
		w.run(seconds * time.Second)
		var blobs float64
		for p, height := w.nodes[0].process, first+1; height <= p.tip(); height++ {
			blobs += float64(len(must(p.store.Header(height)).Blobs))
		}
		rate, copies = blobs/seconds, float64(received()-before)/blobs/float64(w.blobSize)
		t.Logf("with max_blobs %d: %.1f blobs a second, %.2f bytes received for each, %d blocks in %d rounds", maxBlobs, rate, copies, w.witness.height, len(w.meter.rounds))
	})
	return rate, copies
}

// Blocks of 24 blobs take these links two seconds, and keep them as busy as any. Each run needs some gigabytes for its disks.
func TestBlocksStayAsSmallAsTheLinksNeedWhateverTheGenesisAllows(t *testing.T) {
	best, _ := carry(t, 24)
	if rate, copies := carry(t, 255); !(rate >= 0.9*best && copies <= 2.5) {
		t.Errorf("%.1f blobs a second are committed, of %.1f at best, and a validator receives %.2f bytes for each", rate, best, copies)
	}
}
