package recorder

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/net/p2p"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/home"
)

// Witness takes the place of one validator's node, and records every signed
// statement that the others send it. It never sends a message, so to them it is
// one of the f faulty, and they need no switch to be watched.
func Witness(dir home.Dir, observe func(audit.Observation)) (stop func() error, err error) {
	h, err := home.Load(dir)
	if err != nil {
		return nil, err
	}
	if h.Role() != home.Validator {
		return nil, fmt.Errorf("%s is a follower, and only validators are sent votes: give the witness a validator's home", h.Config.Name)
	}
	unlock, err := dir.Lock()
	if err != nil {
		return nil, err
	}
	network, err := p2p.Listen(p2p.Config{
		Charter: h.Charter(), Key: h.Key, Self: h.Self(), Logger: slog.New(slog.DiscardHandler),
		Listen: h.Config.P2P.Listen, Proxy: h.Config.P2P.Proxy,
	})
	if err != nil {
		unlock()
		return nil, err
	}
	for _, c := range h.Contacts() {
		network.Dial(c)
	}
	observe(audit.Byzantine{Node: h.Config.Name})
	listener := newCrew()
	listener.run(func(ctx context.Context) { listen(ctx, network, observe) })
	return func() error {
		defer unlock()
		listener.stop()
		return network.Close()
	}, nil
}

func listen(ctx context.Context, network *p2p.Network, observe func(audit.Observation)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-network.Ready():
		}
		if event, ok := network.Next(); ok {
			for _, s := range wire.Statements(event.Message) {
				observe(audit.Signed{At: time.Now(), Statement: s})
			}
		}
	}
}
