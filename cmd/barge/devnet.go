package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
)

func init() { register(devnetCommand) }

func devnetCommand() *cobra.Command {
	var flags networkFlags
	var host string
	cmd := &cobra.Command{
		Use:     "devnet",
		GroupID: groupRun,
		Short:   "Run a whole network on this machine",
		Long: `Devnet runs every node of a network as a process of its own, until Ctrl-C.
If --dir holds no network it first writes one, as 'barge init' does. Otherwise
it goes on with the chain that is there.`,
		Example: `  barge devnet
  barge devnet --dir big --validators 120 --followers 400 --retention 60s --wan
  barge devnet --dir net --host 192.0.2.7   # this machine's part of a network made with --hosts`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			network, err := devnet.Load(flags.dir)
			if errors.Is(err, devnet.ErrNoNetwork) && host == "" {
				network, err = flags.create()
			} else if err == nil {
				noteIgnoredFlags(cmd)
			}
			if err != nil {
				return err
			}
			nodes, err := localNodes(network, host)
			if err != nil {
				return err
			}
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			return network.Run(binary, nodes, func(fleet devnet.Fleet) error {
				return attendDevnet(cmd.Context(), cmd.OutOrStdout(), network, fleet)
			})
		},
	}
	flags.add(cmd.Flags())
	cmd.Flags().StringVar(&host, "host", "", "run only the nodes that the hosts file put on this `host`")
	return cmd
}

func noteIgnoredFlags(cmd *cobra.Command) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Name != "dir" && flag.Name != "host" {
			cmd.PrintErrf("The network exists, so --%s has no effect. For a new one, name another --dir.\n", flag.Name)
		}
	})
}

func localNodes(network *devnet.Network, host string) ([]devnet.Node, error) {
	if network.Routed() && host == "" {
		return network.Nodes, nil
	}
	if host != "" {
		if nodes := network.On(host); nodes != nil {
			return nodes, nil
		}
		return nil, usageErrorf("no node runs on %q: name a host as the hosts file did, such as %s", host, network.Nodes[0].Host())
	}
	for _, node := range network.Nodes {
		if node.Host() != network.Nodes[0].Host() && !home.IsLoopback(node.P2P) {
			return nil, usageErrorf("this network spans several machines: say which one this is, such as --host %s", node.Host())
		}
	}
	return network.Nodes, nil
}

func attendDevnet(ctx context.Context, out io.Writer, network *devnet.Network, fleet devnet.Fleet) error {
	fmt.Fprintf(out, "Starting %d nodes of %s, with logs in %s\n", len(fleet), network.Genesis.ChainID, filepath.Dir(fleet[0].LogPath))
	starting, started := context.WithCancel(ctx)
	go network.ResumeLoneValidator(starting, fleet)
	err := waitAloud(ctx, out, fleet)
	if started(); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	printEndpoints(out, network, fleet)

	// A node that ends stays down: that is how to try a crash by hand.
	ended := make(chan *devnet.Process, len(fleet))
	for _, p := range fleet {
		go func() { <-p.Ended(); ended <- p }()
	}
	for range fleet {
		select {
		case p := <-ended:
			if err := p.Wait(); err != nil {
				fmt.Fprintln(out, err)
			}
			fmt.Fprintf(out, "%s is down. Start it again with: barge node --home %s\n", p.Name, p.Dir)
		case <-ctx.Done():
			fmt.Fprintln(out, "Stopping.")
			return nil
		}
	}
	return errors.New("every node has ended")
}

// waitAloud waits for as long as it takes, since nodes may have far to catch
// up or other hosts may start later, and keeps saying what for.
func waitAloud(ctx context.Context, out io.Writer, fleet devnet.Fleet) error {
	notYet := errors.New("not ready yet")
	for {
		patience, cancel := context.WithTimeoutCause(ctx, 5*time.Second, notYet)
		err := fleet.WaitReady(patience)
		cancel()
		if !errors.Is(err, notYet) {
			return err
		}
		fmt.Fprintln(out, "Still", err)
	}
}

func printEndpoints(out io.Writer, network *devnet.Network, fleet devnet.Fleet) {
	const shown = 12
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nNAME\tROLE\tREGION\tPID\tAPI")
	for _, p := range fleet[:min(shown, len(fleet))] {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\n", p.Name, p.Role, p.Region, p.PID(), p.API)
	}
	table.Flush()
	if len(fleet) > shown {
		fmt.Fprintf(out, "and %d more, listed in %s\n", len(fleet)-shown, filepath.Join(network.Dir, devnet.NetworkFile))
	}
	fmt.Fprintf(out, `
The network is running. Open the explorer at %[1]s/ and try a post:

  curl --data-binary 'hello, barge' %[1]s/v1/namespaces/demo/blobs

Ctrl-C stops it.
`, fleet[len(fleet)-1].API)
}
