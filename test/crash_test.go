package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/trace"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/test/harness"
)

// anyInstant lets a part of a block's time pass, so that a fault does not always strike just after a commit.
func anyInstant(n *harness.Network) { time.Sleep(rand.N(n.Genesis.BlockInterval.Duration)) }

func TestKillingAnyNodeLosesNothing(t *testing.T) {
	t.Parallel()
	n := harness.Start(t)
	load := n.Load(n.All...)
	for _, p := range n.All {
		anyInstant(n)
		held := n.Status(p).Height
		n.Kill(p)
		load.WaitSaved(8)
		n.Start(p)
		if height := n.Status(p).Height; height < held {
			t.Errorf("%s went back from height %d to %d", p.Name, held, height)
		}
		n.WaitReady(p)
	}
	load.WaitSaved(8)
	n.Check(load.Stop(), n.All...)
	stopAndVerify(t, n)
}

func TestKillingAllNodesAtOnceLosesNothing(t *testing.T) {
	t.Parallel()
	n := harness.Start(t)
	load := n.Load(n.All...)
	for range 5 {
		load.WaitSaved(12)
		anyInstant(n)
		n.Kill(n.All...)
		n.Start(n.All...)
	}
	load.WaitSaved(12)
	n.Check(load.Stop(), n.All...)
	stopAndVerify(t, n)
}

// A validator's receipt says that the blob is on its own disk.
func TestTheValidatorThatGaveAReceiptServesTheBlobAloneAfterACrash(t *testing.T) {
	t.Parallel()
	n := harness.Start(t)
	entry := n.Validators[0]
	load := n.Load(entry)
	load.WaitSaved(20)
	n.Kill(n.All...)
	n.Start(entry)
	n.CheckStale(load.Stop(), entry)
}

// A follower's receipt says that the blob is on the disks of a quorum.
func TestTheValidatorsAloneKeepWhatAFollowerGaveAReceiptFor(t *testing.T) {
	t.Parallel()
	n := harness.Start(t)
	load := n.Load(n.Followers[0])
	load.WaitSaved(20)
	n.Kill(n.All...)
	saved := load.Stop()
	n.Start(n.Validators...)
	n.Check(saved, n.Validators...)
}

func TestKillingTheProposerInMidStream(t *testing.T) {
	t.Parallel()
	// With a second validator down nothing can be decided without the
	// proposer, so it returns to the very height at which it was streaming.
	for name, needed := range map[string]bool{"the others go on": false, "the others need it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := harness.Start(t, func(o *devnet.Options) { o.BlockInterval = 1500 * time.Millisecond })
			load := n.Load(n.Followers...)
			for range 2 {
				proposer, height := killInMidStream(n)
				if needed {
					other := harness.Without(n.Validators, proposer)[0]
					n.Kill(other)
					n.Start(proposer)
					n.WaitStatus(proposer, "commits the height", func(s client.Status) bool { return s.Height >= height })
					n.Start(other)
				} else {
					n.WaitBlocks(1, harness.Without(n.All, proposer)...)
					n.Start(proposer)
				}
				n.WaitReady(n.All...)
			}
			load.WaitSaved(4)
			n.Check(load.Stop(), n.All...)
		})
	}
}

// killInMidStream kills a proposer that has sent a part of its stream, while the seal is not yet due.
func killInMidStream(n *harness.Network) (proposer *devnet.Process, height uint64) {
	n.Eventually("a proposer is caught in mid-stream", func() error {
		status := n.Status(n.Followers[0])
		tip, err := harness.Client(n.Followers[0]).Block(n.Context(), status.Height)
		if err != nil {
			return err
		}
		proposer, height = n.All.Get(status.Proposer), status.Height+1
		if !slices.ContainsFunc(events(n, proposer), func(e trace.Event) bool { return e.Kind == replica.PartSigned.String() && e.Height == height }) {
			return fmt.Errorf("%s has streamed nothing at height %d", proposer.Name, height)
		}
		proposer.Pause()
		if due := tip.Slot.Add(n.Genesis.BlockInterval.Duration); chain.TimeOf(time.Now()) >= due {
			proposer.Resume()
			return errors.New("the seal was already due")
		}
		return nil
	})
	n.Kill(proposer)
	return proposer, height
}

func events(n *harness.Network, p *devnet.Process) (all []trace.Event) {
	_, body, err := harness.Get("http://" + p.Admin + "/debug/trace")
	n.Must(errors.Join(err, json.Unmarshal([]byte(body), &all)))
	return all
}

func TestTheChainGoesOnWithoutFAndStallsWithoutMore(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		strike, heal func(*harness.Network, *devnet.Process)
	}{
		"killed": {func(n *harness.Network, p *devnet.Process) { n.Kill(p) }, func(n *harness.Network, p *devnet.Process) { n.Start(p) }},
		"frozen": {func(_ *harness.Network, p *devnet.Process) { p.Pause() }, func(_ *harness.Network, p *devnet.Process) { p.Resume() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := harness.Start(t, harness.Size(7, 2))
			down, up := n.All[:3], n.All[3:]
			load := n.Load(up...)
			load.WaitSaved(8)
			fault.strike(n, down[0])
			fault.strike(n, down[1])
			n.WaitBlocks(20, up...)
			load.WaitSaved(8)

			anyInstant(n)
			fault.strike(n, down[2])
			expectStall(t, n, up)

			// The first to leave has the most to catch up on, and the quorum needs its vote.
			fault.heal(n, down[0])
			n.WaitReady(up...)
			load.WaitSaved(20)
			fault.heal(n, down[1])
			fault.heal(n, down[2])
			n.WaitReady(n.All...)
			n.Check(load.Stop(), n.All...)
		})
	}
}

// expectStall checks that nodes say so, give no answer that could be stale, and commit nothing.
func expectStall(t *testing.T, n *harness.Network, nodes devnet.Fleet) {
	t.Helper()
	var top uint64
	for _, p := range nodes {
		status := n.WaitStatus(p, "says that it is stalled", func(s client.Status) bool { return s.State == client.Stalled })
		if top = max(top, status.Height); status.Reason == "" {
			t.Errorf("%s does not say why it is stalled", p.Name)
		}
		if code, body, err := harness.Get(p.API + "/readyz"); code != http.StatusServiceUnavailable || !strings.Contains(body, "stalled") {
			t.Errorf("%s answered /readyz with %d %s, %v", p.Name, code, body, err)
		}
		if _, err := harness.Client(p).Latest(t.Context()); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("%s answered for the latest block with %v", p.Name, err)
		}
	}
	if _, err := harness.Client(nodes[len(nodes)-1]).Blob(t.Context(), chain.Sum([]byte("unknown"))); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a stalled node answered for an unknown blob with %v", err)
	}
	time.Sleep(8 * n.Genesis.BlockInterval.Duration)
	for _, p := range nodes {
		if height := n.Status(p).Height; height > top {
			t.Errorf("%s committed height %d without a quorum", p.Name, height)
		}
	}
}

func TestARollingRestartUnderLoadIsClean(t *testing.T) {
	t.Parallel()
	n := harness.Start(t)
	load := n.Load(n.All...)
	for _, p := range n.All {
		load.WaitSaved(4)
		anyInstant(n)
		n.Must(p.Stop())
		n.Start(p)
		n.WaitReady(p)
	}
	n.Check(load.Stop(), n.All...)
}

func stopAndVerify(t *testing.T, n *harness.Network) {
	t.Helper()
	n.Kill(n.All...)
	for _, p := range n.All {
		n.Must(verify(t, p))
	}
}
