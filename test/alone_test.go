package test

import (
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func TestAfterARebootALoneValidatorNeedsResumeExceptInADevnet(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "net")
	runDevnet(t, "--dir", dir, "--validators", "1", "--followers", "1", "--base-port", strconv.Itoa(harness.Ports(t, 2))).pressCtrlC(t)
	network, err := devnet.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	n := harness.Adopt(t, network)
	p := n.Validators[0]
	n.Must(p.Reboot())
	runDevnet(t, "--dir", dir).pressCtrlC(t)

	n.Must(p.Reboot())
	n.Start(n.All...)
	n.WaitStatus(p, "waits", func(s client.Status) bool { return !s.Voting && strings.Contains(s.Reason, "waits for the operator") })
	out, err := harness.Barge(t, "resume", "--operator-key", filepath.Join(dir, devnet.OperatorKeyFile), "--genesis", filepath.Join(dir, "genesis.json"), "--node", p.API)
	if n.Must(err); !strings.Contains(out, "The chain goes on.") {
		t.Errorf("it prints %q", out)
	}
}
