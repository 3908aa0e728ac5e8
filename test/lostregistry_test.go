//go:build long

package test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestARegistryThatEveryNodeHasLostCanBePostedAgain(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1))
	keyFile, inForce, other := filepath.Join(n.Dir, devnet.OperatorKeyFile), filepath.Join(t.TempDir(), "saved.json"), filepath.Join(t.TempDir(), "other.json")
	saved, err := harness.Barge(t, "namespace", "commons", "open", "--json", "--operator-key", keyFile, "--genesis", n.GenesisFile(), "--node", n.All[0].API)
	n.Must(err)
	operator, err := home.ReadKey(keyFile)
	n.Must(err)
	uncommitted, err := json.Marshal(client.NewNamespaces(n.Genesis, n.Genesis.SignRegistry(operator, n.Genesis.FirstRegistry)))
	n.Must(errors.Join(err, os.WriteFile(inForce, []byte(saved), 0o600), os.WriteFile(other, uncommitted, 0o600)))
	n.WaitBlocks(5, n.All...)
	n.Kill(n.All...)
	for _, p := range n.All {
		n.Must(os.RemoveAll(filepath.Join(p.Dir.Store(), "documents")))
		for _, path := range filesOf(n, p, segments) {
			n.Must(os.Truncate(path, 0))
		}
	}
	n.Start(n.All...)
	for _, p := range n.All {
		n.WaitStatus(p, "lacks the registry", func(s client.Status) bool { return strings.Contains(s.Reason, "fetching the registry") })
	}

	if out, err := harness.Barge(t, "namespace", "restore", other, "--node", n.Followers[0].API); err == nil || !strings.Contains(out+err.Error(), "names the registry") {
		t.Errorf("another registry gets %v: %s", err, out)
	}
	_, err = harness.Barge(t, "namespace", "restore", inForce, "--node", n.Followers[0].API, "--timeout", "30s")
	n.Must(err)
	n.Check(n.Post(n.Followers[0], "a", harness.RandomBytes(999)), n.All[0])
}
