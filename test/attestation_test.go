package test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/node/launch"
	"github.com/barge-chain/barge/test/harness"
)

// expectAttested has each node serve a true attestation of every block up to a height.
func expectAttested(n *harness.Network, from, to uint64, nodes ...*devnet.Process) {
	for _, p := range nodes {
		c, err := client.New(client.Config{Genesis: n.Genesis.Copy(), Nodes: []string{p.API}})
		n.Must(err)
		for height := from; height <= to; height++ {
			if _, err := c.Attestation(n.Context(), height); err != nil {
				n.Must(fmt.Errorf("%s, block %d: %w", p.Name, height, err))
			}
		}
	}
}

func TestEveryBlockIsAttestedThroughFailuresAndAtANodeThatSyncsLater(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 2), withFastBlocks)
	late, signer := n.Followers[1], splitOffSigner(t, n, n.Validators[1])
	running := harness.Without(n.All, late)
	n.Must(signer.Start())
	n.Start(running...)
	n.WaitReady(running...)
	load := n.Load(n.Followers[0])
	load.WaitSaved(5)

	// From here on every attestation needs the signer, and then all that were stored are lost.
	n.Kill(n.Validators[0])
	running = running[1:]
	load.WaitSaved(5)
	saved := load.Stop()
	n.Kill(running...)
	for _, p := range running {
		n.Must(os.RemoveAll(p.Dir.Attestations()))
	}
	running = append(running, late)
	n.Start(running...)
	n.WaitReady(running...)
	height := n.Status(late).Height
	expectAttested(n, 1, height, running...)
	n.Eventually("the metric follows", func() error {
		if got := n.Metric(late, "barge_attested_height"); got <= float64(height) {
			return fmt.Errorf("it is %v", got)
		}
		return nil
	})

	c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: []string{late.API}})
	n.Must(err)
	proof, err := c.Prove(n.Context(), saved[0])
	n.Must(errors.Join(err, proof.Shows(saved[0].BlobRef), n.Genesis.VerifyAttested(proof.Attested)))
	saved[0].Size++
	if _, err := c.Prove(n.Context(), saved[0]); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the proof of a false receipt: %v", err)
	}
	n.Must(signer.Stop())
}

func TestEveryBlockIsAttestedAcrossAWhollyNewSet(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 4), quickly)
	a, changes := convene(t, n), []string{}
	for i, p := range n.Validators {
		changes = append(changes, "--remove", p.Name, "--add", contactOf(n.Followers[i]))
	}
	a.approve(a.propose(n.Validators[0], changes...), n.Validators[:3]...)
	first := a.awaitCharter(1, n.All...).FromHeight
	expectAttested(n, first-8, first, n.Followers[0], n.Validators[0])
}

// BenchmarkTheDelayOfAnAttestation measures from a receipt at a follower to that follower's attestation, in five emulated regions. Run it with -benchtime 100x.
func BenchmarkTheDelayOfAnAttestation(b *testing.B) {
	n := harness.New(b, harness.Size(20, 5), func(o *devnet.Options) { o.Proxied, o.Regions, o.Rules = true, wan.Regions, launch.DefaultRules() })
	n.Start(n.All...)
	n.WaitReady(n.All...)
	var delays []float64
	for b.Loop() {
		p := n.Followers[len(delays)%len(n.Followers)]
		time.Sleep(rand.N(250 * time.Millisecond)) // Otherwise each post would follow a tick.
		receipt, saved := n.Post(p, "a", harness.RandomBytes(1000))[0], time.Now()
		_, err := harness.Client(p).Attestation(n.Context(), receipt.Height)
		n.Must(err)
		delays = append(delays, time.Since(saved).Seconds())
	}
	slices.Sort(delays)
	b.ReportMetric(delays[len(delays)/2], "median-s")
	b.ReportMetric(delays[len(delays)-1], "longest-s")
}
