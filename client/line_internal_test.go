package client

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
)

func TestALineWidensOnlyWhilePayloadsAreSavedQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line Line
		var all sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer all.Wait()
		defer cancel()
		begun := make(chan func(bool), 200)
		for range cap(begun) {
			all.Go(func() {
				if leave, err := line.enter(ctx, "a", chain.MaxPayloadSize); err == nil {
					begun <- leave
				}
			})
		}
		for i, step := range []struct {
			takes   time.Duration
			isSaved bool
			want    int
		}{{time.Second, false, 8}, {3 * time.Second, true, 14}, {3 * time.Second, true, 14}, {6 * time.Second, true, 8}, {3 * time.Second, true, 14}, {time.Second, false, 8}} {
			time.Sleep(step.takes)
			for range len(begun) {
				(<-begun)(step.isSaved)
			}
			if synctest.Wait(); len(begun) != step.want {
				t.Fatalf("after step %d, %d payloads have begun, want %d", i, len(begun), step.want)
			}
		}
	})
}
