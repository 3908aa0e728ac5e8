package main

import (
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

// The network that bench makes for Harbor's traffic, unless flags say otherwise.
const (
	harborMaxBlobs   = 4096
	harborBlockBytes = 64 << 20
	harborMbit       = 1000
	harborThreads    = 8
	// harborRetention lets one machine hold every node's copy: about 1 GB each.
	harborRetention = 30 * time.Second
)

var (
	onlyWithHarbor = []string{"load", "warmup", "burst", "burst-at", "scanners", "scan", "largest-payload", "small-factor", "overload", "ordered"}
	notWithHarbor  = []string{"rate", "saturate", "posts", "payloads"}
)

func (f *benchFlags) addHarbor(flags *pflag.FlagSet) {
	h := &f.plan.Harbor
	flags.StringVar(&f.traffic, "traffic", "tidewater", "tidewater (single blobs at a --rate) or harbor (small posts, batches and payloads at a --load)")
	flags.Float64Var(&h.Load, "load", traffic.HarborLoad, "of Harbor's traffic, in `MB_PER_S`")
	secondsVar(flags, &h.Warmup, "warmup", 10*time.Second, "Harbor's load begins this long before the start, and is reported apart until then")
	flags.StringVar(&h.Burst, "burst", "", "Harbor's `bursts`, 20 s apart: double (the load, for 10 s), small (three times those, for 10 s), spike (3 s of load in 250 ms)")
	secondsVar(flags, &h.BurstAt, "burst-at", 20*time.Second, "when the first burst begins")
	flags.IntVar(&h.Scanners, "scanners", 3, "readers that go through the old blocks, with Harbor's traffic")
	flags.Float64Var(&h.Scan, "scan", 1, "how many times the load they read together")
	flags.IntVar(&h.LargestPayload, "largest-payload", 0, "Harbor's payloads have up to so many `MiB` (default 16)")
	flags.Float64Var(&h.SmallFactor, "small-factor", 0, "multiply the rate of Harbor's small posts by this")
	flags.BoolVar(&h.Overload, "overload", false, "the --load is twice the network's usual one, so judge it by the target H3")
	flags.BoolVar(&h.Ordered, "ordered", false, "make each of Harbor's rollups an ordered stream of records; it implies --signed")
}

// chooseTraffic refuses the flags of the other traffic, and gives Harbor its defaults.
func (f *benchFlags) chooseTraffic(flags *pflag.FlagSet) error {
	foreign := onlyWithHarbor
	switch f.traffic {
	case "tidewater":
		f.plan.Harbor = bench.Harbor{}
	case "harbor":
		foreign, f.signed = notWithHarbor, f.signed || f.plan.Harbor.Ordered
		setDefault(flags, "reads", &f.plan.Reads, 0)
		setDefault(flags, "pace", &f.Pace, chain.Eager)
		setDefault(flags, "max-blobs", &f.MaxBlobs, harborMaxBlobs)
		setDefault(flags, "block-bytes", &f.BlockBytes, min(harborBlockBytes, f.MaxBlobs*chain.MaxBlobSize))
		setDefault(flags, "retention", &f.Retention, harborRetention)
		if f.Proxied || f.tcp || f.hosts != "" {
			setDefault(flags, "mbit", &f.Mbit, harborMbit)
		}
		if f.plan.Harbor.Load == 0 {
			f.plan.Harbor.Load = -1 // Zero could pass for no Harbor at all, and is as wrong.
		}
	default:
		return fmt.Errorf("--traffic must be tidewater or harbor, not %q", f.traffic)
	}
	for _, name := range foreign {
		if flags.Changed(name) {
			return fmt.Errorf("--%s does not go with --traffic %s", name, f.traffic)
		}
	}
	return nil
}

func setDefault[T any](flags *pflag.FlagSet, name string, variable *T, value T) {
	if !flags.Changed(name) {
		*variable = value
	}
}
