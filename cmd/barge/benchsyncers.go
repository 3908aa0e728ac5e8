package main

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/greedy"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/home"
)

// syncerMbit lets one syncer fill the uplinks of a hundred nodes.
const syncerMbit = 10_000

// setSyncersAside gives the last followers fast links, and returns the network without them.
func setSyncersAside(network *devnet.Network, syncers uint) (*devnet.Network, error) {
	if syncers > uint(len(network.Followers())) {
		return nil, usageErrorf("--syncers is more than the network's %d followers", len(network.Followers()))
	}
	honest := *network
	honest.Nodes = network.Nodes[:len(network.Nodes)-int(syncers)]
	network.MbitOf = map[string]float64{}
	for _, syncer := range network.Nodes[len(honest.Nodes):] {
		network.MbitOf[syncer.Name] = syncerMbit
	}
	return &honest, nil
}

// amidSyncers calls measure while the last followers sync without end from all the other nodes.
func amidSyncers(cmd *cobra.Command, network *devnet.Network, syncers uint, measure func() error) error {
	if syncers == 0 {
		return measure()
	}
	var targets []wire.Contact
	var hostile []*home.Home
	for i, node := range network.Nodes {
		h, err := home.Load(network.Home(node))
		if err != nil {
			return err
		}
		if i < len(network.Nodes)-int(syncers) {
			targets = append(targets, h.Self())
		} else {
			hostile = append(hostile, h)
		}
	}
	ctx, stop := context.WithCancel(cmd.Context())
	var attack errgroup.Group
	var received atomic.Uint64
	began := time.Now()
	for _, h := range hostile {
		attack.Go(func() error {
			bytes, err := greedy.Sync(ctx, h, targets)
			received.Add(bytes)
			return err
		})
	}
	err := measure()
	stop()
	err = errors.Join(err, attack.Wait())
	cmd.PrintErrf("The syncers were sent %.1f Mbit/s by each of %d nodes.\n", 8e-6*float64(received.Load())/time.Since(began).Seconds()/float64(len(targets)), len(targets))
	return err
}
