package home

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/barge-chain/barge/chain"
)

// NetworkFile lies beside the homes and the genesis of a test network. Only 'barge init' and 'barge devnet' write it.
const NetworkFile = "network.json"

// testChainID is the form that 'barge init' and 'barge devnet' of every release have given a chain's ID.
var testChainID = regexp.MustCompile(`^devnet-[a-z2-7]{6}$`)

// NewTestChainID returns a random ID for a test network.
func NewTestChainID() string { return "devnet-" + strings.ToLower(rand.Text()[:6]) }

// IsTestChainID reports whether an ID has the form of a test network's, which 'barge genesis' refuses.
func IsTestChainID(id string) bool { return testChainID.MatchString(id) }

// IsTestNetwork reports whether a chain's nodes and proxies sign for local callers without a secret. The genesis was read from dir.
// No setting counts, since a copied one would open a real node.
//
// Every release that knows version 3 refuses a test network's ID for a real chain, so the ID suffices for such a genesis.
// The earlier ones took any ID. Their genesis must also lie in the folder that 'barge init' wrote for it, or in a home there.
func IsTestNetwork(g *chain.Genesis, dir string) bool {
	return IsTestChainID(g.ChainID) && (g.FirstVersion >= chain.Version3 || holdsNetwork(dir, g) || holdsNetwork(filepath.Join(dir, ".."), g))
}

// holdsNetwork reports whether 'barge init' has written a folder for a chain.
func holdsNetwork(dir string, g *chain.Genesis) bool {
	if _, err := os.Stat(filepath.Join(dir, NetworkFile)); err != nil {
		return false
	}
	data, err := os.ReadFile(filepath.Join(dir, GenesisFile))
	if err != nil {
		return false
	}
	found, err := chain.ParseGenesis(data)
	return err == nil && found.Hash() == g.Hash()
}
