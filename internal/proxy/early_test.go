package proxy

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

func TestAPostWaitsForTheArchiveAndForNoBlockOfALaggingNode(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		p.put(1000)
		for i := range w.links {
			w.links[i].node.Store(w.AddLagging())
		}
		var frames []frame
		for _, size := range []int{1000, 2 * chain.MaxBlobSize} {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1900 * time.Millisecond))) // The next block is 100 ms away.
			began := time.Now()
			if frames = append(frames, p.put(size)); time.Since(began) > 500*time.Millisecond {
				t.Errorf("%d bytes took %v", size, time.Since(began))
			}
		}
		w.fail(dead, 0, 1, 2)
		p.wantFrames(5*time.Second, frames...)
	})
}
