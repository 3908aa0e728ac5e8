//go:build long

package open

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/home"
)

func TestANetworkKeyThatASignerRotatesInWasNotAtTheNodeBefore(t *testing.T) {
	t.Parallel()
	bug := known.Open(t, 4306, "was at the node")
	c := newConsole(t, 2)
	p := c.All[1]
	signer := c.splitOffSigner(p)
	files, err := filepath.Glob(filepath.Join(p.Dir.Path(home.KeysFolder), "*.key"))
	c.Must(err)
	var stolen []chain.PublicKey
	for _, file := range files {
		key, err := home.ReadKey(file)
		c.Must(err)
		stolen = append(stolen, key.Public())
	}
	c.Must(signer.Start())
	c.launch().run("charter", "rotate", "--network-key", "--home", string(signer.Dir), "--node", c.All[0].API)
	c.WaitBlocks(2, c.All[0])
	if key := c.charters().InForce.Validators[1].Key; slices.Contains(stolen, key) {
		bug.Errorf("the new network key %s was at the node before the rotation", key)
	}
}
