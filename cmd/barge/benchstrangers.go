package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/strangers"
	"github.com/barge-chain/barge/internal/node/home"
)

// strangerPause keeps the strangers from taking the processor of the nodes beside them.
const strangerPause = time.Second

func benchStrangersCommand() *cobra.Command {
	var dir string
	var attack strangers.Attack
	cmd := &cobra.Command{
		Use:   "strangers NODE",
		Short: "Attack both ports of a node on this machine, until interrupted",
		Long: `Strangers holds over 100 sockets from each of many loopback addresses, at the
node's peer port and at its API. 'barge bench --strangers' runs it for every node.`,
		Example: "  barge bench strangers --dir net v000",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			network, err := devnet.Load(dir)
			if err != nil {
				return err
			}
			i := slices.IndexFunc(network.Nodes, func(n devnet.Node) bool { return n.Name == args[0] })
			if i < 0 {
				return usageErrorf("the network in %s has no node %s", dir, args[0])
			}
			var peerErr, apiErr error
			attack.Genesis = network.Genesis
			attack.Peer, peerErr = netip.ParseAddrPort(network.Nodes[i].P2P)
			attack.API, apiErr = netip.ParseAddrPort(strings.TrimPrefix(network.Nodes[i].API, "http://"))
			config, configErr := home.ReadConfig(network.Home(network.Nodes[i]))
			if err := errors.Join(peerErr, apiErr, configErr); err != nil {
				return err
			}
			attack.TLS = config.API.TLSCert != ""
			connections, err := attack.Run(cmd.Context())
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "The strangers made %d connections to %s.\n", connections, args[0])
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "devnet", "the network's `folder`")
	cmd.Flags().IntVar(&attack.Addresses, "addresses", 64, "how many addresses the strangers have")
	cmd.Flags().DurationVar(&attack.Pause, "pause", strangerPause, "mean time before a closed socket is opened again")
	return cmd
}

// amidStrangers calls measure, and has strangers attack the named nodes, or else all, from a given time
// until it returns. Each node's are a process of their own, because together they would need too many files.
// They run at a low priority, or the program that times the posts would queue behind them.
func amidStrangers(cmd *cobra.Command, network *devnet.Network, names []string, addresses int, from time.Time, measure func()) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var attackers devnet.Fleet
	if names == nil {
		for _, node := range network.Nodes {
			names = append(names, node.Name)
		}
	}
	for _, victim := range names {
		if !slices.ContainsFunc(network.Nodes, func(n devnet.Node) bool { return n.Name == victim }) {
			return usageErrorf("--attacked: the network has no node %s", victim)
		}
		name := victim + "-strangers"
		attackers = append(attackers, &devnet.Process{
			Node: devnet.Node{Name: name}, LogPath: filepath.Join(network.Dir, "logs", name+".log"), Env: []string{"GOMAXPROCS=2"},
			Command: []string{"nice", self, "bench", "strangers", "--dir", network.Dir, "--addresses", strconv.Itoa(addresses), victim},
		})
	}
	started := make(chan error, 1)
	arrival := time.AfterFunc(time.Until(from), func() { started <- attackers.Start() })
	measure()
	if arrival.Stop() {
		return errors.New("the run ended before the strangers came")
	}
	err = errors.Join(<-started, attackers.Stop())
	for _, p := range attackers {
		err = cmp.Or(err, p.Wait()) // Strangers that ended early would flatter the run.
		cmd.PrintErrln(p.LogTail(1))
	}
	return err
}
