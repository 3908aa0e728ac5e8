package main

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/lab/bench/report"
	"github.com/barge-chain/barge/internal/lab/devnet"
)

func TestBenchFindsEveryAnswerRight(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	binary := filepath.Join(dir, "cometbft")
	check(exec.Command("go", "build", "-buildvcs=false", "-o", binary, ".").Run())

	options := devnet.DefaultOptions()
	base, release, err := devnet.ReservePorts(options.Validators + options.Followers)
	check(err)
	defer release()
	options.BasePort, options.BlockInterval = base, 250*time.Millisecond
	check(initNetwork(dir, options, defaultTuning))
	network, err := devnet.Load(dir)
	check(err)

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	fleet := network.Fleet(binary, network.Nodes)
	defer fleet.Kill()
	check(fleet.Start())
	check(fleet.WaitReady(ctx))

	plan := bench.Plan{Seed: 1, Rate: 12, Posts: 50, Reads: 50, Drain: 60}
	plan.Start = chain.TimeOf(time.Now().Add(bench.LeadIn(network.Genesis)))
	record, err := bench.Run(ctx, plan, bench.Site{Network: network, Fleet: fleet})
	check(err)
	r, err := report.New([]*bench.Record{record})
	check(err)
	if len(r.Failures) > 0 || r.Unsaved > 0 || r.Reads.Count < plan.Posts || r.Usage[0].Received.Mean == 0 {
		t.Error(r.Text())
	}
}
