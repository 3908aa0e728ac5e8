package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/recorder"
	"github.com/barge-chain/barge/internal/node/node"
)

type recordFlags struct {
	recorder.Config
	network, host, witness, out, startAt string
	duration                             time.Duration
}

func chaosRecordCommand() *cobra.Command {
	var f recordFlags
	cmd := &cobra.Command{
		Use:   "record",
		Short: "Load and watch a running network while something else injects faults",
		Long: `Record loads a network that it did not start, and writes down what it asked and
what each node answered. Any node may be down for any part of --duration. By its
end every fault must have healed: each node then has a minute to catch up, and
must save and serve blobs. SIGUSR1 says that they have healed sooner.
'barge chaos check' judges the record. No two recorders may load the same node.

For a large network, run it on every machine with its --host. All must have the
same --seed and --start-at: they share one load, and ask for each other's blobs.
After a crash, run it again with another --out. Such records hold no certificates,
so keep the output of 'barge watch --from 1 --json' in a file called blocks.jsonl.

To record what validators sign, give the network one validator more, start no
node for it, and run this on its machine with --witness. It counts among the f.`,
		Example: "  barge chaos record --network net/network.json --witness v012 --duration 10m --out record.jsonl.gz",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := completeLoad(cmd, &f.Config); err != nil {
				return err
			}
			if f.startAt != "" && !cmd.Flags().Changed("seed") {
				return usageErrorf("--start-at needs the same --seed as the other hosts")
			}
			return f.record(cmd)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	addNetworkFileFlag(cmd, &f.network)
	flags.StringVar(&f.out, "out", "record.jsonl.gz", "the new `file` to write; without .gz, a crash loses none of it")
	flags.DurationVar(&f.duration, "duration", time.Minute, "how long faults may last")
	flags.StringVar(&f.host, "host", "", "load and watch only the nodes on this `host` of the hosts file; needs --start-at if there are others (default all)")
	flags.StringVar(&f.startAt, "start-at", "", "play a share of one load for the whole network, which begins then (RFC 3339 or Unix seconds)")
	flags.StringVar(&f.witness, "witness", "", "take the place of this `validator`, which must have its home here and not run")
	flags.StringVar(&f.Token, "token", "", "for posting to other machines; it must allow every namespace")
	addLoadFlags(flags, &f.Config)
	return cmd
}

func addNetworkFileFlag(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "network", filepath.Join("devnet", devnet.NetworkFile), "the network.json `file`, beside its genesis.json")
}

func (f *recordFlags) record(cmd *cobra.Command) (err error) {
	network, err := devnet.Load(filepath.Dir(f.network))
	if err != nil {
		return err
	}
	f.Genesis, f.Nodes = network.Genesis, slices.Clone(network.Nodes)
	if f.host != "" {
		f.Nodes = network.On(f.host)
	}
	isWitness := func(n devnet.Node) bool { return n.Name == f.witness }
	if f.Nodes = slices.DeleteFunc(f.Nodes, isWitness); len(f.Nodes) == 0 {
		return usageErrorf("no node runs on %q: give --host as in the hosts file, or leave it out", f.host)
	}
	witness := slices.IndexFunc(network.Nodes, isWitness)
	if f.witness != "" && witness < 0 {
		return usageErrorf("the network has no node called %q", f.witness)
	}
	// Only a share knows that its nodes may all be behind. Any other recorder takes the highest for the tip.
	unseen := func(n devnet.Node) bool { return f.host != "" && n.Host() != f.host && !isWitness(n) }
	if f.startAt == "" && slices.ContainsFunc(network.Nodes, unseen) {
		return usageErrorf("--host %s has only some of the nodes, so it needs the same --start-at and --seed as the other hosts", f.host)
	}
	end := time.Now().Add(f.duration)
	if f.startAt != "" {
		start, err := parseStart(f.startAt)
		if err != nil {
			return exitError{exitUsage, err}
		}
		f.Share, end = &recorder.Share{Start: start.Std(), All: network.Nodes}, start.Std().Add(f.duration)
	}
	healed := make(chan os.Signal, 1)
	signal.Notify(healed, syscall.SIGUSR1)
	defer signal.Stop(healed)
	file, err := recorder.Create(f.out)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	f.Observe = file.Observe
	if witness >= 0 {
		stop, err := recorder.Witness(network.Home(network.Nodes[witness]), f.Observe)
		if err != nil {
			return err
		}
		defer stop()
	}
	r := recorder.Start(f.Config)
	stop := showSeconds("seconds", end)
	select {
	case <-time.After(time.Until(end)):
	case <-healed:
	case <-cmd.Context().Done():
	}
	stop()
	r.Finish(cmd.Context())
	fmt.Fprintf(cmd.OutOrStdout(), "Recorded %d nodes up to height %d, with %d blobs saved, in %s.\n", len(f.Nodes), r.Height(), r.Saved(), f.out)
	return nil
}

func chaosCheckCommand() *cobra.Command {
	var networkFile string
	var skew time.Duration
	var noOperator bool
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Judge records against each promise",
		Long: `Check merges the records of one network and prints a verdict for each promise.
It fails if one is broken, if nothing in the records tests it, or if they do not
follow every node to the end.

The promise of shares needs a registered namespace, and so the operator's key.
'barge chaos record' has none, so judge its records with --no-operator-key. That
promise may then go untested, but a breach of it still fails.

A file whose name ends in evidence.jsonl is read as a node's data/evidence.jsonl,
and one that ends in blocks.jsonl as the output of 'barge watch --json'.
If a node got an empty, old or damaged disk, say so in one more file, with a time
at which it was down:
  {"Started":{"At":"2030-01-01T12:00:00.000Z","Node":"v003","Disk":"empty"}}`,
		Example: "  barge chaos check --network net/network.json --no-operator-key --skew 50ms records/*.jsonl.gz",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			network, err := devnet.Load(filepath.Dir(networkFile))
			if err != nil {
				return err
			}
			report, err := judgeRecords(cmd.OutOrStdout(), network, files, skew)
			if err != nil {
				return err
			}
			return verdictOn(report, noOperator)
		},
	}
	addNetworkFileFlag(cmd, &networkFile)
	cmd.Flags().DurationVar(&skew, "skew", 0, "how far apart the clocks of the recording machines may be")
	cmd.Flags().BoolVar(&noOperator, "no-operator-key", false, "the recorders could not register a namespace, so the promise of shares may be unchecked")
	return cmd
}

// judgeRecords merges the records of a network, and prints and returns the report on them.
func judgeRecords(out io.Writer, network *devnet.Network, files []string, skew time.Duration) (audit.Report, error) {
	g := network.Genesis
	checker := audit.New(g)
	checker.OwnClocks = true
	checker.Skew = skew
	for _, n := range network.Nodes {
		checker.Expected = append(checker.Expected, n.Name)
	}
	for _, path := range files {
		if strings.HasSuffix(path, "evidence.jsonl") {
			statements, err := node.ReadEvidence(g, path)
			if err != nil {
				return audit.Report{}, err
			}
			for _, s := range statements {
				checker.Observe(audit.Signed{At: time.Now(), Statement: s})
			}
		} else if strings.HasSuffix(path, "blocks.jsonl") {
			if err := recorder.ReplayBlocks(g, path, checker.Observe); err != nil {
				return audit.Report{}, err
			}
		} else if whole, err := recorder.Replay(path, checker.Observe); err != nil {
			return audit.Report{}, err
		} else if !whole {
			fmt.Fprintf(out, "%s breaks off, and is judged as far as it goes.\n", path)
		}
	}
	report := checker.Report()
	fmt.Fprint(out, report)
	return report, nil
}

// verdictOn fails a report in which a promise was broken or went untested.
func verdictOn(report audit.Report, noOperator bool) error {
	var excused []audit.Promise
	if noOperator {
		excused = append(excused, audit.Shares)
	}
	switch unchecked := report.Unchecked(excused...); {
	case report.Broken():
		return errors.New("a promise was broken")
	case slices.Equal(unchecked, []audit.Promise{audit.Shares}):
		return errors.New("the promise of shares was not tested: if the recorders lacked the operator's key, give 'barge chaos check' --no-operator-key")
	case len(unchecked) > 0:
		return fmt.Errorf("%d promises were not tested: record for longer than the retention window", len(unchecked))
	}
	return nil
}
