// Cometbft runs CometBFT as a chain of blobs, to measure Barge against.
//
// A blob is a transaction. The network's folder has Barge's layout, and a node
// serves the part of Barge's HTTP API that "barge bench" needs, so one driver
// gives both the same traffic. README.md says how it is tuned.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{Use: "cometbft", Short: "CometBFT carrying blobs, for barge bench", SilenceUsage: true}
	root.AddCommand(initCommand(), runCommand(), nodeCommand())
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func initCommand() *cobra.Command {
	var dir, hosts string
	options, t := devnet.DefaultOptions(), defaultTuning
	options.Pace = chain.Steady // CometBFT waits for its interval.
	cmd := &cobra.Command{
		Use: "init", Short: "Write a network, as 'barge init' does", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) (err error) {
			if hosts != "" {
				if options.Hosts, err = devnet.ReadHosts(hosts); err != nil {
					return err
				}
			}
			return initNetwork(dir, options, t)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "devnet", "the network's `folder`")
	flags.IntVar(&options.Validators, "validators", options.Validators, "number of validators")
	flags.IntVar(&options.Followers, "followers", options.Followers, "number of full nodes")
	flags.IntVar(&options.BasePort, "base-port", options.BasePort, "first port; each node takes four")
	flags.StringVar(&hosts, "hosts", "", "`file` with a line \"host region\" for each node, validators first")
	flags.DurationVar(&options.BlockInterval, "block-interval", options.BlockInterval, "time between blocks")
	flags.IntVar(&options.MaxBlobs, "max-blobs", options.MaxBlobs, "most blobs in a block")
	flags.IntVar(&t.Peers, "peers", t.Peers, "validators that each validator is linked to, on average")
	flags.IntVar(&t.Upstreams, "upstreams", t.Upstreams, "validators that each full node is linked to")
	flags.IntVar(&t.MempoolPeers, "mempool-peers", t.MempoolPeers, "validators that a node passes a transaction to; 0 for all of its peers")
	flags.DurationVar(&t.GossipSleep, "gossip-sleep", t.GossipSleep, "peer_gossip_sleep_duration")
	flags.DurationVar(&t.TimeoutPropose, "timeout-propose", t.TimeoutPropose, "timeout_propose")
	flags.DurationVar(&t.TimeoutVote, "timeout-vote", t.TimeoutVote, "timeout_prevote and timeout_precommit")
	flags.DurationVar(&t.FlushThrottle, "flush-throttle", t.FlushThrottle, "flush_throttle_timeout")
	flags.StringVar(&t.Database, "database", t.Database, "db_backend: goleveldb, or pebbledb in a build with that tag")
	flags.BoolVar(&t.LibP2P, "libp2p", t.LibP2P, "use the experimental transport, libp2p over QUIC")
	return cmd
}

func runCommand() *cobra.Command {
	var dir, host string
	cmd := &cobra.Command{
		Use: "run", Short: "Run a network's nodes as processes until Ctrl-C", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runFleet(cmd.Context(), dir, host) },
	}
	cmd.Flags().StringVar(&dir, "dir", "devnet", "the network's `folder`")
	cmd.Flags().StringVar(&host, "host", "127.0.0.1", "run the nodes that the hosts file put on this `host`")
	return cmd
}

func runFleet(ctx context.Context, dir, host string) error {
	network, err := devnet.Load(dir)
	if err != nil {
		return err
	}
	nodes := network.On(host)
	if nodes == nil {
		return fmt.Errorf("no node runs on %q: name a --host as the hosts file did", host)
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	return network.Run(binary, nodes, func(fleet devnet.Fleet) error {
		if err := fleet.WaitReady(ctx); err != nil {
			return err
		}
		fmt.Println(len(fleet), "nodes are running.")
		<-ctx.Done()
		return nil
	})
}

func nodeCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use: "node", Short: "Run one node", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runNode(cmd.Context(), home.Dir(dir)) },
	}
	cmd.Flags().StringVar(&dir, "home", "", "the node's `folder`")
	cobra.CheckErr(cmd.MarkFlagRequired("home"))
	return cmd
}
