package api_test

import (
	"errors"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestAfterTwoChangesOfOperatorOldRegistriesKeepTheirReceiptsAndOldKeysChangeNothing(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, last, keys := n.Add(), &n.FirstRegistry, []chain.PrivateKey{n.OperatorKey, chaintest.Key("heir")}
		receipts := map[*chain.Registry]chain.Receipt{}
		for i, successor := range []string{"heir", "second heir"} {
			last = n.SignRegistry(keys[i], last.Revoking(chaintest.Key("follower of "+successor).Public()))
			receipts[last] = must(node.PostRegistry(t.Context(), last))
			time.Sleep(5 * time.Second)
			node.Enforce(last)
			n.Amend(func(m *chain.Motion) { m.Operator = chaintest.Key(successor).Public() })
			n.OperatorKey = chaintest.Key(successor)
			time.Sleep(3 * time.Second)
		}
		for registry, receipt := range receipts {
			if again, err := node.PostRegistry(t.Context(), registry); again != receipt {
				t.Errorf("registry %d: %+v, %v", registry.Sequence, again, err)
			}
		}
		for _, key := range keys {
			next := n.SignRegistry(key, last.Revoking(chaintest.Key("victim").Public()))
			wantCode(t, "a retired key's next registry", errOf(node.PostRegistry(t.Context(), next)), client.ErrInvalid)
		}
	}, func(p *chain.Params) { p.Retention.Duration = time.Hour })
}

// Promise P6. On an empty disk a node learns the charters before the blocks and their registries.
func TestANodeThatIsBehindCallsNoCommittedRegistryInvalid(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, behind := n.Add(), n.Add()
		behind.CutOff(client.Syncing)
		committed := n.SignRegistry(n.OperatorKey, n.FirstRegistry.Revoking(chaintest.Key("a").Public()))
		must(node.PostRegistry(t.Context(), committed))
		time.Sleep(5 * time.Second)
		n.Amend(func(m *chain.Motion) { m.Operator = chaintest.Key("heir").Public() })
		time.Sleep(3 * time.Second)
		if _, err := behind.PostRegistry(t.Context(), committed); !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrPending) {
			t.Errorf("it answers: %v", err)
		}
	})
}
