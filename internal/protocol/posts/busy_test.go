package posts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestAFollowerIsBusyForAWhileAfterHeavyUploadsToAChainWithLargeBlocks(t *testing.T) {
	for _, c := range []struct {
		maxBlobs int
		gap      time.Duration
		busy     bool
	}{{1024, 5 * time.Millisecond, true}, {1024, 27 * time.Millisecond, false}, {6, 5 * time.Millisecond, false}} {
		net := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = c.maxBlobs })
		n := newNodeOf(t, net, 0, oneRegion)
		f := posts.NewForwarder(n.Intake, &gateways{keys: []chain.PublicKey{net.Validators[1].Key, net.Validators[2].Key}})
		for i := range byte(150) {
			n.post("a", chaintest.Blob(slices.Repeat([]byte{i}, chain.MaxBlobSize)))
			n.Wait(c.gap)
			f.Forward()
		}
		if f.Busy() != c.busy {
			t.Errorf("%+v: it is busy: %t", c, f.Busy())
		}
		if n.Wait(timing.UsageHalfLife); f.Busy() {
			t.Errorf("%+v: it stays busy", c)
		}
	}
}
