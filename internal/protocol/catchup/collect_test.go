package catchup

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

const bulkyBlobs, bulkyTip = 128, 100

// bulky is a chain of blocks of 16 MiB, in 16 rows each. They all share their bytes.
var bulky = sync.OnceValue(func() *history { return newHistory(bulkyTip, 56*time.Second, bulkyBlobs, chain.MaxBlobSize) })

// counted returns a peer that adds up the bytes of blobs in its replies, and fails the test if one is more than a row.
func counted(t *testing.T, s *server, bytes *int) *server {
	tamper := s.tamper
	s.tamper = func(r *wire.SyncReply) *wire.SyncReply {
		size := 0
		for _, b := range append([]wire.Block{{Blobs: r.Intact}}, r.Blocks...) {
			for _, blob := range b.Blobs {
				size += blob.Size()
			}
		}
		if *bytes += size; size > wire.MaxSyncBytes {
			t.Fatalf("a reply has %d bytes", size)
		}
		if tamper != nil {
			return tamper(r)
		}
		return r
	}
	return s
}

func TestLargeBlocksComeOnceAndByRowsWithinTheWindow(t *testing.T) {
	const from = bulkyTip - 40
	w, sent := newWorld(t, bulky()), 0
	for _, s := range honest(4) {
		w.connect(counted(t, s, &sent))
	}
	w.startAt(from)
	for end := w.clock.Add(5 * time.Second); w.anchor.Height < bulkyTip; w.run(tick) {
		held := 0
		for _, c := range w.Collector.blocks {
			if c.begun {
				held += c.bytes
			}
		}
		for _, c := range w.pipeline.chunks {
			held += c.bytes
		}
		if held > largeWindowBytes+w.history.BlockBytes || w.clock.After(end) {
			t.Fatalf("at height %d it holds %d MiB", w.anchor.Height, held>>20)
		}
	}
	if want := (bulkyTip - from) * w.history.BlockBytes; sent != want {
		t.Errorf("%d bytes were sent for %d", sent, want)
	}
	if w.wantBanned(); len(w.Collector.blocks) > 0 {
		t.Errorf("%d blocks are still being collected", len(w.Collector.blocks))
	}
}

func TestOnlyTheRowsThatLiveTrafficHasNotBroughtAreFetched(t *testing.T) {
	w, sent := newWorld(t, bulky()), 0
	w.connect(counted(t, honest(1)[0], &sent))
	w.startAt(bulkyTip - 1)
	b := bulky().blocks[bulkyTip-1]
	rows := slices.Collect(b.Header().Brief().RowSpans())
	w.Collector.Held = func(ref chain.RowRef) (*chain.Row, bool) {
		row := rows[slices.Index(b.Header().Rows, ref)]
		end := row.First + row.Count
		return chain.NewRow(b.Header().Blobs[row.First:end], b.Blobs()[row.First:end], nil), row.Row != 3
	}
	if w.reach(bulkyTip, time.Second); sent != rows[3].Count*chain.MaxBlobSize {
		t.Errorf("%d bytes were sent", sent)
	}
}

func TestPeersThatSendAHeaderAndNotItsRowsOnlyCostTime(t *testing.T) {
	onRows := func(change func([]chain.Blob) []chain.Blob) func(*wire.SyncReply) *wire.SyncReply {
		return func(r *wire.SyncReply) *wire.SyncReply {
			if len(r.Intact) == 0 {
				return r
			} else if r.Intact = change(r.Intact); r.Intact == nil {
				return nil
			}
			return r
		}
	}
	for name, c := range map[string]struct {
		change func([]chain.Blob) []chain.Blob
		banned bool
	}{
		"silence":     {func([]chain.Blob) []chain.Blob { return nil }, false},
		"nothing":     {func(b []chain.Blob) []chain.Blob { return b[:0] }, false},
		"a blob each": {func(b []chain.Blob) []chain.Blob { return b[:1] }, false},
		"a false one": {func(b []chain.Blob) []chain.Blob { return append(b[1:], chaintest.Blob([]byte("false"))) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			liar := &server{name: "liar", delay: tick, tamper: onRows(c.change)}
			w := newWorld(t, bulky(), append(honest(3), liar)...)
			w.startAt(bulkyTip - 10)
			if w.reach(bulkyTip, 8*time.Second); liar.banned != c.banned {
				t.Errorf("banned is %t", liar.banned)
			}
		})
	}
}

func TestARowThatIsWithheldCostsNoOtherRow(t *testing.T) {
	w, sent, withheld := newWorld(t, bulky()), 0, 0
	last := bulky().blocks[0].Blobs()[bulkyBlobs-1].Commitment()
	for _, s := range honest(3) {
		s.tamper = func(r *wire.SyncReply) *wire.SyncReply {
			if n := len(r.Intact); n > 0 && r.Intact[n-1].Commitment() == last && withheld < 2 {
				withheld++
				return nil
			}
			return r
		}
		w.connect(counted(t, s, &sent))
	}
	w.startAt(bulkyTip - 1)
	if w.reach(bulkyTip, 3*time.Second); sent != w.history.BlockBytes+2*w.history.RowBytes() {
		t.Errorf("%d bytes were sent", sent)
	}
}

func TestLargeBlocksServeForEveryJob(t *testing.T) {
	t.Run("a jump", func(t *testing.T) {
		w := newWorld(t, bulky(), honest(3)...)
		if w.reach(bulkyTip, 15*time.Second); len(w.fastForwards) != 1 {
			t.Errorf("it fast-forwarded on %v", w.fastForwards)
		}
	})
	t.Run("older blocks", func(t *testing.T) {
		w := newWorld(t, bulky(), honest(3)...)
		w.Syncer.fastForward.window = time.Hour
		w.reach(bulkyTip, 15*time.Second)
		w.connect(&server{name: "archive", archive: true, delay: tick})
		w.gets(1, bulkyTip, 15*time.Second)
	})
	t.Run("a repair", func(t *testing.T) {
		w, sent := newWorld(t, bulky(), &server{name: "damaged", damaged: 90}), 0
		w.connect(counted(t, honest(1)[0], &sent))
		w.Collector.own = func(h *chain.Header, then func([]chain.Blob)) { then(bulky().blocks[h.Height-1].Blobs()[1:]) }
		w.startAt(bulkyTip)
		w.Repair(90)
		if w.run(2 * time.Second); !slices.Equal(w.repaired, []uint64{90}) || sent != w.history.RowBytes() {
			t.Errorf("it has repaired %v with %d bytes", w.repaired, sent)
		}
	})
	t.Run("lost certificates", func(t *testing.T) {
		w := newWorld(t, bulky(), &server{name: "peer", lost: span{91, 93}, delay: tick})
		w.startAt(90)
		w.reach(bulkyTip, 20*time.Second)
	})
}
