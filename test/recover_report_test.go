//go:build long

package test

import (
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func TestRecoverAtTheNodeAlonePassesOnItsSignersAdvice(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0))
	p, lost, backup := n.Validators[0], n.Validators[1], t.TempDir()
	n.Must(p.Stop())
	signer := splitOffSigner(t, n, p)
	n.Must(signer.Snapshot(backup))
	n.Must(signer.Start())
	n.Start(p)
	n.WaitStatus(p, "votes", func(s client.Status) bool { return isVoting(s) && s.Reason == "" })
	n.Kill(lost)
	n.WaitBlocks(5, p)
	n.Kill(p, signer)
	n.Must(signer.Reboot())
	n.Must(signer.RestoreHome(backup))
	n.Must(signer.Start())
	n.Start(p)
	asks := func(s client.Status) bool { return s.Floor > 0 && strings.Contains(s.Reason, "Lost signing records") }
	n.WaitStatus(p, "asks for a recovery", asks)

	out, err := harness.Barge(t, "recover", "--force", "--home", string(p.Dir), "--lost", lost.Name)
	if err == nil || !strings.Contains(out+err.Error(), "on the signer's home") || strings.Contains(out+err.Error(), "Giving up blocks") {
		t.Fatalf("a recovery that the signer refuses ends with %v:\n%s", err, out)
	}
	n.WaitStatus(p, "asks for a recovery", asks)
	for _, at := range []*devnet.Process{signer, p} {
		_, err = harness.Barge(t, "recover", "--force", "--home", string(at.Dir), "--lost", lost.Name)
		n.Must(err)
	}
	n.WaitBlocks(3, p)
}

func TestRecoverCallsNoRecordIntactThatItCannotReach(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0))
	p := n.Validators[0]
	n.Must(p.Stop())
	splitOffSigner(t, n, p)
	n.Start(p)
	n.WaitStatus(p, "only reads", func(s client.Status) bool { return strings.Contains(s.Reason, "cannot use its signer") })
	out, err := harness.Barge(t, "recover", "--force", "--home", string(p.Dir))
	if err == nil || !strings.Contains(out+err.Error(), "cannot use its signer") || strings.Contains(out+err.Error(), "Giving up blocks") {
		t.Errorf("a recovery without the signer ends with %v:\n%s", err, out)
	}
}

// Each validator is still locked on the lost block, lacks its blob, and takes part in the rounds.
func TestRecoverFailsWhereItWouldGiveUpACommittedBlock(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0), func(o *devnet.Options) { o.BlockInterval = 2 * time.Second })
	p := n.Validators[0]
	n.WaitBlocks(1, n.All...)
	for _, v := range n.All {
		v.Pause()
	}
	backups := backUp(t, n, n.All)
	for _, v := range n.All {
		v.Resume()
	}
	height := n.Post(p, "a", harness.RandomBytes(999))[0].Height
	n.WaitStatus(p, "has the block", func(s client.Status) bool { return s.Height >= height })
	n.Kill(n.All...)
	for v, backup := range backups {
		n.Must(v.Restore(backup))
	}
	n.Start(n.All...)
	n.WaitStatus(p, "stalls", func(s client.Status) bool { return s.State == client.Stalled })
	if out, err := harness.Barge(t, "recover", "--force", "--home", string(p.Dir)); err == nil {
		t.Errorf("a recovery that was refused ends well:\n%s", out)
	}
}
