package home

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// Releases before version 3 let 'barge genesis' give a real chain an ID such as devnet-public.
func TestARealChainThatIsNamedLikeADevnetIsNoTestNetwork(t *testing.T) {
	genesis := func(id string, version chain.Version) *chain.Genesis {
		return chaintest.New(1, func(p *chain.Params) { p.ChainID, p.FirstVersion = id, version }).Genesis
	}
	old, other, named := genesis("devnet-public", 0), genesis("devnet-abcdef", 0), genesis("tidewater", 0)
	for name, c := range map[string]struct {
		chain, beside *chain.Genesis
		hasNetwork    bool
		want          bool
	}{
		"an old launch":                      {old, old, false, false},
		"an old launch in a devnet's folder": {old, other, true, false},
		"an old devnet":                      {old, old, true, true},
		"a later devnet that has been moved": {genesis("devnet-public", chain.Version3), other, false, true},
		"another ID":                         {named, named, true, false},
	} {
		dir := t.TempDir()
		err := errors.Join(os.Mkdir(filepath.Join(dir, "v000"), 0o700), WriteJSON(filepath.Join(dir, GenesisFile), c.beside))
		if c.hasNetwork {
			err = errors.Join(err, WriteJSON(filepath.Join(dir, NetworkFile), struct{}{}))
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, from := range []string{dir, filepath.Join(dir, "v000")} {
			if got := IsTestNetwork(c.chain, from); got != c.want {
				t.Errorf("%s, read from %s, is a test network: %v", name, from, got)
			}
		}
	}
}
