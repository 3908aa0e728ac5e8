package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/barge-chain/barge/internal/lab/chaos"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/recorder"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/node/version"
)

func init() { register(chaosCommand) }

type chaosFlags struct {
	chaos.Config
	devnet.Options
	dir string
	tcp bool
}

func chaosCommand() *cobra.Command {
	f := chaosFlags{Options: devnet.DefaultOptions()}
	cmd := &cobra.Command{
		Use:     "chaos",
		GroupID: groupTest,
		Short:   "Run a network under load and faults, and check every promise",
		Long: `Chaos starts a new network on emulated links between five regions, and loads it while
it kills, pauses, cuts off, delays, wipes, restores and corrupts its nodes. It records
what clients sent and got, and prints a verdict for each promise of docs/promises.md.

The genesis gets one validator more than was asked for. That one signs nothing,
and records what the others sign.

For a network on several machines, see 'barge chaos record'.`,
		Example: `  barge chaos
  barge chaos --validators 31 --followers 20 --duration 1h --seed 1 --dir run1
  barge chaos --tcp`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := completeLoad(cmd, &f.Load); err != nil {
				return err
			}
			if f.Gap <= 0 {
				return usageErrorf("--gap must be positive")
			}
			if f.tcp {
				if err := wan.CanRoute(); err != nil {
					return fmt.Errorf("--tcp: %w", err)
				}
			}
			if f.dir != "" {
				return f.run(cmd)
			}
			return f.runInTemporaryFolder(cmd)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&f.Validators, "validators", 12, "number of validators that run; at least 6")
	flags.IntVar(&f.Followers, "followers", 4, "number of followers")
	flags.DurationVar(&f.Duration, "duration", time.Minute, "begin no new storm of faults after this long")
	flags.DurationVar(&f.Gap, "gap", 3*time.Second, "mean time between the faults of a storm; their lengths scale with it")
	flags.DurationVar(&f.BlockInterval, "block-interval", f.BlockInterval, "time between blocks")
	flags.DurationVar(&f.Retention, "retention", 45*time.Second, "how long blobs are served; keep it short, so that they expire")
	flags.StringVar((*string)(&f.Pace), "pace", string(f.Pace), "eager or steady")
	addLoadFlags(flags, &f.Load)
	flags.BoolVar(&f.tcp, "tcp", false, tcpUsage)
	flags.StringVar(&f.dir, "dir", "", "a new `folder` for the network, its logs and the record (default a temporary one, kept on failure)")
	flags.IntVar(&f.BasePort, "base-port", 0, "first port; each node takes four (default any that are free)")
	cmd.AddCommand(chaosRecordCommand(), chaosCheckCommand())
	return cmd
}

func addLoadFlags(flags *pflag.FlagSet, load *recorder.Config) {
	flags.Float64Var(&load.PostRate, "rate", 2.5, "mean posts a second; batches and repeats come on top")
	flags.Float64Var(&load.ReadRate, "reads", 50, "random reads a second, on top of reading every blob from every node")
	flags.Uint64Var(&load.Seed, "seed", 0, "of the load and the faults (default random)")
}

func completeLoad(cmd *cobra.Command, load *recorder.Config) error {
	if !(load.PostRate > 0 && load.ReadRate > 0) {
		return usageErrorf("--rate and --reads must be positive")
	}
	if !cmd.Flags().Changed("seed") {
		load.Seed = uint64(rand.Uint32())
	}
	return nil
}

func (f *chaosFlags) runInTemporaryFolder(cmd *cobra.Command) (err error) {
	if f.dir, err = os.MkdirTemp("", "barge-chaos-"); err != nil {
		return err
	}
	if err := f.run(cmd); err != nil {
		return fmt.Errorf("%w\nThe logs and the record are in %s", err, f.dir)
	}
	return os.RemoveAll(f.dir)
}

func (f *chaosFlags) run(cmd *cobra.Command) (err error) {
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "%d validators, a witness and %d followers, seed %d, version %s\n", f.Validators, f.Followers, f.Load.Seed, version.String())
	f.Validators++
	f.Proxied, f.Regions, f.Log = true, wan.Regions, out
	if f.BasePort == 0 {
		var release func()
		if f.BasePort, release, err = devnet.ReservePorts(f.Validators + f.Followers); err != nil {
			return err
		}
		defer release()
	}
	if f.Binary, err = os.Executable(); err != nil {
		return err
	}
	if f.Network, err = f.create(); err != nil {
		return err
	}
	path := filepath.Join(f.dir, "record.jsonl.gz")
	record, err := recorder.Create(path)
	if err != nil {
		return err
	}
	f.Load.Observe = record.Observe
	outcome, err := chaos.Run(cmd.Context(), f.Config)
	err = errors.Join(err, record.Close())
	printOutcome(out, outcome)
	if len(outcome.Incidents) > 0 {
		err = errors.Join(err, fmt.Errorf("the first of %d incidents: %w", len(outcome.Incidents), outcome.Incidents[0]))
	}
	report, unreadable := judgeRecords(out, f.Network, []string{path}, 0)
	if unreadable != nil {
		return errors.Join(err, unreadable)
	}
	return errors.Join(err, verdictOn(report, false))
}

func (f *chaosFlags) create() (*devnet.Network, error) {
	if !f.tcp {
		return devnet.Init(f.dir, f.Options)
	}
	f.Proxied, f.OpenPosts, f.Hosts = false, true, devnet.RoutedHosts(f.Validators, f.Followers)
	network, err := devnet.Init(f.dir, f.Options)
	if err != nil {
		return nil, err
	}
	return network, network.Route(network.Nodes[f.Validators-1].Name) // The witness runs in this process.
}

func printOutcome(out io.Writer, o chaos.Outcome) {
	total := 0
	fmt.Fprintln(out)
	for _, kind := range slices.Sorted(maps.Keys(o.Faults)) {
		fmt.Fprintf(out, "%6d  %s\n", o.Faults[kind], kind)
		total += o.Faults[kind]
	}
	fmt.Fprintf(out, "%6d  faults, through which %d heights were committed and %d blobs saved\n", total, o.Heights, o.Blobs)
	fmt.Fprintf(out, "%6d  indexes rebuilt\n", o.Rebuilds)
	fmt.Fprintf(out, "%6d  nodes crashed by themselves, failed to rejoin, or other incidents\n\n", len(o.Incidents))
}
