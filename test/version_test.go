//go:build long

package test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

// It follows "Upgrade the protocol" in docs/charter.md. Of seven validators five are a quorum, and six may begin a new version.
func TestANetworkRollsToTheNextVersionUnderLoad(t *testing.T) {
	const release = "v99.0.0"
	next := harness.NextBinary(t) // The compiler must not run beside the tests that are timed.
	t.Parallel()
	n := harness.Start(t, harness.Size(7, 2), quickly)
	a, v, entry, sleeper := convene(t, n), n.Validators, n.Followers[0], n.Followers[1]
	laggard, load := v[6], n.Load(n.All...)
	upgrade := func(nodes ...*devnet.Process) {
		for _, p := range nodes {
			if load.WaitSaved(2); p.Running() {
				n.Must(p.Stop())
			}
			p.Command[0] = next
			n.Start(p)
			n.WaitReady(p)
		}
	}
	stops := func(p *devnet.Process) {
		t.Helper()
		if n.WaitLog(p, "install Barge "+release); p.Wait() == nil {
			t.Errorf("%s has stopped as if all were well", p.Name)
		}
	}
	n.Must(sleeper.Stop())
	upgrade(append(devnet.Fleet{entry}, v[:6]...)...)

	id := a.propose(entry, "--set", fmt.Sprint("version=", chain.CurrentVersion+1), "--set", "release="+release)
	if out, err := a.try(laggard, "charter", "approve", id, "--home", string(laggard.Dir), "--yes"); err == nil || !strings.Contains(out, release) {
		t.Fatalf("the old release approves: %s", out)
	}
	n.WaitLog(laggard, "needs a newer release", release)
	old := *a
	a.binary = next
	a.approve(id, v[:5]...)
	if n.WaitBlocks(10, entry); !strings.Contains(a.run(entry, "charter", "show"), "lacks approvals") {
		t.Fatal("a bare quorum has begun a new version")
	}
	a.approve(id, v[5])
	stops(laggard)
	first := a.awaitCharter(1, entry).FromHeight
	for height, version := range map[uint64]chain.Version{first - 1: chain.CurrentVersion, first: chain.CurrentVersion + 1} {
		if b, err := harness.Client(entry).Block(n.Context(), height); err != nil || b.Version != version {
			t.Errorf("block %d has version %d: %v", height, b.Version, err)
		}
	}

	// One more charter is announced by a header that the old release cannot read.
	a.approve(a.propose(entry, "--set", "max_blobs=12"), v[:5]...)
	a.awaitCharter(2, entry)
	n.Must(sleeper.Start())
	stops(sleeper)
	if out, err := old.try(entry, "charter", "show", "--timeout", "3s"); err == nil || !strings.Contains(out, "install Barge "+release) {
		t.Errorf("an old client says: %s", out)
	}
	if out, err := harness.Barge(t, "charter", "show", "--timeout", "3s", "--node", entry.API); err == nil || !strings.Contains(out, "install Barge "+release) {
		t.Errorf("an old client without a checkpoint says: %s", out)
	}
	if out, err := harness.Barge(t, "post", "demo", n.GenesisFile(), "--timeout", "3s", "--node", entry.API); err == nil || !strings.Contains(out, "install Barge "+release) {
		t.Errorf("an old post without a key says: %s", out)
	}
	upgrade(laggard, sleeper)
	n.WaitStatus(laggard, "votes again", isVoting)
	n.Kill(v[:2]...)
	load.WaitSaved(5)

	for _, receipt := range load.Stop() {
		for _, p := range []*devnet.Process{laggard, sleeper, entry} {
			n.Eventually(p.Name+" has every blob", func() error {
				data, err := harness.Client(p).Blob(n.Context(), receipt.Commitment)
				if err == nil && chain.Sum(data) != receipt.Commitment {
					err = errors.New("it has other bytes")
				}
				return err
			})
		}
	}
	n.Kill(n.All...)
	for _, p := range []*devnet.Process{laggard, sleeper} {
		n.Must(verifyWith(t, next, p))
	}
}
