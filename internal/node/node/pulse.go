package node

import (
	"context"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// pulse repeats the replica's last heartbeat to each follower while the loop waits for a slow disk, or they would all leave a gateway that works.
//
// It does so only for as long as the node's slowness explains. So a disk that was fast and now hangs makes the node silent at once.
type pulse struct {
	mu    sync.Mutex
	beats map[chain.PublicKey]beat
}

type beat struct {
	message    *wire.Heartbeat
	made, sent time.Time
}

// note is told of the replica's heartbeat for a follower, before that is sent.
func (p *pulse) note(m *wire.Heartbeat, to chain.PublicKey, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.beats == nil {
		p.beats = map[chain.PublicKey]beat{}
	}
	p.beats[to] = beat{m, now, now}
}

// repeat sends the heartbeats that are late. It holds the lock meanwhile, so that none can follow a newer one.
func (p *pulse) repeat(now time.Time, slowness float64, send func(wire.Message, ...chain.PublicKey)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, b := range p.beats {
		switch {
		case now.Sub(b.sent) <= timing.HeartbeatEvery:
		case float64(now.Sub(b.made)) > slowness*float64(timing.HeartbeatEvery):
			delete(p.beats, key)
		default:
			send(b.message, key)
			p.beats[key] = beat{b.message, b.made, now}
		}
	}
}

func (n *node) keepPulse(ctx context.Context) error {
	for sleep(ctx, monotonic.UntilBeat(timing.IdleTick)) {
		n.pulse.repeat(monotonic.Now(), n.view.status().Slowness, n.network.Send)
	}
	return nil
}
