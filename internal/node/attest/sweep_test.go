package attest

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// newcomer adds a node that is at the tip with an empty disk.
func (w *world) newcomer() *node {
	n := w.add("new", w.nodes...)
	if err := n.Slots.Owe(1); err != nil {
		w.Fatal(err)
	}
	n.debt.from, n.Standing = 1, func() Standing { return Standing{IsAtTip: true} }
	return n
}

// runWhileOwing returns the ticks that it has taken.
func (w *world) runWhileOwing(n *node) (ticks int) {
	for ; n.debt.from > 0; ticks++ {
		if New(n.Config).debt.from == 0 || ticks > 400 {
			w.Fatalf("after %d ticks it owes the attestations from %d on, and a restart would know that: %t", ticks, n.sweeper.next, n.Slots.OwedFrom() > 0)
		}
		w.commit(1)
		w.run(1)
	}
	return ticks
}

func TestANewNodeOwesItsPeersAttestationsUntilTheyAreOnItsDisk(t *testing.T) {
	w := attestedWorld(t)
	n, old := w.newcomer(), w.nodes[0].firstRecent()-1
	w.runWhileOwing(n)
	if copied := len(n.read(1, old)); old == 0 || copied != int(old) || n.Slots.IsWaiting(old) || n.Slots.OwedFrom() > 0 {
		t.Errorf("it is done with %d of %d attestations, or has not written that", copied, old)
	}
}

func TestALongPastWithoutAttestationsIsSweptAtOnce(t *testing.T) {
	w := newWorld(t, 1)
	w.commit(3000)
	w.demand(w.nodes[0], 2000)
	w.nodes[0].sweeper.turnTo(3000)
	w.run(10)
	n := w.newcomer()
	if ticks := w.runWhileOwing(n); ticks > 30 || len(n.read(2000, 1)) == 0 {
		t.Errorf("it takes %d ticks, and has %d copies of the one attestation", ticks, len(n.read(2000, 1)))
	}
}

func TestOnlyAttestationsByRetiredKeysCannotBeSignedAgain(t *testing.T) {
	for name, edit := range map[string]func(*chain.Motion){
		"kept":     func(m *chain.Motion) { m.MaxBlobs++ },
		"replaced": func(m *chain.Motion) { m.Validators = []chain.Member{chaintest.Attester("heir")} },
	} {
		w := newWorld(t, 1)
		w.commit(300)
		blocks, next := w.Amend(w.tip(), edit)
		w.blocks = append(append(w.blocks, blocks...), next.Block(blocks[len(blocks)-1].Header().Anchor(), ""))
		s := NewService(w.newcomer().Config)
		if !s.Owes() || s.OwesIrreplaceable() != (name == "replaced") {
			t.Errorf("with its validator %s, it owes some (%t) that are irreplaceable (%t)", name, s.Owes(), s.OwesIrreplaceable())
		}
		if s.debt.Store(debt{from: next.From}); s.OwesIrreplaceable() {
			t.Errorf("with its validator %s, it waits for those of the charter in force", name)
		}
	}
}

func TestANodeThatWasFarBehindOwesTheAttestationsOfItsAbsence(t *testing.T) {
	w := attestedWorld(t)
	n := w.newcomer()
	w.runWhileOwing(n)
	left, s := w.tip().Height, NewService(n.Config)
	n.isDown = true
	for w.tip().Height <= left+recentBlocks {
		if s.Owes() {
			t.Fatal("it owes blocks that are recent")
		}
		w.commit(50)
		w.run(1)
	}
	n.isDown, w.nodes[0].isDown = false, true
	if w.run(1); !s.Owes() || n.Slots.OwedFrom() == 0 || n.Slots.OwedFrom() > left {
		t.Fatalf("it left at %d, owes (%t), and its note says %d", left, s.Owes(), n.Slots.OwedFrom())
	}
	w.nodes[0].isDown = false
	if w.runWhileOwing(n); len(n.read(1, left+40)) != int(left+40) {
		t.Errorf("it is done with %d of %d attestations", len(n.read(1, left+40)), left+40)
	}
}
