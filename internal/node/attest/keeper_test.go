package attest

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/attestdir"
)

// attestedWorld has one validator, who has attested 600 blocks.
func attestedWorld(t *testing.T) *world {
	w := newWorld(t, 1)
	for w.run(1); len(w.blocks) < 600; w.run(1) {
		w.commit(50)
	}
	return w
}

// copyOld runs the chain until a node says that it has copied all. It must then have a true attestation of each old block, with nobody left to ask.
func (w *world) copyOld(n *node) {
	w.Helper()
	for ticks := 0; n.progress() != ""; ticks++ {
		w.commit(1)
		if w.run(1); ticks > 400 {
			w.Fatalf("it is copying %q", n.progress())
		}
	}
	for height := uint64(1); height <= 300; height++ {
		if _, found := n.verified(height); !found {
			w.Fatalf("it is done, and has no true attestation of block %d", height)
		}
	}
}

func TestTheSlotsOfAnotherBranchAreFilledAnew(t *testing.T) {
	for name, orders := range map[string]chain.Orders{
		"an order is missing": {{Era: 2, Branch: 1, Height: 2000}},
		"after a fork":        {{Era: 1, Height: 2000}},
	} {
		t.Run(name, func(t *testing.T) {
			w := attestedWorld(t)
			n := w.add("rewound", w.nodes[0])
			n.Orders = orders
			for height := uint64(6); height <= 600; height++ {
				if err := n.Slots.Put(attestdir.Entry{Attestation: chain.Attestation{Height: height, Signature: falseSignature}, Checked: true}); err != nil {
					t.Fatal(err)
				}
			}
			w.copyOld(n)
		})
	}
}

func TestAKeeperReplacesFalseCopiesUnasked(t *testing.T) {
	for name, wasKeeper := range map[string]bool{"as they come": true, "that it has from before": false} {
		t.Run(name, func(t *testing.T) {
			w := attestedWorld(t)
			liar := w.add("liar", w.nodes[0])
			w.run(20)
			liar.lies = true
			n := w.add("keeper", liar)
			n.IsKeeper = wasKeeper
			w.run(20)
			n.IsKeeper, n.pager = true, pager{}
			n.Connected(wire.Contact{Key: w.nodes[0].Key})
			w.nodes[0].Connected(wire.Contact{Key: n.Key})
			w.copyOld(n)
		})
	}
}

// Nobody has the attestations of the first 4,000 blocks, and the window is about 600.
func TestANewKeeperOfAnOldChainCopiesTheWindowFirst(t *testing.T) {
	const gone, first = 4000, 4100
	w := newWorld(t, 1, func(p *chain.Params) { p.Retention.Duration = 10 * time.Minute })
	w.commit(gone)
	w.nodes[0].sweeper.next = gone
	for w.run(1); len(w.blocks) < gone+600; w.run(1) {
		w.commit(50)
	}
	keeper := w.add("keeper", w.nodes[0])
	keeper.IsKeeper = true
	for ticks := 0; keeper.progress() != ""; ticks++ {
		if _, found := keeper.verified(first); !found && ticks > 20 {
			t.Fatalf("it has yet to copy the window, and is copying %q", keeper.progress())
		} else if ticks > 1000 {
			t.Fatalf("it is still copying %q", keeper.progress())
		}
		w.commit(1)
		w.run(1)
	}
	if _, found := keeper.verified(gone - 100); !found {
		t.Error("it has left out an older attestation that its peer has")
	}
}
