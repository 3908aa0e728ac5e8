package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// A file that matches the registry in force is not yet applied if another registry is about to replace that one.
func TestApplyUndoesAChangeThatIsNotYetInForce(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0), func(o *devnet.Options) { o.BlockInterval = time.Second })
	node, keyFile, file := n.All[0], filepath.Join(n.Dir, devnet.OperatorKeyFile), filepath.Join(t.TempDir(), "registry.json")
	n.Must(os.WriteFile(file, []byte(`{"namespaces": []}`), 0o644))
	operator, err := home.ReadKey(keyFile)
	n.Must(err)
	mistake := n.Genesis.FirstRegistry.With(chain.Registration{Name: "mistake", Writers: []chain.PublicKey{operator.Public()}})
	_, err = harness.Client(node).PostRegistry(n.Context(), n.Genesis.SignRegistry(operator, mistake))
	n.Must(err)

	out, err := harness.Barge(t, "namespace", "apply", file, "--operator-key", keyFile, "--genesis", n.GenesisFile(), "--node", node.API)
	if want := "- mistake: share 0\nRegistry 2 is in force.\n"; err != nil || out != want {
		t.Errorf("got %q, %v, want %q", out, err, want)
	}
}
