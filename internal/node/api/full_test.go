package api_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func withManyBlobs(p *chain.Params) { p.MaxBlobs = 64 }

func TestASenderWhomThePoolHasRefusedIsRefusedUnreadUntilTheNextBlock(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, large := t.Context(), n.Add(), make([]byte, 2<<20)
		node.RefusePosts(client.ErrOverloaded)
		wantCode(t, "the first post", errOf(node.Post(ctx, "a", full(1))), client.ErrOverloaded)
		node.RefusePosts(nil)
		_, err := node.PostPayload(ctx, "a", large)
		if p, _ := errors.AsType[*client.Problem](err); p == nil || p.Code != client.ErrOverloaded || p.RetryAfter != time.Second {
			t.Errorf("a payload got %v", err)
		}
		for range 200 {
			_, err = node.PostPayload(ctx, "a", large)
		}
		if p, _ := errors.AsType[*client.Problem](err); p == nil || p.RetryAfter != 2*time.Second {
			t.Errorf("the last of a crowd got %+v", p)
		}
		var posts sync.WaitGroup
		posts.Go(func() { must(node.Post(ctx, "a", []byte("smaller"))) })
		posts.Go(func() { must(node.Post(ctx, "b", full(2))) })
		posts.Wait()
		must(node.Post(ctx, "a", full(2)))
	}, withManyBlobs)
}

func TestMorePostsThanConnectionsDoNotEvictThoseThatWait(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.MaxConnections = 32 })
		var posts sync.WaitGroup
		var saved atomic.Int32
		for i := range byte(200) {
			posts.Go(func() {
				if _, err := node.Post(t.Context(), "a", []byte{i}); err == nil && i < 32 {
					saved.Add(1)
				}
			})
			synctest.Wait()
		}
		if posts.Wait(); saved.Load() < 12 {
			t.Errorf("of the first 32 only %d were saved", saved.Load())
		}
	}, withManyBlobs)
}

func TestNoPayloadBeginsUntilABlockHasPassedWithoutARefusal(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, large := t.Context(), n.Add(), make([]byte, 2<<20)
		node.RefusePosts(client.ErrOverloaded)
		wantCode(t, "the first post", errOf(node.Post(ctx, "a", full(1))), client.ErrOverloaded)
		node.RefusePosts(nil)
		must(node.Post(ctx, "b", []byte("makes a block")))
		wantCode(t, "a payload after one block", errOf(node.PostPayload(ctx, "a", large)), client.ErrOverloaded)
		must(node.Post(ctx, "a", full(1)))
		must(node.PostPayload(ctx, "a", large))
	}, withManyBlobs)
}
