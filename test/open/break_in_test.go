//go:build long

package open

import (
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestANetworkKeyThatASignerRotatesInWasNotAtTheNodeBefore(t *testing.T) {
	t.Parallel()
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
	c.launch()
	rotate := []string{"charter", "rotate", "--network-key", "--home", string(signer.Dir), "--node", c.All[0].API}
	out, _ := harness.Barge(t, rotate...)
	if asked := regexp.MustCompile(`copy (\S+) into`).FindStringSubmatch(out); asked != nil {
		key, err := home.ReadKey(asked[1])
		c.Must(err)
		c.Must(home.WriteKey(p.Dir.KeyPath(home.Network, key.Public()), key))
		c.run(rotate...)
	} else {
		t.Errorf("it asks for no new key to be copied: %s", out)
	}
	c.WaitBlocks(2, c.All[0])
	if key := c.charters().InForce.Validators[1].Key; slices.Contains(stolen, key) {
		t.Errorf("the new network key %s was at the node before the rotation", key)
	}
}
