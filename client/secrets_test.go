package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func withWriter(r chain.Registry, name chain.Namespace, key chain.PublicKey) chain.Registry {
	return r.With(chain.Registration{Name: name, Writers: []chain.PublicKey{key}})
}

func TestNoChangeOfTheRegistryPublishesAPrivateKey(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		// These seeds are true public keys too, so only their own public keys give them away.
		writer, leaked := chain.NewPrivateKey(chaintest.Key("a").Public()), chain.NewPrivateKey(chaintest.Key("b").Public())
		follower, node := chain.NewPrivateKey(chaintest.Key("c").Public()), n.Add()
		first := n.SignRegistry(n.OperatorKey, withWriter(n.FirstRegistry, "acme", writer.Public()).Revoking(leaked.Seed()))
		enact(ctx, node, first)
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if r.URL.Path == "/v1/peers" {
				return reply(r, http.StatusOK, `{"followers":[{"key":"`+follower.Public().String()+`"}]}`)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, node)
		refuses := func(what string, secret chain.PublicKey, edit func(chain.Registry) chain.Registry) {
			t.Helper()
			_, err := c.ChangeRegistry(ctx, n.OperatorKey, func(r chain.Registry) (chain.Registry, error) { return edit(r), nil })
			if !errors.Is(err, client.ErrInvalid) || strings.Contains(err.Error(), secret.String()) {
				t.Fatalf("%s: %v", what, err)
			}
		}

		secrets, random := map[string]chain.PublicKey{"a registered writer's": writer.Seed(), "a follower's": follower.Seed()}, rand.NewChaCha8([32]byte{})
		for len(secrets) < 4 {
			var seed chain.PublicKey
			if must(random.Read(seed[:])); seed.Validate() == nil {
				secrets["one of an earlier release that is a point"] = seed
			} else {
				secrets["one of this release"] = seed
			}
		}
		for what, secret := range secrets {
			refuses(what+", revoked", secret, func(r chain.Registry) chain.Registry { return r.Revoking(secret) })
			refuses(what+", as a writer", secret, func(r chain.Registry) chain.Registry { return withWriter(r, "acme", secret) })
		}
		refuses("a writer whose private key is out", leaked.Seed(), func(r chain.Registry) chain.Registry { return withWriter(r, "other", leaked.Public()) })
	})
}

func TestARegistryThatHasPublishedAPrivateKeyCanStillBeChanged(t *testing.T) {
	n, key := chaintest.New(4), chaintest.Key("follower")
	spoilt := n.FirstRegistry.Revoking(key.Seed())
	if err := n.CheckNewKeys(&spoilt, new(spoilt.Revoking(key.Public()))); err != nil {
		t.Error(err)
	}
}
