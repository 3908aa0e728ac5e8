package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/flooder"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/home"
)

func benchFlooderCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "flooder NODE",
		Short: "Take the place of a node on this machine, and flood the others until interrupted",
		Long: `Flooder follows the chain with the key of a node that is not running, and as a
validator votes and proposes by the rules. Meanwhile it floods every other node
with posts and offers. 'barge bench --flooders' runs it for several nodes.`,
		Example: "  barge bench flooder --dir net v006",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			network, err := devnet.Load(dir)
			if err != nil {
				return err
			}
			var own home.Dir
			var targets []wire.Contact
			for _, node := range network.Nodes {
				if node.Name == args[0] {
					own = network.Home(node)
					continue
				}
				h, err := home.Load(network.Home(node))
				if err != nil {
					return err
				}
				targets = append(targets, h.Self())
			}
			if own == "" {
				return usageErrorf("the network in %s has no node %s", dir, args[0])
			}
			sent, err := flooder.Run(cmd.Context(), own, targets)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s sent %d posts, %d offers with bytes, %d without and %d replays, and reconnected %d times.\n",
					args[0], sent.Posts, sent.Offers, sent.OffersWithoutBytes, sent.Replays, sent.Reconnects)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "devnet", "the network's `folder`")
	return cmd
}

// setFloodersAside returns a network without its first so many followers and its
// last validators, as many as may be faulty. It also returns those nodes.
func setFloodersAside(network *devnet.Network, followers uint) (honest *devnet.Network, flooders []devnet.Node, err error) {
	if followers == 0 {
		return network, nil, nil
	}
	if followers >= uint(len(network.Followers())) {
		return nil, nil, usageErrorf("--flooders must leave one of the network's %d followers for the sequencers", len(network.Followers()))
	}
	validators := network.Validators()
	flooders = slices.Concat(validators[len(validators)-(len(validators)-1)/3:], network.Followers()[:followers])
	rest := *network
	rest.Nodes = without(network.Nodes, flooders)
	return &rest, flooders, nil
}

func without(nodes, unwanted []devnet.Node) []devnet.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n devnet.Node) bool {
		return slices.ContainsFunc(unwanted, func(other devnet.Node) bool { return other.Name == n.Name })
	})
}

// amidFlooders calls measure while some nodes flood the others, each in a process of its own.
func amidFlooders(cmd *cobra.Command, network *devnet.Network, flooders []devnet.Node, measure func() error) error {
	if len(flooders) == 0 {
		return measure()
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	fleet := network.Fleet(self, flooders)
	for _, p := range fleet {
		p.Command, p.Env = []string{self, "bench", "flooder", "--dir", network.Dir, p.Name}, []string{"GOMAXPROCS=2"}
	}
	if err = fleet.Start(); err == nil {
		err = measure()
	}
	err = errors.Join(err, fleet.Stop())
	for _, p := range fleet {
		err = cmp.Or(err, p.Wait()) // A flooder that ended early would flatter the run.
		cmd.PrintErrln(p.LogTail(1))
	}
	return err
}
