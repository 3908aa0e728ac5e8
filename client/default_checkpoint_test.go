package client_test

import (
	"context"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func useEmptyCache(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
}

// See bug 13401.
func TestRetiredKeysMisleadNoLaterRunOfAClientThatNamesNoCheckpoint(t *testing.T) {
	for checkpoint, wantMisled := range map[string]bool{"": false, os.DevNull: true} {
		useEmptyCache(t)
		synctest.Test(t, func(t *testing.T) {
			isReal := func(p *chain.Params) { p.ChainID = "tidewater" }
			kept, retired := apitest.New(isReal), apitest.New(isReal)
			defer awaitRenewals()
			defer kept.Close()
			defer retired.Close()
			genesis, honest, liar := kept.Genesis.Copy(), kept.Add(), retired.Add()
			runAt := func(node *apitest.Node) *client.Client {
				return must(client.New(client.Config{Genesis: genesis.Copy(), Checkpoint: checkpoint, Nodes: []string{node.URL}, HTTP: node.HTTP}))
			}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			kept.Amend(chaintest.ReplaceAll("heir"))
			must(runAt(honest).Post(ctx, "a", []byte("under the heir")))
			forged := must(liar.Post(ctx, "a", []byte("never posted")))
			got, err := runAt(liar).Block(ctx, forged.Height)
			if isMisled := err == nil && got.Hash() == forged.BlockHash; isMisled != wantMisled {
				t.Errorf("with the checkpoint %q, it believes retired keys: %t, %v", checkpoint, isMisled, err)
			}
		})
	}
}

// See bug 13420.
func TestARehearsalOnACopyLeavesTheRealChainReadable(t *testing.T) {
	useEmptyCache(t)
	synctest.Test(t, func(t *testing.T) {
		isReal := func(p *chain.Params) { p.ChainID = "tidewater" }
		real, copied := apitest.New(isReal), apitest.New(isReal)
		defer awaitRenewals()
		defer real.Close()
		defer copied.Close()
		genesis, node, rehearsing := real.Genesis.Copy(), real.Add(), copied.AddAt(net.IPv4(10, 9, 9, 2))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		copied.Amend(chaintest.ReplaceAll("heir"))
		for _, n := range []*apitest.Node{rehearsing, node} {
			c := must(client.New(client.Config{Genesis: genesis.Copy(), Nodes: []string{n.URL}, HTTP: n.HTTP}))
			if _, err := c.Post(ctx, "a", []byte(n.URL)); err != nil {
				t.Fatalf("at %s: %v", n.URL, err)
			}
		}
	})
}

func TestANodeThatIsAddedInheritsTheDefaultCheckpoint(t *testing.T) {
	useEmptyCache(t)
	synctest.Test(t, func(t *testing.T) {
		n := apitest.New(func(p *chain.Params) { p.ChainID = "tidewater" })
		defer awaitRenewals()
		defer n.Close()
		genesis, old, added := n.Genesis.Copy(), n.Add().URL, n.Add().URL
		runAt := func(nodes ...string) *client.Client {
			return must(client.New(client.Config{Genesis: genesis.Copy(), Nodes: nodes, HTTP: n.HTTP}))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		n.Amend(chaintest.ReplaceAll("heir"))
		must(runAt(old).Post(ctx, "a", []byte("one")))
		must(runAt(added, old).Post(ctx, "a", []byte("two")))
		if number := runAt(added).Genesis().NewestCharter().Number; number != 1 {
			t.Errorf("with that node alone, it begins at charter %d", number)
		}
	})
}

func TestTestChainsAndLocalNodesLeaveNoCheckpoint(t *testing.T) {
	useEmptyCache(t)
	for _, c := range []struct {
		id, node string
		isKept   bool
	}{
		{"tidewater", "https://a.example", true}, {"tidewater", "http://127.0.0.1:7001", false}, {"tidewater", "http://localhost:7001", false},
		{"test", "https://a.example", false}, {"devnet-abcdef", "https://a.example", false},
	} {
		g := chaintest.New(1, func(p *chain.Params) { p.ChainID = c.id }).Genesis
		if path := client.DefaultCheckpoints(g, []string{c.node}); (path != nil) != c.isKept {
			t.Errorf("%s at %s has the checkpoint %q", c.id, c.node, path)
		}
	}
}
