package mesh

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// Three start 5 s before the genesis time, without the proposer. Two are emptied around that time, and start with the proposer, which is new.
func TestTwoDisksThatAreEmptiedAtTheLaunchSignNothingAgain(t *testing.T) {
	for _, after := range []time.Duration{-time.Second, 490 * time.Millisecond, 800 * time.Millisecond, 1300 * time.Millisecond, 3 * time.Second} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			w := newMesh(t, chaintest.New(4))
			w.resumesAtOnce = true
			order := proposers.New(w.Charter).Order(1)
			emptied, witness := order[1:3], order[3]
			w.now = w.now.Add(-5 * time.Second)
			w.start(order[1:]...)
			w.connect(order[1:]...)
			w.run(5*time.Second + after)
			hasBlock := w.tip(witness) > 0
			w.stop(witness)
			if w.wipe(emptied...); hasBlock { // Their marks would have them wait for it.
				w.powerOff(emptied...)
			}
			w.start(order[:3]...)
			w.connect(order[:3]...)
			w.expectBlock(order[0], 1)
		})
	}
}

func TestValidatorsThatStartEarlyWaitForTheGenesisTimeAndSaySo(t *testing.T) {
	w := newMesh(t, chaintest.New(4))
	w.now = w.now.Add(-30 * time.Second)
	w.start(0, 1, 2, 3)
	w.connect(0, 1, 2, 3)
	w.run(29 * time.Second)
	if reason := w.machines[0].Status().Reason; len(w.signed) > 0 || !strings.Contains(reason, "genesis time") {
		t.Errorf("they have signed %d statements, and say %q", len(w.signed), reason)
	}
	if !w.until(4*time.Second, func() bool { return w.tip(0) > 0 }) {
		t.Error("no block")
	}
}
