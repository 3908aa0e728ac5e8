package client_test

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func voidCharterOf(n *apitest.Network) *chaintest.Network {
	other := &chaintest.Network{Charter: n.Genesis.Copy().CharterAt(1), Keys: n.Keys, OperatorKey: n.OperatorKey, Era: 1}
	_, void := other.Amend(other.Anchor(), chaintest.ReplaceAll("gone"))
	return void
}

func TestAClientDropsACharterThatAnOrderWhichItMissedHasVoided(t *testing.T) {
	for _, hasHeir := range []bool{false, true} {
		file := filepath.Join(t.TempDir(), "checkpoint")
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			node := n.Add()
			must(0, os.WriteFile(file, voidCharterOf(n).Checkpoint().Append(nil), 0o600))
			if time.Sleep(3 * time.Second); hasHeir {
				n.Amend(chaintest.ReplaceAll("heir"))
			}
			kept := n.Blocks()[len(n.Blocks())-1]
			status := client.Status{Order: n.SignOrder(n.OperatorKey, chain.Order{Era: 3, Height: kept.Header().Height, Hash: kept.Hash()})}
			n.Enter(3)
			time.Sleep(3 * time.Second)
			c := must(startWith(file, n, node, func(cfg *client.Config) {
				cfg.HTTP = &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
					if r.URL.Path != "/v1/status" {
						return n.HTTP.Transport.RoundTrip(r)
					}
					return reply(r, http.StatusOK, string(must(json.Marshal(status))))
				})}
			}))
			if _, err := c.Latest(ctx); err != nil || must(startWith(file, n, node)).Genesis().NewestCharter().ID != n.ID {
				t.Errorf("with a later charter %t, it keeps the void one: %v", hasHeir, err)
			}
		})
	}
}

func TestAStoredOrderDoesNotUndoALaterUnsignedOne(t *testing.T) {
	run(t, func(_ context.Context, t *testing.T, n *apitest.Network) {
		c := must(startWith("", n, n.Add(), func(cfg *client.Config) { cfg.Era = 2 }))
		must(0, c.Recall(chain.Checkpoint{Genesis: n.Genesis.Hash(), Links: []chain.Link{voidCharterOf(n).Link()}}))
		must(0, c.Recall(chain.Checkpoint{Genesis: n.Genesis.Hash(), Orders: chain.Orders{n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Hash: n.Genesis.Hash()})}}))
		if c.Genesis().NewestCharter().Number > 0 {
			t.Error("it goes by a charter of the earlier order's era")
		}
	})
}

func TestACheckpointsOrderYieldsToOneThatBringsAnOperatorBack(t *testing.T) {
	for _, c := range []struct {
		hasOwnQuorum, isBelieved bool
		told                     chain.Era
	}{{false, true, 0}, {true, false, 0}, {true, true, 2}} {
		file := filepath.Join(t.TempDir(), "checkpoint")
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			node, heir := n.Add(), chaintest.Key("heir")
			first := n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Hash: n.Genesis.Hash()})
			must(0, os.WriteFile(file, chain.Checkpoint{Genesis: n.Genesis.Hash(), Orders: chain.Orders{first}}.Append(nil), 0o600))
			n.Amend(func(m *chain.Motion) {
				if m.Appoint(n.SignConsent(heir, n.Anchor())); c.hasOwnQuorum {
					chaintest.ReplaceAll("other")(m)
				}
			})
			n.OperatorKey = heir
			n.Enter(2)
			time.Sleep(3 * time.Second)
			bounded, cancel := context.WithTimeout(ctx, 20*time.Second)
			defer cancel()
			_, err := must(startWith(file, n, node, func(cfg *client.Config) { cfg.Era = c.told })).Latest(bounded)
			if kept := must(startWith(file, n, node)).Genesis().NewestCharter(); (err == nil) != c.isBelieved || (kept.ID == n.ID) != c.isBelieved {
				t.Errorf("%+v: it keeps charter %d: %v", c, kept.Number, err)
			}
		})
	}
}
