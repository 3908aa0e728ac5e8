package client_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
)

func TestABlockVerifiesInItsOwnVersionOnly(t *testing.T) {
	n := chaintest.New(4)
	for version := range chain.CurrentVersion + 1 {
		data := must(json.Marshal(client.NewBlock(n.Genesis, n.Commit(chaintest.InVersion(version, n.Header(n.Anchor(), "a"))).Proof())))
		if strings.Contains(string(data), `"version"`) != (version > 0) {
			t.Errorf("version %d is shown as %s", version, data)
		}
		var b client.Block
		must(0, json.Unmarshal(data, &b))
		for b.Version = 0; b.Version <= chain.CurrentVersion+1; b.Version++ {
			if _, err := b.Verify(n.Genesis); (err == nil) != (b.Version == version) || errors.Is(err, chain.ErrNewerVersion) != (b.Version > chain.CurrentVersion) {
				t.Errorf("version %d, shown as %d: %v", version, b.Version, err)
			}
		}
	}
}

func TestABlockCannotClaimACharterThatItsSignaturesDoNotCover(t *testing.T) {
	n := chaintest.New(4)
	for version := range chain.CurrentVersion + 1 {
		b := client.NewBlock(n.Genesis, n.Commit(chaintest.InVersion(version, n.Header(n.Anchor(), "a"))).Proof())
		b.Charter.InForce[0]++
		if _, err := b.Verify(n.Genesis); err == nil {
			t.Errorf("it can in version %d", version)
		}
	}
}
