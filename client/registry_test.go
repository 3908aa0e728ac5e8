package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// revoking is an edit that, like removing a name, fails if it has been made already.
func revoking(name string) func(chain.Registry) (chain.Registry, error) {
	key := chaintest.Key(name).Public()
	return func(r chain.Registry) (chain.Registry, error) {
		if r.IsRevoked(key) {
			return r, errors.New("it is revoked already")
		}
		return r.Revoking(key), nil
	}
}

// enact commits a registry behind the client's back, and waits until it is in force.
func enact(ctx context.Context, node *apitest.Node, r *chain.Registry) {
	must(node.PostRegistry(ctx, r))
	time.Sleep(chain.RegistryDelay*time.Second - time.Second/2)
	node.Enforce(r)
	time.Sleep(time.Second)
}

// answering409 says of the first change that another has its number, after it has passed the change to then.
func answering409(n *apitest.Network, then func(*chain.Registry)) transport {
	return func(r *http.Request) (*http.Response, error) {
		if r.URL.Path != "/v1/registry" || then == nil {
			return n.HTTP.Transport.RoundTrip(r)
		}
		then(must(chain.DecodeRegistry(must(io.ReadAll(r.Body)))))
		then = nil
		return reply(r, http.StatusConflict, `{"status":409,"code":"`+string(client.ErrStale)+`"}`)
	}
}

func TestAChangeThatIsInForceAfterAFalse409IsReportedSo(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			node := n.Add()
			c := connect(n, answering409(n, func(ours *chain.Registry) {
				if enact(ctx, node, ours); replaced {
					enact(ctx, node, n.SignRegistry(n.OperatorKey, must(revoking("later")(*ours))))
				}
			}), node)
			if r, err := c.ChangeRegistry(ctx, n.OperatorKey, revoking("ours")); err != nil || r.Sequence != 1 {
				t.Errorf("replaced since: %t; got %+v, %v", replaced, r, err)
			}
		})
	}
}

func TestAChangeThatALiarKeepsAfterAFalse409IsPending(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := connect(n, answering409(n, func(*chain.Registry) {}), n.Add())
		if _, err := c.ChangeRegistry(ctx, n.OperatorKey, revoking("ours")); !errors.Is(err, client.ErrPending) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAChangeThatIsOvertakenIsMadeAgain(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, rival := n.Add(), n.SignRegistry(n.OperatorKey, must(revoking("rival")(n.FirstRegistry)))
		c := connect(n, answering409(n, func(*chain.Registry) { enact(ctx, node, rival) }), node)
		want := n.SignRegistry(n.OperatorKey, must(revoking("ours")(*rival)))
		r := must(c.ChangeRegistry(ctx, n.OperatorKey, revoking("ours")))
		if want.Signature = r.Signature; n.VerifyRegistry(r) != nil || !bytes.Equal(r.Append(nil), want.Append(nil)) {
			t.Errorf("got %+v", r)
		}
	})
}

func TestAChangeWhoseEraEndsIsMadeAgain(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := connect(n, answering409(n, func(*chain.Registry) { n.Enter(7) }), n.Add())
		if r, err := c.ChangeRegistry(ctx, n.OperatorKey, revoking("ours")); err != nil || r.Sequence != 1 || r.Era != 7 {
			t.Errorf("got %+v, %v", r, err)
		}
	})
}

func TestAChangeThatWasCommittedBeforeItsEraEndedIsMadeOnce(t *testing.T) {
	for _, stripped := range []bool{false, true} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			var isSent atomic.Bool
			node := n.Add()
			honest := answering409(n, func(ours *chain.Registry) {
				time.Sleep(2 * time.Second)
				must(node.PostRegistry(ctx, ours))
				n.Enter(7)
				time.Sleep(chain.RegistryDelay * time.Second)
				node.Enforce(ours)
				isSent.Store(true)
			})
			c := connect(n, func(r *http.Request) (*http.Response, error) {
				if stripped && isSent.Load() {
					return rewriting(n, `,"certificate":\{"round":0,"signers".*?}`, "")(r)
				}
				return honest(r)
			}, node)
			if r, err := c.ChangeRegistry(ctx, n.OperatorKey, revoking("ours")); err != nil || r.Sequence != 1 {
				t.Errorf("without the certificates of era 0: %t; got %+v, %v", stripped, r, err)
			}
		})
	}
}

// A follower is dropped as soon as its revocation governs the next height, so it never gets a block that the change governs.
func TestAChangeIsReportedThroughTheNodeThatItRevokes(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		time.Sleep(time.Second)
		time.AfterFunc(chain.RegistryDelay*time.Second, func() { node.CutOff(client.Live) })
		if _, err := connect(n, nil, node).ChangeRegistry(ctx, n.OperatorKey, revoking("node")); err != nil {
			t.Error(err)
		}
	})
}

func TestTwoChangesThatAreAlikeAreBothMade(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		revokingOneMore := func(r chain.Registry) (chain.Registry, error) { return revoking(fmt.Sprint(len(r.Revoked)))(r) }
		node, rival := n.Add(), n.SignRegistry(n.OperatorKey, must(revokingOneMore(n.FirstRegistry)))
		c := connect(n, answering409(n, func(*chain.Registry) { enact(ctx, node, rival) }), node)
		if r, err := c.ChangeRegistry(ctx, n.OperatorKey, revokingOneMore); err != nil || len(r.Revoked) != 2 {
			t.Errorf("got %+v, %v", r, err)
		}
	})
}

func TestAnArchiveGetsNoChangeOfTheRegistry(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		own, back := n.Add(), time.Now().Add(20*time.Second)
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{own.URL}, Archives: []string{n.Add().URL, n.Add().URL}, HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
			switch isOwn := "http://"+r.URL.Host == own.URL; {
			case isOwn && time.Now().Before(back):
				return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
			case !isOwn && r.Method == http.MethodPost:
				t.Errorf("an archive was sent POST %s", r.URL.Path)
			}
			return n.HTTP.Transport.RoundTrip(r)
		})}}))
		ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		_, _ = c.ChangeRegistry(ctx, n.OperatorKey, revoking("x")) // Only where it went matters.
	})
}

func TestNoTwoChangesAreSentAsTheSameBytes(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node, sent := n.Add(), make(chan *chain.Registry, 2)
		for range 2 {
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			_, _ = connect(n, answering409(n, func(r *chain.Registry) { sent <- r }), node).ChangeRegistry(ctx, n.OperatorKey, revoking("x"))
			cancel()
		}
		close(sent)
		if first, second := <-sent, <-sent; second == nil || first.Hash() == second.Hash() {
			t.Error("two like changes cannot be told apart")
		}
	})
}

// Blocks are 5 s apart, so the change outlasts its first testimony. The node gives none once the change is in force, as if that had revoked it.
func TestAChangeThatRevokesTheOnlyNodeIsConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := apitest.New(func(p *chain.Params) { p.BlockInterval.Duration = 5 * time.Second })
		defer awaitRenewals()
		defer n.Close()
		node := n.Add()
		time.Sleep(6 * time.Second)
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			blocks := n.Blocks()
			if strings.HasPrefix(r.URL.Path, "/v1/testimony/") && blocks[len(blocks)-1].Header().Registry.Following().InForce != n.FirstRegistry.Hash() {
				return frozen(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, node)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := c.ChangeRegistry(ctx, n.OperatorKey, revoking("ours")); err != nil {
			t.Error(err)
		}
	})
}
