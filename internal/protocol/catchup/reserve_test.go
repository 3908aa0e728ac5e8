package catchup

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// rot has peers treat more blocks as they treat a damaged one.
func rot(heights ...uint64) func(*wire.SyncReply) *wire.SyncReply {
	return func(r *wire.SyncReply) *wire.SyncReply {
		if i := slices.IndexFunc(r.Blocks, func(b wire.Block) bool { return slices.Contains(heights, b.Proof.Header.Height) }); i >= 0 {
			r.Blocks = r.Blocks[:i]
		}
		return r
	}
}

// beforeRot returns an archive whose next block is 31, which all its peers have damaged. Its twin is down.
func beforeRot(t *testing.T, h *history, peers ...*server) *world {
	for _, s := range peers {
		s.tip, s.damaged = 33, 31
	}
	w := newWorld(t, h, peers...)
	w.Syncer.fastForward.archive, w.growing = true, true
	w.list(append(peers, &server{name: "twin"})...)
	w.startAt(30)
	return w
}

func TestAnArchiveWaitsForItsTwinNoLongerThanItCanHoldWhatFollowsARottenBlock(t *testing.T) {
	for name, h := range map[string]*history{
		"small blocks":        newHistory(120, 12*time.Second, 1, 100),
		"more than it holds":  newHistory(120, 40*time.Second, 6, chain.MaxBlobSize),
		"a window of seconds": newHistory(120, 3*time.Second, 1, 100),
	} {
		for _, peers := range []int{1, 3} {
			t.Run(name, func(t *testing.T) {
				w := beforeRot(t, h, honest(peers)...)
				for range 60 {
					if w.run(time.Second); w.Syncer.fastForward.reserve.bytes > windowBytes+h.MaxBlockBytes()*2 {
						t.Fatalf("it holds %d bytes", w.Syncer.fastForward.reserve.bytes)
					}
				}
				w.gets(32, 100, 30*time.Second)
				if v := w.Syncer.fastForward.reserve; len(v.blocks) > 0 || v.bytes != 0 {
					t.Errorf("it still holds %d blocks and %d bytes", len(v.blocks), v.bytes)
				}
			})
		}
	}
}

// restartBeforeRot gives the archive of [beforeRot] a new Syncer, and leaves it only what is on its disk.
func (w *world) restartBeforeRot() {
	w.Syncer, w.mail = New(w.history.Charter, true, 0, 0), nil
	w.RestoreReserve(slices.Collect(maps.Values(w.reserved)))
	for _, s := range w.servers {
		w.AddPeer(s.key(), s.cost)
	}
	w.list(append(slices.Clone(w.servers), &server{name: "twin"})...)
}

func TestARestartCostsAnArchiveNoBlockThatFollowsARottenOne(t *testing.T) {
	h := newHistory(120, 30*time.Second, 1, 100)
	w := beforeRot(t, h, honest(3)...)
	w.run(45 * time.Second)
	w.wantFastForwards()
	w.restartBeforeRot()
	w.gets(32, 120, timing.ArchivePatience+time.Minute)
}

func TestAnArchiveBehindARottenBlockMayRestartAtAnyTime(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, h := range map[string]*history{
		"small blocks":       newHistory(160, 30*time.Second, 1, 100),
		"more than it holds": newHistory(160, 30*time.Second, 6, chain.MaxBlobSize),
	} {
		for at := time.Second; at < 70*time.Second; at += 3 * time.Second {
			t.Run(fmt.Sprint(name, " after ", at), func(t *testing.T) {
				w := beforeRot(t, h, honest(3)...)
				w.run(at)
				w.restartBeforeRot()
				w.gets(32, 160, timing.ArchivePatience+time.Minute)
			})
		}
	}
}

func TestSeveralRottenBlocksCostAnArchiveNoOther(t *testing.T) {
	peers := honest(3)
	for _, s := range peers {
		s.tamper = rot(32, 33, 36)
	}
	w := beforeRot(t, newHistory(120, 12*time.Second, 1, 100), peers...)
	w.gets(34, 35, time.Minute)
	w.gets(37, 100, time.Minute)
}

func TestAPeerThatRefusesAndThenSaysNothingKeepsNoBlockOutOfTheReserve(t *testing.T) {
	liar := &server{name: "liar", tamper: func(r *wire.SyncReply) *wire.SyncReply {
		if len(r.Blocks) > 0 {
			return nil
		}
		return r
	}}
	beforeRot(t, newHistory(120, 12*time.Second, 1, 100), append(honest(1), liar)...).gets(32, 100, 2*time.Minute)
}

func TestAnArchiveThatHoldsWhatFollowsARottenBlockStillTakesThatFromItsTwin(t *testing.T) {
	w := beforeRot(t, newHistory(120, 30*time.Second, 1, 100), honest(3)...)
	w.run(40 * time.Second)
	w.connect(&server{name: "twin", archive: true, tip: 73})
	w.gets(31, 100, time.Minute)
	w.wantFastForwards()
}
