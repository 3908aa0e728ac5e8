package node

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestANodeThatWaitsForItsDiskIsSilentOnlyOnceItsSlownessIsNoExcuse(t *testing.T) {
	for _, slowness := range []float64{1, 4, 16} {
		var p pulse
		began := time.Unix(1, 0)
		heard := began
		p.note(&wire.Heartbeat{}, chain.PublicKey{1}, began)
		for now := began; now.Sub(began) < time.Minute; now = now.Add(timing.IdleTick) {
			p.repeat(now, slowness, func(wire.Message, ...chain.PublicKey) {
				if gap := now.Sub(heard); gap >= timing.HeartbeatOverdue || gap < timing.HeartbeatEvery {
					t.Errorf("at a slowness of %v, a heartbeat follows the last after %v", slowness, gap)
				}
				heard = now
			})
		}
		excused := time.Duration(slowness * float64(timing.HeartbeatEvery))
		if last := heard.Sub(began); last > excused || last+timing.HeartbeatOverdue < excused || len(p.beats) > 0 {
			t.Errorf("at a slowness of %v the last heartbeat leaves after %v, and %d are kept", slowness, last, len(p.beats))
		}
	}
}
