package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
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

// See bug 13407.
func TestAPostWithoutAKeyNamesTheReleaseThatItsReceiptNeeds(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, later := n.Add(), chaintest.New(4, func(p *chain.Params) { *p = n.Params })
		later.Amend(later.Anchor(), func(m *chain.Motion) { m.Version, m.Release = chain.CurrentVersion+1, "v9.9" })
		time.Sleep((chain.CharterDelay + 5) * time.Second)
		c := must(client.New(client.Config{Genesis: later.Genesis, Nodes: []string{node.URL}, HTTP: n.HTTP}))
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		if _, err := c.Post(ctx, "a", []byte("x")); !errors.Is(err, client.ErrPending) || !strings.Contains(err.Error(), "install Barge v9.9") {
			t.Errorf("it ends with %v", err)
		}
	})
}
