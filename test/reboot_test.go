//go:build long

package test

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

// resume runs barge resume at a validator.
func resume(t *testing.T, n *harness.Network, at *devnet.Process, flags ...string) (string, error) {
	return harness.Barge(t, append([]string{"resume", "--operator-key", filepath.Join(n.Dir, devnet.OperatorKeyFile), "--genesis", filepath.Join(n.Dir, "genesis.json"), "--node", at.API}, flags...)...)
}

func expectAWaitFor(t *testing.T, n *harness.Network, missing *devnet.Process, waiting ...*devnet.Process) {
	t.Helper()
	for _, p := range waiting {
		s := n.WaitStatus(p, "waits", func(s client.Status) bool { return strings.Contains(s.Reason, "barge resume") })
		if s.Voting || s.Wait == nil || !slices.Equal(s.Wait.Missing, []string{missing.Name}) {
			t.Fatalf("%s says %+v, and waits for %+v", p.Name, s, s.Wait)
		}
	}
}

func TestRebootedValidatorsWaitForTheMissingOneOrTheOperator(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0))
	up, missing := n.Validators[:3], n.Validators[3]
	saved := n.Post(up[0], "a", harness.RandomBytes(999))
	if out, err := resume(t, n, up[0]); err == nil || !strings.Contains(out+err.Error(), "nothing to resume") {
		t.Errorf("while the chain runs it ends with %v:\n%s", err, out)
	}

	n.Kill(n.All...) // Processes alone need no operator.
	n.Start(up...)
	n.WaitBlocks(2, up...)

	n.Kill(up...)
	for _, p := range up {
		n.Must(p.Reboot())
	}
	n.Start(up...)
	expectAWaitFor(t, n, missing, up...)
	answer, err := http.Get(up[0].API + "/metrics")
	n.Must(err)
	defer answer.Body.Close()
	if metrics, _ := io.ReadAll(answer.Body); !strings.Contains(string(metrics), fmt.Sprintf("barge_awaited{validator=%q} 1", missing.Name)) {
		t.Error("no metric names the missing validator")
	}
	order, err := n.Status(up[0]).Wait.Order(n.Genesis)
	n.Must(err)
	if err := (client.Node{URL: up[0].API}).Resume(t.Context(), order); err == nil || !strings.Contains(err.Error(), "not signed by this chain's operator") {
		t.Errorf("an order without a signature gets %v", err)
	}
	if out, err := resume(t, n, up[0], "--height", fmt.Sprint(n.Status(up[0]).Height), "--hash", saved[0].Commitment.String()); err == nil || !strings.Contains(out+err.Error(), "not the block of --hash") {
		t.Errorf("with another block's hash it ends with %v:\n%s", err, out)
	}
	out, err := resume(t, n, up[0], "--height", fmt.Sprint(saved[0].Height), "--hash", saved[0].BlockHash.String())
	if n.Must(err); !strings.Contains(out, "without "+missing.Name) {
		t.Errorf("it prints %q", out)
	}
	n.Start(missing)
	n.WaitReady(n.All...)
	n.Check(saved, n.All...)
}

func TestRestoredHomesWaitForTheValidatorThatHasTheChain(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0))
	restored, saved := restoreAQuorum(t, n)
	n.Start(restored...)
	for _, p := range restored {
		s := n.WaitStatus(p, "waits", func(s client.Status) bool { return strings.Contains(s.Reason, "the answers of v003;") })
		if s.Voting || s.Wait != nil {
			t.Fatalf("%s votes, or offers to go on without blocks that its mark shows: %+v", p.Name, s)
		}
	}
	n.Start(n.Validators[3])
	recoverAt(t, n, n.Status(n.Validators[3]).Height+3, n.All, giveUpPrecommit)
	n.Check([]chain.Receipt{saved}, n.All...)
}
