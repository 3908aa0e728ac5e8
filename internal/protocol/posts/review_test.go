package posts

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestWhenPostsAreSortedAgain(t *testing.T) {
	const pause = 20 * time.Millisecond
	net := chaintest.New(1)
	for name, c := range map[string]struct {
		situation    int
		version      uint64
		wanted, want time.Duration
	}{
		"nothing has changed":         {1, 1, 0, timing.IdleTick},
		"the situation has":           {2, 1, 0, 0},
		"the posts have":              {1, 2, 0, pause},
		"a review was asked for":      {1, 1, timing.IdleTick / 2, timing.IdleTick / 2},
		"a late review was asked for": {1, 1, 2 * timing.IdleTick, timing.IdleTick},
	} {
		env, host := hosttest.New(t, net, net.Validators[0].Key)
		var r review[int]
		if r.isDueOrWake(env, 1, 1, pause); c.wanted > 0 {
			r.againAt(env, env.Now().Add(c.wanted))
		}
		for !r.isDueOrWake(env, c.situation, c.version, pause) {
			host.Time++
		}
		if got := host.Time.Sub(net.Time); got != c.want {
			t.Errorf("%s: it sorts after %v, want %v", name, got, c.want)
		}
	}
}
