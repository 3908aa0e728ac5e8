package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/net/wire"
)

func (w *world) wantRepaired(first, last uint64, pending, unavailable int) {
	w.t.Helper()
	got, p := slices.Sorted(slices.Values(w.repaired)), w.Progress()
	if len(got) != (span{first, last}).len() || got[0] != first || got[len(got)-1] != last || p.Repairs != pending || p.Unavailable != unavailable {
		w.t.Fatalf("%d blocks are repaired, not those from %d to %d: %+v", len(got), first, last, p)
	}
}

func TestARunIsRepairedAsFarAsPeersHoldItAndTheRestWhenAnArchiveConnects(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := newWorld(t, old(), honest(4)...)
	w.startAt(oldTip)
	w.RepairRun(1, oldTip)
	w.run(10 * time.Second)
	kept := w.servers[0].Bounds().Kept
	w.wantRepaired(kept, oldTip, 0, int(kept-1))

	w.connect(&server{name: "archive", archive: true})
	w.run(10 * time.Second)
	w.wantRepaired(1, oldTip, 0, 0)
}

func TestBlocksThatNobodyHasDoNotHideTheRestOfTheirRun(t *testing.T) {
	lacking := &server{name: "lacking", tamper: func(r *wire.SyncReply) *wire.SyncReply {
		if len(r.Blocks) > 0 && r.Blocks[0].Proof.Header.Height <= 100 {
			r.Blocks = nil
		}
		return r
	}}
	w := newWorld(t, small(), lacking)
	w.startAt(smallTip)
	w.RepairRun(1, 1000)
	w.run(10 * time.Minute)
	w.wantRepaired(101, 1000, 100, 0)
	if w.backlog.prune(51); w.Progress().Repairs != 50 {
		t.Errorf("it still counts blocks that it has pruned: %+v", w.Progress())
	}
}

func TestABlockThatAReaderWaitsForGoesBeforeALongRun(t *testing.T) {
	w := newWorld(t, full(), honest(2)...)
	w.startAt(300)
	w.RepairRun(1, 300)
	w.run(100 * time.Millisecond)
	w.Repair(290)
	if w.run(100 * time.Millisecond); !slices.Contains(w.repaired, 290) {
		t.Errorf("it has repaired %v", w.repaired)
	}
	w.run(10 * time.Second)
	w.wantRepaired(1, 300, 0, 0)
}

func TestOldDamageThatNobodyCanRepairDoesNotShutOutNewDamage(t *testing.T) {
	for name, peers := range map[string][]*server{
		"every peer has pruned it": honest(4),
		"one peer does not say so": append(honest(3), &server{name: "silent", tamper: silent}),
	} {
		t.Run(name, func(t *testing.T) {
			const lost = maxRepairs + 500
			w := newWorld(t, old(), peers...)
			w.startAt(oldTip)
			w.RepairRun(1, lost)
			for height := range uint64(lost) {
				w.Repair(height + 1)
			}
			w.run(time.Second)
			for range 20 { // A reader tries again.
				if len(w.repaired) == 0 {
					w.Repair(oldTip - 1)
					w.run(time.Second)
				}
			}
			if p := w.Progress(); !slices.Equal(w.repaired, []uint64{oldTip - 1}) || p.Repairs+p.Unavailable != lost {
				t.Errorf("it has repaired %v: %+v", w.repaired, p)
			}
		})
	}
}

func TestNoCrowdOfSilentPeersHoldsUpARepair(t *testing.T) {
	for seed := range uint64(8) {
		w := besieged(t, small(), smallTip, seed, true, tactics["silent"])
		w.startAt(smallTip)
		w.Repair(7)
		w.run(30 * time.Second)
		if len(w.repaired) == 0 {
			t.Errorf("with seed %d the block is still damaged", seed)
		}
	}
}

// An archive calls a block pruned if the asker's window has left it. Such a reply may come after the jump.
func TestAReplyAboutTheWindowKeepsNoRepairFromAnArchive(t *testing.T) {
	archive := &server{name: "archive", archive: true}
	w := newWorld(t, old(), archive)
	w.Syncer.fastForward.window = time.Hour
	w.startAt(11000)
	for w.descent == nil {
		w.run(tick)
	}
	archive.delay = time.Second
	w.fetcher.send(&request{span: span{oldTip - 200, oldTip}, terms: w.fetcher.ahead().terms, peer: w.peers[0], timeout: time.Minute})
	w.apply(w.out)
	w.out, archive.delay = Actions{}, 0
	w.run(5 * time.Second)
	w.Repair(10990)
	if w.run(time.Second); len(w.repaired) != 1 {
		t.Fatalf("repaired %v: %+v", w.repaired, w.Progress())
	}
}
