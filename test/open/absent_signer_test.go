//go:build long

package open

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// splitOffSigner gives a stopped validator a signer, which is not started yet.
func (c *console) splitOffSigner(p *devnet.Process) *devnet.Process {
	dir, address := filepath.Join(c.t.TempDir(), "signer"), fmt.Sprint("127.0.0.1:", harness.Ports(c.t, 1))
	c.run("signer", "init", "--home", string(p.Dir), "--to", dir, "--address", address)
	signer := harness.Program(c.t, p.Name+"-signer", harness.Binary(c.t), "signer", "--home", dir)
	signer.Dir, signer.P2P = home.Dir(dir), address
	return signer
}

func TestTheStatusKeepsTheSignersAddressFromStrangers(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 4).launch()
	p := c.All[0]
	c.Must(p.Stop())
	signer := c.splitOffSigner(p)
	c.Start(p)
	c.Eventually("the status speaks of the signer", func() error {
		r, err := http.NewRequestWithContext(c.Context(), "GET", p.API+"/v1/status", nil)
		c.Must(err)
		r.Host, r.Header = "barge.example", http.Header{"X-Forwarded-For": {"192.0.2.1"}}
		answer, err := http.DefaultClient.Do(r)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		var status client.Status
		if err := json.NewDecoder(answer.Body).Decode(&status); !strings.Contains(status.Reason, "signer") {
			return fmt.Errorf("its reason is %q, %v", status.Reason, err)
		}
		if strings.Contains(status.Reason, signer.P2P) {
			t.Errorf("a stranger reads: %s", status.Reason)
		}
		return nil
	})
}

func TestResumeDoesNotDenyTheWaitAtAValidatorWithoutItsSigner(t *testing.T) {
	t.Parallel()
	c := newConsole(t, 4, func(o *devnet.Options) { o.BlockInterval = 250 * time.Millisecond })
	var signers devnet.Fleet
	for _, p := range c.All {
		signers = append(signers, c.splitOffSigner(p))
	}
	c.Must(signers.Start())
	c.launch().WaitBlocks(5, c.All...)
	signers.Kill()
	for _, signer := range signers {
		c.Must(signer.Reboot())
	}
	c.Must(signers[:3].Start())
	for _, p := range c.All[:3] {
		c.WaitStatus(p, "waits", func(s client.Status) bool { return strings.Contains(s.Reason, "run barge resume") })
	}
	out, _ := harness.Barge(t, "resume", "--operator-key", c.operator, "--node", c.All[3].API, "--genesis", filepath.Join(c.Dir, home.GenesisFile))
	if strings.Contains(out, "nothing to resume") { // It may also send the operator to another validator.
		t.Fatalf("three validators wait, and it says: %s", out)
	}
	c.WaitBlocks(2, c.All...)
}
