package api_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestOnlyTheOperatorsSignatureChangesTheRegistry(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node, secret := n.Add(option), must(tokens.Add(grant("right", "a", 6)))
		registration := chain.Registration{Name: "a", Writers: []chain.PublicKey{chaintest.Key("writer").Public()}, Share: chain.BlobPerSecond}
		edited := n.FirstRegistry.With(registration)
		registration.Share = n.Rate() + 1
		for reason, body := range map[string][]byte{
			"not signed by":     n.SignRegistry(n.Keys[0], edited).Append(nil),
			"the chain carries": n.SignRegistry(n.OperatorKey, edited.With(registration)).Append(nil),
			"malformed":         []byte("a blob"),
		} {
			if a := ask(node, "POST /v1/registry", body, "Authorization", "Bearer "+secret).want(t, http.StatusBadRequest); !strings.Contains(string(a.body), reason) {
				t.Errorf("want %q, got %s", reason, a.body)
			}
		}
		ask(node, "POST /v1/registry", make([]byte, chain.MaxBlobSize+1)).want(t, http.StatusRequestEntityTooLarge)
		ask(node, "POST /v1/namespaces/_registry/blobs", []byte("a blob"), "Authorization", "Bearer "+secret).want(t, http.StatusBadRequest)

		next := n.SignRegistry(n.OperatorKey, edited)
		receipt := must(node.PostRegistry(t.Context(), next)) // It needs no token.
		for _, b := range n.Blocks() {
			if ref, ok := b.Header().RegistryChange(); ok && (ref != receipt.BlobRef || ref.Commitment != next.Hash()) {
				t.Errorf("block %d has the change %+v", b.Header().Height, ref)
			}
		}
		node.RefusePosts(chain.ErrStaleRegistry)
		rival := n.SignRegistry(n.OperatorKey, edited.Revoking(chaintest.Key("f001").Public()))
		wantCode(t, "when the chain has moved on", errOf(node.PostRegistry(t.Context(), rival)), client.ErrStale)
		node.CutOff(client.Stalled)
		wantCode(t, "at a node that may lag", errOf(node.Namespaces(t.Context())), client.ErrUnavailable)
	})
}

// Every registry is public, and the route needs no token. So a replay must cost the protocol's one goroutine nothing.
func TestAReplayedRegistryNeverReachesTheBackend(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		change := func(r chain.Registry, revoked string) *chain.Registry {
			return n.SignRegistry(n.OperatorKey, r.Revoking(chaintest.Key(revoked).Public()))
		}
		won, lost := change(n.FirstRegistry, "a"), change(n.FirstRegistry, "b")
		receipt := must(node.PostRegistry(t.Context(), won))
		node.RefusePosts(errors.New("the backend was asked"))
		for _, inForce := range []*chain.Registry{won, change(*won, "c")} {
			node.Enforce(inForce)
			if again, err := node.PostRegistry(t.Context(), won); again != receipt {
				t.Errorf("with number %d in force, a retry of the committed one got %+v, %v", inForce.Sequence, again, err)
			}
			wantCode(t, "the one that lost", errOf(node.PostRegistry(t.Context(), lost)), client.ErrStale)
		}
		time.Sleep(2 * retention)
		wantCode(t, "after its block has expired", errOf(node.PostRegistry(t.Context(), won)), client.ErrStale)
	})
}

func TestEveryWayOfPostingCountsTowardsUsage(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		tokens, option := withTokens(t)
		node, bearer := n.Add(option), "Bearer "+must(tokens.Add(grant("right", "a", 6)))
		for _, route := range []string{"POST /v1/namespaces/a/blobs", "POST /v1/namespaces/a/payloads", "POST /altda/a/put"} {
			ask(node, route, []byte(route), "Authorization", bearer).want(t, http.StatusOK)
			ask(node, route, []byte(route)).want(t, http.StatusUnauthorized)
		}
		status := must(node.Namespace(t.Context(), "a"))
		if u := status.Usage; status.Registered || status.Share != n.Rate() || u.Name != client.Commons || u.Saved != 3 || u.Refusals[client.ErrUnauthorized] != 3 {
			t.Errorf("got %+v", status)
		}
		if all := must(node.Namespaces(t.Context())).Usage; len(all) != 1 || all[0].Saved != 3 {
			t.Errorf("the list has %+v", all)
		}
		ask(node, "GET /v1/namespaces/NO", nil).want(t, http.StatusBadRequest)
	})
}

// After a stall longer than the retry window, the protocol knows only that the number is taken.
func TestACommittedRegistryThatIsNotYetInForceGetsItsReceiptAgain(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, next := n.Add(), n.SignRegistry(n.OperatorKey, n.FirstRegistry.Revoking(chaintest.Key("a").Public()))
		receipt := must(node.PostRegistry(t.Context(), next))
		node.RefusePosts(chain.ErrStaleRegistry)
		if again, err := node.PostRegistry(t.Context(), next); again != receipt {
			t.Errorf("got %+v, %v", again, err)
		}
	})
}

// A node with an order refuses every registry of an earlier era, however few of the kept blocks it has.
func TestANodeThatIsBehindCallsNoCommittedRegistryStale(t *testing.T) {
	for _, belief := range []client.State{client.Live, client.Syncing, client.Stalled} {
		run(t, func(t *testing.T, n *apitest.Network) {
			node, behind := n.Add(), n.Add()
			behind.CutOff(belief)
			behind.RefusePosts(chain.ErrStaleRegistry)
			next := n.SignRegistry(n.OperatorKey, n.FirstRegistry.Revoking(chaintest.Key("a").Public()))
			receipt := must(node.PostRegistry(t.Context(), next))
			wantCode(t, "before it has the block", errOf(behind.PostRegistry(t.Context(), next)), client.ErrUnavailable)
			behind.Heal()
			if again, err := behind.PostRegistry(t.Context(), next); again != receipt {
				t.Errorf("once it has caught up: %+v, %v", again, err)
			}
		})
	}
}

func TestNothingIsRefusedByARegistryThatMayHaveBeenReplaced(t *testing.T) {
	newcomer, data := chaintest.Key("newcomer"), []byte("frame")
	for _, belief := range []client.State{client.Live, client.Syncing, client.Stalled} {
		run(t, func(t *testing.T, n *apitest.Network) {
			node := n.Add()
			node.CutOff(belief)
			ask(node, "POST /v1/namespaces/a/blobs", data, pairs(signNow(n, node, newcomer, "a", data))...).want(t, http.StatusServiceUnavailable)
			for _, route := range []string{"POST /v1/namespaces/a/blobs", "POST /v1/namespaces/a/payloads", "POST /altda/a/put", "GET /v1/namespaces/b"} {
				ask(node, route, data).want(t, http.StatusServiceUnavailable)
			}
		}, ownedByWriter)
	}
}

func TestAPostIsJudgedByTheRegistryThatArrivesWhileItWaits(t *testing.T) {
	newcomer, data := chaintest.Key("newcomer"), []byte("frame")
	for _, isSigned := range []bool{false, true} {
		run(t, func(t *testing.T, n *apitest.Network) {
			node := n.Add()
			node.CutOff(client.Live)
			time.AfterFunc(time.Second, func() {
				writers := []chain.PublicKey{n.Keys[0].Public(), newcomer.Public()}
				node.Enforce(n.SignRegistry(n.OperatorKey, n.FirstRegistry.With(chain.Registration{Name: "a", Writers: writers})))
				node.Heal()
			})
			var signature []string
			if isSigned {
				signature = pairs(signNow(n, node, newcomer, "a", data))
			}
			ask(node, "POST /v1/namespaces/a/blobs", data, signature...).want(t, http.StatusOK)
		}, ownedByWriter)
	}
}

func TestNoRegistryIsShownAsInForceThatMayHaveBeenReplaced(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		node.CutOff(client.Live)
		wantCode(t, "the list", errOf(node.Namespaces(t.Context())), client.ErrUnavailable)
		wantCode(t, "a registered name", errOf(node.Namespace(t.Context(), "a")), client.ErrUnavailable)
	}, ownedByWriter)
}

func TestARepeatedRegistryRepairsItsDamagedBlob(t *testing.T) {
	for _, inForce := range []bool{false, true} {
		run(t, func(t *testing.T, n *apitest.Network) {
			node, next := n.Add(), n.SignRegistry(n.OperatorKey, n.FirstRegistry.Revoking(chaintest.Key("a").Public()))
			r := must(node.PostRegistry(t.Context(), next))
			if inForce {
				node.Enforce(next)
			}
			file := must(node.FS.OpenReadWrite("store/blobs/0000000001.seg", vfs.WriteCategoryUnspecified))
			must(file.WriteAt([]byte("rot"), 60))
			file.Close()
			if _, err := node.Store.Blob(r.Height, r.Index); err == nil {
				t.Fatal("the blob is not damaged")
			}
			again := must(node.PostRegistry(t.Context(), next))
			if _, err := node.Store.Blob(r.Height, r.Index); err != nil || again != r {
				t.Errorf("in force: %v. It has given the receipt %+v for a blob that gives %v", inForce, again, err)
			}
		})
	}
}

func TestAnEarlierOperatorsRegistryIsAnsweredAsBefore(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		revoking := func(key chain.PrivateKey, name string) *chain.Registry {
			return n.SignRegistry(key, n.FirstRegistry.Revoking(chaintest.Key(name).Public()))
		}
		node, committed, rival, forged := n.Add(), revoking(n.OperatorKey, "a"), revoking(n.OperatorKey, "b"), revoking(n.Keys[0], "a")
		receipt := must(node.PostRegistry(t.Context(), committed))
		time.Sleep(5 * time.Second)
		node.Enforce(committed)
		n.Amend(func(m *chain.Motion) { m.Operator = chaintest.Key("heir").Public() })
		time.Sleep(3 * time.Second)
		if again, err := node.PostRegistry(t.Context(), committed); again != receipt {
			t.Errorf("the one that was committed: %+v, %v", again, err)
		}
		wantCode(t, "its rival", errOf(node.PostRegistry(t.Context(), rival)), client.ErrStale)
		wantCode(t, "a forgery", errOf(node.PostRegistry(t.Context(), forged)), client.ErrInvalid)
	}, func(p *chain.Params) { p.Retention.Duration = time.Hour }) // The receipt outlasts the change.
}
