package client_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// checkpointWithOrder returns a file whose signed order gives up every block of the first era.
func checkpointWithOrder(t *testing.T, n *apitest.Network) string {
	file, order := filepath.Join(t.TempDir(), "checkpoint"), n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Hash: n.Genesis.Hash()})
	must(0, os.WriteFile(file, chain.Checkpoint{Genesis: n.Genesis.Hash(), Orders: chain.Orders{order}}.Append(nil), 0o600))
	return file
}

func TestAnUnsignedOrderLetsNoStaleNodeTeachAVoidCharter(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		stale, file, later := n.Add(), checkpointWithOrder(t, n), voidCharterOf(n).Link()
		n.Amend(chaintest.ReplaceAll("void"))
		time.Sleep(3 * time.Second)
		c := must(startWith(file, n, stale, func(cfg *client.Config) { cfg.Era = 2 }))
		if err := c.SyncCharters(ctx); c.Genesis().NewestCharter().Number > 0 {
			t.Fatalf("it has learned the void charter: %v", err)
		}
		must(c.Genesis().Learn(later))
		_ = c.SyncCharters(ctx) // It rewrites the file.
		if kept := must(chain.DecodeCheckpoint(must(os.ReadFile(file)))); len(kept.Links) != 1 || len(kept.Orders) != 1 {
			t.Errorf("the file has %d links and %d orders", len(kept.Links), len(kept.Orders))
		}
	})
}

// returnTo has a second order bring back a charter with another operator, and says how a client fares that knows the first.
func returnTo(t *testing.T, edit func(*chain.Motion)) (err error) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, file, heir := n.Add(), checkpointWithOrder(t, n), chaintest.Key("heir")
		n.Amend(func(m *chain.Motion) {
			m.Appoint(n.SignConsent(heir, n.Anchor()))
			edit(m)
		})
		n.OperatorKey = heir
		n.Enter(2)
		time.Sleep(3 * time.Second)
		bounded, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		_, err = must(startWith(file, n, node)).Latest(bounded)
	})
	return err
}

func TestAReturnedOperatorIsBelievedAfterOneValidatorHasLeft(t *testing.T) {
	if err := returnTo(t, func(m *chain.Motion) { m.Validators = m.Validators[1:] }); err != nil {
		t.Error(err)
	}
}

func TestAReturnedOperatorIsBelievedIfHalfOfTheValidatorsRemain(t *testing.T) {
	if err := returnTo(t, func(m *chain.Motion) { m.Validators = m.Validators[2:] }); err != nil {
		t.Error(err)
	}
}

func TestAVoidChartersKeysAndOneFaultyValidatorBringNothingBack(t *testing.T) {
	if returnTo(t, func(m *chain.Motion) { m.Validators = append(m.Validators[:1:1], chaintest.Newcomer("a")) }) == nil {
		t.Error("it believes them")
	}
}

// The first order undoes a charter that the client knows. A new operator signs the second.
func TestAClientThatMissedTwoOrdersLearnsTheOperatorBetweenThem(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		void, heir := voidCharterOf(n).Link(), chaintest.Key("heir")
		first := n.SignOrder(n.OperatorKey, chain.Order{Era: 2, Hash: n.Genesis.Hash()})
		n.Enter(2)
		n.Amend(func(m *chain.Motion) { m.Appoint(n.SignConsent(heir, n.Anchor())) })
		n.OperatorKey = heir
		n.Enter(3)
		time.Sleep(3 * time.Second)
		for shown, holds := range map[chain.Order]bool{first: true, n.SignOrder(heir, first): false} {
			c := must(startWith("", n, n.Add(func(cfg *api.Config) { cfg.Backend = withEarlierOrder{cfg.Backend, shown} })))
			must(c.Genesis().Learn(void))
			bounded, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			if _, err := c.Latest(bounded); (err == nil) != holds {
				t.Errorf("the first order is the first operator's: %v, and the error is %v", holds, err)
			}
		}
	})
}

type withEarlierOrder struct {
	api.Backend
	order chain.Order
}

func (b withEarlierOrder) Status() client.Status {
	status := b.Backend.Status()
	status.EarlierOrders = chain.Orders{b.order}
	return status
}

// The first order had no block, and gave up the charter whose operator has signed the second. One fetch of that charter fails.
func TestAFailedFetchOfChartersLeavesNoReplacedOrderInForce(t *testing.T) {
	for failing := range int32(6) {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			replaced, heir := n.SignOrder(n.OperatorKey, chain.Order{Era: 2, Hash: n.Genesis.Hash()}), chaintest.Key("heir")
			n.Amend(func(m *chain.Motion) {
				m.Appoint(n.SignConsent(heir, n.Anchor()))
				chaintest.ReplaceAll("new")(m)
			})
			n.OperatorKey = heir
			n.Enter(3)
			time.Sleep(3 * time.Second)
			var fetches atomic.Int32
			node := n.Add(func(cfg *api.Config) { cfg.Backend = withEarlierOrder{cfg.Backend, replaced} })
			c := must(startWith("", n, node, func(cfg *client.Config) {
				cfg.HTTP = &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
					if r.URL.Path == "/v1/charter/links" && fetches.Add(1) <= failing {
						return nil, io.ErrUnexpectedEOF
					}
					return n.HTTP.Transport.RoundTrip(r)
				})}
			}))
			bounded, cancel := context.WithTimeout(ctx, 20*time.Second)
			defer cancel()
			if _, err := c.Latest(bounded); err != nil {
				obeyed, _ := c.Genesis().Obeyed()
				t.Errorf("after %d failures it obeys order %d: %v", failing, obeyed.Era, err)
			}
		})
	}
}

func TestANewClientReadsABlockOfAnEraWhoseOrderNoNodeShows(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		n.Enter(2)
		saved := must(node.Post(ctx, "a", []byte("kept")))
		n.Enter(3)
		time.Sleep(3 * time.Second)
		bounded, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		if _, err := must(startWith("", n, node, func(cfg *client.Config) { cfg.AllowStale = true })).GetAt(bounded, saved.Height, saved.Index); err != nil {
			t.Error(err)
		}
	})
}

// A signed order has voided a charter, and the next order is unsigned. A node that has missed both has taught the client that charter.
func TestAVoidCharterStopsNoClientThatIsToldOfALaterUnsignedOrder(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		void := voidCharterOf(n).Link()
		first := n.SignOrder(n.OperatorKey, chain.Order{Era: 2, Hash: n.Genesis.Hash()})
		n.OperatorKey = chaintest.Key("nobody")
		n.Enter(3)
		time.Sleep(3 * time.Second)
		node := n.Add(func(cfg *api.Config) { cfg.Backend = withEarlierOrder{cfg.Backend, first} })
		for _, isTaught := range []bool{false, true} {
			c := must(startWith("", n, node, func(cfg *client.Config) { cfg.Era = 3 }))
			if isTaught {
				must(c.Genesis().Learn(void))
			}
			bounded, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			if _, err := c.Latest(bounded); err != nil && isTaught {
				t.Errorf("it cannot follow the chain: %v", err)
			} else if err != nil {
				t.Error(err)
			}
		}
	})
}
