// Package greedy plays followers that have a valid ticket and sync without end.
// They speak the real protocol through the real transport, so nodes need no test switch.
package greedy

import (
	"context"
	"log/slog"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/p2p"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/home"
)

const (
	// depth is how many requests a follower keeps open at each node.
	depth = 8
	// nudge is how often it adds one more, in case the node has dropped some.
	nudge = time.Second
)

// Sync takes the key and the link of a follower that is not running, and asks each of
// the targets for the chain's first blocks until ctx ends. It returns how many bytes came.
func Sync(ctx context.Context, h *home.Home, targets []wire.Contact) (received uint64, err error) {
	network, err := p2p.Listen(p2p.Config{
		Charter: h.Charter(), Key: h.Key, Ticket: h.Ticket, Self: h.Self(), Logger: slog.New(slog.DiscardHandler),
		Listen: h.Config.P2P.Listen, Proxy: h.Config.P2P.Proxy,
	})
	if err != nil {
		return 0, err
	}
	ask := func(key chain.PublicKey, times int) {
		for range times {
			network.Send(&wire.SyncRequest{From: 1, Count: wire.MaxSyncBlocks}, key)
		}
	}
	for _, target := range targets {
		network.Dial(target)
	}
	for nudges := time.Tick(nudge); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-nudges:
			for _, target := range targets {
				ask(target.Key, 1)
			}
		case <-network.Ready():
			event, _ := network.Next()
			if event.Kind == p2p.Connected {
				ask(event.Peer.Key, depth)
			} else if _, ok := event.Message.(*wire.SyncReply); ok {
				ask(event.Peer.Key, 1)
			}
		}
	}
	return network.Counters().BytesReceived, network.Close()
}
