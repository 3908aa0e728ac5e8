package sim

import (
	"testing"
	"time"
)

func TestANewcomerWhoseSignerIsAwayCountsAsMissing(t *testing.T) {
	t.Parallel()
	s := reforming(1, "one added", 1)
	s.signers = true
	stage(t, s, func(w *world) {
		next, old, newcomer := w.announce(), w.nodes[:4], w.nodes[4]
		w.awaitHeight(next.From - 50)
		newcomer.process.signerLink.cut(time.Minute)
		for _, n := range old {
			n.process.cutPower(time.Second)
		}
		w.expectAWait("the answers of "+newcomer.String(), old...)
		w.expectAWait("the link is cut", newcomer)
		w.awaitHeight(next.From + 2)
	})
}
