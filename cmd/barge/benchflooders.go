package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/flooder"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/home"
)

func benchFlooderCommand() *cobra.Command {
	var dir, startAt string
	var options flooder.Options
	cmd := &cobra.Command{
		Use:   "flooder NODE",
		Short: "Take the place of a node on this machine, and flood the others until interrupted",
		Long: `Flooder follows the chain with the key of a node that is not running, and as a
validator votes and proposes by the rules. Meanwhile it relays nothing, and floods
the other nodes, the coming proposers above all. 'barge bench' runs it for each of its flooders.`,
		Example: "  barge bench flooder --dir net v006",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if startAt != "" {
				start, err := parseStart(startAt)
				if err != nil {
					return exitError{exitUsage, err}
				}
				options.From = start.Std()
			}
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
			sent, err := flooder.Run(cmd.Context(), own, targets, options)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s %s.\n", args[0], sent)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "devnet", "the network's `folder`")
	cmd.Flags().StringVar(&startAt, "start-at", "", "when the flood begins, as RFC 3339 or Unix seconds (default at once)")
	cmd.Flags().BoolVar(&options.Stay, "stay", false, "keep the sessions, and do not reconnect again and again")
	cmd.Flags().BoolVar(&options.Thrifty, "thrifty", false, "send each node only about as much as it reads without delay")
	cmd.Flags().StringVar(&options.Region, "region", "", "claim to be in this `region` (default the node's own)")
	return cmd
}

// floodFlags say which members of a network flood the others, and how.
type floodFlags struct {
	followers, validators uint
	stay, thrifty         bool
	region                string
}

func (f *floodFlags) add(flags *pflag.FlagSet) {
	flags.UintVar(&f.followers, "flooding-followers", 0, "the first so many followers flood every node with posts")
	flags.UintVar(&f.validators, "flooding-validators", 0, "the last so many validators flood the others, and relay nothing")
	flags.BoolVar(&f.stay, "flooders-stay", false, "flooders keep their sessions, and do not reconnect again and again")
	flags.BoolVar(&f.thrifty, "flooders-thrifty", false, "flooders send each node only about as much as it reads without delay")
	flags.StringVar(&f.region, "flooders-region", "", "all flooders claim to be in this `region`")
}

// setAside returns a network without its flooders, and those nodes.
func (f *floodFlags) setAside(network *devnet.Network) (honest *devnet.Network, flooders []devnet.Node, err error) {
	validators, followers := network.Validators(), network.Followers()
	if f.followers > 0 && f.followers >= uint(len(followers)) {
		return nil, nil, usageErrorf("--flooding-followers must leave one of the network's %d followers for the sequencers", len(followers))
	}
	if faulty := uint(len(validators)-1) / 3; f.validators > faulty {
		return nil, nil, usageErrorf("--flooding-validators is more than the %d of %d that may be faulty", faulty, len(validators))
	}
	flooders = slices.Concat(validators[len(validators)-int(f.validators):], followers[:f.followers])
	rest := *network
	rest.Nodes = without(network.Nodes, flooders)
	return &rest, flooders, nil
}

// start runs each of some flooders in a process of its own. If the load's start is known, the flood
// begins just before it, so that the network can get ready undisturbed. The result stops them.
func (f *floodFlags) start(cmd *cobra.Command, network *devnet.Network, binary string, flooders []devnet.Node, load chain.Time) (stop func() error, err error) {
	fleet := network.Fleet(binary, flooders)
	for _, p := range fleet {
		p.Command = []string{binary, "bench", "flooder", "--dir", network.Dir, fmt.Sprint("--stay=", f.stay), fmt.Sprint("--thrifty=", f.thrifty), "--region=" + f.region, p.Name}
		p.Env = []string{"GOMAXPROCS=2"}
		if load != 0 {
			p.Command = append(p.Command, "--start-at", load.Add(-bench.LeadIn(network.Genesis)).String())
		}
	}
	if err := fleet.Start(); err != nil {
		return nil, errors.Join(err, fleet.Stop())
	}
	return func() error {
		err := fleet.Stop()
		for _, p := range fleet {
			err = cmp.Or(err, p.Wait()) // A flooder that ended early would flatter the run.
			cmd.PrintErrln(p.LogTail(1))
		}
		return err
	}, nil
}

func without(nodes, unwanted []devnet.Node) []devnet.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n devnet.Node) bool {
		return slices.ContainsFunc(unwanted, func(other devnet.Node) bool { return other.Name == n.Name })
	})
}
