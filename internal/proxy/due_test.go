package proxy

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// After a restart a sequencer's requests come in any order. Here the due one is the last of 600.
func TestLaterRecordsLeaveTheDueOneRoomInAProxy(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const inFlight = 600
	run(t, func(w *world) {
		host := w.start().asNode()
		epoch := must(host.OpenEpoch(w.t.Context(), "a")).Epoch
		var all sync.WaitGroup
		defer all.Wait()
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
		defer cancel()
		for i := range uint64(inFlight - 1) {
			all.Go(func() {
				if _, err := host.PostRecord(ctx, "a", epoch, 2+i, []byte("later")); errors.Is(err, client.ErrInvalid) {
					w.t.Error(err)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		_, err := host.PostRecord(ctx, "a", epoch, 1, []byte("due"))
		check(w.t, err)
	}, apitest.Ordered("a"), func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = 256, 768<<10 })
}

// Room for only the due record would save one a block.
func TestAWholeRunOfRecordsGetsIntoAFullProxy(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const inFlight = 600
	run(t, func(w *world) {
		host := w.start().asNode()
		epoch, began := must(host.OpenEpoch(w.t.Context(), "a")).Epoch, len(w.Blocks())
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
		defer cancel()
		var all sync.WaitGroup
		for number := uint64(inFlight); number > 0; number-- {
			all.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					if _, err := host.PostRecord(ctx, "a", epoch, number, []byte("record")); err == nil {
						return
					}
				}
			})
			time.Sleep(time.Millisecond)
		}
		if all.Wait(); len(w.Blocks())-began > 12 {
			w.t.Errorf("%d records have taken %d blocks", inFlight, len(w.Blocks())-began)
		}
	}, apitest.Ordered("a"), func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = 256, 768<<10 })
}
