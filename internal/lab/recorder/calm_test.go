package recorder

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
)

// The chain seals a block a second. Its node is live throughout, and commits one a second until it stops.
func TestHowLongARecorderWaitsForRecovery(t *testing.T) {
	for _, c := range []struct {
		name       string
		share      *Share
		lag, stops time.Duration
		want       time.Duration
	}{
		{"a share waits for a block sealed after the heal, and three more", &Share{}, 5 * time.Second, time.Hour, 8 * time.Second},
		{"a share gives a node that never gets there a minute", &Share{}, 5 * time.Second, 4 * time.Second, time.Minute},
		{"a lone recorder waits for three blocks of any age", nil, 5 * time.Second, time.Hour, 3 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, began := &node{name: "a"}, time.Now()
				commits := newCrew()
				defer commits.stop()
				commits.Go(func() {
					for height := uint64(100); time.Since(began) < c.stops; height++ {
						n.status.Store(&client.Status{State: client.Live, Height: height, Time: chain.TimeOf(time.Now().Add(-c.lag))})
						if !monotonic.Sleep(commits.ctx, time.Second) {
							return
						}
					}
				})
				r := &Recorder{Config: Config{Share: c.share}, nodes: []*node{n}}
				healed := r.awaitRecovery(t.Context())
				if got := healed.Deadline.Sub(healed.At); got < c.want || got > min(c.want+pollInterval, time.Minute) {
					t.Errorf("waited %s, not %s", got, c.want)
				}
			})
		})
	}
}
