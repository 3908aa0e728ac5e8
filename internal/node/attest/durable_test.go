package attest

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/attestdir"
)

func (w *world) announce() {
	announcing, _ := w.Announce(w.tip(), w.Approved(w.Propose(0), w.tip()))
	w.blocks = append(w.blocks, announcing)
}

func TestAPowerCutTakesNoAttestationOfACharterThatEnds(t *testing.T) {
	w, disks := newWorld(t, 1), [2]*vfs.MemFS{vfs.NewCrashableMem(), vfs.NewCrashableMem()}
	w.nodes[0].Slots = attestdir.NewSlots(disks[0], "slots")
	expect := func(what string, disk *vfs.MemFS) {
		t.Helper()
		if left := attestdir.NewSlots(disk.CrashClone(vfs.CrashCloneCfg{}), "slots").Read(1, 10); len(left) != len(w.blocks) {
			t.Errorf("%s, a power cut leaves %d of %d", what, len(left), len(w.blocks))
		}
	}
	w.run(1)
	w.commit(2)
	w.await(1, 8)
	w.announce()
	w.await(3, 8)
	expect("after the announcement", disks[0])
	w.commit(1)
	w.await(4, 8)
	expect("after a later block", disks[0])

	w.add("follower", w.nodes[0]).Slots = attestdir.NewSlots(disks[1], "slots")
	w.await(1, 8)
	expect("at a node that has copied them", disks[1])
}

func TestAnAttestationThatCannotBeSignedAgainIsNotServedUntilItIsWritten(t *testing.T) {
	w, fault := newWorld(t, 1), &errorfs.Toggle{Injector: errorfs.ErrInjected}
	n, disk := w.nodes[0], vfs.NewMem()
	n.Slots = attestdir.NewSlots(errorfs.Wrap(disk, fault), "slots")
	fault.On()
	w.run(1)
	w.announce()
	w.commit(1)
	answer := make(chan chain.Attestation, 1)
	n.Demand(2, answer)
	w.run(8)
	if _, served := n.verified(2); served || len(answer) > 0 {
		t.Error("it is served from memory")
	}
	fault.Off()
	if _, served := n.verified(2); !served || len(attestdir.NewSlots(disk, "slots").Read(2, 1)) != 1 {
		t.Error("it is not written and served once the disk works")
	}
}
