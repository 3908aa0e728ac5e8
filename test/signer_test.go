package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// splitOffSigner gives a stopped validator a signer, which is not started yet.
func splitOffSigner(t *testing.T, n *harness.Network, p *devnet.Process) *devnet.Process {
	dir := filepath.Join(t.TempDir(), "signer")
	_, err := harness.Barge(t, "signer", "init", "--home", string(p.Dir), "--to", dir, "--address", fmt.Sprint("127.0.0.1:", harness.Ports(t, 1)))
	n.Must(err)
	signer := harness.Program(t, p.Name+"-signer", harness.Binary(t), "signer", "--home", dir)
	signer.Dir = home.Dir(dir)
	return signer
}

func TestAValidatorVotesThroughItsSignerAndReadsWithoutIt(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0))
	p, backup := n.Validators[0], t.TempDir()
	n.Must(p.Stop())
	signer := splitOffSigner(t, n, p)
	if _, err := os.Stat(p.Dir.SigningLog()); err == nil {
		t.Error("the node still has its record")
	}
	n.Must(os.CopyFS(backup, os.DirFS(p.Dir.Data())))
	onlyReads := func(s client.Status) bool {
		return s.State == client.Live && !s.Voting && strings.Contains(s.Reason, "cannot use its signer")
	}
	n.Start(p)
	n.WaitStatus(p, "only reads", onlyReads)
	load := n.Load(p)
	load.WaitSaved(5)

	for _, fault := range []struct{ do, undo func() }{
		{func() {}, func() { n.Must(signer.Start()) }},
		{signer.Kill, func() { n.Must(signer.Start()) }},
		{signer.Pause, signer.Resume},
	} {
		fault.do()
		n.WaitStatus(p, "only reads", onlyReads)
		load.WaitSaved(5)
		fault.undo()
		n.WaitStatus(p, "votes", isVoting)
	}
	saved := load.Stop()
	n.Eventually("the node notes its signer's latest lock", func() error {
		if locks, err := p.Dir.SignerLocks(); len(locks) == 0 || locks[len(locks)-1].Block().Height+10 < n.Status(p).Height {
			return fmt.Errorf("it has %d: %v", len(locks), err)
		}
		return nil
	})

	// The node is put back, and the chain needs it. Its record is current, so it needs no floor and no operator.
	n.Kill(p, n.Validators[1])
	n.Must(os.RemoveAll(p.Dir.Data()))
	n.Must(os.CopyFS(p.Dir.Data(), os.DirFS(backup)))
	n.Start(p)
	n.WaitBlocks(3, n.Validators[2])
	n.Check(saved, p, n.Validators[2])
	n.Must(signer.Stop())
}

func TestTheHomesOfANodeAndOfItsSignerAreNotMixedUp(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(1, 0))
	p := n.All[0]
	signer := splitOffSigner(t, n, p)
	for says, args := range map[string][]string{
		"is a node's home":   {"signer", "--home", string(p.Dir)},
		"is a signer's home": {"node", "--home", string(signer.Dir)},
		"has a signer":       {"signer", "init", "--home", string(p.Dir), "--to", t.TempDir(), "--address", "127.0.0.1:1"},
	} {
		if out, err := harness.Barge(t, args...); err == nil || !strings.Contains(out, says) {
			t.Errorf("barge %s: %s", args, out)
		}
	}
}
