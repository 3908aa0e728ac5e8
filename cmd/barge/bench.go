package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

func init() { register(benchCommand) }

// benchFlags say what to measure, where, and how to report it.
type benchFlags struct {
	networkFlags
	reportFlags
	plan                                  bench.Plan
	network, binary, host, startAt, token string
	traffic                               string
	public, tls, signed, signers, tcp     bool
	appender                              bool
	strangers                             int
	attacked                              []string
	syncers, payloads                     uint
	flood                                 floodFlags
}

func benchCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:     "bench",
		GroupID: groupTest,
		Short:   "Measure a network under Tidewater's or Harbor's traffic, checking every answer",
		Long: `Bench posts and reads blobs on a schedule that does not wait for answers, and
reports how long posts took to be saved. A wrong answer fails the run.
docs/benchmarking.md explains the loads, and leads to a definition of every figure.

With --traffic harbor a new network is eager, with large blocks, 1 Gbit/s links
and a retention of 30 s, unless flags say otherwise, and --reads is 0.

It starts a network of its own, from the flags of 'barge init' or from --dir,
unless --network names one that is running. On several machines, run it on each
with its --host and the same other flags, then 'barge bench report'.`,
		Example: `  barge bench --validators 16 --followers 16 --posts 1000
  barge bench --traffic harbor --wan --validators 16 --followers 10 --signed --burst double
  barge bench --traffic harbor --tcp --load 7.5 --validators 15 --followers 20 --slow follower-disks
  barge bench --saturate --duration 10m
  barge bench --proposer-fault freeze --posts 1000
  barge bench --public --tls --strangers 64 --restarts 3 --posts 1000
  barge bench --outage 1m --duration 3m
  barge bench --wan --validators 30 --followers 15 --cut tokyo --outage 90s --duration 2m --loss 0.01
  barge bench --wan --validators 30 --followers 15 --clients --entry-fault cut
  barge bench --wan --followers 10 --syncers 5 --history 12 --history-blobs 6 --history-blob-size 131072
  barge bench --signed --flooding-validators 10 --flooding-followers 5 --validators 31 --followers 10 --wan --posts 1000
  barge bench --payloads 5 --validators 31 --followers 5 --wan
  barge bench --appender --traffic harbor --tcp --validators 7 --followers 5 --duration 20s
  barge bench --network net/network.json --host 192.0.2.7 --seed 1 --start-at 2030-01-01T12:00:00Z --out run1`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.complete(cmd); err != nil {
				return exitError{exitUsage, err}
			}
			if f.network == "" {
				return f.startAndMeasure(cmd)
			}
			network, err := devnet.Load(filepath.Dir(f.network))
			if err != nil {
				return err
			}
			return f.measure(cmd, bench.Site{Network: network})
		},
	}
	f.add(cmd)
	cmd.AddCommand(benchReportCommand(), benchPoolCommand(), benchCurveCommand(), benchStrangersCommand(), benchFlooderCommand(), benchSuiteCommand())
	return cmd
}

func (f *benchFlags) add(cmd *cobra.Command) {
	flags, p := cmd.Flags(), &f.plan
	flags.SortFlags = false
	seconds := func(s *bench.Seconds, name string, value time.Duration, usage string) {
		secondsVar(flags, s, name, value, usage)
	}
	f.addHarbor(flags)
	flags.Float64Var(&p.Rate, "rate", 3, "mean posts a second")
	flags.BoolVar(&p.Saturate, "saturate", false, "keep every block full, to measure throughput")
	flags.IntVar(&p.Posts, "posts", 0, "end after this many posts; a p99 needs 1000")
	seconds(&p.Duration, "duration", time.Minute, "end after this long")
	seconds(&p.Drain, "drain", 30*time.Second, "how long after the end a post may still be saved")
	flags.UintVar(&f.payloads, "payloads", 0, "in place of that traffic, time this many payloads of 1 and of 8 MiB, one at a time")
	flags.BoolVar(&f.appender, "appender", false, "in place of that traffic, time one appender with 64 records of 1 MiB in flight, and then standbys that take over")
	flags.Float64Var(&p.Flood, "flood", 0, "posts a second of one more namespace, which never retries")
	flags.Float64Var(&p.Reads, "reads", traffic.ReadRate, "reads a second in the whole network")
	flags.Uint64Var(&p.Seed, "seed", 0, "of the schedule; the bytes are new in every run (default random)")
	flags.BoolVar(&p.Clients, "clients", false, "post through the Go client, with three nodes for each sequencer")
	flags.StringVar((*string)(&p.ProposerFault), "proposer-fault", "", "kill or freeze the current proposer, again and again")
	flags.StringVar((*string)(&p.EntryFault), "entry-fault", "", "kill, freeze or cut off the busiest sequencer's node, again and again")
	seconds(&p.FaultEvery, "fault-every", 20*time.Second, "time between those faults; each lasts half of it")
	flags.IntVar(&p.KillValidators, "kill-validators", 0, "kill this many validators at once, for good")
	flags.IntVar(&p.KillFollowers, "kill-followers", 0, "and this many followers")
	flags.IntVar(&p.WipeValidators, "wipe-validators", 0, "kill this many validators at once, and start them again without their blocks")
	flags.IntVar(&p.WipeFollowers, "wipe-followers", 0, "and this many followers")
	seconds(&p.KillAt, "kill-at", 20*time.Second, "when to kill them")
	seconds(&p.Rolling, "rolling", 0, "stop and start one node after another, this long apart")
	flags.StringVar(&p.Replace, "replace-validators", "", "replace so many validators by followers, in one change of the charter for each of these `numbers`, such as 40,120")
	seconds(&p.Outage, "outage", 0, "freeze a third of the validators for this long, which leaves no quorum")
	seconds(&p.OutageAt, "outage-at", 10*time.Second, "when the outage begins")
	flags.StringVar(&p.Cut, "cut", "", "for the outage, freeze nothing but cut these `regions` off from the others, such as us-east,us-west, or all \"followers\"")
	flags.Float64Var(&p.Loss, "loss", 0, "lose this `share` of the packets between regions, each way")
	flags.Float64Var(&p.LocalLoss, "local-loss", 0, "and this `share` of those within a region")
	flags.BoolVar(&p.OneWay, "one-way", false, "with --tcp and --cut, lose only what those that are cut off send")
	flags.StringVar((*string)(&p.Slow.Kind), "slow", "", fmt.Sprint("make some nodes slow, in one of these `ways`: ", bench.SlowKinds))
	flags.IntVar(&p.Slow.Nodes, "slow-nodes", 0, "how many nodes are slow (default a tenth of their role)")
	seconds(&p.Slow.At, "slow-at", 0, "when they become slow")
	seconds(&p.Slow.Fsync, "slow-fsync", 200*time.Millisecond, "how long a slow disk's fsync takes")
	flags.BoolVar(&f.tcp, "tcp", false, tcpUsage)
	flags.IntVar(&p.Restarts, "restarts", 0, "after the load, kill and restart a validator this many times, and time its first vote")
	flags.BoolVar(&f.public, "public", false, "give the nodes the API's default limits, and post with a token")
	flags.BoolVar(&f.tls, "tls", false, "with --public, serve the API over TLS; it needs Linux")
	flags.BoolVar(&f.signed, "signed", false, "register each sequencer's namespace with a share, and sign its posts with its own key")
	flags.BoolVar(&f.signers, "signers", false, "give each validator a 'barge signer' on loopback")
	f.flood.add(flags)
	flags.IntVar(&f.strangers, "strangers", 0, "attack both ports of every node from this many loopback addresses")
	flags.StringSliceVar(&f.attacked, "attacked", nil, "the `names` of the only nodes that the strangers can reach")
	flags.UintVar(&f.syncers, "syncers", 0, "the last so many followers run no node, and fetch the first blocks from every node without end")
	flags.StringVar(&f.network, "network", "", "the network.json `file` of a running network, beside its genesis.json")
	flags.StringVar(&f.binary, "binary", "", "the `program` that writes the network and runs the nodes and the flooders, such as an older barge (default this one)")
	flags.StringVar(&f.token, "token", "", "for posting to other machines; it must allow every namespace")
	flags.StringVar(&f.host, "host", "", "play only the share of this `host` of the hosts file, and write its record to --out")
	flags.StringVar(&f.startAt, "start-at", "", "when the load begins, as RFC 3339 or Unix seconds (default at once)")
	f.reportFlags.add(flags)
	f.networkFlags.add(flags)
	dir := flags.Lookup("dir")
	f.dir, dir.DefValue, dir.Usage = "", "", dir.Usage+" (default a temporary one)"
	cmd.MarkFlagsMutuallyExclusive("rate", "saturate")
	cmd.MarkFlagsMutuallyExclusive("posts", "duration")
	cmd.MarkFlagsMutuallyExclusive("network", "dir")
	cmd.MarkFlagsMutuallyExclusive("network", "binary")
	cmd.MarkFlagsMutuallyExclusive("network", "signers")
	cmd.MarkFlagsMutuallyExclusive("network", "flooding-followers")
	cmd.MarkFlagsMutuallyExclusive("network", "flooding-validators")
	for _, other := range notWithPayloads {
		if cmd.MarkFlagsMutuallyExclusive("payloads", other); other != "duration" {
			cmd.MarkFlagsMutuallyExclusive("appender", other)
		}
	}
	for _, other := range notWithTCP {
		cmd.MarkFlagsMutuallyExclusive("tcp", other)
	}
	for _, ofOneMachine := range []string{"public", "strangers", "syncers", "restarts"} {
		cmd.MarkFlagsMutuallyExclusive(ofOneMachine, "network")
		cmd.MarkFlagsMutuallyExclusive(ofOneMachine, "host")
	}
}

// complete checks the flags against each other, and fills in the plan.
func (f *benchFlags) complete(cmd *cobra.Command) (err error) {
	if err := f.chooseTraffic(cmd.Flags()); err != nil {
		return err
	}
	if f.plan.Slow.Kind == "" && !cmd.Flags().Changed("slow-fsync") {
		f.plan.Slow.Fsync = 0
	}
	seeded := cmd.Flags().Changed("seed")
	switch {
	case f.host != "" && (!seeded || f.startAt == "" || f.out == "" || f.network == "" && f.dir == ""):
		return errors.New("--host needs --network or --dir, --out, and the same --seed and --start-at as the other hosts")
	case f.network != "" && f.plan.HasFaults():
		return errors.New("faults need nodes that bench started itself: stop them, and use --dir in place of --network")
	case f.network != "" && filepath.Base(f.network) != devnet.NetworkFile:
		return fmt.Errorf("--network must name a file called %s", devnet.NetworkFile)
	case f.attacked != nil && f.strangers == 0:
		return errors.New("--attacked needs --strangers")
	case f.tls && !f.public:
		return errors.New("--tls needs --public")
	case !seeded:
		f.plan.Seed = uint64(rand.Uint32())
	}
	if f.startAt != "" {
		if f.plan.Start, err = parseStart(f.startAt); err != nil {
			return err
		}
	}
	return f.plan.Validate()
}

func parseStart(text string) (start chain.Time, err error) {
	if unix, err := strconv.ParseInt(text, 10, 64); err == nil {
		return chain.TimeOf(time.Unix(unix, 0)), nil
	}
	if start.UnmarshalText([]byte(text)) != nil {
		return 0, fmt.Errorf("--start-at is %q: use a time such as 2030-01-01T12:00:00Z, or Unix seconds", text)
	}
	return start, nil
}

func (f *benchFlags) startAndMeasure(cmd *cobra.Command) (err error) {
	if f.dir == "" {
		if f.dir, err = os.MkdirTemp("", "barge-bench-"); err != nil {
			return err
		}
		defer os.RemoveAll(f.dir)
	}
	network, err := devnet.Load(f.dir)
	if errors.Is(err, devnet.ErrNoNetwork) && f.host == "" {
		if !cmd.Flags().Changed("base-port") {
			var release func()
			if f.BasePort, release, err = devnet.ReservePorts(f.Validators + f.Followers); err != nil {
				return err
			}
			defer release()
		}
		if f.tcp {
			network, err = f.createRouted(cmd)
		} else {
			network, err = f.createNetwork(cmd)
		}
	}
	if err != nil {
		return err
	}
	if f.tcp && !network.Routed() {
		return usageErrorf("the network in %s was not made with --tcp: choose a new --dir", f.dir)
	}
	if f.plan.IsHarbor() {
		network.Threads = harborThreads
	}
	if f.public {
		if f.token, err = makePublic(network, f.plan.Senders(), f.tls); err != nil {
			return fmt.Errorf("--public: %w", err)
		}
	}
	nodes, err := localNodes(network, f.host)
	if err != nil {
		return err
	}
	honest, err := setSyncersAside(network, f.syncers)
	if err != nil {
		return err
	}
	nodes = nodes[:len(nodes)-int(f.syncers)]
	honest, flooders, err := f.flood.setAside(honest)
	if err != nil {
		return err
	}
	if err := f.plan.Fits(honest); err != nil {
		return exitError{exitUsage, err}
	}
	network.SlowDisks, network.OneThread = f.plan.Handicaps(honest)
	binary := f.binary
	if binary == "" {
		if binary, err = os.Executable(); err != nil {
			return err
		}
	}
	ordinary := without(nodes, flooders)
	if f.signers {
		stop, failure := startSigners(network, binary, ordinary)
		if failure != nil {
			return fmt.Errorf("--signers: %w", failure)
		}
		defer func() { err = errors.Join(err, stop()) }()
	}
	return network.Run(binary, ordinary, func(fleet devnet.Fleet) (err error) {
		site := bench.Site{Network: honest, Fleet: fleet, Router: network.Router()}
		if f.plan.NeedsLinks() {
			if site.Links, err = network.Links(f.host); err != nil {
				return err
			}
		}
		stopFlooders, err := f.flood.start(cmd, network, binary, without(nodes, ordinary), f.plan.Start)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, stopFlooders()) }()
		ready, cancel := context.WithTimeout(cmd.Context(), 5*time.Minute)
		go network.ResumeWithout(ready, fleet, flooders)
		err = fleet.WaitReady(ready)
		if cancel(); err != nil {
			return err
		}
		if len(ordinary) > 0 { // A host of flooders alone has nothing to record.
			err = amidSyncers(cmd, network, f.syncers, func() error { return f.measure(cmd, site) })
		}
		if f.host != "" { // Other hosts may need these nodes to the very end.
			select {
			case <-cmd.Context().Done():
			case <-time.After(time.Until(f.plan.End())):
			}
		}
		return err
	})
}

func (f *benchFlags) measure(cmd *cobra.Command, site bench.Site) error {
	network := site.Network
	site.Host, site.Token = f.host, f.token
	if f.host != "" {
		if _, err := localNodes(network, f.host); err != nil {
			return err
		}
	}
	if err := f.plan.Fits(network); err != nil {
		return exitError{exitUsage, err}
	}
	if f.out != "" {
		if err := os.MkdirAll(f.out, 0o755); err != nil {
			return err
		}
	}
	if f.appender {
		return f.measureAppender(cmd, site)
	}
	if f.signed {
		registering, cancel := context.WithTimeout(cmd.Context(), time.Minute)
		defer cancel()
		var err error
		if site.Writers, err = bench.RegisterWriters(registering, site, f.plan.Senders()); err != nil {
			return fmt.Errorf("--signed: %w", err)
		}
	}
	if f.payloads > 0 {
		return f.measurePayloads(cmd, site)
	}
	if f.plan.Start == 0 {
		f.plan.Start = chain.TimeOf(time.Now().Add(f.plan.LeadIn(network.Genesis)))
	}
	cmd.PrintErrf("Measuring %d validators and %d followers for %.0f s from %s, which is in %.1f s.\n",
		len(network.Validators()), len(network.Followers()), f.plan.Length(), f.plan.Start, time.Until(f.plan.Start.Std()).Seconds())
	stop := showSeconds("seconds", f.plan.Start.Std().Add(f.plan.Length().Duration()))
	record, err := f.play(cmd, site)
	stop()
	if err != nil {
		return err
	}
	if f.out != "" {
		if err := record.Save(filepath.Join(f.out, cmp.Or(f.host, "all")+bench.RecordSuffix)); err != nil {
			return err
		}
	}
	if f.host == "" {
		return f.report(cmd, []*bench.Record{record})
	}
	fmt.Fprintf(cmd.OutOrStdout(), "Recorded %d posts and %d blocks.\n", len(record.Posts), len(record.Blocks))
	return failure(record.Failures)
}

func (f *benchFlags) play(cmd *cobra.Command, site bench.Site) (record *bench.Record, err error) {
	if f.strangers == 0 {
		return bench.Run(cmd.Context(), f.plan, site)
	}
	// They come once the run is watching the nodes, which they might otherwise prevent.
	from := f.plan.Start.Std().Add(time.Second - f.plan.LeadIn(site.Genesis))
	attackErr := amidStrangers(cmd, site.Network, f.attacked, f.strangers, from, func() { record, err = bench.Run(cmd.Context(), f.plan, site) })
	return record, cmp.Or(err, attackErr)
}

func secondsVar(flags *pflag.FlagSet, s *bench.Seconds, name string, value time.Duration, usage string) {
	*s = bench.Seconds(value.Seconds())
	flags.Var(secondsFlag{s}, name, usage)
}

// secondsFlag reads a duration into [bench.Seconds].
type secondsFlag struct{ value *bench.Seconds }

func (s secondsFlag) Type() string   { return "duration" }
func (s secondsFlag) String() string { return s.value.Duration().String() }

func (s secondsFlag) Set(text string) error {
	d, err := time.ParseDuration(text)
	*s.value = bench.Seconds(d.Seconds())
	return err
}
