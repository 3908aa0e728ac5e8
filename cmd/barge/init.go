package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/wan"
)

func init() { register(initCommand) }

func initCommand() *cobra.Command {
	var flags networkFlags
	cmd := &cobra.Command{
		Use:     "init",
		GroupID: groupRun,
		Short:   "Write a test network without starting it",
		Long: `Init writes genesis.json, network.json and a home for each node into one folder.
That folder holds every private key. To launch a real network, see 'barge keygen'.

With --history the nodes start with a past. If copies of it would take more than
2 GiB, they share its files by hard links, so damage to one is damage to all.`,
		Example: `  barge init --dir net --validators 7 --followers 3
  barge init --dir net --validators 120 --followers 400 --hosts hosts.txt
  barge init --dir net --history 50000 --behind v003,f000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			network, err := flags.create()
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Wrote %d validators and %d followers to %s. Run them with:\n  barge devnet --dir %[3]s\n",
				len(network.Validators()), len(network.Followers()), network.Dir)
			return nil
		},
	}
	flags.add(cmd.Flags())
	return cmd
}

const defaultNetworkDir = "devnet"

// networkFlags are the flags of every command that can create a network.
type networkFlags struct {
	devnet.Options
	dir, hosts string
}

func (f *networkFlags) add(flags *pflag.FlagSet) {
	f.Options = devnet.DefaultOptions()
	flags.StringVar(&f.dir, "dir", defaultNetworkDir, "the network's `folder`")
	flags.IntVar(&f.Validators, "validators", f.Validators, "number of validators")
	flags.IntVar(&f.Followers, "followers", f.Followers, "number of followers")
	flags.IntVar(&f.BasePort, "base-port", f.BasePort, "first port; each node takes four")
	flags.StringVar(&f.hosts, "hosts", "", "`file` with a line \"host region\" for each node, validators first")
	flags.BoolVar(&f.OpenPosts, "open-posts", false, "with --hosts: take posts from anyone until a token is added")
	flags.BoolVar(&f.PlainTokens, "plain-tokens", false, "with --hosts: take tokens over plain HTTP")
	flags.BoolVar(&f.Proxied, "wan", false, "spread the nodes over five regions, with emulated distance and 100 Mbit/s links")
	flags.UintVar(&f.Mbit, "mbit", 0, "with --wan or --hosts: the speed of the links, if it is not 100 Mbit/s")
	addRuleFlags(flags, &f.Rules)
	flags.Uint64Var(&f.History.Blocks, "history", 0, "start with `N` made-up blocks that end at the present")
	flags.IntVar(&f.History.Blobs, "history-blobs", f.History.Blobs, "blobs in each block of the history")
	flags.IntVar(&f.History.BlobSize, "history-blob-size", f.History.BlobSize, "`bytes` in each blob of the history")
	flags.StringSliceVar(&f.History.Behind, "behind", nil, "`nodes` that get none of the history, such as v003,f000")
}

func (f *networkFlags) create() (*devnet.Network, error) {
	if f.Proxied {
		f.Regions = wan.Regions
	}
	f.OpenPosts = f.OpenPosts && f.hosts != ""
	if f.hosts != "" {
		var err error
		if f.Hosts, err = devnet.ReadHosts(f.hosts); err != nil {
			return nil, err
		}
	}
	if f.History.Blocks > 0 {
		bar := newProgressBar("history", int64(f.History.Blocks))
		f.History.Progress = func(blocks int) { _ = bar.Add(blocks) }
	}
	return devnet.Init(f.dir, f.Options)
}
