package test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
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
